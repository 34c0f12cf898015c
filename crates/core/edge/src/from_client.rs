//! What an edge does with a client's bytes, from its first to its last.

use crate::conn::{Cursor, Guest, Player, Role, Stage};
use crate::feed::{Feed, FeedKey, Supply};
use crate::meter::Meter;
use crate::scheduler::{Class, Work};
use crate::unsaved::Unsaved;
use crate::upkeep::alive_after;
use crate::{ConnId, Edge};
use ironfield_protocol::client::{
    Action, ClientMessage, CloseReason, ServerMessage, Start, VERSION,
};
use ironfield_protocol::limits::{CLIENT_FRAME_MAX, SEATS_MAX};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{EdgeAddress, MatchId, Time, frame};
use std::time::Duration;

/// The most that is buffered for a connection that has shown no ticket. A `Hello` is about 100 bytes.
const HELLO_FRAME_MAX: usize = 512;

const FIRST_ALIVE_AFTER: Duration = Duration::from_millis(40);

/// Spectators stop at this share of `clients_max`, which leaves room for players who fail over.
const SPECTATORS_STOP_AT_PERCENT: usize = 85;

/// Each costs an upstream connection to every one of its hosts.
const FOREIGN_CELLS_MAX: usize = 16;

/// The players of one room resume from nearly the same turn. Opening the feed a little before the
/// first one's spares the others a `Fetch`.
const RESUME_MARGIN_TURNS: u32 = 8;

