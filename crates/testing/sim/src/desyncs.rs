//! A match in which one game has a bug, and which lasts long enough for its postmortem and its reload.

use crate::bot::Behaviour::*;
use crate::event_queue::ms;
use crate::scenario::{Scenario, pick};
use fastrand::Rng;
use ironfield_protocol::MatchSpec;

impl Scenario {
    pub(crate) fn plant_desync(&mut self, rng: &mut Rng) {
        let seats = pick(rng, &[2, 2, 2, 3, 3, 3, 3, 5, 5, 9, 33, 160]);
        // A bot goes wrong halfway to the time at which it misbehaves. That is often just before a fault.
        let fault_at = rng.choice(&self.faults).map_or(self.heal_at / 2, |it| it.at);
        let plan = &mut self.matches[0];
        plan.misbehaves_from = 2 * fault_at.saturating_sub(plan.created_at + ms(rng.u64(..2500)));
        plan.players = vec![Honest; seats.into()];
        plan.players[0] = Diverging;
        if seats >= 5 {
            plan.players[1] = BadBytes;
        }
        rng.shuffle(&mut plan.players);
        let setup = ironfield_demo_game::setup(pick(rng, &[0, 40_000, 300_000]));
        plan.spec = MatchSpec { seed: plan.spec.seed, setup, ..MatchSpec::with_seats(seats) };
        (plan.recorded_turns, plan.end_at) = (0, Some(self.heal_at + ms(25_000)));
        self.has_desync = true;
    }
}
