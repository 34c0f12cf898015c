//! Matches of one seat, and of many, in which somebody is always slow, silent or lying.

use crate::bot::Behaviour::{self, *};
use crate::scenario::{Scenario, pick};
use fastrand::Rng;
use ironfield_protocol::limits::SEATS_MAX;

const ODD: [Behaviour; 11] = [
    Diverging,
    Equivocating,
    BadBytes,
    Forging,
    Tardy,
    Silent,
    Slow,
    Flaky,
    Restarting,
    Garbling,
    Leaving,
];

impl Scenario {
    /// Gives the first match another number of seats.
    pub(crate) fn resize_first_match(&mut self, rng: &mut Rng) {
        let plan = &mut self.matches[0];
        let seats = pick(rng, &[1, 1, 9, 9, 10, 10, 16, 33, 65, 160, SEATS_MAX]);
        let added = |_| if rng.u32(..8) == 0 { pick(rng, &ODD) } else { Honest };
        match seats {
            1 => plan.players = vec![pick(rng, &[Honest, Restarting])],
            _ => plan.players.extend((plan.spec.seats..seats).map(added)),
        }
        rng.shuffle(&mut plan.players);
        plan.spec.seats = seats;
        // A run's time grows with the turns that are sent, so the largest matches keep the usual rate.
        if seats > 64 {
            plan.spec.turn_hz = plan.spec.turn_hz.min(10);
        }
    }
}
