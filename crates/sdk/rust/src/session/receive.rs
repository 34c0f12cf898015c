//! Handles an edge's messages. A turn reaches the game only if it continues the hash chain.

use super::copies::HEARD_TOKEN;
use super::{Position, Session, SessionState};
use crate::download::Download;
use crate::imitation::Arrival;
use crate::output::ConnId;
use crate::route::PROBE_TOKEN;
use crate::trace::Trace;
use crate::upload::{CHUNK_TOKEN, Uploads};
use crate::{Failure, Notice, SavedTurn};
use ironfield_protocol::client::{
    Aside, ClientMessage, CloseReason, SUPERSEDED, ServerMessage, SnapshotHeader, Start,
    TURNS_LOST, Welcome, turns_kept,
};
use ironfield_protocol::frame::{self, Malformed};
use ironfield_protocol::lean::{self, ClientEnd};
use ironfield_protocol::limits::SERVER_FRAME_MAX;
use ironfield_protocol::turn::{Event, Item, Turn};
use ironfield_protocol::{Digest, Link, Time, TurnNumber};
use std::time::Duration;

/// How many connections in a row may send a turn that breaks the hash chain. One edge may be
/// faulty, but if this many agree, the client's own history is wrong.
const CHAIN_BREAKS_MAX: u8 = 4;

/// How much longer an edge may be silent until the stream of turns has begun. It doubles with each
/// download that is begun again, so that one of them finishes on a link that keeps stalling.
const DOWNLOAD_PATIENCE: Duration = Duration::from_secs(1);
const DOWNLOAD_PATIENCE_MAX: Duration = Duration::from_secs(16);

/// The longest buffer of a rebuilt turn that is kept for the next.
const REBUILT_BYTES_KEPT: usize = 4096;

/// The edge has broken the protocol, so this connection is of no more use.
pub(super) struct ProtocolViolation;

impl From<Malformed> for ProtocolViolation {
    fn from(_: Malformed) -> ProtocolViolation {
        ProtocolViolation
    }
}

