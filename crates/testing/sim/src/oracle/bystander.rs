//! Holds a client that no fault has touched to P12 (no missed deadlines elsewhere): any run of its
//! turns must keep the rate within 5% and 250 ms, even while a crowd reconnects beside it.

use super::verdict::{Verdict, require};
use crate::clock::ms;
use crate::tally::Tally;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

pub struct Bystander {
    /// The gateway that fails. A client that dials it is not a bystander.
    pub failing_gateway: NodeId,
    last_arrival: Option<Time>,
    /// The most by which a run of turns that ends with the last one was late.
    behind: Duration,
}

impl Bystander {
    pub fn new(failing_gateway: NodeId) -> Bystander {
        Bystander { failing_gateway, last_arrival: None, behind: Duration::ZERO }
    }

    pub fn turn_arrived(&mut self, at: Time, period: Duration, tally: &mut Tally) -> Verdict {
        let Some(before) = self.last_arrival.replace(at) else { return Ok(()) };
        self.behind = (self.behind + (at - before)).saturating_sub(period * 21 / 20);
        tally.add("turns of bystanders", 1);
        tally.peak("ms that a bystander was behind at most", self.behind.as_millis() as u64);
        require("P12", self.behind <= ms(250), || {
            format!("a bystander fell {:?} behind", self.behind)
        })
    }
}
