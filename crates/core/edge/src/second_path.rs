//! A second path for turns: while the upstream connection to a leader is stalled, a follower relays them.
//!
//! Most late turns are late at the leader, or the leader is dead, and then no follower has them
//! either. So an alarm asks for just one room of the group, from every other host. Only a host that
//! answers with a turn that the leader has not delivered is asked for the rest, and is asked again
//! for as long as it stays ahead. Nothing needs calling off: what was asked for lapses.
//!
//! Inputs have no second path. If they wait too long, their players are sent to another edge.

use crate::Edge;
use crate::feed::{Feed, FeedKey};
use crate::upstream::Upstream;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, GROUP_HEARTBEAT_INTERVAL, RELAY_LEASE, ToHost};
use ironfield_protocol::{NodeId, Time, TurnNumber};
use std::time::Duration;

/// How late a turn must be, and for how long its upstream connection silent. With a sweep and two round trips on
/// top, the turn is still well within the 250 ms of P10.
const ALARM_AFTER: Duration = Duration::from_millis(50);

/// By now a stall has ended, or the clients have been sent away.
const ALARM_UNTIL: Duration = Duration::from_millis(1500);

/// Twice the time that a follower may take to hear that a turn is saved.
const ASK_AGAIN_AFTER: Duration = GROUP_HEARTBEAT_INTERVAL.saturating_mul(2);

// A relayed turn renews the lease, and at the lowest rate the next is a second away.
const _: () = assert!(RELAY_LEASE.as_millis() > 1000 + ASK_AGAIN_AFTER.as_millis());

/// What was last asked of one group's followers, and when.
#[derive(Clone, Copy)]
pub enum RelayRequest {
    Nothing,
    OneMatch(Time),
    AllMatches(Time),
}

impl Edge {
    /// Looks for a follower that has the feed's next turn, if a stalled upstream connection may be keeping it.
    pub(crate) fn seek_overdue_turn(&mut self, now: Time, key: FeedKey) {
        let feed = &self.feeds[key];
        let Some(due) = feed.next_turn_due() else { return };
        if !(ALARM_AFTER..ALARM_UNTIL).contains(&(now - due)) {
            return;
        }
        let match_id = feed.match_id;
        let Some(leader) = self.leaders.get_mut(&(match_id.cell(), match_id.group())) else {
            return;
        };
        let is_recent = matches!(
            leader.relay_request,
            RelayRequest::OneMatch(at) | RelayRequest::AllMatches(at) if now - at < ASK_AGAIN_AFTER
        );
        if is_recent || !is_silent(now, &self.upstreams[&leader.host]) {
            return;
        }
        let Some(request) = relay(feed) else { return };
        leader.relay_request = RelayRequest::OneMatch(now);
        self.counts.relays_sought += 1;
        for (&host, upstream) in &mut self.upstreams {
            if host != leader.host && upstream.can_relay(match_id) {
                upstream.send_now(&request);
            }
        }
    }

    /// Takes a turn from a follower, if it is the one that the feed is waiting for.
    pub(crate) fn on_relayed(&mut self, now: Time, host: NodeId, id: FeedId, turn: Turn) {
        let Some(key) = self.feeds.of_id(id) else { return };
        let feed = &mut self.feeds[key];
        let is_next = turn.number() == feed.ring.next() && turn.number() < TurnNumber::MAX;
        let can_relay =
            self.upstreams.get(&host).is_some_and(|upstream| upstream.can_relay(feed.match_id));
        if !is_next || !can_relay || feed.spec.is_none() {
            return;
        }
        feed.push_relayed(now, turn);
        self.followers_ahead.insert((feed.match_id.cell(), feed.match_id.group()), host);
        self.counts.turns_relayed += 1;
        self.pass_on_newest_turn(now, key);
    }

    /// FetchQueue each follower that has been ahead of a silent leader for its whole group. This waits for
    /// a tick, when every upstream connection has been read: an edge that was held up may read the follower first.
    pub(crate) fn follow_those_ahead(&mut self, now: Time) {
        while let Some(((cell, group), follower)) = self.followers_ahead.pop_first() {
            let Some(leader) = self.leaders.get_mut(&(cell, group)) else { continue };
            let is_recent = matches!(leader.relay_request, RelayRequest::AllMatches(at) if now - at < ASK_AGAIN_AFTER);
            if is_recent || !is_silent(now, &self.upstreams[&leader.host]) {
                continue;
            }
            let Some(upstream) = self.upstreams.get_mut(&follower) else { continue };
            leader.relay_request = RelayRequest::AllMatches(now);
            let feeds = self.feeds.of_group(cell, group);
            for request in feeds.into_iter().filter_map(|key| relay(&self.feeds[key])) {
                upstream.send_now(&request);
            }
        }
    }
}

/// A leader that is late but says anything at all is busy, and its followers are later still.
fn is_silent(now: Time, leader: &Upstream) -> bool {
    now - leader.heard_at >= ALARM_AFTER
}

/// FetchQueue for what a feed lacks, unless that is nothing or is not yet known.
fn relay(feed: &Feed) -> Option<ToHost<'static>> {
    let route = feed.route().filter(|_| feed.spec.is_some() && !feed.ended)?;
    Some(ToHost::Relay { feed: route.id, match_id: feed.match_id, from: feed.ring.next() })
}
