//! Chooses the edge to connect to, and decides when to fail over to another.
//!
//! A dead machine sends no reset, and a frozen one even accepts connections. So the route treats
//! silence as failure, and then tries the pass's next edge. It races others only at the last moment,
//! since a crowd that has lost its edge makes every edge slow. It keeps the old connection until a new
//! one is welcomed, so a false alarm costs no turn.
//!
//! The times here are for a round trip of up to 300 ms. A longer one adds its `allowance` to them.

mod conn;
mod dialing;
mod displacements;
pub(crate) mod edges;
mod hello;
mod lateness;
mod liveness;

use crate::notice::Notice;
use crate::output::{ConnId, Effect, Output};
use crate::standby;
use crate::trace::Trace;
use conn::{ANSWER_TIMEOUT, Conn};
use dialing::{DISPLACED_STAGGER, Dialing, FIRST_STAGGER, STAGGER};
use displacements::Displacements;
use edges::Edges;
use hello::Hello;
use ironfield_protocol::client::{ClientMessage, CloseReason, Start, path_allowance};
use ironfield_protocol::{EdgeAddress, NodeId, Time};
use lateness::Lateness;
use liveness::{Liveness, RESPITE_MS};
use std::time::Duration;

/// A client that has not joined after this long gives `Notice::Interrupted`, so that a wrong address or
/// certificate does not go unnoticed.
const JOIN_WARNING_AFTER: Duration = Duration::from_secs(3);
/// How long a client tries to follow a `Move`, if its old connection still brings turns.
const LEAVING_FOR_MAX: Duration = Duration::from_millis(10_000);
/// How often a path that seems long is measured again. One lost packet makes a handshake seem so.
const PROBE_EVERY: Duration = Duration::from_millis(5000);
pub(crate) const PROBE_TOKEN: u32 = 2;

pub(crate) struct Route {
    pub edges: Edges,
    pub hello: Hello,
    pub liveness: Liveness,
    dialing: Dialing,
    lateness: Lateness,
    displacements: Displacements,
    /// The connection that was welcomed last.
    current: Option<Conn>,
    is_spectator: bool,
    /// The nodes that the current edge has last said are down.
    down: Vec<NodeId>,
    /// When the latest `Move` is given up.
    leaving_until: Time,
    /// When the game is told that it has still not joined.
    warn_at: Time,
    interrupted: bool,
    was_interrupted: bool,
    rng: fastrand::Rng,
}

