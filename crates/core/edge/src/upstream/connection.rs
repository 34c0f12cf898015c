//! The edge's end of its connection to one host. It batches the messages to be sent, and pings the
//! host to learn whether it still answers.

use crate::catch_up::fetch_queue::FetchQueue;
use crate::upstream::slow_path::Path;
use ironfield_protocol::beat::Beats;
use ironfield_protocol::client::Action;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::upstream::{EDGE_HEARTBEAT_INTERVAL, ToHost};
use ironfield_protocol::{CellId, MatchId, Time, frame};
use std::time::Duration;

pub const PING_EVERY: Duration = Duration::from_millis(150);

/// The same for another cell's host that carries no feed. That connection is kept only so that a new
/// leader or a relay need not wait for a handshake, and its pings are nearly all that it costs.
const SPARE_PING_EVERY: Duration = Duration::from_millis(700);

/// How long another cell's host is still sent heartbeats after a sweep has last found a player's feed there.
const BEATS_OUTLAST_PLAYERS_BY: Duration = Duration::from_millis(700);

/// How long a ping may go unanswered, or a turn be late, before the connection counts as stalled.
/// The host may be dead, or unable to hear this edge.
///
/// No failover waits for this, since a new leader announces itself. It mainly decides when clients
/// are disconnected, which is costly if it is wrong, so it does not shrink with the hosts' failure
/// timeout.
pub const SILENT_AFTER: Duration = Duration::from_millis(500);

/// How long a host has to answer a ping or a fetch. A fetch is then forgotten. After a ping, the
/// connection is closed and dialed again, because TCP backs off for many seconds after a partition
/// and would then deliver stale messages.
pub const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// A round trip of this length is slow. It is all the lateness that P10 (keeps the rate) allows.
pub const SLOW_ROUND_TRIP: Duration = Duration::from_millis(250);

/// A connection is crowded when the host may have this much left to read, which is about thirty full
/// windows of reports. One for every seat could overflow the connection, which would then be dialled
/// again and sent the same.
const CROWDED_BYTES: usize = 4 << 20;

pub struct Upstream {
    pub cell: CellId,
    /// The format that both ends speak, which decides what can be sent and how it is encoded.
    pub format: Format,
    pub fetches: FetchQueue,
    pub path: Path,
    pub heard_at: Time,
    /// When it was last seen to carry a feed, if its host is in another cell.
    pub fed_at: Time,
    /// The same for a feed that has a player, if it ever was.
    pub played_at: Option<Time>,
    out: Vec<u8>,
    urgent: bool,
    /// Whether nothing in the batch matters to the host before it next closes turns or checks on its edges.
    pub can_wait_for_a_close: bool,
    flushed_at: Time,
    pinged_at: Time,
    awaits_pong: bool,
    /// When another host suspected this one, until it has answered a ping that was sent since.
    pub suspected_at: Option<Time>,
    /// How many bytes have been flushed since the last ping that was answered, and how many of those
    /// went before the one that is not.
    unread_bytes: usize,
    bytes_before_ping: usize,
    /// When the first of an unbroken run of slowly answered pings was sent.
    slow_since: Option<Time>,
    heartbeat_at: Time,
    /// Since when the host has been reporting that it hears no other host.
    cut_off_since: Option<Time>,
}

impl Upstream {
    pub fn new(now: Time, cell: CellId, format: Format) -> Upstream {
        let mut upstream = Upstream {
            cell,
            format,
            fetches: FetchQueue::default(),
            path: Path::default(),
            heard_at: now,
            fed_at: now,
            played_at: None,
            out: Vec::new(),
            urgent: false,
            can_wait_for_a_close: true,
            flushed_at: now,
            pinged_at: now,
            awaits_pong: true,
            suspected_at: None,
            unread_bytes: 0,
            bytes_before_ping: 0,
            slow_since: None,
            heartbeat_at: now,
            cut_off_since: None,
        };
        upstream.send_now(&ToHost::Ping);
        upstream
    }

    /// Sends `message` with the next batch.
    pub fn send(&mut self, message: &ToHost) {
        self.format.scope(|| frame::put(&mut self.out, message));
        self.can_wait_for_a_close &= matches!(
            message,
            ToHost::Act { action: Action::Input { .. } | Action::Report { .. }, .. }
                | ToHost::Heartbeat
                | ToHost::Sample { .. }
        );
    }

    /// Sends `message`, and all before it, without waiting for the batch to fill.
    pub fn send_now(&mut self, message: &ToHost) {
        self.send(message);
        self.urgent = true;
    }

    pub fn has_batch(&self) -> bool {
        !self.out.is_empty()
    }

    /// Whether the host has so much left to read that it should be sent nothing that can wait.
    pub fn is_crowded(&self) -> bool {
        self.unread_bytes + self.out.len() >= CROWDED_BYTES
    }

