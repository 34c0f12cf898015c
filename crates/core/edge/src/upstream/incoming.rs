//! Handles the messages that hosts send to an edge.

use crate::catch_up::fetch_queue::Fetch;
use crate::catch_up::snapshots::Added;
use crate::client::conn::{Client, Cursor, Player};
use crate::feed::{FeedKey, FeedState, Route};
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::{CloseReason, SUPERSEDED, ServerMessage, TURNS_LOST};
use ironfield_protocol::frame::{self, Malformed};
use ironfield_protocol::turn::Turn;
use ironfield_protocol::upstream::{FeedCloseReason, FeedId, ToEdge};
use ironfield_protocol::{MatchSpec, NodeId, PackedDigest, Seat, Time, TurnNumber};
use std::num::NonZero;
use std::time::Duration;

/// How long a feed waits before it tries again at a host that closed it. A host that was handing
/// over its leadership may keep it after all, and then no new term is announced.
const REOPEN_AFTER: Duration = Duration::from_millis(200);

impl Edge {
    /// Takes one frame's body from `host`. After an error the driver must close that upstream
    /// connection.
    pub fn upstream_frame(
        &mut self,
        now: Time,
        host: NodeId,
        body: &[u8],
    ) -> Result<(), Malformed> {
        let format = self.upstreams.get(&host).map(|upstream| upstream.format).unwrap_or_default();
        let message = format.scope(|| frame::decode(body))?;
        self.upstreams.entry(host).and_modify(|upstream| upstream.heard_at = now);
        let id = match message {
            ToEdge::Leads { group, term } => {
                if self.upstreams.contains_key(&host) {
                    self.on_leads(now, host, group, term);
                }
                return Ok(());
            }
            ToEdge::Suspects { node } => {
                self.advice.note_suspect(now, node);
                self.on_suspected(now, node);
                self.stop_rehoming();
                return Ok(());
            }
            ToEdge::Disbanded { group } => {
                if let Some(cell) = self.upstreams.get(&host).map(|upstream| upstream.cell) {
                    self.on_disbanded(now, cell, group);
                }
                return Ok(());
            }
            ToEdge::Pong { connected } => {
                if self.upstreams.get_mut(&host).is_some_and(|it| it.pong(now, connected)) {
                    self.end_pushes(now, host);
                }
                return Ok(());
            }
            ToEdge::Paths { prompt, late } => {
                self.on_paths(now, host, &prompt, &late);
                return Ok(());
            }
            ToEdge::Shunned { nodes, is_own, .. } => {
                self.on_shunned(now, &nodes, is_own);
                self.stop_rehoming();
                return Ok(());
            }
            ToEdge::Rehome { shares, .. } => {
                self.choose_players_to_rehome(shares);
                return Ok(());
            }
            // A follower that relays a feed's turns tells of its revocations and withdrawals too.
            ToEdge::Revoked { feed, seat, below } => {
                if let Some(key) = self.feeds.of_id(feed) {
                    self.on_revoked(now, key, seat, below);
                }
                return Ok(());
            }
            ToEdge::NeedsVersion2 { feed, .. } => {
                if let Some(key) = self.feeds.of_id(feed) {
                    self.on_needs_version_2(now, key);
                }
                return Ok(());
            }
            ToEdge::SnapshotWithdrawn { feed, withdrawal } => {
                if let Some(key) = self.feeds.of_id(feed) {
                    self.feeds[key].snapshot_lookups.withdraw(withdrawal);
                    self.feeds[key].players().for_each(|id| self.conns.unsettle(id));
                }
                return Ok(());
            }
            ToEdge::Relayed { feed, bytes } => {
                self.on_relayed(now, host, feed, Turn::parse(bytes)?);
                return Ok(());
            }
            ToEdge::Turn { feed, .. }
            | ToEdge::Opened { feed, .. }
            | ToEdge::Closed { feed, .. }
            | ToEdge::Attached { feed, .. }
            | ToEdge::Displaced { feed, .. }
            | ToEdge::Superseded { feed, .. }
            | ToEdge::OtherHistory { feed, .. }
            | ToEdge::LeaveRefused { feed, .. }
            | ToEdge::Signal { feed, .. }
            | ToEdge::Pings { feed, .. }
            | ToEdge::Confirmed { feed }
            | ToEdge::CutOff { feed, .. }
            | ToEdge::Sealed { feed, .. }
            | ToEdge::Receipt { feed, .. }
            | ToEdge::Page { feed, .. }
            | ToEdge::TurnsLost { feed, .. }
            | ToEdge::Snapshot { feed, .. }
            | ToEdge::StillFinding { feed, .. }
            | ToEdge::SnapshotPart { feed, .. }
            | ToEdge::PartsWanted { feed, .. }
            | ToEdge::UploadWanted { feed, .. } => feed,
        };
        match self.feed_at(host, id) {
            Some(key) => self.on_feed_message(now, key, Route { host, id }, message),
            // The edge closed the feed while this message was on its way.
            None => Ok(()),
        }
    }