impl Route {
    pub fn new(now: Time, addresses: Vec<EdgeAddress>, is_spectator: bool, seed: u64) -> Route {
        let mut edges = Edges::default();
        edges.prefer(addresses);
        Route {
            edges,
            hello: Hello::default(),
            liveness: Liveness::default(),
            dialing: Dialing::default(),
            lateness: Lateness::new(now, now + if is_spectator { STAGGER } else { FIRST_STAGGER }),
            displacements: Displacements::new(now),
            current: None,
            is_spectator,
            down: Vec::new(),
            leaving_until: Time::ZERO,
            warn_at: now + JOIN_WARNING_AFTER,
            interrupted: true,
            was_interrupted: false,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn current(&self) -> Option<&Conn> {
        self.current.as_ref()
    }

    pub fn is_current(&self, id: ConnId) -> bool {
        self.current.as_ref().is_some_and(|conn| conn.id == id)
    }

    pub fn conn(&mut self, id: ConnId) -> Option<&mut Conn> {
        self.current.as_mut().filter(|conn| conn.id == id).or_else(|| self.dialing.attempt(id))
    }

    /// What the path adds to each wait.
    pub fn allowance(&self) -> Duration {
        self.dialing.allowance
    }

    pub fn round_trip(&self) -> Duration {
        self.current.as_ref().and_then(|conn| conn.round_trip).unwrap_or_default()
    }

    /// Measures the current connection again, while its path seems long.
    pub fn probe(&mut self, now: Time, out: &mut Output) {
        let Some(conn) = self.current.as_mut().filter(|_| !self.dialing.allowance.is_zero()) else {
            return;
        };
        if conn.probe.is_none_or(|(at, is_open)| !is_open && now >= at + PROBE_EVERY) {
            conn.probe = Some((now, true));
            out.send(now, conn.id, ClientMessage::Ping { token: PROBE_TOKEN });
        }
    }

    pub fn probe_answered(&mut self, now: Time, id: ConnId) {
        if let Some(conn) = self.conn(id)
            && let Some((at, true)) = conn.probe
        {
            conn.probe = Some((at, false));
            conn.measured(now - at);
            self.dialing.allowance = path_allowance(self.round_trip());
        }
    }

    pub fn connected(&mut self, now: Time, id: ConnId) {
        let Some(conn) = self.conn(id) else { return };
        let (is_answered, dialed) = (conn.is_answered, conn.dialed);
        conn.expires = now + ANSWER_TIMEOUT + path_allowance(now - dialed);
        conn.measured(now - dialed);
        if self.is_spectator && !self.liveness.was_ever_welcomed() {
            self.dialing.next_dial = self.dialing.next_dial.max(dialed + FIRST_STAGGER);
        }
        if is_answered {
            self.answered(now, id);
        }
        // A frozen edge accepts connections too, so this counts only in an outage.
        self.dialing.hold_off(now, Duration::ZERO, &self.lateness);
    }

    pub fn heard(&mut self, now: Time, id: ConnId) {
        let (is_current, was_silent) = (self.is_current(id), self.is_silent(now));
        // A silence that raised no alarm, though it should have, was this client's own stall.
        let was_unwatched = was_silent && !self.interrupted && self.is_free_to_move();
        let Some(conn) = self.conn(id) else { return };
        let silent_for = now - conn.heard;
        (conn.heard, conn.respite) = (now, Duration::ZERO);
        if is_current {
            conn.revived = was_silent.then_some(now).or(conn.revived);
            self.lateness.heard(now, self.round_trip());
        } else {
            // What comes on a former standby may have been asked for before its `Hello`.
            if !conn.was_standby {
                conn.measured(now - conn.dialed);
            }
            self.answered(now, id);
        }
        if !was_unwatched {
            self.liveness.silence_ended(now, silent_for);
        }
    }

    /// Notes that an attempt's edge is alive.
    pub fn answered(&mut self, now: Time, id: ConnId) {
        self.dialing.answered(now, id, self.liveness.was_ever_welcomed(), &self.lateness);
    }

    pub fn advised(&mut self, is_congested: bool, down: Vec<NodeId>) {
        (self.liveness.is_congested, self.down) = (is_congested, down);
    }

    /// Restarts the silence timer. The client has not been reading, so the edge was not at fault.
    pub fn reset_silence_timer(&mut self, now: Time) {
        if let Some(conn) = &mut self.current {
            conn.heard = now;
            self.lateness.count_from(now, self.round_trip());
        }
    }

    /// Makes an attempt that has been welcomed the current connection, and closes all others.
    pub fn adopt(&mut self, now: Time, id: ConnId, silence: Duration, out: &mut Output) {
        let Some(winner) = self.dialing.remove(id) else { return };
        self.close_all(out);
        self.edges.welcomed(winner.node);
        (self.current, self.interrupted, self.down) = (Some(winner), false, Vec::new());
        self.dialing.allowance = path_allowance(self.round_trip());
        (self.dialing.has_tried_one, self.warn_at) = (false, Time::NEVER);
        self.liveness.welcomed(silence);
        self.lateness.welcomed(now, self.round_trip());
    }

    /// Resets the backoff, because a live turn has shown that the connection works. `next_due` is
    /// `None` if that turn began a pause.
    pub fn progressed(&mut self, now: Time, next_due: Option<Time>, jitter: Duration) {
        self.lateness.turn_arrived(now, next_due, self.round_trip());
        self.liveness.turn_arrived(now, self.current.as_mut(), jitter);
        match self.current.as_mut().filter(|conn| conn.leaving) {
            // These turns say nothing about the edges that are refusing it.
            Some(conn) => conn.leaving = now < self.leaving_until,
            None => self.edges.reset_backoff(),
        }
    }

    pub fn moved(&mut self, now: Time, id: ConnId, edges: Vec<EdgeAddress>, out: &mut Output) {
        self.edges.prefer(edges);
        match &mut self.current {
            Some(conn) if conn.id == id => {
                (conn.leaving, self.leaving_until) = (true, now + LEAVING_FOR_MAX)
            }
            _ => self.drop_conn(now, id, out),
        }
    }

    /// Handles an edge's `Bye`. Returns true if the client should stop trying to connect.
    pub fn closed_by_edge(
        &mut self,
        now: Time,
        id: ConnId,
        why: CloseReason,
        out: &mut Output,
    ) -> bool {
        let Some(node) = self.conn(id).map(|conn| conn.node) else { return false };
        let was_current = self.is_current(id);
        self.drop_conn(now, id, out);
        if why == CloseReason::Overloaded {
            self.edges.overloaded(now, node, &mut self.rng);
        }
        if why == CloseReason::Displaced {
            return was_current && self.is_free_to_move() && self.displaced(now, node);
        }
        if why.is_temporary() || self.current.as_ref().is_some_and(|conn| now < self.due(conn)) {
            return false;
        }
        self.edges.rejected(now, node, self.allowance())
            || (was_current && why == CloseReason::Malformed)
    }

    /// Handles the displacement of the current connection. Returns whether another game has the seat.
    fn displaced(&mut self, now: Time, node: NodeId) -> bool {
        // When these repeat, the leader is far away, and each `Hello` that loses a race causes another.
        // So the next attempt goes to the same edge, and runs alone.
        if self.displacements.has_had_one && self.edges.return_to(node) {
            cov_mark::hit!(displaced_client_returns_to_its_edge);
            self.lateness.race_from = now + DISPLACED_STAGGER;
        }
        !self.displacements.excuse(now)
    }

    pub fn drop_conn(&mut self, now: Time, id: ConnId, out: &mut Output) {
        let Some(&mut Conn { node, dialed, .. }) = self.conn(id) else { return };
        self.close(id, out);
        if self.current.is_none() {
            self.interrupt(now, out);
        }
        self.edges.failed(node, dialed, &mut self.rng);
    }

    pub fn close_all(&mut self, out: &mut Output) {
        while let Some(conn) = self.current.as_ref().or(self.dialing.attempts().first()) {
            self.close(conn.id, out);
        }
    }

    fn close(&mut self, id: ConnId, out: &mut Output) {
        out.effects.push_back(Effect::Close { conn: id });
        self.current.take_if(|conn| conn.id == id);
        if self.dialing.remove(id).is_some() {
            self.displacements.hello_abandoned();
        }
    }

    /// Whether the connection has been lost since the last call.
    pub fn take_interruption(&mut self) -> bool {
        std::mem::take(&mut self.was_interrupted)
    }

    fn interrupt(&mut self, now: Time, out: &mut Output) {
        if Some(now) >= self.dialing.promoting_until()
            && !std::mem::replace(&mut self.interrupted, true)
        {
            out.notify(Notice::Interrupted);
            self.was_interrupted = true;
        }
    }

    /// The time at which the current connection will count as dead, in either direction.
    fn due(&self, conn: &Conn) -> Time {
        self.liveness
            .silent_at(conn, &self.lateness)
            .min(self.liveness.unheard_at(conn, self.allowance()))
    }

    /// Whether the current edge's turns may be coming, but nothing of this client's gets there.
    pub fn is_unheard(&self, now: Time) -> bool {
        self.current
            .as_ref()
            .is_some_and(|conn| now >= self.liveness.unheard_at(conn, self.allowance()))
    }

    /// The standby has begun to push turns, so there is no hurry to leave a silent edge.
    pub fn take_respite(&mut self) {
        if let Some(conn) = &mut self.current {
            conn.respite = Duration::from_millis(self.rng.u64(RESPITE_MS));
        }
    }

    pub fn is_silent(&self, now: Time) -> bool {
        self.current
            .as_ref()
            .is_some_and(|conn| now >= self.liveness.silent_at(conn, &self.lateness))
    }

    /// Whether the attempts so far have run alone for long enough.
    pub fn is_time_to_race(&self, now: Time) -> bool {
        !self.is_free_to_move() && now >= self.dialing.next_dial && self.wants_another(now)
    }

    /// When another connection will be wanted.
    fn wanted_at(&self) -> Time {
        self.current.as_ref().filter(|conn| !conn.leaving).map_or(Time::ZERO, |conn| self.due(conn))
    }

    fn is_free(&self, node: NodeId) -> bool {
        // An edge that sent `Move` is not dialled again while its connection works. Once that goes
        // silent, the edge may have restarted, so it is worth trying.
        let leaving = self.current.iter().filter(|conn| conn.leaving && !self.interrupted);
        self.dialing.attempts().iter().chain(leaving).all(|conn| conn.node != node)
    }

    pub fn deadline(&self) -> Time {
        // The usual case, which comes after every turn, need not look at the list of edges.
        if !self.interrupted && self.is_free_to_move() && self.wanted_at() > Time::ZERO {
            return self.wanted_at();
        }
        let edge_at = self.edges.ready_at(|node| self.is_free(node));
        let dial_at = self.wanted_at().max(self.dialing.next_dial).max(edge_at);
        let tell_at = match (&self.current, self.dialing.promoting_until()) {
            _ if self.interrupted => self.warn_at,
            (Some(conn), until) => self.due(conn).max(until.unwrap_or(Time::ZERO)),
            (None, until) => until.unwrap_or(Time::NEVER),
        };
        let expiries = self.dialing.attempts().iter().map(|conn| conn.expires);
        expiries.fold(dial_at.min(tell_at), Time::min)
    }

    pub fn tick(&mut self, now: Time, ticket: &str, start: Start, out: &mut Output) {
        self.edges.check();
        self.dialing.check();
        self.lateness.check();
        while let Some(conn) = self.dialing.attempts().iter().find(|conn| now >= conn.expires) {
            out.setback = Some((conn.id, "no answer came".into()));
            self.drop_conn(now, conn.id, out);
        }
        match &self.current {
            Some(conn) if now >= self.due(conn) => {
                if !self.interrupted {
                    let why = if self.is_silent(now) { "went silent" } else { "does not hear us" };
                    out.setback = Some((conn.id, format!("the edge {why}")));
                }
                self.interrupt(now, out);
            }
            Some(conn) if self.interrupted && self.is_free_to_move() => {
                out.notify(Notice::Connected { node: conn.node, again: true });
                (self.interrupted, self.dialing.has_tried_one) = (false, false);
            }
            None if now >= self.warn_at => {
                self.warn_at = Time::NEVER;
                out.notify(Notice::Interrupted);
            }
            None if self.dialing.promoting_until().is_some() => self.interrupt(now, out),
            _ => {}
        }
        if now < self.wanted_at().max(self.dialing.next_dial) {
            return;
        }
        // Advice may be wrong. So the first attempt keeps to the pass, which spreads a crowd evenly, and
        // in an outage every edge has its turn.
        let heeds_advice = self.dialing.has_tried_one && !self.lateness.is_outage(now);
        let down = if heeds_advice { &self.down[..] } else { &[] };
        if let Some(at) = self.edges.choose(now, |node| self.is_free(node), down) {
            self.dial(now, at, ticket, start, out);
        }
    }

    /// Whether the connection has closed, gone silent or been asked to move.
    pub fn wants_another(&self, now: Time) -> bool {
        now >= self.wanted_at()
    }

    /// Whether no move to another edge is under way.
    pub fn is_free_to_move(&self) -> bool {
        self.dialing.attempts().is_empty()
    }

    /// Sends `Hello` on the standby. It is then an attempt like any other, but needs no handshake.
    pub fn promote(
        &mut self,
        now: Time,
        standby: standby::Connection,
        ticket: &str,
        start: Start,
        out: &mut Output,
    ) {
        if self.is_silent(now) {
            self.liveness.fled(now);
        }
        let standby::Connection { id, node, partial, round_trip, .. } = standby;
        let attempt = Conn::new(now, id, node, start);
        // It is connected already, and giving it up early would cost a busy edge a handshake.
        let expires = now + ANSWER_TIMEOUT;
        let attempt = Conn { partial, round_trip, expires, was_standby: true, ..attempt };
        self.begin(now, attempt, ticket, out);
        // The fault is probably near the client then, so the standby is not heard either.
        if self.is_unheard(now) {
            self.dialing.next_dial = now + STAGGER + self.dialing.allowance;
        }
    }

    fn dial(&mut self, now: Time, at: usize, ticket: &str, start: Start, out: &mut Output) {
        let (edge, has_failed_often) = self.edges.take_turn(at);
        if self.current.as_ref().is_some_and(|conn| conn.leaving && conn.node == edge.node) {
            cov_mark::hit!(edge_that_said_move_dialled_again);
        }
        let (node, id) = (edge.node, out.dial(edge));
        let mut attempt = Conn::new(now, id, node, start);
        // A session's first attempt waits longer, in case the path is just slow. So do some others, once
        // their edge has failed often.
        let is_first = !self.liveness.was_ever_welcomed() && !self.dialing.has_tried_one;
        if is_first || (has_failed_often && self.rng.u8(..4) == 0) {
            attempt.expires = now + ANSWER_TIMEOUT;
        }
        self.begin(now, attempt, ticket, out);
    }

    fn begin(&mut self, now: Time, attempt: Conn, ticket: &str, out: &mut Output) {
        out.trace(now, || Trace::Dialed { node: attempt.node });
        self.hello.send(now, &attempt, ticket, out);
        self.displacements.hello_sent(now);
        self.dialing.begin(now, attempt, &self.lateness);
    }
}
