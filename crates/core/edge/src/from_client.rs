//! Handles the messages that clients send, and admits and disconnects clients.

use crate::capacity::{Claim, Kind, Verdict};
use crate::conn::{Client, ConnState, Cursor, Player, Role};
use crate::debts::Account;
use crate::feed::{Feed, FeedKey, FeedState, Route};
use crate::greeting::Greeting;
use crate::scheduler::{Class, Work};
use crate::standby::Intent;
use crate::sweep::{PING_MISSED_AFTER, alive_after};
use crate::unsaved::Unsaved;
use crate::{ConnId, Edge, PassUse};
use ironfield_protocol::client::{
    Action, Aside, ClientMessage, CloseReason, SUPERSEDED, ServerMessage, Start, VERSION,
    VERSION_FOR_LARGE_MATCHES, version_for,
};
use ironfield_protocol::format::Needs;
use ironfield_protocol::limits::{CLIENT_FRAME_MAX, OUTCOME_BYTES_MAX, SEATS_MAX};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{EdgeAddress, InputSeq, Link, MatchId, Seat, Time, frame};
use std::time::Duration;

/// The most that is buffered for a connection that has shown no ticket. A `Hello` is about 100
/// bytes.
const HELLO_FRAME_MAX: usize = 512;

/// How long after its `Hello` a client that has had no `Welcome` is sent `Alive`.
const FIRST_ALIVE_AFTER: Duration = Duration::from_millis(40);

/// The most other cells whose matches an edge serves at once. It needs an upstream connection to
/// every host of each.
const FOREIGN_CELLS_MAX: usize = 16;

/// How many turns before its first client's position a new feed starts. The players of one match
/// resume from nearly the same turn, so this spares the others the fetch of a page.
const RESUME_MARGIN_TURNS: u32 = 8;

const TOO_OLD_FOR_MATCH: &str =
    "this match has more than eight seats, which needs protocol version 2: update the game's SDK";

