//! Turns newcomers away from an edge that has been cut off from their match's leader for some time.
//!
//! An edge lets a client wait for a leader, since an election is quicker than a move. But a leader
//! that has lost only some of its links is not replaced, and a client must not wait afresh at each edge
//! behind them. So it is refused at once, but only once: if it comes back, no other edge was better,
//! and it would only make handshake after handshake.

use crate::Edge;
use crate::client::leaving::Disconnect;
use crate::timeouts::{LEADERLESS_FOR_MAX, PING_EVERY, SWEEP};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

/// How long an edge must have been cut off. It is so by the time that another, whose link failed at
/// the same moment, sends its clients away: each edge counts from a ping of its own.
const REFUSES_AFTER: Duration = LEADERLESS_FOR_MAX.saturating_sub(PING_EVERY).saturating_sub(SWEEP);

pub const NO_LEADER: Disconnect =
    (CloseReason::Unreachable, "this edge hears from no leader of the match");

impl Edge {
    /// Fails if the holder of this pass should try other edges before it waits at this one.
    pub(crate) fn check_is_not_cut_off(
        &mut self,
        now: Time,
        match_id: MatchId,
        grant: Grant,
    ) -> Result<(), Disconnect> {
        let since = match self.routing.leader_of(match_id) {
            Some(leader) => self.upstreams[&leader.host].failing_since(now),
            None => self.routing.cut_off.lost_at.get(&match_id.group()).copied(),
        };
        // A refusal in an earlier outage does not count.
        let is_refused = since.is_some_and(|since| now - since >= REFUSES_AFTER)
            && self.routing.cut_off.sent_away_at.insert((match_id, grant), now) < since;
        if is_refused { Err(NO_LEADER) } else { Ok(()) }
    }
}
