//! Duels whose players quit, come back, finish and lie on cue, between their official's orders.

use crate::clock::ms;
use crate::datagram::Transport;
use crate::roles::{Behaviour, Move, OfficialStep};
use crate::scenario::Scenario;
use crate::sim::Sim;
use crate::world::World;
use fastrand::Rng;
use ironfield_protocol::Seat;
use std::time::Duration;

/// An edge learns that a game has closed its UDP socket only from this long a silence.
const UDP_SILENCE: Duration = Duration::from_secs(15);

impl World<'_> {
    /// The least time from when a player closes its game until its seat may be dropped.
    pub(crate) fn time_to_drop(&self, room: usize) -> Duration {
        let is_udp = self.scenario.transport != Transport::Stream;
        Duration::from_secs(self.plans[room].spec.drop_after_s.into()) + UDP_SILENCE * is_udp.into()
    }
}

impl Sim<'_> {
    /// Has a seat's player make a move, and returns whether the step is over.
    pub(crate) fn cue(&mut self, room: usize, seat: Seat, chosen: Move) -> bool {
        let orders = &mut self.world.oracle.models[room].orders;
        // A seat that never came is not in play either, but it cannot quit.
        let (has_played, is_playing) =
            (orders.played.contains(seat), orders.playing.contains(seat));
        let is_paused = orders.held_at.is_some();
        if !has_played && !is_paused {
            return false;
        }
        if chosen == Move::Leave {
            orders.on_leave(seat, self.world.plans[room].spec.seats);
        }
        let mut bots = self.bots.iter_mut();
        let bot = bots.rfind(|bot| bot.checker.room == room && bot.seat() == Some(seat));
        let is_made = bot.is_some_and(|bot| bot.make(chosen, &mut self.world));
        match chosen {
            Move::Vanish => !is_playing,
            Move::Leave => is_made && (is_paused || !is_playing),
            _ => is_made,
        }
    }
}

impl Scenario {
    /// The seed's scenario with officials, but every match is a duel with one of these scripts.
    pub fn with_quitters(seed: u64) -> Scenario {
        use Move::*;
        use OfficialStep::{Cue, Decide, Pause, Reissue, Resume};
        let mut scenario = Scenario::with_officials(seed);
        let rng = &mut Rng::with_seed(seed.rotate_left(24)).fork();
        let (ann, bob) = (Seat(0), Seat(1));
        for plan in &mut scenario.matches {
            (plan.spec.seats, plan.spec.drop_after_s, plan.spec.start_timeout_s) = (2, 2, 600);
            (plan.recorded_turns, plan.pause_at) = (0, None);
            plan.players = vec![Behaviour::Cued; 2];
            let steps = match rng.u8(..4) {
                0 => vec![Cue(ann, Vanish), Pause, Cue(bob, Finish), Cue(ann, Return), Resume],
                1 => vec![Cue(bob, Vanish), Cue(ann, Leave), Cue(bob, Return)],
                2 => vec![Pause, Cue(bob, Guess), Reissue(bob), Resume],
                _ => vec![Pause, Cue(ann, Leave), Cue(bob, Leave)],
            };
            let steps = [Resume].into_iter().chain(steps).chain([Decide]);
            plan.steps = steps.map(|step| (ms(rng.u64(..2000)), step)).collect();
        }
        scenario
    }
}
