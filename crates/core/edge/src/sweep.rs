//! The sweep does an edge's periodic work: timeouts, retries, keep-alives and batched writes.
//!
//! There are no timers. The sweep visits each connection and feed that is not [settled](crate::settled)
//! every [`SWEEP`], a few at each tick, and does whatever is due. That spreads a crowd's writes evenly.
//! It also means that a missed wake-up can delay a client by one sweep at most.

use crate::client::conn::{ConnState, Cursor, Role};
use crate::client::leaving::{Disconnect, refused};
use crate::feed::{Feed, FeedKey, FeedState};
use crate::overload::scheduler::{Class, TURN_WAIT_MAX, Work};
use crate::settled::is_sound;
use crate::upstream::cut_off::NO_LEADER;
use crate::{ConnId, Edge};
use ironfield_protocol::client::{CloseReason, Start};
use ironfield_protocol::upstream::{ELECTION_TIMEOUT, ToHost};
use ironfield_protocol::{MatchId, Time, TurnNumber};
use std::time::Duration;

/// How often each connection and feed is visited. The driver does its own periodic work as often.
pub const SWEEP: Duration = Duration::from_millis(50);

/// How long a connection may take to show a ticket. It is enough for TLS on a lossy path, and a long one adds to it.
const UNAUTHENTICATED_FOR_MAX: Duration = Duration::from_secs(5);

/// How long a client has to read its `Bye` and close the connection.
const LINGER: Duration = Duration::from_secs(15);

/// How long a player or standby may send nothing before it is disconnected. It should ping every 5
/// s, so by then it has missed three pings.
pub const PLAYER_SILENT_FOR_MAX: Duration = Duration::from_secs(16);

/// A player that has been silent for longer has missed a ping, and counts as away since it was last
/// heard. In a match that drops seats sooner than the limit above, it is disconnected as soon, but never before this.
pub const PING_MISSED_AFTER: Duration = Duration::from_secs(8);

/// A thread that has not ticked for this long was frozen.
const FREEZE_MIN: Duration = Duration::from_secs(1);

/// How long a spectator's socket may stay full before it is disconnected. A player would lose its seat,
/// and shows by its pings that it is there.
const BLOCKED_FOR_MAX: Duration = Duration::from_secs(30);

/// A client is a slow reader once its socket has been full for this long, or it has not hung up this long after
/// its match's last turn. Its leader is told before it is disconnected, since this edge may not last that long.
const SLOW_READER_AFTER: Duration = Duration::from_secs(5);

/// How long the edge may keep a client waiting without any progress, whatever the cause, before it
/// sends the client to another edge. Clients time only silence, and `Alive` hides such a wait from
/// them. With a sweep on either side it is under 5 s, and it allows a lost request to be repeated.
const WAITING_FOR_MAX: Duration = Duration::from_millis(4500);

/// How long a client is kept while its match has no leader that this edge hears. It outlasts the
/// slowest failover that is not stuck, and leaves the client time to move within P8 (failover
/// within 2 s).
pub const LEADERLESS_FOR_MAX: Duration = ELECTION_TIMEOUT.saturating_mul(3);

/// The same limit while a follower is relaying the match's turns. The client still gets its turns
/// then, but its inputs are stuck, and P7 (refusals only in failover) gives them 2 s. This is those
/// 2 s, less the time to notice the stall (a ping's interval and a sweep), to dial another edge
/// over what may be the same bad path, and to wait for a turn.
pub const RELAYED_FOR_MAX: Duration = Duration::from_millis(1350);

/// How long an overloaded edge keeps a player that waits for a leader, in place of the limits above. Each exchange with
/// a host takes such an edge seconds, and the player would need far longer to get into another, if those are full too.
const OVERLOADED_WAIT_MAX: Duration = Duration::from_secs(20);

/// How long a feed stays open after its last client has left. A player that loses its connection is
/// usually back at once, and then finds the feed still open.
const UNWANTED_FEED_KEPT_FOR: Duration = Duration::from_secs(1);

/// How long the edge stays connected to another cell after the last client of that cell has left.
const UNWANTED_CELL_KEPT_FOR: Duration = Duration::from_secs(30);

