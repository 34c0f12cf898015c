//! Tells a client that its match no longer exists when the match's whole group has been disbanded.
//!
//! An edge opens feeds only at leaders, and a disbanded group has none. So when a group has been
//! without a leader for longer than an election takes, the edge asks the hosts whether it still
//! exists.

use crate::Edge;
use crate::feed::{FeedKey, FeedState};
use ironfield_protocol::client::CloseReason;
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{CellId, GroupId, Time};
use std::time::Duration;

/// How long a feed waits for a leader before the edge asks whether its group still exists.
const ASK_AFTER: Duration = Duration::from_millis(500);

impl Edge {
    pub(crate) fn note_if_leaderless(&mut self, now: Time, key: FeedKey) {
        let feed = &self.feeds[key];
        let group = (feed.match_id.cell(), feed.match_id.group());
        let is_unrouted = matches!(feed.state, FeedState::Unrouted { .. });
        if is_unrouted
            && now - feed.state_since >= ASK_AFTER
            && !self.routing.leaders.contains_key(&group)
        {
            self.routing.leaderless.insert(group);
        }
    }

    /// Asks the hosts whether those groups still exist: once for each group in each sweep, however
    /// many of its matches have clients here.
    pub(crate) fn ask_about_leaderless_groups(&mut self, now: Time) {
        for (cell, group) in std::mem::take(&mut self.routing.leaderless) {
            let working = self.upstreams.values_mut().filter(|it| it.failing_since(now).is_none());
            for upstream in working.filter(|upstream| upstream.cell == cell) {
                upstream.send(&ToHost::CheckGroup { group });
            }
        }
    }

    pub(crate) fn on_disbanded(&mut self, now: Time, cell: CellId, group: GroupId) {
        self.routing.leaders.remove(&(cell, group));
        self.routing.cut_off.lost_at.remove(&group);
        for key in self.feeds.of_group(cell, group) {
            cov_mark::hit!(feed_of_a_disbanded_group_refused);
            self.close_feed(now, key);
            self.feeds.unroute(now, key, FeedState::Refused(CloseReason::NoSuchMatch));
        }
    }
}