impl Session {
    /// Passes in bytes that a connection has received. They may begin and end anywhere in a
    /// message.
    pub fn received(&mut self, now: Time, conn: ConnId, bytes: &[u8]) {
        if self.holds_back(now, conn, || Arrival::Bytes(bytes.into())) {
            return;
        }
        self.route.heard(now, conn);
        let Some(mut joined) = self.partial(conn).map(std::mem::take) else { return };
        let mut rest = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            rest = &joined;
        }
        let (outcome, left) = (self.read_frames(now, conn, &mut rest), rest.len());
        if outcome.is_err() && !self.is_standby(conn) {
            self.out.setback = Some((conn, "the edge broke the protocol".into()));
        }
        if outcome.is_err() || self.playback.is_overfull() {
            self.drop_conn(now, conn);
        } else if let Some(partial) = self.partial(conn) {
            *partial = if left == joined.len() { joined } else { rest.to_vec() };
        }
        // The timers are not run here, because other connections may have unread bytes that would
        // show them to be alive.
        self.flush(now);
    }

    /// The beginning of a connection's unfinished frame, unless the connection has been closed.
    fn partial(&mut self, conn: ConnId) -> Option<&mut Vec<u8>> {
        let standby = self.standby.connection(conn).map(|standby| &mut standby.partial);
        standby.or(self.route.conn(conn).map(|conn| &mut conn.partial))
    }

    fn read_frames(
        &mut self,
        now: Time,
        conn: ConnId,
        rest: &mut &[u8],
    ) -> Result<(), ProtocolViolation> {
        while self.partial(conn).is_some()
            && let Some(body) = frame::take(rest, SERVER_FRAME_MAX)?
        {
            match lean::is_turn(body) && self.route.is_current(conn) {
                true => self.read_lean_turn(now, conn, body)?,
                false => self.read_message(now, conn, frame::decode(body)?)?,
            }
        }
        Ok(())
    }

    /// If this fails, the next connection begins with that turn, and sends it whole.
    fn read_lean_turn(
        &mut self,
        now: Time,
        conn: ConnId,
        body: &[u8],
    ) -> Result<(), ProtocolViolation> {
        let mut bytes = std::mem::take(&mut self.rebuilt);
        let chained_to = self.out.lean.last_link();
        self.out
            .lean
            .rebuild(body, &mut bytes)
            .inspect_err(|_| self.out.trace(now, || Trace::BadLeanTurn))?;
        self.read_turn(now, conn, &Turn::parse(&bytes)?, chained_to)?;
        if bytes.capacity() <= REBUILT_BYTES_KEPT {
            self.rebuilt = bytes;
        }
        Ok(())
    }

    fn read_message(
        &mut self,
        now: Time,
        conn: ConnId,
        message: ServerMessage,
    ) -> Result<(), ProtocolViolation> {
        let Some(was_standby) = self.route.conn(conn).map(|conn| conn.was_standby) else {
            return self.read_standby_message(now, conn, message);
        };
        let welcomed = self.route.is_current(conn);
        match message {
            ServerMessage::Turn(bytes) if welcomed => {
                let turn = Turn::parse(bytes)?;
                self.out.lean.note(&turn);
                self.read_turn(now, conn, &turn, None)?
            }
            ServerMessage::Turn(bytes) if was_standby => {
                self.read_standby_turn(now, conn, &Turn::parse(bytes)?)?
            }
            ServerMessage::Welcome(welcome) if !welcomed => {
                self.read_welcome(now, conn, welcome)?
            }
            ServerMessage::Snapshot(header) if welcomed => self.read_header(now, header)?,
            ServerMessage::Chunk(chunk) if welcomed => self.read_chunk(now, Some(conn), chunk)?,
            ServerMessage::Refused { seq, why } if welcomed => {
                self.outbox.refused(now, seq, why, &mut self.out);
            }
            ServerMessage::UploadWanted { turn } if welcomed => self.uploads.wanted(turn),
            ServerMessage::PartsWanted { turn } if welcomed => {
                self.parts.answer(now, conn, turn, &mut self.out)
            }
            ServerMessage::Receipt { reports } if welcomed => self.outbox.take_receipt(reports),
            ServerMessage::LeaveRefused if welcomed => self.outbox.leave_refused(&mut self.out),
            ServerMessage::Signal { from, payload } if welcomed => {
                self.signals.receive(from, payload)
            }
            ServerMessage::Pings(pings) if welcomed => self.smoothness.pings = pings,
            ServerMessage::Advice { is_congested, down } if welcomed => {
                if down.iter().any(|node| !self.route.down.contains(node)) {
                    self.hedge.expect_a_crowd(now);
                }
                self.standby.advise(now, &down);
                (self.route.is_congested, self.route.down) = (is_congested, down);
            }
            ServerMessage::Departure { turn } if welcomed => {
                self.departure.get_or_insert(turn);
                self.complete_if_left();
            }
            ServerMessage::Withdrawn { turn }
                if welcomed && self.playback.snapshot_turn() == Some(turn) =>
            {
                // A newer snapshot will do, unless it could skip a turn that holds one of our inputs.
                self.start_again(now, turn, self.received_turns());
            }
            ServerMessage::Pong { token: CHUNK_TOKEN } => {
                self.uploads.answered(now, self.route.round_trip(), self.jitter.mean);
            }
            ServerMessage::Pong { token: PROBE_TOKEN } => self.route.probe_answered(now, conn),
            ServerMessage::Pong { token: HEARD_TOKEN } => self.edge_hears(conn),
            ServerMessage::Alive if welcomed => self.decline_if_slow(now),
            ServerMessage::Alive | ServerMessage::Pong { .. } => {}
            ServerMessage::Move { .. } | ServerMessage::Home { .. } if self.stays => {}
            ServerMessage::Move { mut edges } => {
                self.config.keep_reachable(&mut edges);
                self.standby.learn(&edges);
                self.route.moved(now, conn, edges, &mut self.out);
            }
            ServerMessage::Home { mut edges } => {
                let home = edges.first().map(|edge| edge.node);
                self.config.keep_reachable(&mut edges);
                if welcomed && edges.first().is_some_and(|edge| Some(edge.node) == home) {
                    self.standby.rehome(now, &edges);
                    self.standby.advise(now, &self.route.down);
                    match self.config.standby || home == self.edge() {
                        true => self.route.prefer(edges),
                        false => self.route.moved(now, conn, edges, &mut self.out),
                    }
                }
            }
            ServerMessage::Bye { why: CloseReason::Ended, detail }
                if let Some(kept) = turns_kept(detail) =>
            {
                self.cut_off_at = Some(kept);
                self.complete();
            }
            // The last turn ends the session, so this one has had turns that the match has lost.
            ServerMessage::Bye { why: CloseReason::Ended, .. } if welcomed => {
                self.fail(Failure::BrokenChain { turn: self.received_turns() });
            }
            ServerMessage::Bye { detail, .. } if welcomed && detail.starts_with(TURNS_LOST) => {
                self.fail(Failure::TurnsLost);
            }
            ServerMessage::Bye { why, detail }
                if detail.split(':').next() == SUPERSEDED.split(':').next() =>
            {
                self.fail(Failure::Closed(why));
            }
            ServerMessage::Bye { why, detail } => {
                let gap = if detail.is_empty() { "" } else { ": " };
                self.out.setback = Some((conn, format!("{why}{gap}{detail}")));
                if self.route.closed_by_edge(now, conn, why, &mut self.out) {
                    self.fail(Failure::Closed(why));
                }
            }
            _ => return Err(ProtocolViolation),
        }
        Ok(())
    }

    fn read_welcome(
        &mut self,
        now: Time,
        conn: ConnId,
        welcome: Welcome,
    ) -> Result<(), ProtocolViolation> {
        let Welcome { spec, seat, head, first_seq, silence_ms } = welcome;
        let (node, asked) =
            self.route.conn(conn).map(|conn| (conn.node, conn.start)).ok_or(ProtocolViolation)?;
        // While this attempt asked for a snapshot, the old connection may have delivered one.
        let flowing = matches!(self.position, Position::Flowing { .. });
        let outdated = flowing && matches!(asked, Start::Snapshot { .. });
        if outdated
            || spec.check().is_err()
            || self.spec.as_ref().is_some_and(|known| *known != spec)
        {
            return Err(ProtocolViolation);
        }
        let is_new_occupancy = self.seated_from == TurnNumber::MAX;
        if is_new_occupancy && self.outbox.declines(first_seq) {
            self.drop_conn(now, conn);
            return Ok(());
        }
        self.route.adopt(now, conn, Duration::from_millis(silence_ms.into()), &mut self.out);
        if self.config.standby {
            self.standby.welcomed(now, node, &mut self.out);
        }
        self.out.trace(now, || Trace::Welcomed { node, head });
        self.out.notify(Notice::Connected { node, again: self.welcomes > 0 });
        if std::mem::take(&mut self.is_joining) {
            self.has_joined = true;
            (self.seated_from, self.departure) = (head, None);
            self.outbox.number_from(first_seq);
        }
        if seat.is_some() && self.route.login.is_none() {
            self.route.login = Some(first_seq);
            self.out.send_aside(now, conn, Aside::Login(first_seq));
        }
        self.welcomes = self.welcomes.saturating_add(1);
        (self.spec, self.seat, self.head) = (Some(spec), seat, self.head.max(head));
        self.outbox.rewind(now);
        self.out.lean = ClientEnd::new(seat);
        self.uploads = Uploads::default();
        self.smoothness.welcomed();
        if let Position::Undecided { start, download } = &mut self.position {
            let patience = self.route.download_patience * if download.is_some() { 2 } else { 1 };
            self.route.download_patience = patience.clamp(DOWNLOAD_PATIENCE, DOWNLOAD_PATIENCE_MAX);
            (*download, self.playback.goal) = (None, head);
            // A match that has no turns yet waits for `Ready`, so the game must begin without one.
            if head == 0 || *start == Start::Turn(0) {
                self.begin_from_seed(now);
            }
        }
        Ok(())
    }

    pub(super) fn begin_from_seed(&mut self, now: Time) {
        if !self.decline_if_old(now, None)
            && let Some(spec) = &self.spec
        {
            self.position = Position::Flowing { next: 0, link: Link::genesis(spec) };
            self.playback.begin(spec);
            self.route.download_patience = Duration::ZERO;
        }
    }

    pub(super) fn read_header(
        &mut self,
        now: Time,
        header: SnapshotHeader,
    ) -> Result<(), ProtocolViolation> {
        if self.decline_if_old(now, Some(header.claim.turn)) {
            return Ok(());
        }
        match (&mut self.position, &self.spec) {
            (Position::Undecided { start: Start::Snapshot { before }, download }, Some(spec))
                if header.claim.turn < *before =>
            {
                *download = Download::new(header, spec.snapshot_bytes_max).map(Box::new);
                if download.is_none() {
                    self.reject_snapshot(now, header.claim.turn);
                }
                Ok(())
            }
            _ => Err(ProtocolViolation),
        }
    }

    pub(super) fn read_chunk(
        &mut self,
        now: Time,
        conn: Option<ConnId>,
        chunk: &[u8],
    ) -> Result<(), ProtocolViolation> {
        let Position::Undecided { download: slot @ Some(_), .. } = &mut self.position else {
            return Err(ProtocolViolation);
        };
        let Some(download) = slot.take_if(|download| download.push(chunk)) else { return Ok(()) };
        let SnapshotHeader { claim, link, .. } = download.header;
        let state = download.unpack();
        let digest = Digest::of(&state);
        self.commit_to_reload();
        self.out.await_load();
        self.out.trace(now, || Trace::Snapshot { turn: claim.turn, digest, hash: None });
        if digest == claim.digest {
            self.position = Position::Flowing { next: claim.turn + 1, link };
            self.playback.restore(claim, state);
            self.route.download_patience = Duration::ZERO;
            if let Some(conn) = conn {
                self.out.send(now, conn, ClientMessage::Loaded { turn: claim.turn });
            }
            self.complete_if_left();
        } else {
            self.reject_snapshot(now, claim.turn);
        }
        Ok(())
    }

    /// Takes a turn from any connection. The first copy to arrive is the one that counts.
    pub(super) fn read_turn(
        &mut self,
        now: Time,
        conn: ConnId,
        turn: &Turn,
        chained_to: Option<Link>,
    ) -> Result<(), ProtocolViolation> {
        self.extend_chain(now, turn, chained_to)?;
        if self.route.is_current(conn) {
            self.outbox.primary_delivered(turn.number());
            self.smoothness.is_primary_working = true;
        }
        if let Some(spec) = &self.spec
            && self.route.is_current(conn)
            && turn.number() >= self.head
        {
            // The primary is timed only while joining, which may be slow. The standby is pinged.
            let round_trip = self.standby.round_trip().unwrap_or(self.route.round_trip());
            self.hedge.primary_delivered(now, spec.period(), round_trip);
        }
        Ok(())
    }

    /// `chained_to` is the link from which this client has worked out the turn's own, if it has.
    pub(super) fn extend_chain(
        &mut self,
        now: Time,
        turn: &Turn,
        chained_to: Option<Link>,
    ) -> Result<(), ProtocolViolation> {
        if matches!(self.position, Position::Undecided { .. }) && turn.number() == 0 {
            self.begin_from_seed(now);
        }
        let Position::Flowing { next, link } = self.position else { return Err(ProtocolViolation) };
        let repeat = turn.number() < next;
        // Even a turn that does not follow is traced: an audit must see what really arrived.
        self.out.trace(now, || Trace::Turn { turn: SavedTurn::new(turn), repeat });
        if repeat {
            return Ok(());
        }
        if turn.number() > next || !(chained_to == Some(link) || turn.follows(link)) {
            self.chain_breaks += 1;
            if self.chain_breaks >= CHAIN_BREAKS_MAX {
                // Once a turn has followed from a snapshot's link, the snapshot is not to blame.
                match self.playback.snapshot_turn().filter(|turn| turn + 1 == next) {
                    Some(turn) => self.reject_snapshot(now, turn),
                    None => self.fail(Failure::BrokenChain { turn: next }),
                }
            }
            return Err(ProtocolViolation);
        }
        self.position = Position::Flowing { next: next.saturating_add(1), link: turn.link() };
        self.chain_breaks = 0;
        self.accept_turn(now, turn);
        Ok(())
    }

    fn accept_turn(&mut self, now: Time, turn: &Turn) {
        let live = turn.number() >= self.head;
        let (mut has_events, mut last, mut has_left) = (false, false, false);
        for item in turn.items() {
            match item {
                Item::Input(input) if Some(input.seat) == self.seat => {
                    self.outbox.settle(now, turn.number(), input, &mut self.out);
                }
                Item::Input(_) => {}
                Item::Event(event) => {
                    has_events = true;
                    self.smoothness.note_event(&event);
                    last |= self.note_event(&event, live);
                    if let Event::Left { seat } | Event::Assigned { seat, .. } = event
                        && Some(seat) == self.seat
                    {
                        has_left = matches!(event, Event::Left { .. });
                    }
                }
            }
        }
        if has_left && turn.number() >= self.seated_from {
            self.departure = Some(self.received_turns());
        }
        if let Some(spec) = self.seat.and(self.spec.as_ref()) {
            let was_interrupted = self.route.take_interruption();
            self.smoothness.turn_arrived(
                now,
                turn.number(),
                spec.period(),
                live && self.caught_up,
                was_interrupted,
            );
            self.note_lag(spec.period());
        }
        let mut release = now;
        let mut predictor = self.predictor.as_mut().filter(|_| self.seat.is_some());
        if let (Some(predictor), Some(spec)) = (&mut predictor, &self.spec) {
            predictor.arrived(now, turn, spec.period(), live);
        }
        if let Some(spec) = self.spec.as_ref().filter(|_| live) {
            let even = self.jitter.release(now, spec.period());
            if self.config.jitter_buffer && predictor.is_none() {
                release = even;
            }
            self.hedge.new_turn(now, spec.period());
            self.route.progressed(now, self.hedge.turn_due(), self.jitter.mean);
        }
        if let (Some(viewer), Some(spec)) = (&mut self.viewer, &self.spec)
            && self.config.jitter_buffer
        {
            release = viewer.release(now, spec, self.head.saturating_sub(turn.number() + 1));
            self.playback.is_paced = true;
        }
        self.playback.push(turn, has_events, release);
        if last {
            self.complete();
        }
        self.complete_if_left();
    }

    /// Returns whether this event makes its turn the client's last.
    fn note_event(&mut self, event: &Event, live: bool) -> bool {
        if let Event::Paused | Event::Resumed | Event::Started { .. } = event {
            self.hedge.set_paused(*event == Event::Paused);
        }
        let follows_vote = self.outbox.pause_vote_from.is_some_and(|it| self.received_turns() > it);
        match (event, self.outbox.intents.pause) {
            // A pause vote that has taken effect, or been cleared, is forgotten. If it were resent after a
            // failover, the room would take it for a new vote.
            (Event::Paused, Some(true)) | (Event::Resumed, Some(_)) if live || follows_vote => {
                self.outbox.set_pause_vote(None);
                false
            }
            (event, _) => matches!(event, Event::Ended { .. }),
        }
    }

    /// Ends a session that is leaving, once it has no seat and no input of its own is still to come.
    pub(super) fn complete_if_left(&mut self) {
        let is_settled = |turn| self.received_turns() >= turn;
        if self.outbox.intents.leave
            && self.state == SessionState::Receiving
            && (self.seat.is_none() || self.departure.is_some_and(is_settled))
        {
            self.complete();
        }
    }

    fn complete(&mut self) {
        self.state = SessionState::Complete;
        self.close_all();
        self.outbox.abandon(self.cut_off_at.is_some(), &mut self.out);
    }
}
