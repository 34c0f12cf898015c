//! A second path for turns: while the upstream connection to a leader is stalled, a follower relays
//! them.
//!
//! Most late turns are late at the leader, or the leader is dead, and then no follower has them
//! either. So when a turn is overdue, the edge asks the other hosts to relay just one match of the
//! group. If a host answers with a turn that the leader has not delivered, the edge asks it for the
//! group's other matches, and asks again for as long as it stays ahead. Relaying never needs to be
//! cancelled, because each request expires.
//!
//! Inputs have no second path from this edge. If they wait too long, their players are disconnected
//! and move to another edge.

use crate::Edge;
use crate::feed::{Feed, FeedKey};
use crate::sweep::RELAYED_FOR_MAX;
use crate::upstream::connection::{PING_EVERY, Upstream};
use ironfield_protocol::smoothness::STALL_OVER_PERIOD;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedId, GROUP_HEARTBEAT_INTERVAL, RELAY_LEASE, ToHost};
use ironfield_protocol::{NodeId, Time, TurnNumber};
use std::time::Duration;

/// How late a turn must be, and how long its leader must have been silent, before followers are
/// asked for it. Even with a sweep and two round trips on top, the turn arrives well within the 250
/// ms of P10 (keeps the rate).
pub const ALARM_AFTER: Duration = Duration::from_millis(50);

/// How late a turn may be and still be asked for. By then the stall has ended, or its clients have
/// been disconnected: `RELAYED_FOR_MAX` counts from a ping, which may follow the stall by one
/// interval.
const ALARM_UNTIL: Duration = RELAYED_FOR_MAX.saturating_add(PING_EVERY);

/// The least time between two relay requests for one group. It is twice the time that a follower
/// may take to learn that a turn is saved.
const ASK_AGAIN_AFTER: Duration = GROUP_HEARTBEAT_INTERVAL.saturating_mul(2);

// Each relayed turn makes the edge renew its request. At the lowest turn rate the next turn is a
// second away, and the request must not expire before then.
const _: () = assert!(RELAY_LEASE.as_millis() > 1000 + ASK_AGAIN_AFTER.as_millis());

/// What was last asked of one group's followers, and when.
#[derive(Clone, Copy)]
pub enum RelayRequest {
    Nothing,
    OneMatch(Time),
    AllMatches(Time),
}

impl Edge {
    /// Asks the other hosts for the feed's next turn, if it is overdue and its leader is silent.
    pub(crate) fn seek_overdue_turn(&mut self, now: Time, key: FeedKey) {
        let Some(due) = self.feeds[key].next_turn_due() else { return };
        if !(ALARM_AFTER..ALARM_UNTIL).contains(&(now - due)) {
            return;
        }
        if now - due > STALL_OVER_PERIOD {
            self.report_overdue_turn(key);
        }
        let feed = &self.feeds[key];
        let match_id = feed.match_id;
        let Some(leader) = self.routing.leaders.get_mut(&(match_id.cell(), match_id.group()))
        else {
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
        feed.push_relayed(now, turn, &self.conns);
        self.routing.followers_ahead.insert((feed.match_id.cell(), feed.match_id.group()), host);
        self.counts.turns_relayed += 1;
        self.pass_on_newest_turn(now, key);
    }

    /// Asks each follower that has been ahead of a silent leader to relay its whole group. This is
    /// done at a tick, after every upstream connection has been read. An edge that was itself
    /// stalled may read a follower's turn first while the leader's is waiting unread.
    pub(crate) fn follow_those_ahead(&mut self, now: Time) {
        while let Some(((cell, group), follower)) = self.routing.followers_ahead.pop_first() {
            let Some(leader) = self.routing.leaders.get_mut(&(cell, group)) else { continue };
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

/// Whether the leader has sent nothing lately. A leader that is late but still sends anything is
/// only busy, and its followers would be later still.
fn is_silent(now: Time, leader: &Upstream) -> bool {
    now - leader.heard_at >= ALARM_AFTER
}

/// Makes a request to relay the feed's next turns, unless the match has ended or the feed has never
/// been open.
fn relay(feed: &Feed) -> Option<ToHost<'static>> {
    let route = feed.route().filter(|_| feed.spec.is_some() && !feed.ended)?;
    Some(ToHost::Relay {
        feed: route.id,
        match_id: feed.match_id,
        from: feed.ring.next(),
        hold: feed.hold,
    })
}