/// How long a client may be sent nothing before it is sent `Alive`.
pub fn alive_after(period: Duration) -> Duration {
    period + Duration::from_millis(100)
}

/// The longest silence that a client is told to expect: [`alive_after`], plus a sweep and some
/// slack for a busy machine.
pub fn silence_max(period: Duration) -> Duration {
    alive_after(period) + SWEEP + Duration::from_millis(150)
}

/// How long one of the feed's players may send nothing.
pub fn player_silence_max(feed: &Feed) -> Duration {
    let drop_after_s = feed.spec.as_ref().map_or(u32::MAX, |spec| spec.drop_after_s);
    Duration::from_secs(drop_after_s.into()).clamp(PING_MISSED_AFTER, PLAYER_SILENT_FOR_MAX)
}

/// How far the current sweep has got.
#[derive(Default)]
pub struct Sweep {
    started_at: Time,
    awake_at: Option<Time>,
    next_conn: usize,
    next_feed: usize,
    /// How many clients it has asked to move off a slow path.
    pub moves: usize,
}

impl Edge {
    /// Advances the sweep. Call this at least every 25 ms, after passing in whatever the hosts have
    /// sent.
    pub fn tick(&mut self, now: Time) {
        let elapsed = (now - self.sweep.started_at).min(SWEEP);
        let share = |span: usize| (span as u128 * elapsed.as_nanos() / SWEEP.as_nanos()) as usize;
        let home = self.settings.cell;
        self.routing.is_cell_reachable =
            self.upstreams.values().any(|t| t.cell == home && t.failing_since(now).is_none());
        self.beats.awake(now);
        self.discount_freeze(now);
        self.shed_if_shunned(now);
        self.follow_those_ahead(now);
        self.sweep_feeds(now, share(self.feeds.span()));
        self.sweep_conns(now, share(self.conns.span()));
        if elapsed == SWEEP {
            let took = now - self.sweep.started_at;
            self.strain.note_sweep(
                took,
                self.scheduler.turn_writes,
                self.routing.is_cell_reachable,
            );
            self.sweep =
                Sweep { started_at: now, awake_at: self.sweep.awake_at, ..Sweep::default() };
            self.expire(now);
            self.ask_about_leaderless_groups(now);
            self.tell_of_alternatives(now);
            self.rehome_players(now);
            self.go_on_draining(now);
            self.revise_advice(now);
        }
    }

    /// Takes the time since the last call out of every client's silence, if this thread was frozen and so could hear nobody.
    /// It is then overloaded by all that has waited, and so are its hosts if they were frozen too.
    pub(crate) fn discount_freeze(&mut self, now: Time) {
        let gap = now - self.sweep.awake_at.unwrap_or(now);
        self.sweep.awake_at = self.sweep.awake_at.max(Some(now));
        if gap >= FREEZE_MIN {
            self.advice.note_overloaded(now);
            for id in (0..self.conns.span()).map(ConnId) {
                if let Some(conn) = self.conns.get_mut_quietly(id) {
                    conn.heard_at = now.min(conn.heard_at + (gap - SWEEP));
                }
            }
        }
    }

    fn sweep_feeds(&mut self, now: Time, until: usize) {
        let are_hosts_sound = self.upstreams.values().all(|upstream| is_sound(now, upstream));
        for key in (self.sweep.next_feed..until).map(FeedKey) {
            if !(are_hosts_sound && self.feeds.is_settled(now, key)) {
                self.visit_feed(now, key);
            }
        }
        self.sweep.next_feed = until;
    }

    fn sweep_conns(&mut self, now: Time, until: usize) {
        if self.draining || !self.routing.is_cell_reachable {
            self.conns.unsettle_all();
        }
        while let Some(id) = self.conns.first_due(now, self.sweep.next_conn..until) {
            self.visit_conn(now, id);
            self.sweep.next_conn = id.0 + 1;
        }
        self.sweep.next_conn = until;
    }

