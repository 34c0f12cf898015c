//! Matches whose seats change hands, whose backend sends inputs, and whose players send signals.

use crate::bot::Behaviour::{self, *};
use crate::event_queue::ms;
use crate::official::OfficialStep::*;
use crate::quitters::Move;
use crate::scenario::{MatchPlan, Scenario, pick};
use fastrand::Rng;
use ironfield_protocol::Seat;

/// A newcomer that lies does so about its forerunner's turns and snapshots too.
const NEWCOMERS: [Behaviour; 8] =
    [Honest, Honest, Honest, Diverging, Equivocating, Forging, Flooding, Restarting];

impl Scenario {
    /// Gives each match a seat whose player leaves, an open one unless it is resumed, and a script.
    pub(crate) fn add_drop_ins(&mut self, rng: &mut Rng) {
        for plan in &mut self.matches {
            let (leaver, extra) = (Seat(plan.spec.seats), Seat(plan.spec.seats + 1));
            let is_open = plan.recorded_turns == 0;
            plan.players.extend([Cued, if is_open { Open } else { Honest }]);
            (plan.spec.seats, plan.end_at) = (plan.spec.seats + 2, None);
            let any = Seat(rng.u8(..leaver.0));
            let mut assign = |seat| Assign(seat, pick(rng, &NEWCOMERS));
            let mut parts = [
                if is_open { vec![assign(extra)] } else { vec![Remove(extra), assign(extra)] },
                vec![Start, Cue(leaver, Move::Leave), assign(leaver)],
                vec![Start, Pause, Input, Remove(any), assign(any), Resume],
                vec![Input],
            ];
            rng.shuffle(&mut parts);
            let steps = [vec![Input], parts.concat(), Vec::from_iter(rng.bool().then_some(Decide))];
            plan.steps = steps.concat().into_iter().map(|it| (ms(rng.u64(..1200)), it)).collect();
        }
    }
}

impl MatchPlan {
    /// The ids with which the match is created. Only one with an open seat has any.
    pub(crate) fn player_ids(&self) -> Vec<String> {
        let id = |(seat, &it)| if it == Open { String::new() } else { format!("player {seat}") };
        self.players.iter().enumerate().map(id).filter(|_| self.players.contains(&Open)).collect()
    }
}
