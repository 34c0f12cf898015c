//! Turns newcomers away from an edge that has been cut off from their match's leader for some time.
//!
//! An edge lets a client wait for a leader, since an election is quicker than a move. But a leader
//! that has lost only some of its links is not replaced, and a client must not wait afresh at each edge
//! behind them. So it is refused at once, but only once: if it comes back, no other edge was better,
//! and it would only make handshake after handshake.

use crate::Edge;
use crate::client::leaving::Disconnect;
use crate::sweep::{LEADERLESS_FOR_MAX, SWEEP};
use crate::upstream::connection::PING_EVERY;
use ironfield_protocol::client::{CloseReason, Start};
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::{GroupId, MatchId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// How long an edge must have been cut off. It is so by the time that another, whose link failed at
/// the same moment, sends its clients away: each edge counts from a ping of its own.
const REFUSES_AFTER: Duration = LEADERLESS_FOR_MAX.saturating_sub(PING_EVERY).saturating_sub(SWEEP);

/// How long a refusal is remembered.
const REFUSES_AGAIN_AFTER: Duration = Duration::from_secs(30);

pub const NO_LEADER: Disconnect =
    (CloseReason::Unreachable, "this edge hears from no leader of the match");

#[derive(Default)]
pub struct CutOff {
    /// The groups of this edge's cell whose leader's connection has closed, and when that failed.
    pub lost_at: BTreeMap<GroupId, Time>,
    /// When each pass was last sent away for want of a leader.
    pub sent_away_at: BTreeMap<(MatchId, Grant), Time>,
}

impl CutOff {
    pub fn expire(&mut self, now: Time) {
        self.sent_away_at.retain(|_, &mut at| now - at < REFUSES_AGAIN_AFTER);
    }
}

impl Edge {
    /// Since when most hosts of this edge's cell have been slow to answer it, though they are near.
    pub(crate) fn most_paths_slow_since(&self, now: Time) -> Option<Time> {
        let home = self.upstreams.values().filter(|it| it.cell == self.settings.cell);
        let slow = home.clone().filter(|it| it.path.is_short()).filter_map(|it| it.slow_since(now));
        slow.clone().max().filter(|_| 2 * slow.count() > home.count())
    }

    /// Fails if the holder of this pass should try other edges before it waits at this one.
    pub(crate) fn check_is_not_cut_off(
        &mut self,
        now: Time,
        match_id: MatchId,
        grant: Grant,
        start: Start,
    ) -> Result<(), Disconnect> {
        let since = match self.routing.leader_of(match_id) {
            Some(leader) => self.upstreams[&leader.host].failing_since(now),
            None => self.routing.cut_off.lost_at.get(&match_id.group()).copied(),
        };
        // A client that resumes has waited at another edge already.
        let lossy_since =
            self.most_paths_slow_since(now).filter(|_| matches!(start, Start::Turn(1..)));
        let since = since.filter(|&it| now - it >= REFUSES_AFTER).or(lossy_since);
        // A refusal in an earlier outage does not count.
        let is_refused = since.is_some()
            && self.routing.cut_off.sent_away_at.insert((match_id, grant), now) < since;
        if is_refused { Err(NO_LEADER) } else { Ok(()) }
    }
}