    fn expire(&mut self, now: Time) {
        self.gate.sweep();
        self.adjust_door(now);
        self.debts.expire(now);
        self.routing.cut_off.expire(now);
        self.pages.expire(now);
        self.snapshots.expire(now);
        self.routing.foreign_cells.retain(|_, &mut wanted| now - wanted < UNWANTED_CELL_KEPT_FOR);
        for upstream in self.upstreams.values_mut() {
            upstream.fetches.give_up(now, |id| self.feeds.of_id(id).is_some());
        }
    }

    fn visit_feed(&mut self, now: Time, key: FeedKey) {
        if !self.feeds.contains(key) {
            return;
        }
        self.release_held_turn(now, key);
        let feed = &mut self.feeds[key];
        if !feed.has_clients() && now >= feed.checked_until {
            let is_open = matches!(feed.state, FeedState::Open(_));
            if !is_open || now - feed.last_wanted_at >= UNWANTED_FEED_KEPT_FOR {
                self.close_feed(now, key);
                self.feeds.remove(key);
            }
            return;
        }
        if feed.has_clients() {
            feed.last_wanted_at = now;
        }
        feed.lift_delay();
        if feed.match_id.cell() != self.settings.cell {
            self.note_foreign_feed(now, key);
        }
        if matches!(self.feeds[key].state, FeedState::Unrouted { retry_at } if retry_at <= now) {
            self.open_feed(now, key);
            self.note_if_leaderless(now, key);
        }
        self.seek_overdue_turn(now, key);
        self.settle_feed(key);
        self.players_to_visit(now, key).into_iter().for_each(|id| self.visit_conn(now, id));
    }

    /// Records what a feed from another cell needs of the connections to that cell.
    fn note_foreign_feed(&mut self, now: Time, key: FeedKey) {
        let feed = &self.feeds[key];
        let (cell, route) = (feed.match_id.cell(), feed.route());
        let played_at = feed.players().next().map(|_| now);
        self.routing.foreign_cells.insert(cell, now);
        let lacks_leader = match route {
            Some(route) => {
                let upstream = self.upstream(route);
                (upstream.fed_at, upstream.played_at) = (now, played_at.or(upstream.played_at));
                upstream.failing_since(now).is_some()
            }
            None => !matches!(feed.state, FeedState::Refused(_)),
        };
        if lacks_leader {
            self.routing.awaited_cells.insert(cell);
        }
    }

    fn visit_conn(&mut self, now: Time, id: ConnId) {
        self.conns.unsettle(id);
        match self.attend_to(now, id) {
            Ok(()) => self.settle(now, id),
            Err((why, detail)) => self.disconnect(now, id, why, detail),
        }
    }

