//! Tells the clients that ask what they cannot find out in time for themselves: that this edge is slow
//! and not dead, and which other edges are dead and not slow.
//!
//! Advice costs no write of its own. It goes with a client's next one after each change.

use crate::Edge;
use ironfield_protocol::Time;
use std::time::Duration;

/// How long the edge counts as congested after it was last short of time.
const CONGESTED_FOR: Duration = Duration::from_secs(2);

/// How long a node that a host suspects counts as down. By then gossip has shown whether it is.
const SUSPECTED_FOR: Duration = Duration::from_secs(15);

/// How long after that suspicion the node's clients may still be calling.
const CROWD_EXPECTED_FOR: Duration = Duration::from_secs(2);

impl Edge {
    /// Tells the edge that its thread has not caught up with its work for a good while.
    pub fn note_short_of_time(&mut self, now: Time) {
        self.advice.congested_until = now + CONGESTED_FOR;
    }

    /// Whether a node has only just fallen silent, so that its clients are about to call.
    pub fn expects_a_crowd(&self, now: Time) -> bool {
        self.advice.suspected_at.values().any(|&at| now - at < CROWD_EXPECTED_FOR)
    }

    /// Brings the advice up to date. The sweep calls this.
    pub(crate) fn revise_advice(&mut self, now: Time) {
        let it = &mut self.advice;
        it.suspected_at.retain(|_, &mut at| now - at < SUSPECTED_FOR);
        let down = self.alternatives.down().chain(it.suspected_at.keys().copied()).collect();
        let is_congested = it.is_short_of_time(now);
        if it.down != down || it.is_congested != is_congested {
            (it.down, it.is_congested) = (down, is_congested);
            it.changes = it.changes.wrapping_add(1);
        }
    }
}
