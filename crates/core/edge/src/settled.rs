//! Decides which connections and feeds are *settled*: they need nothing but the next turn.
//!
//! The sweep passes over whatever is settled, and the fan-out serves a settled player without looking at
//! its connection. Borrowing a connection or a feed to change it unsettles it, so code that makes a
//! change need not know of this. It is settled again here, after its next write or visit.

use crate::client::conn::{Client, Conn, ConnState, Cursor, Role};
use crate::feed::{Feed, FeedKey, FeedState};
use crate::sweep::{alive_after, player_silence_max};
use crate::upstream::connection::Upstream;
use crate::upstream::second_path::ALARM_AFTER;
use crate::{ConnId, Edge};
use ironfield_protocol::Time;

/// Whether the host answers, and its clients need not move to another edge.
pub fn is_sound(now: Time, upstream: &Upstream) -> bool {
    upstream.failing_since(now).is_none() && upstream.path.edges_to_move_to(now).is_none()
}

impl Edge {
    /// Settles a connection until its next timeout, if nothing else can become due for it.
    pub(crate) fn settle(&mut self, now: Time, id: ConnId) {
        let is_idle = |conn: &&Conn| {
            !conn.is_readable
                && !conn.has_hung_up
                && conn.blocked_since.is_none()
                && conn.notices.is_empty()
        };
        let until = self.conns.get(id).filter(is_idle).and_then(|conn| match &conn.state {
            ConnState::Admitted(client) if conn.has_heard(&self.advice) => {
                let feed = &self.feeds[client.feed];
                let is_coming = self.is_fan_out_coming(client);
                (wants_only_turns(now, client, feed, is_coming) && self.is_live(now, feed))
                    .then(|| conn.heard_at + player_silence_max(feed))
            }
            ConnState::Standby(standby) => standby.settled_until(conn.heard_at, self.settings.cell),
            _ => None,
        });
        if let Some(until) = until {
            self.conns.settle(id, until);
        }
    }

    /// Settles a feed that has players, until its next turn is overdue or one of them is due an `Alive`.
    pub(crate) fn settle_feed(&mut self, key: FeedKey) {
        let feed = &self.feeds[key];
        let seated = feed.seats.values().filter(|seat| seat.player().is_some());
        if matches!(feed.state, FeedState::Open(_))
            && !feed.ended
            && feed.held_since.is_none()
            && feed.match_id.cell() == self.settings.cell
            && let Some(wrote_at) = seated.map(|seat| seat.wrote_at).min()
        {
            let overdue_at = feed.next_turn_due().map_or(Time::NEVER, |due| due + ALARM_AFTER);
            self.feeds.settle(key, overdue_at.min(wrote_at + alive_after(feed.period())));
        }
    }

    /// The feed's settled players that need a visit all the same, because of what has become of the feed.
    pub(crate) fn players_to_visit(&self, now: Time, key: FeedKey) -> Vec<ConnId> {
        let feed = &self.feeds[key];
        let (is_live, alive_after) = (self.is_live(now, feed), alive_after(feed.period()));
        // A turn that is about to be written will do for an `Alive`.
        if is_live && self.scheduler.has_fan_out(key) {
            return Vec::new();
        }
        let due = feed.seats.values().filter(|seat| !is_live || now - seat.wrote_at >= alive_after);
        due.filter_map(|seat| seat.player()).filter(|&id| self.conns.is_settled(id)).collect()
    }

    /// Whether it is a player that is keeping up, and whose room's newest turn is queued or held for the next.
    pub(crate) fn is_fan_out_coming(&self, client: &Client) -> bool {
        matches!(client.role, Role::Player(_))
            && client.catching_up_since.is_none()
            && (self.feeds[client.feed].held_since.is_some()
                || self.scheduler.has_fan_out(client.feed))
    }

    /// Whether more of the feed's turns will come, from a host that is sound.
    fn is_live(&self, now: Time, feed: &Feed) -> bool {
        let FeedState::Open(route) = feed.state else { return false };
        !feed.ended && is_sound(now, &self.upstreams[&route.host])
    }
}

/// Whether it is a player that has every turn, or will have after a fan-out that `is_coming`, and is owed nothing else.
fn wants_only_turns(now: Time, client: &Client, feed: &Feed, is_coming: bool) -> bool {
    let Role::Player(player) = &client.role else { return false };
    let is_withdrawn = |turn| feed.snapshot_lookups.is_withdrawn(turn, Some(player.seat));
    matches!(client.cursor(feed), Cursor::Turn(next) if next == feed.head || is_coming && next < feed.head)
        && client.catching_up_since.is_none()
        && client.waiting_since.is_none()
        && client.loaded_due <= now
        && !client.loaded.is_some_and(is_withdrawn)
        && player.has_claimed_seat
        && !player.unsaved.needs_visits()
        && !(player.wants_departure && player.departure.is_some())
}