    /// Does whatever is due for a connection.
    fn attend_to(&mut self, now: Time, id: ConnId) -> Result<(), Disconnect> {
        if self.conns.get(id).is_some_and(|conn| conn.is_readable) {
            self.readable(now, id);
        }
        self.visit_player(now, id);
        let Some(conn) = self.conns.get(id) else { return Ok(()) };
        let client = match &conn.state {
            ConnState::Admitted(client) => client,
            ConnState::Standby(_) if now - conn.heard_at >= PLAYER_SILENT_FOR_MAX => {
                return Err((CloseReason::TimedOut, "a standby must send something every 10 s"));
            }
            ConnState::Standby(_) => return self.visit_standby(now, id),
            ConnState::Unauthenticated { since, allowance }
                if now - *since >= UNAUTHENTICATED_FOR_MAX + *allowance =>
            {
                return Err((CloseReason::TimedOut, "no Hello came"));
            }
            ConnState::Lingering { since } if now - *since >= LINGER => {
                self.scheduler.push(Class::Replay, Work::Close(id), now);
                return Ok(());
            }
            // The last turns are lost with the transport's buffers, so the client may have to come back for them.
            ConnState::Lingering { since } if now - *since >= SLOW_READER_AFTER => {
                if let Some(match_id) = conn.unread_end.filter(|_| !conn.has_hung_up) {
                    let key = self.borrow_feed(now, match_id);
                    self.tell_of_slow_reader(now, key);
                }
                return Ok(());
            }
            _ => return Ok(()),
        };
        let feed = &self.feeds[client.feed];
        let needs_host =
            !matches!(client.cursor(feed), Cursor::Turn(next) if feed.holds_the_rest(next));
        if needs_host && let FeedState::Refused(why) = feed.state {
            return Err(refused(why));
        }
        let leaderless_since =
            needs_host.then(|| self.leaderless_since(now, client.feed)).flatten();
        // A player that is sent away must have time to get into another edge before its seat is dropped.
        let droppable_after =
            feed.spec.as_ref().map(|it| Duration::from_secs(it.drop_after_s.into()));
        let kept_for =
            droppable_after.map_or(OVERLOADED_WAIT_MAX, |it| OVERLOADED_WAIT_MAX.min(it * 2 / 3));
        let is_kept = conn.is_a_player()
            && self.advice.is_overloaded(now)
            && leaderless_since.is_none_or(|since| now - since < kept_for);
        if let Some(since) = leaderless_since.filter(|_| !is_kept) {
            if !self.routing.is_cell_reachable && feed.match_id.cell() == self.settings.cell {
                return Err((CloseReason::Unreachable, "this edge is cut off from its cell"));
            }
            let timeout = if self.is_sealed(client.feed) {
                // No turn can be late and no successor will come, so even a distant replica is worth the wait.
                WAITING_FOR_MAX
            } else if feed.is_relayed(now) {
                RELAYED_FOR_MAX
            } else {
                LEADERLESS_FOR_MAX
            };
            // Each new leader starts that wait again. On a path that loses most packets, none is heard for long.
            let is_quiet =
                feed.route().is_some_and(|it| self.upstreams[&it.host].may_have_failed(now));
            let due = feed.next_turn_due().filter(|_| is_quiet && timeout == LEADERLESS_FOR_MAX);
            let is_starved = due.is_some_and(|due| now - due.max(client.since) >= RELAYED_FOR_MAX);
            if is_starved || now - since.max(client.since) >= timeout {
                self.routing.cut_off.sent_away_at.insert((feed.match_id, client.role.grant()), now);
                return Err(NO_LEADER);
            }
        }
        // A host on this machine answers however bad its paths are, and may be the last to learn that it has been deposed.
        let due = feed.next_turn_due().filter(|_| needs_host && !is_kept);
        if due.is_some_and(|due| now - due.max(client.since) >= RELAYED_FOR_MAX)
            && self.most_paths_slow_since(now).is_some()
        {
            cov_mark::hit!(client_sent_away_from_lossy_paths);
            self.routing.cut_off.sent_away_at.insert((feed.match_id, client.role.grant()), now);
            return Err(NO_LEADER);
        }
        if conn.is_a_player() && now - conn.heard_at >= player_silence_max(feed) {
            return Err((CloseReason::TimedOut, "a player must send something every 5 s"));
        }
        match conn.blocked_since {
            Some(since) if now - since >= BLOCKED_FOR_MAX && !conn.is_a_player() => {
                return Err((CloseReason::TimedOut, "the client stopped reading"));
            }
            Some(since) if now - since >= SLOW_READER_AFTER => {
                self.tell_of_slow_reader(now, client.feed)
            }
            Some(_) => {}
            None => self.schedule(now, id),
        }
        self.move_off_slow_path(now, id);
        self.check_progress(now, id, is_kept)
    }

    /// Returns the match's feed, which is opened if need be and kept until the next sweep, clients or none.
    pub(crate) fn borrow_feed(&mut self, now: Time, match_id: MatchId) -> FeedKey {
        let is_new_feed = self.feeds.of_match(match_id).is_none();
        let key = self.feed_for(now, match_id, Start::Snapshot { before: TurnNumber::MAX });
        self.feeds[key].checked_until = now + 2 * SWEEP;
        if is_new_feed {
            self.open_feed(now, key);
        }
        key
    }

    fn tell_of_slow_reader(&mut self, now: Time, key: FeedKey) {
        let feed = &mut self.feeds[key];
        let Some(route) = feed.route().filter(|_| now >= feed.next_slow_reader) else { return };
        feed.next_slow_reader = now + SLOW_READER_AFTER;
        self.upstream(route).send(&ToHost::SlowReader { feed: route.id });
    }