/// Why a client is sent away, and a line for the person who reads its log.
type Dismissal = (CloseReason, &'static str);

impl Edge {
    /// Takes the next bytes of a client's stream, which may be cut anywhere. `raw_len` is how many
    /// bytes were read from the socket to get them, before TLS and WebSocket were taken off.
    pub fn receive(&mut self, now: Time, id: ConnId, raw_len: usize, bytes: &[u8]) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        conn.meter.charge_bytes(now, conn.rates(), raw_len);
        if bytes.is_empty() {
            return;
        }
        conn.heard_at = now;
        let mut joined = std::mem::take(&mut conn.partial);
        let mut stream = bytes;
        if !joined.is_empty() {
            joined.extend_from_slice(bytes);
            stream = &joined;
        }
        while let Some(conn) = self.conns.get_mut(id) {
            let frame_max = match conn.stage {
                Stage::Unauthenticated { .. } => HELLO_FRAME_MAX,
                Stage::Admitted(_) => CLIENT_FRAME_MAX,
                Stage::Dismissed | Stage::Lingering { .. } => return,
            };
            let outcome = match frame::take(&mut stream, frame_max) {
                Ok(Some(body)) => self.on_frame(now, id, body),
                Ok(None) => return conn.partial.extend_from_slice(stream),
                Err(_) => Err((CloseReason::Malformed, "a frame's length is invalid or too great")),
            };
            if let Err((why, detail)) = outcome {
                return self.dismiss(now, id, why, detail);
            }
        }
    }

    /// Asks every client to move to one of `edges`, and admits no more.
    pub fn drain(&mut self, now: Time, edges: Vec<EdgeAddress>) {
        self.draining = true;
        let message = ServerMessage::Move { edges };
        for id in (0..self.conns.span()).map(ConnId) {
            let Some(conn) = self.conns.get_mut(id) else { continue };
            if conn.guest().is_some() {
                conn.notify(&message);
                self.scheduler.push(Class::Spectator, Work::Write(id), now);
            }
        }
    }

    fn on_frame(&mut self, now: Time, id: ConnId, body: &[u8]) -> Result<(), Dismissal> {
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        conn.meter.charge_message(now, conn.rates());
        let message = frame::decode(body);
        let Stage::Admitted(guest) = &mut conn.stage else {
            return match (message, body) {
                (Ok(ClientMessage::Hello { version: VERSION, ticket, start }), _) => {
                    self.on_hello(now, id, ticket, start)
                }
                // Whatever else another version changes, its `Hello` starts with these two bytes.
                (_, [0, version, ..]) if *version != VERSION => Err((CloseReason::BadVersion, "")),
                _ => Err((CloseReason::Malformed, "the first message must be Hello")),
            };
        };
        match (message, guest.role.player()) {
            (Ok(ClientMessage::Act(action)), Some(player)) => {
                if matches!(action, Action::Upload { .. }) && player.upload_bytes >= body.len() {
                    player.upload_bytes -= body.len();
                    conn.meter.refund_bytes(body.len());
                }
                self.on_action(now, id, action);
                Ok(())
            }
            (Ok(ClientMessage::Ping { token }), _) => {
                self.scheduler.push(guest.role.write_class(), Work::Write(id), now);
                conn.notify(&ServerMessage::Pong { token });
                Ok(())
            }
            (Ok(ClientMessage::Act(_)), None) => Err((CloseReason::Malformed, "only players act")),
            (Ok(ClientMessage::Hello { .. }), _) => Err((CloseReason::Malformed, "a second Hello")),
            (Err(_), _) => Err((CloseReason::Malformed, "a frame holds no valid message")),
        }
    }

    fn on_action(&mut self, now: Time, id: ConnId, action: Action) {
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        let guest = conn.guest().expect("only guests act");
        let feed = &self.feeds[guest.feed];
        let player = guest.role.player().expect("only players act");
        let seat = player.seat;
        match (player.unsaved.take(now, feed.seen(seat), action), action) {
            (Ok(true), _) => {
                self.counts.inputs_taken += u64::from(matches!(action, Action::Input { .. }));
                if let Some(route) = feed.route() {
                    self.upstream(route).send(&ToHost::Act { feed: route.id, seat, action });
                }
            }
            (Err(why), Action::Input { seq, .. }) => {
                self.counts.inputs_refused += 1;
                conn.notify(&ServerMessage::Refused { seq, why });
                self.scheduler.push(Class::Turn, Work::Write(id), now);
            }
            _ => {}
        }
    }

    fn on_hello(
        &mut self,
        now: Time,
        id: ConnId,
        ticket: &str,
        start: Start,
    ) -> Result<(), Dismissal> {
        let ticket = self.keys.verify(ticket, self.unix_s).map_err(|why| (why, ""))?;
        self.gate.authenticated(id);
        self.make_room(now, ticket)?;
        self.gate.leave(now, id, &mut self.scheduler);
        self.drop_refused_feed(now, ticket.match_id);
        let is_new_feed = self.feeds.of_room(ticket.match_id).is_none();
        let key = self.feed_for(now, ticket, start);
        let feed = &mut self.feeds[key];
        let serial = self.next_serial;
        self.next_serial += 1;
        let role = match ticket.grant {
            Grant::Seat(seat) => {
                self.players += 1;
                feed.players[seat.index()] = Some(id);
                let unsaved = Unsaved::default();
                Role::Player(Box::new(Player { seat, epoch: None, upload_bytes: 0, unsaved }))
            }
            Grant::View { serial: view } => {
                self.spectators.insert(serial, id);
                feed.views.insert(view, id);
                Role::Spectator { view, batching_since: None }
            }
        };
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        let Stage::Unauthenticated { since: arrived } = conn.stage else {
            unreachable!("only the first message may be a Hello")
        };
        let (cursor, catching_up_since) = (Cursor::Welcome(start), Some(arrived));
        let guest = Guest { serial, feed: key, since: now, role, cursor, catching_up_since };
        conn.stage = Stage::Admitted(guest);
        // A player may send a burst at once, whatever its handshakes cost.
        conn.meter = Meter::default();
        // If its `Welcome` takes a while, an early `Alive` keeps it from trying other edges too.
        conn.wrote_at = now - (alive_after(feed.period()) - FIRST_ALIVE_AFTER);
        match (ticket.grant, feed.supply) {
            (Grant::Seat(_), _) => self.attach(now, id),
            (Grant::View { .. }, Supply::Open(_)) => self.welcome(now, id, 0),
            (Grant::View { .. }, _) => _ = feed.waiters.insert(id),
        }
        // A feed is opened only now, so that the leader hears whether a player is waiting for it.
        if is_new_feed {
            self.open_feed(now, key);
        }
        Ok(())
    }

    /// Decides whether the ticket's bearer may come in, and sends away whoever must go for it.
    fn make_room(&mut self, now: Time, ticket: Ticket) -> Result<(), Dismissal> {
        if matches!(ticket.grant, Grant::Seat(seat) if seat.0 >= SEATS_MAX) {
            return Err((CloseReason::BadTicket, "no match has that seat"));
        }
        if self.draining {
            return Err((CloseReason::Unreachable, "this edge is about to stop"));
        }
        self.reach(now, ticket.match_id)?;
        let feed = self.feeds.of_room(ticket.match_id).map(|key| &self.feeds[key]);
        // Asking the host afresh would take the end of the match from those who are still watching.
        if let Some(Feed { supply: Supply::Refused(why), ended: true, .. }) = feed
            && feed.is_some_and(Feed::has_clients)
        {
            return Err((*why, "the match's leader refused this edge"));
        }
        let holder = feed.and_then(|feed| match ticket.grant {
            Grant::Seat(seat) => feed.player(seat),
            Grant::View { serial } => feed.views.get(&serial).copied(),
        });
        if let Some(holder) = holder {
            self.dismiss(now, holder, CloseReason::Displaced, "");
            return Ok(());
        }
        let clients = self.players + self.spectators.len();
        let spectators_stop_at = self.settings.clients_max * SPECTATORS_STOP_AT_PERCENT / 100;
        match ticket.grant {
            Grant::View { .. } if clients >= spectators_stop_at || self.short_of_memory => {
                Err((CloseReason::Overloaded, "this edge has room left only for players"))
            }
            Grant::Seat(_) if clients >= self.settings.clients_max => {
                let newest = self.spectators.last_key_value().map(|(_, &conn)| conn);
                let shed =
                    newest.ok_or((CloseReason::Overloaded, "this edge is full of players"))?;
                self.dismiss(now, shed, CloseReason::Overloaded, "a player needed this place");
                Ok(())
            }
            Grant::Seat(_) | Grant::View { .. } => Ok(()),
        }
    }

    fn reach(&mut self, now: Time, room: MatchId) -> Result<(), Dismissal> {
        let cell = room.cell();
        if cell == self.settings.cell {
            let detail = "this edge is cut off from its cell";
            return if self.in_touch { Ok(()) } else { Err((CloseReason::Unreachable, detail)) };
        }
        if self.foreign_cells.len() >= FOREIGN_CELLS_MAX && !self.foreign_cells.contains_key(&cell)
        {
            return Err((CloseReason::Overloaded, "this edge serves too many other cells"));
        }
        self.foreign_cells.insert(cell, now);
        Ok(())
    }

    fn feed_for(&mut self, now: Time, ticket: Ticket, start: Start) -> FeedKey {
        self.feeds.of_room(ticket.match_id).unwrap_or_else(|| {
            let first_wanted = match start {
                Start::Turn(turn) => Some(turn.saturating_sub(RESUME_MARGIN_TURNS)),
                Start::Snapshot { .. } => None,
            };
            self.feeds.insert(Feed::new(now, ticket.match_id, first_wanted))
        })
    }

    /// A newcomer gets an answer of its own. If it joined a refused feed, a crowd that kept trying
    /// would never let that feed be swept away, and nobody could come in here again.
    fn drop_refused_feed(&mut self, now: Time, room: MatchId) {
        let Some(key) = self.feeds.of_room(room) else { return };
        let feed = &self.feeds[key];
        let Supply::Refused(why) = feed.supply else { return };
        let guests: Vec<_> =
            feed.players.iter().flatten().chain(feed.views.values()).copied().collect();
        for guest in guests {
            self.dismiss(now, guest, why, "the match's leader refused this edge");
        }
        self.feeds.remove(key);
    }

    /// Says `Bye`, after whatever the client has been sent already.
    pub(crate) fn dismiss(&mut self, now: Time, id: ConnId, why: CloseReason, detail: &str) {
        self.release(now, id);
        let Some(conn) = self.conns.get_mut(id) else { return };
        conn.notify(&ServerMessage::Bye { why, detail });
        self.scheduler.push(Class::Turn, Work::Write(id), now);
        match why {
            CloseReason::Ended | CloseReason::Displaced => {}
            CloseReason::Unreachable => self.counts.unreachable += 1,
            CloseReason::Overloaded => self.counts.overloaded += 1,
            _ => self.counts.rejected += 1,
        }
    }

    /// Gives up whatever place the connection holds.
    pub(crate) fn release(&mut self, now: Time, id: ConnId) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        let guest = match std::mem::replace(&mut conn.stage, Stage::Dismissed) {
            Stage::Admitted(guest) => guest,
            Stage::Unauthenticated { .. } => return self.gate.leave(now, id, &mut self.scheduler),
            closing @ (Stage::Dismissed | Stage::Lingering { .. }) => return conn.stage = closing,
        };
        let feed = &mut self.feeds[guest.feed];
        feed.waiters.remove(&id);
        match guest.role {
            Role::Player(player) => {
                self.players -= 1;
                feed.players[player.seat.index()] = None;
                if let Some(route) = feed.route() {
                    let (seat, conn) = (player.seat, guest.serial);
                    self.upstream(route).send(&ToHost::Detach { feed: route.id, seat, conn });
                }
            }
            Role::Spectator { view, .. } => {
                self.spectators.remove(&guest.serial);
                feed.views.remove(&view);
            }
        }
    }
}
