//! Tells the clients that ask what they cannot find out in time for themselves: that this edge is slow
//! and not dead, and which other edges are dead and not slow.
//!
//! Advice costs no write of its own. It goes with a client's next one after each change.

use crate::Edge;
use crate::overload::scheduler::Class;
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{NodeId, Time, frame};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long the edge counts as congested after it was last short of time.
const CONGESTED_FOR: Duration = Duration::from_secs(2);

/// An edge that has been short of time for this long is overloaded. No failover's burst lasts as long.
const OVERLOADED_AFTER: Duration = Duration::from_secs(3);

/// It is overloaded at once if an input is this overdue, since those go before all other work.
const INPUTS_OVERDUE_MAX: Duration = Duration::from_millis(500);

/// How long a node that a host suspects counts as down. By then gossip has shown whether it is.
const SUSPECTED_FOR: Duration = Duration::from_secs(15);

/// How long after that suspicion the node's clients may still be calling.
const CROWD_EXPECTED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Advice {
    is_congested: bool,
    down: BTreeSet<NodeId>,
    /// How often those have changed. A new connection has heard of no change.
    changes: u32,
    congested_since: Time,
    congested_until: Time,
    suspected_at: BTreeMap<NodeId, Time>,
}

impl Advice {
    pub fn note_suspect(&mut self, now: Time, node: NodeId) {
        self.suspected_at.insert(node, now);
    }

    pub fn is_short_of_time(&self, now: Time) -> bool {
        now < self.congested_until
    }

    pub fn note_overloaded(&mut self, now: Time) {
        (self.congested_since, self.congested_until) =
            (now - OVERLOADED_AFTER, now + CONGESTED_FOR);
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        self.is_short_of_time(now)
            && self.congested_until - self.congested_since >= OVERLOADED_AFTER + CONGESTED_FOR
    }

    pub fn changes(&self) -> u32 {
        self.changes
    }

    /// Appends the advice to `out`, unless the client has `heard` of its last change.
    pub fn put_if_new(&self, heard: &mut u32, out: &mut Vec<u8>) {
        if std::mem::replace(heard, self.changes) != self.changes {
            let down = self.down.iter().copied().collect();
            frame::put(out, &ServerMessage::Advice { is_congested: self.is_congested, down });
        }
    }
}

impl Edge {
    /// Tells the edge that its thread has not caught up with its work for a good while.
    pub fn note_short_of_time(&mut self, now: Time) {
        if !self.advice.is_short_of_time(now) {
            self.advice.congested_since = now;
        }
        self.advice.congested_until = now + CONGESTED_FOR;
        if self.scheduler.is_overdue(now - INPUTS_OVERDUE_MAX, Class::Input) {
            self.advice.note_overloaded(now);
        }
    }

    /// Whether a node has only just fallen silent, so that its clients are about to call.
    pub fn expects_a_crowd(&self, now: Time) -> bool {
        self.advice.suspected_at.values().any(|&at| now - at < CROWD_EXPECTED_FOR)
    }

    /// Brings the advice up to date. The sweep calls this.
    pub(crate) fn revise_advice(&mut self, now: Time) {
        let it = &mut self.advice;
        it.suspected_at.retain(|_, &mut at| now - at < SUSPECTED_FOR);
        let shunned = self.shunned.until.keys().filter(|&&node| self.shunned.includes(now, node));
        let doubted = it.suspected_at.keys().chain(shunned).copied();
        let down = self.alternatives.down().chain(doubted).collect();
        let is_congested = it.is_short_of_time(now);
        if it.down != down || it.is_congested != is_congested {
            (it.down, it.is_congested) = (down, is_congested);
            it.changes = it.changes.wrapping_add(1);
        }
    }
}