    fn feed_at(&self, host: NodeId, id: FeedId) -> Option<FeedKey> {
        self.feeds.of_id(id).filter(|&key| self.feeds[key].route() == Some(Route { host, id }))
    }

    fn on_feed_message(
        &mut self,
        now: Time,
        key: FeedKey,
        route: Route,
        message: ToEdge,
    ) -> Result<(), Malformed> {
        match message {
            ToEdge::Opened { spec, head, from, ended, hold, due_in_ms, .. } => {
                spec.check().map_err(|_| Malformed::BadMessage)?;
                if self.feeds[key].hold != hold {
                    self.note_last_links(key);
                }
                self.feeds[key].enter_hold(hold);
                self.feeds[key].first_turn_due =
                    due_in_ms.map(|ms| now + Duration::from_millis(ms.into()));
                self.on_opened(now, key, route, spec, from..head, ended);
            }
            ToEdge::Sealed { turns, .. } => self.feeds[key].sealed_at = Some(turns),
            ToEdge::Closed { why, .. } => self.on_closed(now, key, why),
            ToEdge::CutOff { .. } if self.feeds[key].state == FeedState::Opening(route) => {
                self.feeds[key].cut_off(0);
                self.feeds.unroute(now, key, FeedState::Refused(CloseReason::Ended));
            }
            _ if self.feeds[key].state != FeedState::Open(route) => {
                return Err(Malformed::BadMessage);
            }
            ToEdge::Turn { bytes, .. } => self.on_turn(now, key, Turn::parse(bytes)?)?,
            ToEdge::Receipt { seat, conn, reports, departure, .. } => {
                if let Some(id) = self.feeds[key].player(seat) {
                    self.on_receipt(now, id, conn, reports, departure);
                }
            }
            ToEdge::Attached { seat, conn, epoch, first_seq, .. } => {
                if let Some((id, client)) = self.seated(key, seat, conn) {
                    let player = client.role.player().expect("only players are seated");
                    player.epoch = Some(epoch);
                    self.welcome(now, id, first_seq);
                }
            }
            ToEdge::Displaced { seat, conn, .. } => {
                if let Some((id, _)) = self.seated(key, seat, conn) {
                    self.disconnect(now, id, CloseReason::Displaced, "");
                }
            }
            ToEdge::Superseded { seat, conn, .. } => {
                if let Some((id, _)) = self.seated(key, seat, conn) {
                    self.disconnect(now, id, CloseReason::Displaced, SUPERSEDED);
                }
            }
            ToEdge::OtherHistory { seat, conn, .. } => {
                if let Some((id, _)) = self.seated(key, seat, conn) {
                    let detail = "the match has lost turns that this client has had, and has gone on without them";
                    self.disconnect(now, id, CloseReason::Ended, detail);
                }
            }
            ToEdge::LeaveRefused { seat, conn, .. } => {
                if let Some((id, client)) = self.seated(key, seat, conn) {
                    client.role.player().expect("only players are seated").unsaved.forget_leave();
                    let conn = self.conns.get_mut(id).expect("it holds a seat");
                    conn.notify(&ServerMessage::LeaveRefused);
                    self.scheduler.push(Class::Turn, Work::Write(id), now);
                }
            }
            ToEdge::Signal { from, to, payload, .. } => {
                self.deliver_signal(now, key, &to, &ServerMessage::Signal { from, payload })
            }
            ToEdge::PartsWanted { seat, turn, .. } => self.ask_for_parts(now, key, seat, turn),
            ToEdge::Pings { seat, pings, .. } => self.keep_pings(key, seat, pings),
            ToEdge::UploadWanted { seat, turn, .. } => self.on_upload_wanted(now, key, seat, turn),
            ToEdge::Page { feed, from, turns } => {
                self.upstream(route).fetches.answered(Fetch::Page { feed, from }, turns.len());
                // An empty page wakes nobody. The clients that need it request it again at the next
                // sweep.
                if !turns.is_empty() {
                    self.pages.insert(now, &self.feeds[key], from, turns)?;
                    self.feeds[key].read_page(turns);
                    self.counts.pages_received += 1;
                    self.wake_waiters(now, key);
                }
            }
            ToEdge::TurnsLost { feed, from } => {
                self.upstream(route).fetches.answered(Fetch::Page { feed, from }, 0);
                self.dismiss_waiters_for(now, key, from);
            }
            ToEdge::StillFinding { before, .. } => {
                self.feeds[key].snapshot_lookups.still_finding(now, before)
            }
            ToEdge::Snapshot { before, snapshot, .. } => {
                self.feeds[key].snapshot_lookups.answer(now, before, snapshot);
                self.wake_waiters(now, key);
            }
            ToEdge::CutOff { turns, .. } => self.feeds[key].cut_off(turns),
            ToEdge::Confirmed { .. } => {
                self.feeds[key].snapshot_lookups.confirmed();
                self.wake_waiters(now, key);
            }
            ToEdge::SnapshotPart { name, offset, bytes, .. } => {
                self.on_snapshot_part(now, key, route, name, offset, bytes);
            }
            ToEdge::Leads { .. }
            | ToEdge::Disbanded { .. }
            | ToEdge::Suspects { .. }
            | ToEdge::Pong { .. }
            | ToEdge::Paths { .. }
            | ToEdge::Shunned { .. }
            | ToEdge::Rehome { .. }
            | ToEdge::NeedsVersion2 { .. }
            | ToEdge::Revoked { .. }
            | ToEdge::SnapshotWithdrawn { .. }
            | ToEdge::Relayed { .. } => {
                unreachable!("these are about no feed of this host's")
            }
        }
        Ok(())
    }

