//! A standby is a player's second connection, kept idle at an edge on another machine.
//!
//! An idle standby costs the edge its memory and the hosts one question a minute. When a turn is late on
//! its first connection, the player sends `Fetch` here. The edge then joins the match's feed for a
//! short while, sends the turns that were asked for as they come, and forwards the player's inputs.
//! None of that touches the seat, so a false alarm does no harm. If the first connection stays
//! silent, the player sends `Hello` here and the standby becomes an ordinary connection, with no
//! handshake.

use crate::capacity::{Claim, Kind};
use crate::conn::ConnState;
use crate::feed::{FeedKey, FeedState};
use crate::from_client::Disconnect;
use crate::scheduler::{Class, Work};
use crate::sweep::SWEEP;
use crate::to_client::PROMPT_WRITE_BYTES;
use crate::unsaved::Unsaved;
use crate::{ConnId, Edge, PassUse};
use ironfield_protocol::client::{Action, ClientMessage, CloseReason, ServerMessage, Start};
use ironfield_protocol::ticket::{Grant, Ticket};
use ironfield_protocol::upstream::ToHost;
use ironfield_protocol::{MatchId, PassGeneration, Seat, Time, TurnNumber};
use std::time::Duration;

/// How long a standby stays on its match's feed after its last `Fetch`. By then the player has its
/// turns again, or has moved.
const ACTIVE_FOR: Duration = Duration::from_secs(1);

/// How often an idle standby's match is asked whether it still exists and still takes the pass. The
/// question is put by opening the match's feed for a moment.
const CHECK_EVERY: Duration = Duration::from_secs(60);

/// For this long after it was opened, a standby may be a client's way back to its home edge. The
/// SDKs move within 20 s, or within 30 s of their last return.
const MAY_BE_RETURNING_FOR: Duration = Duration::from_secs(30);

pub struct Standby {
    pub claim: Claim,
    match_id: MatchId,
    grant: Grant,
    generation: PassGeneration,
    /// The first turn that has not been sent. It never falls, so asking twice costs nothing.
    next: TurnNumber,
    since: Time,
    check_at: Time,
    active: Option<Box<Active>>,
}

impl Standby {
    /// Whether its ticket is for a seat. A spectator's standby has a spectator's rate and priority.
    pub fn is_a_players(&self) -> bool {
        matches!(self.grant, Grant::Seat(_))
    }

    pub fn pass_use(&self) -> PassUse {
        let Standby { match_id, grant, generation, .. } = *self;
        PassUse::Standby { match_id, grant, generation }
    }
}

/// What a standby has only while it is on its match's feed.
struct Active {
    feed: FeedKey,
    seat: Seat,
    /// The first turn that has not been asked for.
    until: TurnNumber,
    asked_at: Time,
    /// The inputs and reports that are not saved yet. They are forwarded again if the leader changes.
    unsaved: Unsaved,
}

impl Edge {
    /// Takes a connection whose first message was `Standby`.
    pub(crate) fn on_standby(
        &mut self,
        now: Time,
        id: ConnId,
        ticket: &str,
    ) -> Result<(), Disconnect> {
        let Ticket { match_id, grant, generation, .. } = self.authenticate(now, id, ticket)?;
        self.check_keeps_up()?;
        if let Some(&older) = self.standbys.get(&(match_id, grant, generation)) {
            self.disconnect(now, older, CloseReason::Displaced, "");
        }
        let kind = match grant {
            Grant::Seat(_) => Kind::Standby,
            Grant::View { .. } => Kind::SpectatorStandby,
        };
        let claim = self.claim_place(now, id, kind)?;
        self.standbys.insert((match_id, grant, generation), id);
        let conn = self.conns.get_mut(id).expect("its bytes are being read");
        conn.state = ConnState::Standby(Standby {
            claim,
            match_id,
            grant,
            generation,
            next: 0,
            since: now,
            check_at: now + CHECK_EVERY,
            active: None,
        });
        conn.notify(&ServerMessage::Alive);
        self.scheduler.push(Class::Spectator, Work::Write(id), now);
        Ok(())
    }

    /// Fails while this edge is not keeping up, so that no client returns to it.
    fn check_keeps_up(&self) -> Result<(), Disconnect> {
        if self.strain.is_behind() {
            return Err((CloseReason::Overloaded, "this edge is not keeping up"));
        }
        Ok(())
    }

    /// Takes a standby's message, other than `Hello` and `Ping`.
    pub(crate) fn on_standby_message(
        &mut self,
        now: Time,
        id: ConnId,
        message: ClientMessage,
    ) -> Result<(), Disconnect> {
        let standby = self.conns.standby(id).expect("its bytes are being read");
        match (message, standby.grant) {
            (ClientMessage::Fetch { from, until }, Grant::Seat(seat)) => {
                self.on_fetch(now, id, seat, from, until)?;
            }
            (
                ClientMessage::Act(copy @ (Action::Input { .. } | Action::Report { .. })),
                Grant::Seat(_),
            ) => {
                // The first connection has a copy too, so this one is dropped and never refused.
                let Some(active) = &mut standby.active else { return Ok(()) };
                let (key, seat) = (active.feed, active.seat);
                if active.unsaved.take(now, self.feeds[key].seen(seat), copy) == Ok(true) {
                    self.forward(key, seat, copy);
                }
            }
            _ => return Err((CloseReason::Malformed, "a standby cannot send that message")),
        }
        Ok(())
    }

