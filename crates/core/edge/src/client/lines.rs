//! Tells each room's leader what its players feel: how their lines do, and when they have stalled.
//!
//! The leader adds it all up, since it alone follows a player from edge to edge. It answers a sample with
//! every seat's ping, which goes out with the player's next turn. `journal/smoothness.md` has the reasons.

use crate::client::conn::{Client, Role};
use crate::feed::{FeedKey, FeedState};
use crate::{ConnId, Edge};
use ironfield_protocol::client::Stall;
use ironfield_protocol::format::Needs;
use ironfield_protocol::line::{Endpoint, Sample};
use ironfield_protocol::upstream::{FeedId, ToHost};
use ironfield_protocol::{Seat, Time};
use std::time::Duration;

/// The most stalls that one player passes on between two samples. By then its minute is rough.
const STALLS_PER_SAMPLE_MAX: u8 = 5;

/// The same for its lags. The SDKs tell of a greater one at most once in 2 s.
const LAGS_PER_SAMPLE_MAX: u8 = 5;

/// A new leader is told of the stalls that ended this recently. The old one may not have had or shared them.
const STALLS_RETOLD_FOR_MS: u32 = 5000;

/// What a transport knows of one connection.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub endpoint: Endpoint,
    pub round_trip: Duration,
    /// Its packets so far, and those of them that were lost. Both wrap around.
    pub packets: u32,
    pub lost: u16,
}

/// What an edge keeps of one player's line.
#[derive(Default)]
pub struct Line {
    /// Whether it has asked for pings. Such a client reports its own stalls.
    pub wants_pings: bool,
    lag_turns: u16,
    stalls: u8,
    lags: u8,
    last_stalls: Vec<Reported>,
    packets: u32,
    lost: u16,
}

impl Line {
    pub fn new(wants_pings: bool) -> Line {
        Line { wants_pings, ..Line::default() }
    }
}

/// A stall, when it was reported, and whether this edge has a part in it.
#[derive(Clone, Copy)]
struct Reported {
    at: Time,
    stall: Stall,
    left_late: bool,
}

/// What an edge keeps of all its lines.
#[derive(Default)]
pub struct Lines {
    /// The players that have been welcomed since the driver last asked.
    pub newcomers: Vec<ConnId>,
    pub is_short_of_packets: bool,
}

impl Edge {
    /// The connections to [sample](Edge::sample_line) at once, besides those whose time has come.
    pub fn take_newcomers(&mut self) -> Vec<ConnId> {
        std::mem::take(&mut self.lines.newcomers)
    }

    /// Says whether the driver is holding packets back. A stall is then this edge's doing.
    pub fn set_short_of_packets(&mut self, is_short: bool) {
        self.lines.is_short_of_packets = is_short;
    }

    /// Samples a connection if it is a player's, and returns its reading with the packets since the last.
    /// Call it for each connection once in [`SAMPLE_EVERY`](ironfield_protocol::line::SAMPLE_EVERY).
    pub fn sample_line(&mut self, id: ConnId, read: impl FnOnce() -> Reading) -> Option<Reading> {
        let client = self.conns.get_mut_quietly(id)?.client().filter(|it| it.is_welcomed())?;
        let (key, player) = (client.feed, client.role.player()?);
        let (seat, line, reading) = (player.seat, &mut player.line, read());
        let packets = reading.packets.wrapping_sub(line.packets);
        // The count falls when a packet turns up after all.
        let lost = reading.lost.wrapping_sub(line.lost).cast_signed().max(0).cast_unsigned();
        (line.packets, line.lost) = (reading.packets, line.lost.wrapping_add(lost));
        (line.stalls, line.lags) = (0, 0);
        let sample = Sample {
            endpoint: reading.endpoint,
            round_trip_ms: reading.round_trip.as_millis().clamp(1, u16::MAX.into()) as u16,
            lost_per_mille: (1000 * u32::from(lost) / packets.max(1)).min(1000) as u16,
            lag_turns: line.lag_turns,
        };
        let wants_pings = line.wants_pings;
        self.tell_leader(key, |feed| ToHost::Sample { feed, seat, sample, wants_pings });
        Some(Reading { packets, lost, ..reading })
    }