    fn on_opened(
        &mut self,
        now: Time,
        key: FeedKey,
        route: Route,
        spec: MatchSpec,
        backlog: std::ops::Range<TurnNumber>,
        ended: bool,
    ) {
        let feed = &mut self.feeds[key];
        (feed.state, feed.state_since) = (FeedState::Open(route), now);
        feed.opened(spec, backlog.end, ended);
        if backlog.start > feed.ring.next() {
            feed.skip_to(backlog.start);
        }
        let newcomers: Vec<ConnId> = feed.waiters.iter().copied().collect();
        self.wake_waiters(now, key);
        for conn in newcomers {
            if self.conns.client(conn).is_some_and(|client| client.role.player().is_none()) {
                self.welcome(now, conn, 0);
            }
        }
        self.retell_stalls(now, key);
    }

    fn on_closed(&mut self, now: Time, key: FeedKey, why: FeedCloseReason) {
        let state = match why {
            FeedCloseReason::NotLeader { .. } => {
                self.forget_sealed_replica(key);
                FeedState::Unrouted { retry_at: now + REOPEN_AFTER }
            }
            FeedCloseReason::NoSuchMatch => FeedState::Refused(CloseReason::NoSuchMatch),
            // The feed may have been requested for spectators, before a player joined it. It is
            // requested again with a player's urgency, so that the player does not share their
            // refusal.
            FeedCloseReason::Overloaded if self.feeds[key].has_players() => {
                FeedState::Unrouted { retry_at: now + REOPEN_AFTER }
            }
            FeedCloseReason::Overloaded => FeedState::Refused(CloseReason::Overloaded),
        };
        // A host that never opened the feed has ignored the requests for seats that followed.
        if matches!(self.feeds[key].state, FeedState::Opening(_)) {
            for conn in self.feeds[key].players() {
                if let Some(player) = self.conns.client(conn).and_then(|it| it.role.player()) {
                    player.has_claimed_seat = false;
                }
            }
        }
        self.feeds.unroute(now, key, state);
    }

    fn on_turn(&mut self, now: Time, key: FeedKey, turn: Turn) -> Result<(), Malformed> {
        let feed = &mut self.feeds[key];
        if turn.number() < feed.ring.next() {
            return Ok(());
        }
        if turn.number() > feed.ring.next() || turn.number() == TurnNumber::MAX {
            return Err(Malformed::BadMessage);
        }
        feed.push(now, turn, &self.conns, self.advice.is_short_of_time(now));
        self.counts.turns_received += 1;
        let is_only_watched = !feed.views.is_empty() && feed.players().next().is_none();
        self.turns_for_spectators += u64::from(is_only_watched);
        self.pass_on_newest_turn(now, key);
        Ok(())
    }

