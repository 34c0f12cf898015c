//! Which nodes the hosts shun, as far as this edge has heard. `shunned` acts on that.

use ironfield_protocol::client::CloseReason;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;

pub const SHUNNED: (CloseReason, &str) = (CloseReason::Unreachable, "this edge's machine is slow");

#[derive(Default)]
pub struct Verdicts {
    /// Until when each node is shunned, and this edge's own.
    pub until: BTreeMap<NodeId, Time>,
    pub own_until: Time,
    pub round_began: Time,
    /// The standbys wait for the second round, because a slow machine's players need all the time that it has.
    pub is_first_round: bool,
    pub next_conn: usize,
    /// When each node's latest verdict began.
    pub began: BTreeMap<NodeId, Time>,
    /// Whether this edge keeps its clients in spite of its verdict, until it has been late for long enough.
    pub awaits_proof: bool,
}

impl Verdicts {
    pub fn includes(&self, now: Time, node: NodeId) -> bool {
        self.until.get(&node).is_some_and(|&until| now < until)
    }

    pub fn is_own(&self, now: Time) -> bool {
        now < self.own_until
    }

    /// Fails if this edge takes no standbys, because it is shunned.
    pub fn check_takes_standbys(&self, now: Time) -> Result<(), (CloseReason, &'static str)> {
        if self.is_own(now) { Err(SHUNNED) } else { Ok(()) }
    }
}