    /// Passes on a player's stall, and says whether this edge has a part in it.
    pub(crate) fn forward_stall(&mut self, now: Time, id: ConnId, stall: Stall) {
        let client = self.conns.get_mut_quietly(id).and_then(|conn| conn.client());
        let Some(Client { feed: key, role: Role::Player(player), .. }) = client else { return };
        if player.line.stalls == STALLS_PER_SAMPLE_MAX {
            return;
        }
        player.line.stalls += 1;
        let (key, seat) = (*key, player.seat);
        let left_late = self.feeds[key].was_late_in(stall)
            || self.lines.is_short_of_packets
            || self.advice.is_short_of_time(now);
        let kept = &mut player.line.last_stalls;
        kept.push(Reported { at: now, stall, left_late });
        kept.drain(..kept.len().saturating_sub(STALLS_PER_SAMPLE_MAX.into()));
        self.tell_leader(key, |feed| ToHost::Stall { feed, seat, stall, left_late });
    }

    /// Passes on how far a player's game has been behind, if that has grown. The next sample
    /// may find that it has caught up.
    pub(crate) fn forward_lag(&mut self, id: ConnId, turns: u16) {
        let client = self.conns.get_mut_quietly(id).and_then(|conn| conn.client());
        let Some(Client { feed: key, role: Role::Player(player), .. }) = client else { return };
        let (key, seat, line) = (*key, player.seat, &mut player.line);
        let has_grown = turns > std::mem::replace(&mut line.lag_turns, turns);
        if !has_grown || line.lags == LAGS_PER_SAMPLE_MAX {
            return;
        }
        line.lags += 1;
        if let FeedState::Open(route) = self.feeds[key].state
            && let Some(needs) = Needs::met_by(self.upstream(route).format)
        {
            self.tell_leader(key, |feed| ToHost::Lag { needs, feed, seat, turns });
        }
    }

    /// Tells a leader that has just opened the feed of its players' recent stalls. A timeline lists each once.
    pub(crate) fn retell_stalls(&mut self, now: Time, key: FeedKey) {
        for id in Vec::from_iter(self.feeds[key].players()) {
            let client = self.conns.get_mut_quietly(id).and_then(|conn| conn.client());
            let Some(player) = client.and_then(|it| it.role.player()) else { continue };
            let seat = player.seat;
            for Reported { at, mut stall, left_late } in player.line.last_stalls.clone() {
                let since_ms = (now - at).as_millis().try_into().unwrap_or(u32::MAX);
                stall.ago_ms = stall.ago_ms.saturating_add(since_ms);
                if stall.ago_ms < STALLS_RETOLD_FOR_MS {
                    self.tell_leader(key, |feed| ToHost::Stall { feed, seat, stall, left_late });
                }
            }
        }
    }

    /// Tells the leader, once, that the feed's next turn is overdue or that this edge is sending players away. They
    /// may report that stall at another edge.
    pub(crate) fn report_overdue_turn(&mut self, key: FeedKey) {
        let feed = &mut self.feeds[key];
        let turn = feed.ring.next();
        if feed.has_players() && feed.note_overdue(turn) {
            self.tell_leader(key, |feed| ToHost::Overdue { feed, turn });
        }
    }

    /// Reports a stall that this edge has seen, for the feed's players that report none themselves.
    pub(crate) fn report_stall_for_silent_players(
        &mut self,
        now: Time,
        key: FeedKey,
        stall: Stall,
    ) {
        for id in Vec::from_iter(self.feeds[key].players()) {
            let client = self.conns.get_mut_quietly(id).and_then(|conn| conn.client());
            let player = client.filter(|it| it.is_at_turns()).and_then(|it| it.role.player());
            if player.is_some_and(|player| !player.line.wants_pings) {
                self.forward_stall(now, id, stall);
            }
        }
    }

    /// Keeps an encoded `Pings` for the seat's next write. It never causes one.
    pub(crate) fn keep_pings(&mut self, key: FeedKey, seat: Seat, pings: &[u8]) {
        if let Some(id) = self.feeds[key].player(seat)
            && let Some(conn) = self.conns.get_mut_quietly(id).filter(|it| it.notices.is_empty())
            && let Some(client) = conn.client().filter(|client| client.is_welcomed())
            && client.role.player().is_some_and(|player| player.line.wants_pings)
        {
            conn.notices.extend_from_slice(pings);
            self.feeds.get_mut_quietly(key).seats_with_pings.insert(seat);
        }
    }

    /// Sends a message that may be lost, unless the leader has much else to read.
    fn tell_leader(&mut self, key: FeedKey, message: impl FnOnce(FeedId) -> ToHost<'static>) {
        if let FeedState::Open(route) = self.feeds[key].state
            && let upstream = self.upstream(route)
            && !upstream.is_crowded()
        {
            upstream.send(&message(route.id));
        }
    }
}