    fn on_receipt(
        &mut self,
        now: Time,
        id: ConnId,
        serial: u64,
        reports: u64,
        departure: Option<TurnNumber>,
    ) {
        let conn = self.conns.get_mut_quietly(id).expect("it holds a seat");
        let is_blocked = conn.blocked_since.is_some();
        let was_unread = conn.awaits_receipt() && conn.is_readable;
        let Some(client) = conn.client().filter(|client| client.claim.serial == serial) else {
            return;
        };
        let player = client.role.player().expect("only players are seated");
        player.reports_saved += player.unsaved.take_receipt(reports) as u64;
        player.departure = player.departure.or(departure);
        if let Player { wants_receipts: true, seat, reports_saved, .. } = *player {
            let seat = &mut self.feeds[client.feed].seats[seat];
            // Each counts all that went before, so a player that is not reading needs only the last.
            if !is_blocked {
                seat.put_receipt(&mut conn.notices);
            }
            seat.receipt = NonZero::new(reports_saved);
        }
        if departure.is_some() || !conn.notices.is_empty() {
            self.conns.unsettle(id);
        }
        if was_unread {
            self.readable(now, id);
        }
    }

    fn on_upload_wanted(&mut self, now: Time, key: FeedKey, seat: Seat, turn: TurnNumber) {
        let feed = &self.feeds[key];
        let Some(id) = feed.player(seat) else { return };
        let Some(conn) = self.conns.get_mut(id) else { return };
        // If the player has had no `Welcome` yet, the request was meant for the connection that it
        // displaced.
        let welcomed = conn.client().filter(|client| client.is_welcomed());
        let Some(player) = welcomed.and_then(|client| client.role.player()) else { return };
        // The allowance is twice the limit, because LZ4 can make a game state longer than it was.
        player.upload_bytes = feed.spec.as_ref().map_or(0, |s| s.snapshot_bytes_max as usize * 2);
        conn.notify(&ServerMessage::UploadWanted { turn });
        self.scheduler.push(Class::Turn, Work::Write(id), now);
    }

    fn on_snapshot_part(
        &mut self,
        now: Time,
        key: FeedKey,
        route: Route,
        name: PackedDigest,
        offset: u32,
        bytes: &[u8],
    ) {
        let feed = route.id;
        let urgency =
            self.upstream(route).fetches.answered(Fetch::Part { feed, name, offset }, bytes.len());
        match self.snapshots.add_part(name, offset, bytes) {
            Added::NeedsMore(offset) => {
                self.upstream(route).fetches.add(Fetch::Part { feed, name, offset }, urgency, None);
            }
            Added::Completed => {
                self.counts.snapshots_received += 1;
                self.wake_waiters(now, key);
            }
            // The joiners ask again at the next sweep.
            Added::Failed => self.feeds[key].snapshot_lookups.forget(|it| it.name == name),
            Added::Ignored => {}
        }
    }

    /// Returns the player in `seat`, if it is still the connection that the host knows by `serial`.
    pub(crate) fn seated(
        &mut self,
        key: FeedKey,
        seat: Seat,
        serial: u64,
    ) -> Option<(ConnId, &mut Client)> {
        let id = self.feeds[key].player(seat)?;
        Some((id, self.conns.client(id).filter(|client| client.claim.serial == serial)?))
    }

    /// Disconnects the clients whose next turn is this lost one.
    fn dismiss_waiters_for(&mut self, now: Time, key: FeedKey, lost: TurnNumber) {
        for conn in self.feeds[key].waiters.clone() {
            if self
                .conns
                .client(conn)
                .is_some_and(|client| client.cursor(&self.feeds[key]) == Cursor::Turn(lost))
            {
                let detail =
                    format!("{TURNS_LOST} turn {lost} is damaged or missing on every disk");
                self.disconnect(now, conn, CloseReason::Unreachable, &detail);
            }
        }
    }

    fn wake_waiters(&mut self, now: Time, key: FeedKey) {
        for conn in std::mem::take(&mut self.feeds[key].waiters) {
            if let Some(client) = self.conns.client(conn) {
                client.queue_catch_up(now, conn, &mut self.scheduler);
            }
        }
    }
}
