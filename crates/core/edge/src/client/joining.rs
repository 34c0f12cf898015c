//! Admits a client that has sent `Hello`: checks its ticket, finds it a place and puts it on its feed.

use crate::client::conn::{Client, ConnState, Cursor, Player, Role};
use crate::client::greeting::Greeting;
use crate::client::leaving::{Disconnect, refused};
use crate::client::lines::Line;
use crate::client::unsaved::Unsaved;
use crate::feed::lean::Reader;
use crate::feed::{Feed, FeedKey, FeedState};
use crate::overload::capacity::{Claim, Kind, Verdict};
use crate::overload::debts::Account;
use crate::sweep::alive_after;
use crate::{ConnId, Edge, PassUse};
use ironfield_protocol::broadcast::EVERY_SNAPSHOT;
use ironfield_protocol::build::OTHER_BUILD;
use ironfield_protocol::client::{CloseReason, NO_DATE, SUPERSEDED, Start};
use ironfield_protocol::limits::SEATS_MAX;
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::{InputSeq, MatchId, Seat, Time};
use std::time::Duration;

/// How long after its `Hello` a client that has had no `Welcome` is sent `Alive`.
const FIRST_ALIVE_AFTER: Duration = Duration::from_millis(40);

/// The most other cells whose matches an edge serves at once. It needs an upstream connection to
/// every host of each.
const FOREIGN_CELLS_MAX: usize = 16;

/// How many turns before its first client's position a new feed starts. The players of one match
/// resume from nearly the same turn, so this spares the others the fetch of a page.
const RESUME_MARGIN_TURNS: u32 = 8;

impl Edge {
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

    pub(super) fn on_hello(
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
        self.check_is_not_cut_off(now, ticket.match_id, ticket.grant, start)?;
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
                feed.seats[seat].set_player(Some(id));
                feed.pass_generations[seat] = ticket.generation;
                let unsaved = Unsaved::new(ticket.generation);
                Role::Player(Box::new(Player {
                    seat,
                    epoch: None,
                    has_claimed_seat: false,
                    upload_bytes: 0,
                    parts_owed: None,
                    actions: Default::default(),
                    unsaved,
                    reports_saved: 0,
                    wants_receipts: greeting.speaks_version_3,
                    departure: None,
                    wants_departure: greeting.speaks_version_3,
                    outcome: None,
                    is_outcome_early: false,
                    dates_all: greeting.speaks_version_3,
                    next_date: None,
                    outcome_date: NO_DATE,
                    leave_date: NO_DATE,
                    line: Line::new(greeting.speaks_version_3),
                    login: greeting.login,
                    came_with: Cursor::Welcome(start).next_turn().map(|turn| (turn, greeting.link)),
                }))
            }
            Grant::View { serial: view } => {
                feed.views.insert(view, id);
                Role::Spectator {
                    view,
                    batching_since: None,
                    packets_per_s: 0,
                    withdrawals_told: 0,
                    reader: Reader::OF_WHOLE_TURNS,
                }
            }
        };
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        conn.state = ConnState::Admitted(Client {
            claim,
            feed: key,
            since: now,
            role,
            stored_cursor: Cursor::Welcome(start),
            loaded: greeting.is_an_origin.then_some(EVERY_SNAPSHOT),
            came_with_loaded: greeting.has_loaded,
            speaks_version_2: greeting.speaks_version_2,
            speaks_version_3: greeting.speaks_version_3,
            loaded_due: Time::ZERO,
            advice_heard: greeting.speaks_version_3.then_some(0),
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
        let ticket = self
            .keys
            .verify(ticket, self.unix_s)
            .map_err(|why| (why, if why == CloseReason::BadVersion { OTHER_BUILD } else { "" }))?;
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
            return if self.routing.is_cell_reachable {
                Ok(())
            } else {
                Err((CloseReason::Unreachable, detail))
            };
        }
        if self.routing.foreign_cells.len() >= FOREIGN_CELLS_MAX
            && !self.routing.foreign_cells.contains_key(&cell)
        {
            return Err((CloseReason::Overloaded, "this edge serves too many other cells"));
        }
        self.routing.foreign_cells.insert(cell, now);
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
        let clients = feed.clients();
        feed.standbys.clone().into_values().for_each(|standby| self.leave_feed(standby));
        for client in clients {
            self.disconnect(now, client, why, refused(why).1);
        }
        self.feeds.remove(key);
    }
}