    fn on_fetch(
        &mut self,
        now: Time,
        id: ConnId,
        seat: Seat,
        from: TurnNumber,
        until: TurnNumber,
    ) -> Result<(), Disconnect> {
        self.counts.standby_fetches += 1;
        self.scheduler.push(Class::Turn, Work::Write(id), now);
        let standby = self.conns.standby(id).expect("its bytes are being read");
        standby.next = standby.next.max(from);
        if let Some(active) = &mut standby.active {
            (active.until, active.asked_at) = (until, now);
            return Ok(());
        }
        let (match_id, generation) = (standby.match_id, standby.generation);
        let is_new_feed = self.feeds.of_match(match_id).is_none();
        let feed = self.feed_for(now, match_id, Start::Turn(from));
        self.check_generation(now, feed, seat, generation)?;
        self.feeds[feed].standbys[seat.index()] = Some(id);
        let active = Active { feed, seat, until, asked_at: now, unsaved: Unsaved::default() };
        self.conns.standby(id).expect("it was one just now").active = Some(Box::new(active));
        if is_new_feed {
            self.open_feed(now, feed);
        }
        Ok(())
    }

    /// Forwards an input or a report that came through a standby.
    fn forward(&mut self, key: FeedKey, seat: Seat, action: Action) {
        let Some(route) = self.feeds[key].route() else {
            return;
        };
        let generation = self.feeds[key].pass_generations[seat.index()];
        self.upstream(route).send(&ToHost::Forward { feed: route.id, seat, generation, action });
    }

    /// Forwards a standby's unsaved inputs again, to a leader at which its feed has just been
    /// opened.
    pub(crate) fn forward_again(&mut self, now: Time, id: ConnId) {
        let Some(mut active) = self.conns.standby(id).and_then(|it| it.active.take()) else {
            return;
        };
        let Active { feed, seat, unsaved, .. } = &mut *active;
        unsaved
            .resend(now, self.feeds[*feed].seen(*seat), |input| self.forward(*feed, *seat, input));
        self.conns.standby(id).expect("it was one just now").active = Some(active);
    }

    /// Appends a standby's notices, and those of the turns that it asked for which are here. Turns
    /// that have left the ring are not fetched: a player that far behind has moved by now.
    pub(crate) fn fill_standby(&mut self, now: Time, id: ConnId, out: &mut Vec<u8>) {
        let Some(conn) = self.conns.get_mut(id) else { return };
        let (ConnState::Standby(standby), None) = (&mut conn.state, conn.blocked_since) else {
            return;
        };
        out.extend(std::mem::take(&mut conn.notices));
        let Some(active) = &standby.active else { return };
        let ring = &self.feeds[active.feed].ring;
        let until = active.until.min(ring.next());
        if (ring.first()..until).contains(&standby.next) {
            let after = ring.copy(standby.next, until, out, PROMPT_WRITE_BYTES);
            self.counts.standby_turns += u64::from(after - standby.next);
            standby.next = after;
            if after < until {
                self.scheduler.push(Class::Turn, Work::Write(id), now);
            }
        }
    }

    /// Makes a standby idle if it has stopped fetching, and checks that this edge can still serve
    /// it. The sweep calls this.
    pub(crate) fn visit_standby(&mut self, now: Time, id: ConnId) -> Result<(), Disconnect> {
        let Some(standby) = self.conns.standby(id) else { return Ok(()) };
        let (match_id, is_check_due) = (standby.match_id, now >= standby.check_at);
        // Older standbys and those in use stay, because dialling again would only add to the load.
        let may_be_returning =
            standby.active.is_none() && now - standby.since < MAY_BE_RETURNING_FOR;
        if let Some(active) = &standby.active {
            let is_refused = matches!(self.feeds[active.feed].state, FeedState::Refused(_));
            if is_refused || now - active.asked_at >= ACTIVE_FOR {
                self.leave_feed(id);
            }
        }
        // A standby that would be of no use is closed, so that its player finds a better one.
        self.check_can_serve(now, match_id)?;
        if may_be_returning {
            self.check_keeps_up()?;
        }
        if is_check_due { self.check_standbys_pass(now, id) } else { Ok(()) }
    }

    /// Takes one step in asking whether a standby's pass is still good. The sweep calls this until
    /// the leader has answered.
    fn check_standbys_pass(&mut self, now: Time, id: ConnId) -> Result<(), Disconnect> {
        let standby = self.conns.standby(id).expect("the sweep is visiting it");
        let Standby { match_id, grant, generation, .. } = *standby;
        let is_new_feed = self.feeds.of_match(match_id).is_none();
        let key = self.feed_for(now, match_id, Start::Snapshot { before: TurnNumber::MAX });
        let feed = &mut self.feeds[key];
        feed.checked_until = now + 2 * SWEEP;
        match (feed.state, grant) {
            (FeedState::Refused(why @ CloseReason::NoSuchMatch), _) => return Err((why, "")),
            (FeedState::Unrouted { .. } | FeedState::Opening(_), _) => {
                if is_new_feed {
                    self.open_feed(now, key);
                }
                return Ok(());
            }
            (FeedState::Open(_), Grant::Seat(seat)) => {
                self.check_generation(now, key, seat, generation)?;
            }
            (FeedState::Open(_) | FeedState::Refused(_), _) => {}
        }
        if let Some(standby) = self.conns.standby(id) {
            standby.check_at = now + CHECK_EVERY;
        }
        Ok(())
    }

    /// Makes a standby idle again.
    pub(crate) fn leave_feed(&mut self, id: ConnId) {
        if let Some(active) = self.conns.standby(id).and_then(|standby| standby.active.take()) {
            self.feeds[active.feed].standbys[active.seat.index()] = None;
        }
    }

    /// Gives up whatever place a standby holds. The caller changes its state.
    pub(crate) fn release_standby(&mut self, id: ConnId) {
        self.leave_feed(id);
        if let Some(standby) = self.conns.standby(id) {
            self.standbys.remove(&(standby.match_id, standby.grant, standby.generation));
            self.capacity.remove(standby.claim);
        }
    }
}