    /// Attends to a player whose burst of reports is being held back or left unread.
    fn visit_player(&mut self, now: Time, id: ConnId) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        if conn.awaits_receipt() {
            // Its silence is the edge's doing.
            conn.heard_at = now;
        }
        let Some(player) = conn.client().and_then(|it| it.role.player()) else { return };
        if !player.has_claimed_seat {
            self.attach(now, id);
        } else if player.unsaved.is_held() {
            self.release_held_actions(id);
        }
    }

    /// Fails if a client has waited too long for something that the edge owes it. A client whose
    /// socket is full, or that has every turn which it may see, is not waiting for the edge.
    ///
    /// A player that `is_kept` may wait much longer, and without limit for its turn in the queue. Without a connection it
    /// would soon count as a quitter.
    fn check_progress(&mut self, now: Time, id: ConnId, is_kept: bool) -> Result<(), Disconnect> {
        let state = self.conns.get(id).map(|conn| &conn.state);
        let is_next = matches!(state, Some(ConnState::Admitted(it)) if self.is_fan_out_coming(it));
        let Some(conn) = self.conns.get_mut(id) else { return Ok(()) };
        let ConnState::Admitted(client) = &mut conn.state else { return Ok(()) };
        let feed = &self.feeds[client.feed];
        let visible = feed.visible(client.role.urgency());
        let has_all = matches!(client.cursor(feed), Cursor::Turn(next) if next >= visible);
        let is_on_its_way = matches!(client.cursor(feed), Cursor::SnapshotHeader { .. })
            && client
                .waiting_since
                .is_some_and(|it| it < self.feeds[client.feed].snapshot_lookups.still_finding_at);
        let is_queued = is_kept && client.is_at_turns() && !feed.waiters.contains(&id);
        let patience = if is_kept { OVERLOADED_WAIT_MAX } else { WAITING_FOR_MAX };
        if has_all || is_next || is_queued || is_on_its_way || conn.blocked_since.is_some() {
            client.waiting_since = None;
        } else if now - *client.waiting_since.get_or_insert(now) >= patience {
            return Err((CloseReason::Overloaded, "this edge has made no progress for the client"));
        }
        Ok(())
    }

    /// Queues a write for a client, if it is owed anything or must be told that the edge is alive.
    fn schedule(&mut self, now: Time, id: ConnId) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        let ConnState::Admitted(client) = &mut conn.state else { return };
        let (feed, class) = (&self.feeds[client.feed], client.role.write_class());
        // A second write would only keep two turns from sharing one.
        if class == Class::Turn
            && client.catching_up_since.is_none()
            && self.scheduler.has_fan_out(client.feed)
        {
            return;
        }
        let fanned_out_at =
            client.role.player().map_or(Time::ZERO, |it| feed.seats[it.seat].wrote_at);
        if now - conn.wrote_at.max(fanned_out_at) >= alive_after(feed.period()) {
            self.scheduler.push(class, Work::Write(id), now);
        }
        let is_owed = match client.cursor(feed) {
            Cursor::Welcome(_) => false,
            Cursor::Turn(next) => feed.ended || next < feed.visible(client.role.urgency()),
            Cursor::SnapshotHeader { .. } | Cursor::Chunk { .. } => true,
        };
        match &mut client.role {
            _ if !is_owed => {}
            _ if client.catching_up_since.is_some() => {
                client.queue_catch_up(now, id, &mut self.scheduler)
            }
            Role::Player(_) if feed.held_since.is_some() => {}
            Role::Spectator { .. } if feed.held_since.is_some() && feed.has_few_views() => {}
            Role::Player(_) => self.scheduler.push(class, Work::Write(id), now),
            Role::Spectator { batching_since, .. } => {
                // In a crowd, a spectator's turn is held back so that it can share a packet with
                // the next one. It is written in the last sweep before its deadline.
                let since = *batching_since.get_or_insert(now) - feed.lateness;
                if now + SWEEP > since + TURN_WAIT_MAX {
                    self.scheduler.push(class, Work::Write(id), since);
                }
            }
        }
    }
}