    /// Sends a heartbeat with the next batch, if one is due. Every host of the edge's own cell, `home`,
    /// watches it. Another cell's host does so only for the players in the matches that it leads.
    pub fn beat(&mut self, now: Time, home: CellId) {
        let is_watched = self.cell == home
            || self.played_at.is_some_and(|at| now - at < BEATS_OUTLAST_PLAYERS_BY);
        if is_watched && now >= self.heartbeat_at {
            self.heartbeat_at = now + EDGE_HEARTBEAT_INTERVAL;
            self.send(&ToHost::Heartbeat);
        }
    }

    /// Sends a ping with the next batch, if one is due. `home` is the edge's own cell.
    /// Returns whether it did.
    pub fn ping(&mut self, now: Time, home: CellId) -> bool {
        // No feed is opened at a host that is cut off, so its recovery must be heard of promptly.
        let is_spare = self.cell != home
            && now - self.fed_at >= SPARE_PING_EVERY
            && self.cut_off_since.is_none();
        let interval = if is_spare { SPARE_PING_EVERY } else { PING_EVERY };
        let is_in_doubt = self.suspected_at.is_some_and(|at| self.pinged_at < at);
        let is_due = !self.awaits_pong && (is_in_doubt || now - self.pinged_at >= interval);
        if is_due {
            (self.pinged_at, self.awaits_pong) = (now, true);
            self.bytes_before_ping = self.unread_bytes + self.out.len();
            self.send(&ToHost::Ping);
            if self.cell == home && self.path.has_been_late(now) {
                self.send(&ToHost::Late);
            }
        }
        is_due
    }

    /// Reports the thread's beats with the next batch, if the host is in the edge's own cell, `home`.
    pub fn report(&mut self, beats: Beats, player_turns: u64, home: CellId) {
        if let Some(needs) = Needs::met_by(self.format).filter(|_| self.cell == home) {
            self.send(&ToHost::Beats { needs, beats, player_turns });
        }
    }

    /// Replaces `out` with the batch and returns true, if the batch is due to be sent.
    pub fn flush(&mut self, now: Time, batch: Duration, out: &mut Vec<u8>) -> bool {
        if self.out.is_empty() || !(self.urgent || now - self.flushed_at >= batch) {
            return false;
        }
        (self.urgent, self.can_wait_for_a_close, self.flushed_at) = (false, true, now);
        self.unread_bytes += self.out.len();
        out.clear();
        out.append(&mut self.out);
        self.out.shrink_to(64 * 1024);
        true
    }

    /// Returns whether this answer shows a suspicion to be false. That of an earlier ping may have waited in a buffer.
    pub fn pong(&mut self, now: Time, connected: bool) -> bool {
        self.slow_since = self.slow_since(now).filter(|_| self.is_pong_late(now));
        self.path.note_pong(now, now - self.pinged_at);
        self.awaits_pong = false;
        self.unread_bytes =
            self.unread_bytes.saturating_sub(std::mem::take(&mut self.bytes_before_ping));
        self.cut_off_since = if connected { None } else { self.cut_off_since.or(Some(now)) };
        self.suspected_at.take_if(|&mut at| connected && self.pinged_at >= at).is_some()
    }

    /// Since when the host has been silent or cut off from its cell, if it is. Silence is counted
    /// from a ping and not from the last pong, so an edge that was itself stalled does not blame
    /// its hosts.
    pub fn failing_since(&self, now: Time) -> Option<Time> {
        let silent = self.awaits_pong && now - self.pinged_at >= SILENT_AFTER;
        self.cut_off_since.or(silent.then_some(self.pinged_at))
    }

    /// Whether the host is failing, or has fallen quiet. Its players reach other edges before it counts as
    /// failing there and, if the hosts are far apart, before it has a successor.
    pub fn may_have_failed(&self, now: Time) -> bool {
        let is_quiet = self.awaits_pong
            && now - self.pinged_at >= PING_EVERY
            && now - self.heard_at >= SLOW_ROUND_TRIP;
        is_quiet || self.failing_since(now).is_some()
    }

    /// Since when no ping has been answered promptly, if the last was not.
    pub fn slow_since(&self, now: Time) -> Option<Time> {
        self.slow_since.or(self.is_pong_late(now).then_some(self.pinged_at))
    }

    fn is_pong_late(&self, now: Time) -> bool {
        self.awaits_pong && now - self.pinged_at >= SLOW_ROUND_TRIP
    }

    /// Whether the host may hold a replica of `match_id`, and so be able to relay its turns.
    pub fn can_relay(&self, match_id: MatchId) -> bool {
        self.cell == match_id.cell()
    }

    pub fn is_dead(&self, now: Time) -> bool {
        self.awaits_pong && now - self.pinged_at >= ANSWER_TIMEOUT
    }
}