/// The reason why a client is disconnected, and a line of detail for whoever reads its log.
pub type Disconnect = (CloseReason, &'static str);

/// What the clients of a feed are told that the leader has refused for this reason.
pub fn refused(why: CloseReason) -> Disconnect {
    match why {
        CloseReason::Ended => (why, "cut off: 0 turns were kept, and the match cannot go on"),
        _ => (why, "the match's leader refused this edge"),
    }
}

impl Edge {
    /// Takes the next bytes of a client's stream, which may be cut anywhere. `raw_len` is how many
    /// bytes were read from the socket to get them, before TLS and WebSocket were taken off. All
    /// their frames are handled before anything is written, so a `Loaded` that comes with its `Hello` is in time.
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
            let frame_max = match conn.state {
                ConnState::Unauthenticated { .. } => HELLO_FRAME_MAX,
                ConnState::Admitted(_) | ConnState::Standby(_) => CLIENT_FRAME_MAX,
                ConnState::Closing | ConnState::Lingering { .. } => return,
            };
            let outcome = match frame::take(&mut stream, frame_max) {
                Ok(Some(body)) => self.on_frame(now, id, body, stream),
                Ok(None) => return conn.partial.extend_from_slice(stream),
                Err(_) => Err((CloseReason::Malformed, "a frame's length is invalid or too great")),
            };
            if let Err((why, detail)) = outcome {
                return self.disconnect(now, id, why, detail);
            }
        }
    }

    /// What a connection is using its pass for, if it is a spectator or a standby.
    pub fn pass_use(&self, id: ConnId) -> Option<PassUse> {
        match &self.conns.get(id)?.state {
            &ConnState::Admitted(Client { feed, role: Role::Spectator { view, .. }, .. }) => {
                Some(PassUse::View { match_id: self.feeds[feed].match_id, serial: view })
            }
            ConnState::Standby(standby) => Some(standby.pass_use()),
            _ => None,
        }
    }

    /// Disconnects a connection because a newer one, at another edge of this node, makes the same
    /// use of its pass.
    pub fn displace(&mut self, now: Time, id: ConnId) {
        self.disconnect(now, id, CloseReason::Displaced, "");
    }

    /// Asks every client to move to one of `edges`, and admits no more.
    pub fn drain(&mut self, now: Time, edges: Vec<EdgeAddress>) {
        self.draining = true;
        let message = ServerMessage::Move { edges };
        for id in (0..self.conns.span()).map(ConnId) {
            let Some(conn) = self.conns.get_mut(id) else { continue };
            if conn.client().is_some() {
                conn.notify(&message);
                self.scheduler.push(Class::Spectator, Work::Write(id), now);
            }
        }
    }

    /// Handles one message. `rest` is what has come after it.
    fn on_frame(
        &mut self,
        now: Time,
        id: ConnId,
        body: &[u8],
        rest: &[u8],
    ) -> Result<(), Disconnect> {
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        conn.meter.charge_message(now, conn.rates());
        match (frame::decode(body), &mut conn.state) {
            (Ok(ClientMessage::Hello { .. }), ConnState::Admitted(_)) => {
                Err((CloseReason::Malformed, "a second Hello"))
            }
            (
                Ok(
                    ClientMessage::Hello { version, ticket, .. }
                    | ClientMessage::Standby { version, ticket }
                    | ClientMessage::Return { version, ticket },
                ),
                _,
            ) if !(version_for(ticket)..=VERSION_FOR_LARGE_MATCHES).contains(&version) => {
                let detail = if version == VERSION { TOO_OLD_FOR_MATCH } else { "" };
                Err((CloseReason::BadVersion, detail))
            }
            (Ok(ClientMessage::Hello { ticket, start, .. }), _) => {
                self.on_hello(now, id, ticket, start, Greeting::of(rest))
            }
            (Ok(ClientMessage::Standby { ticket, .. }), ConnState::Unauthenticated { .. }) => {
                self.on_standby(now, id, ticket, Intent::Failover)
            }
            (Ok(ClientMessage::Return { ticket, .. }), ConnState::Unauthenticated { .. }) => {
                self.on_standby(now, id, ticket, Intent::Return)
            }
            (_, ConnState::Unauthenticated { .. }) => match body {
                // In every version of the protocol, `Hello` starts with a zero and the version.
                [0, version, ..] if !(VERSION..=VERSION_FOR_LARGE_MATCHES).contains(version) => {
                    Err((CloseReason::BadVersion, ""))
                }
                _ => Err((
                    CloseReason::Malformed,
                    "the first message must be Hello, Standby or Return",
                )),
            },
            (Err(_), _) => Err((CloseReason::Malformed, "a frame holds no valid message")),
            (Ok(ClientMessage::Ping { token }), _) => {
                let class =
                    conn.client().map_or(Class::Spectator, |client| client.role.write_class());
                self.scheduler.push(class, Work::Write(id), now);
                conn.notify(&ServerMessage::Pong { token });
                Ok(())
            }
            (Ok(message), ConnState::Standby(_)) => self.on_standby_message(now, id, message),
            (
                Ok(ClientMessage::Act(action)),
                ConnState::Admitted(Client { role: Role::Player(player), .. }),
            ) => {
                if matches!(action, Action::Upload { .. }) && player.upload_bytes >= body.len() {
                    player.upload_bytes -= body.len();
                    conn.meter.refund_bytes(body.len());
                }
                match Aside::of(ClientMessage::Act(action)) {
                    Some(Aside::Played(turns)) => player.next_date = Some(turns),
                    Some(Aside::Login(login)) => self.on_login(id, login),
                    Some(Aside::Link(link)) => self.on_link(id, link),
                    None => self.on_action(now, id, action),
                }
                Ok(())
            }
            (
                Ok(
                    message @ (ClientMessage::Outcome(outcome)
                    | ClientMessage::EarlyOutcome(outcome)),
                ),
                ConnState::Admitted(Client { role: Role::Player(_), .. }),
            ) => self.on_outcome(id, outcome, matches!(message, ClientMessage::EarlyOutcome(_))),
            (Ok(ClientMessage::Loaded { turn }), ConnState::Admitted(client)) => {
                (client.loaded, client.loaded_due) = (Some(turn), Time::ZERO);
                Ok(())
            }
            (Ok(ClientMessage::WantAdvice), ConnState::Admitted(client)) => {
                client.advice_heard.get_or_insert(0);
                Ok(())
            }
            (
                Ok(ClientMessage::WantReceipts),
                ConnState::Admitted(Client { role: Role::Player(player), .. }),
            ) => {
                player.wants_receipts = true;
                Ok(())
            }
            (
                Ok(ClientMessage::WantDeparture),
                ConnState::Admitted(Client { role: Role::Player(player), .. }),
            ) => {
                player.wants_departure = true;
                Ok(())
            }
            (
                Ok(
                    ClientMessage::Act(_)
                    | ClientMessage::Outcome(_)
                    | ClientMessage::EarlyOutcome(_)
                    | ClientMessage::WantReceipts
                    | ClientMessage::WantDeparture,
                ),
                _,
            ) => Err((CloseReason::Malformed, "only players act")),
            (Ok(_), _) => Err((CloseReason::Malformed, "only a standby sends that message")),
        }
    }

    fn on_action(&mut self, now: Time, id: ConnId, action: Action) {
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        let client = conn.client().expect("only admitted clients act");
        let feed = &self.feeds[client.feed];
        let player = client.role.player().expect("only players act");
        let seat = player.seat;
        if matches!(action, Action::Leave) {
            player.leave_date = player.next_date.take();
        }
        let is_crowded = |route: Route| self.upstreams[&route.host].is_crowded();
        if player.unsaved.has_burst() && feed.route().is_some_and(is_crowded) {
            player.unsaved.hold();
        }
        // An upload is not kept, and may overtake anything.
        let is_held = player.unsaved.is_held()
            && !matches!(action, Action::Upload { .. } | Action::CannotUpload { .. });
        match (player.unsaved.take(feed.seen(seat), action), action) {
            (Ok(true), _) => {
                self.counts.inputs_taken += u64::from(matches!(action, Action::Input { .. }));
                if let Some(route) = feed.route().filter(|_| !is_held) {
                    let upstream = self.upstreams.get_mut(&route.host);
                    let upstream = upstream.expect("a route ends with its upstream connection");
                    upstream.send(&player.act(route.id, upstream.format, action));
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

    /// Tells the leader of a login that did not come with the `Hello`. Each `Attach` repeats it.
    fn on_login(&mut self, id: ConnId, login: InputSeq) {
        let client = self.conns.client(id).expect("its bytes are being read");
        let (route, player) = (self.feeds[client.feed].route(), client.role.player());
        let player = player.expect("only players log in");
        let (seat, is_news) = (player.seat, player.login.replace(login).is_none());
        if let Some(route) = route.filter(|_| is_news)
            && let Some(needs) = Needs::met_by(self.upstream(route).format)
        {
            self.upstream(route).send(&ToHost::Login { needs, feed: route.id, seat, login });
        }
    }

    /// Tells the leader of a link that did not come in one read with the `Hello`.
    fn on_link(&mut self, id: ConnId, link: Link) {
        let client = self.conns.client(id).expect("its bytes are being read");
        let (route, player) = (self.feeds[client.feed].route(), client.role.player());
        let player = player.expect("only players name a link");
        let Some((next_turn, None)) = player.came_with else { return };
        player.came_with = Some((next_turn, Some(link)));
        let seat = player.seat;
        if let Some(route) = route
            && let Some(needs) = Needs::met_by(self.upstream(route).format)
        {
            let feed = route.id;
            self.upstream(route).send_now(&ToHost::LateLink { needs, feed, seat, next_turn, link });
        }
    }

    fn on_outcome(&mut self, id: ConnId, outcome: &[u8], is_early: bool) -> Result<(), Disconnect> {
        if outcome.len() > OUTCOME_BYTES_MAX {
            return Err((CloseReason::Malformed, "an outcome is over 1,024 bytes"));
        }
        let client = self.conns.client(id).expect("its bytes are being read");
        let (route, player) = (self.feeds[client.feed].route(), client.role.player());
        let player = player.expect("only players have an outcome");
        let (date, is_first) = (player.next_date.take(), player.outcome.is_none());
        if is_first {
            (player.outcome, player.outcome_date) = (Some(outcome.into()), date);
        }
        if is_first || (player.is_outcome_early && !is_early) {
            player.is_outcome_early = is_early;
            if let Some(route) = route.filter(|_| !player.unsaved.is_held())
                && let Some(message) = player.outcome(route.id)
            {
                self.upstreams.entry(route.host).and_modify(|upstream| upstream.send(&message));
            }
        }
        Ok(())
    }

    fn on_hello(
        &mut self,
        now: Time,
        id: ConnId,
        ticket: &str,
        start: Start,
        greeting: Greeting,
    ) -> Result<(), Disconnect> {
        let arrived = match self.conns.get(id).map(|conn| &conn.state) {
            Some(&ConnState::Unauthenticated { since, .. }) => since,
            _ => now,
        };
        let ticket = self.authenticate(now, id, ticket)?;
        if let (Grant::Seat(seat), Some(key)) = (ticket.grant, self.feeds.of_match(ticket.match_id))
        {
            self.check_generation(now, key, seat, ticket.generation)?;
        }
        self.check_is_not_cut_off(now, ticket.match_id, ticket.grant)?;
        self.displace_holder(now, ticket, greeting.login)?;
        let kind =
            if matches!(ticket.grant, Grant::Seat(_)) { Kind::Player } else { Kind::Spectator };
        let claim = self.claim_place(now, id, kind, Account::of(&ticket))?;
        self.drop_refused_feed(now, ticket.match_id);
        let is_new_feed = self.feeds.of_match(ticket.match_id).is_none();
        let key = self.feed_for(now, ticket.match_id, start);
        let feed = &mut self.feeds[key];
        let role = match ticket.grant {
            Grant::Seat(seat) => {
                feed.players[seat] = Some(id);
                feed.pass_generations[seat] = ticket.generation;
                let unsaved = Unsaved::new(ticket.generation);
                Role::Player(Box::new(Player {
                    seat,
                    epoch: None,
                    has_claimed_seat: false,
                    upload_bytes: 0,
                    unsaved,
                    reports_saved: 0,
                    wants_receipts: false,
                    departure: None,
                    wants_departure: false,
                    outcome: None,
                    is_outcome_early: false,
                    next_date: None,
                    outcome_date: None,
                    leave_date: None,
                    login: greeting.login,
                    came_with: Cursor::Welcome(start).next_turn().map(|turn| (turn, greeting.link)),
                }))
            }
            Grant::View { serial: view } => {
                feed.views.insert(view, id);
                Role::Spectator { view, batching_since: None }
            }
        };
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        conn.state = ConnState::Admitted(Client {
            claim,
            feed: key,
            since: now,
            role,
            cursor: Cursor::Welcome(start),
            loaded: None,
            came_with_loaded: greeting.has_loaded,
            loaded_due: Time::ZERO,
            advice_heard: None,
            catching_up_since: Some(arrived),
            waiting_since: None,
            asked_to_move_at: None,
        });
        // If its `Welcome` takes a while, an early `Alive` keeps it from trying other edges too.
        conn.wrote_at = now - (alive_after(feed.period()) - FIRST_ALIVE_AFTER);
        match (ticket.grant, feed.state) {
            (Grant::Seat(_), _) => self.attach(now, id),
            (Grant::View { .. }, FeedState::Open(_)) => self.welcome(now, id, 0),
            (Grant::View { .. }, _) => _ = feed.waiters.insert(id),
        }
        // A feed is opened only now, so that the leader hears whether a player is waiting for it.
        if is_new_feed {
            self.open_feed(now, key);
        }
        Ok(())
    }

    /// Checks a ticket, and that this edge can serve its match.
    pub(crate) fn authenticate(
        &mut self,
        now: Time,
        id: ConnId,
        ticket: &str,
    ) -> Result<Ticket, Disconnect> {
        let ticket = self.keys.verify(ticket, self.unix_s).map_err(|why| (why, ""))?;
        self.gate.authenticated(id);
        if matches!(ticket.grant, Grant::Seat(seat) if seat.0 >= SEATS_MAX) {
            return Err((CloseReason::BadTicket, "no match has that seat"));
        }
        if Account::of(&ticket).is_some_and(|account| self.debts.is_over_limit(now, account)) {
            return Err((CloseReason::Overloaded, "this pass has connected or sent too much"));
        }
        self.check_can_serve(now, ticket.match_id).map(|()| ticket)
    }

    /// Disconnects the client that is using the same ticket at this edge, if there is one. It fails
    /// instead if that is a game which was started later than the one with this `login`.
    fn displace_holder(
        &mut self,
        now: Time,
        ticket: Ticket,
        login: Option<InputSeq>,
    ) -> Result<(), Disconnect> {
        let feed = self.feeds.of_match(ticket.match_id).map(|key| &self.feeds[key]);
        // Replacing this refused feed would disconnect the clients who are still reading the end of
        // the match from it.
        if let Some(Feed { state: FeedState::Refused(why), ended: true, .. }) = feed
            && feed.is_some_and(Feed::has_clients)
        {
            return Err(refused(*why));
        }
        let holder = feed.and_then(|feed| match ticket.grant {
            Grant::Seat(seat) => feed.player(seat),
            Grant::View { serial } => feed.views.get(&serial).copied(),
        });
        if let Some(holder) = holder {
            let player = self.conns.client(holder).and_then(|client| client.role.player());
            let is_reissued = |seat: Seat| {
                feed.is_some_and(|feed| feed.pass_generations[seat] < ticket.generation)
            };
            if player.is_some_and(|it| login.is_some() && it.login > login && !is_reissued(it.seat))
            {
                return Err((CloseReason::Displaced, SUPERSEDED));
            }
            self.disconnect(now, holder, CloseReason::Displaced, "");
        }
        Ok(())
    }

    /// Gives up the place that a connection holds, takes one of the given kind, and evicts whoever
    /// must make way for it. The caller gives the connection its new state.
    pub(crate) fn claim_place(
        &mut self,
        now: Time,
        id: ConnId,
        kind: Kind,
        account: Option<Account>,
    ) -> Result<Claim, Disconnect> {
        self.release(now, id);
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        // Its handshakes are forgiven, so that a player may send a burst at once.
        conn.meter = account.map(|account| self.debts.open(now, account)).unwrap_or_default();
        conn.account = account;
        let claim = Claim { kind, has_socket: conn.has_socket, serial: self.next_serial };
        self.next_serial += 1;
        let is_short_of_memory = self.short_of_memory && kind != Kind::Player;
        match if is_short_of_memory { Verdict::Refuse } else { self.capacity.decide(claim) } {
            Verdict::Admit => {}
            Verdict::Replace(victim) => {
                self.disconnect(
                    now,
                    victim,
                    CloseReason::Overloaded,
                    "another client needed this place",
                );
            }
            Verdict::Refuse if kind == Kind::Player => {
                return Err((CloseReason::Overloaded, "this edge is full of players"));
            }
            Verdict::Refuse => {
                return Err((CloseReason::Overloaded, "this edge has room left only for players"));
            }
        }
        self.capacity.insert(claim, id);
        self.conns.get_mut(id).expect("its bytes are being read").was_admitted = true;
        Ok(claim)
    }

    /// Checks that this edge can reach the match's cell, and keeps it connected to that cell.
    pub(crate) fn check_can_serve(
        &mut self,
        now: Time,
        match_id: MatchId,
    ) -> Result<(), Disconnect> {
        if self.draining {
            return Err((CloseReason::Unreachable, "this edge is about to stop"));
        }
        let cell = match_id.cell();
        if cell == self.settings.cell {
            let detail = "this edge is cut off from its cell";
            return if self.is_cell_reachable {
                Ok(())
            } else {
                Err((CloseReason::Unreachable, detail))
            };
        }
        if self.foreign_cells.len() >= FOREIGN_CELLS_MAX && !self.foreign_cells.contains_key(&cell)
        {
            return Err((CloseReason::Overloaded, "this edge serves too many other cells"));
        }
        self.foreign_cells.insert(cell, now);
        Ok(())
    }

    /// Finds the match's feed, or makes one that the caller must open.
    pub(crate) fn feed_for(&mut self, now: Time, match_id: MatchId, start: Start) -> FeedKey {
        self.feeds.of_match(match_id).unwrap_or_else(|| {
            let first_wanted = match start {
                Start::Turn(turn) => Some(turn.saturating_sub(RESUME_MARGIN_TURNS)),
                Start::Snapshot { .. } => None,
            };
            self.feeds.insert(Feed::new(now, match_id, first_wanted))
        })
    }

    /// Removes the match's feed if the leader has refused it, so that a new client causes a new
    /// request. If new clients joined the refused feed, a crowd that kept retrying would keep that
    /// feed alive, and nobody could join the match at this edge again.
    fn drop_refused_feed(&mut self, now: Time, match_id: MatchId) {
        let Some(key) = self.feeds.of_match(match_id) else { return };
        let feed = &self.feeds[key];
        let FeedState::Refused(why) = feed.state else { return };
        let clients: Vec<_> =
            feed.players.values().flatten().chain(feed.views.values()).copied().collect();
        feed.standbys.clone().values().flatten().for_each(|&standby| self.leave_feed(standby));
        for client in clients {
            self.disconnect(now, client, why, refused(why).1);
        }
        self.feeds.remove(key);
    }

    /// Disconnects a client: frees its place, and queues a `Bye` behind its other notices.
    pub(crate) fn disconnect(&mut self, now: Time, id: ConnId, why: CloseReason, detail: &str) {
        self.release(now, id);
        let Some(conn) = self.conns.get_mut(id) else { return };
        if why == CloseReason::Displaced {
            conn.take_back_welcome();
        }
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
        self.release_standby(id);
        let Some(conn) = self.conns.get_mut(id) else { return };
        if let Some(account) = conn.account.take() {
            self.debts.close(account, conn.meter);
        }
        let client = match std::mem::replace(&mut conn.state, ConnState::Closing) {
            ConnState::Admitted(client) => client,
            ConnState::Unauthenticated { .. } => {
                return self.gate.leave(now, id, &mut self.scheduler);
            }
            ConnState::Standby(_) => return,
            closing @ (ConnState::Closing | ConnState::Lingering { .. }) => {
                return conn.state = closing;
            }
        };
        let feed = &mut self.feeds[client.feed];
        feed.waiters.remove(&id);
        self.capacity.remove(client.claim);
        match client.role {
            Role::Player(player) => {
                feed.players[player.seat] = None;
                if let Some(route) = feed.route() {
                    let silence = Some(now - conn.heard_at).filter(|&it| it >= PING_MISSED_AFTER);
                    let silent_ms = silence.map_or(0, |it| it.as_millis() as u32);
                    let (seat, conn) = (player.seat, client.claim.serial);
                    self.upstream(route).send(&ToHost::Detach {
                        feed: route.id,
                        seat,
                        conn,
                        silent_ms,
                    });
                }
            }
            Role::Spectator { view, .. } => {
                feed.views.remove(&view);
            }
        }
    }
}
