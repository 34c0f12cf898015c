//! Keeps a second, idle connection to an edge on another machine.
//!
//! Nearly all of a cold failover is waiting and handshakes. A standby has done its handshakes in
//! advance, so it can carry turns one round trip after they are missed. This module only keeps the
//! connection up. `hedge` decides when to use it, and `route` when to move to it.
//!
//! It also spreads clients out again after a failure. The first edge of the pass is the client's
//! home. A client that is elsewhere puts its standby there once it can, and then moves back.
//! A standby goes back to its own place too, or the next failure would send all of an edge's players one way.

use crate::output::{ConnId, Effect, Output};
use ironfield_protocol::client::{ClientMessage, VERSION_3, path_allowance};
use ironfield_protocol::{EdgeAddress, NodeId, Time};
use std::ops::Range;
use std::time::Duration;

/// How long after a `Welcome`, or the loss of a standby, the next is dialled. Tens of thousands of
/// clients may need one at once, and their handshakes should not come together.
const DIAL_AFTER_MS: Range<u64> = 1000..10_000;

/// That wait doubles with each standby in a row that an edge other than home fails to accept, up to
/// this many times. A cell that is too busy to accept any is then asked less often.
const DIAL_DOUBLINGS_MAX: u32 = 2;

/// How long an edge is left alone once it has gone silent, or has refused or closed a connection.
/// It is dead or overloaded, and either way a crowd's handshakes would only do harm.
const LEAVE_ALONE_MS: Range<u64> = 15_000..35_000;

/// A client that has a standby stops trying to put it back at an edge, other than home, that has failed this many times
/// in a row. A handshake is dear to an edge that is too full for it.
const FAILURES_MAX: u8 = 3;

/// How long an edge has to accept a standby, or to answer its `Ping`. A long path adds to it, and it
/// doubles along with the wait above.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

/// Pings are nearly all that an idle standby costs (journal/what-the-league-pays-for.md). An edge closes one after
/// 15 s of silence, by when the client has given up a ping that was not answered.
const PING_EVERY: Duration = Duration::from_secs(10);

/// The same while the client waits to return home, since the answers show whether home is keeping up.
const PING_HOME_EVERY: Duration = Duration::from_secs(5);

/// How long a standby at home must have worked before the client moves there.
const RETURN_HOME_MS: Range<u64> = 5000..20_000;

/// Home is not keeping up if it answers a `Ping` this much more slowly than it has before.
const SLOW_ANSWER: Duration = Duration::from_millis(150);

/// The least time between two returns, in case home accepts standbys but cannot serve the match.
const RETURN_HOME_AGAIN: Duration = Duration::from_secs(30);

/// Whether a browser would open connections to these two edges one after the other.
pub(crate) fn share_an_address(one: &EdgeAddress, other: &EdgeAddress) -> bool {
    fn address(edge: &EdgeAddress) -> Option<&str> {
        let url = edge.websocket.as_deref()?;
        url.split_once("//").map_or(url, |it| it.1).split(['/', '?']).next()
    }
    address(one).zip(address(other)).is_some_and(|(one, other)| one.eq_ignore_ascii_case(other))
}

/// One standby connection, whether or not its edge has accepted it yet.
pub(crate) struct Connection {
    pub id: ConnId,
    pub node: NodeId,
    /// The beginning of a frame whose end has not arrived.
    pub partial: Vec<u8>,
    /// The quickest answer so far.
    pub round_trip: Option<Duration>,
    pinged_at: Time,
    awaits_answer: bool,
    answer_timeout: Duration,
}

impl Connection {
    fn deadline(&self, ping_every: Duration) -> Time {
        self.pinged_at + if self.awaits_answer { self.answer_timeout } else { ping_every }
    }
}

struct Candidate {
    address: EdgeAddress,
    not_before: Time,
    /// Whether the primary's edge advises that it takes no clients.
    is_down: bool,
    /// How often it has failed this client since it last came up or accepted a standby.
    failures: u8,
}

pub(crate) struct Standby {
    /// In the order of the pass, in which neighbours are on different machines.
    edges: Vec<Candidate>,
    /// The edge that holds the seat, while a standby is wanted beside it.
    primary: Option<NodeId>,
    /// Its place in `edges`. With this, a client at home never reads that list during play.
    primary_at: Option<usize>,
    /// A spectator keeps a standby only in order to return home.
    is_player: bool,
    ready: Option<Connection>,
    /// The place in `edges` of the last standby that was accepted.
    ready_at: Option<usize>,
    /// It replaces `ready` if it is accepted.
    attempt: Option<Connection>,
    last_opened: Option<ConnId>,
    next_dial: Time,
    doublings: u32,
    /// This client's draw from `LEAVE_ALONE_MS`. It is drawn once, so failed edges take turns.
    leave_alone_for: Duration,
    return_home_at: Time,
    returned_home_at: Option<Time>,
    /// Whether the client is moving home at a time of its own choosing, and so not in a crowd.
    is_returning: bool,
    rng: fastrand::Rng,
}

impl Standby {
    pub fn new(edges: &[EdgeAddress], is_player: bool, seed: u64) -> Standby {
        let mut rng = fastrand::Rng::with_seed(!seed);
        let mut standby = Standby {
            edges: Vec::new(),
            primary: None,
            primary_at: None,
            is_player,
            ready: None,
            ready_at: None,
            attempt: None,
            last_opened: None,
            next_dial: Time::NEVER,
            doublings: 0,
            leave_alone_for: Duration::from_millis(rng.u64(LEAVE_ALONE_MS)),
            return_home_at: Time::NEVER,
            returned_home_at: None,
            is_returning: false,
            rng,
        };
        standby.learn(edges);
        standby
    }

    /// Takes note of edges' addresses. One that was not known before comes last.
    pub fn learn(&mut self, edges: &[EdgeAddress]) {
        for address in edges.iter().cloned() {
            match self.edges.iter().position(|known| known.address.node == address.node) {
                Some(at) => self.edges[at].address = address,
                None => self.edges.push(Candidate {
                    address,
                    not_before: Time::ZERO,
                    is_down: false,
                    failures: 0,
                }),
            }
        }
        let mut is_kept = EdgeAddress::first_of_each_transport(crate::route::EDGES_MAX);
        self.edges.retain(|edge| is_kept(&edge.address));
        self.locate();
    }

    /// Takes the primary's advice on which edges are `down`. One that has come up again is worth another try.
    pub fn advise(&mut self, now: Time, down: &[NodeId]) {
        for edge in &mut self.edges {
            let was_down = std::mem::replace(&mut edge.is_down, down.contains(&edge.address.node));
            if was_down && !edge.is_down {
                let wait = Duration::from_millis(self.rng.u64(DIAL_AFTER_MS));
                (edge.not_before, edge.failures) = (now + wait, 0);
            }
        }
    }

    /// Puts `edges` ahead of those that are known, so that the first is the client's home from now on.
    pub fn rehome(&mut self, now: Time, edges: &[EdgeAddress]) {
        let known = std::mem::take(&mut self.edges).into_iter().map(|edge| edge.address);
        let rest = Vec::from_iter(known.filter(|old| edges.iter().all(|it| it.node != old.node)));
        self.learn(&[edges, &rest].concat());
        self.return_home_at = Time::NEVER;
        if self.ready.as_ref().is_some_and(|ready| self.is_home(ready.node)) {
            self.return_home_at = now + self.some_ms(RETURN_HOME_MS);
        }
    }

    fn locate(&mut self) {
        let place = |node| self.edges.iter().position(|edge| Some(edge.address.node) == node);
        (self.primary_at, self.ready_at) = (place(self.primary), place(self.node()));
    }

    /// The client has been welcomed at `node`, so a standby should be kept somewhere else.
    pub fn welcomed(&mut self, now: Time, node: NodeId, out: &mut Output) {
        if self.connections().any(|connection| connection.node == node) {
            self.close_all(out);
        }
        // Unless the client has come home, it has left the other edge because that failed.
        if let Some(left) = self.primary.replace(node).filter(|_| !self.is_home(node)) {
            self.leave_alone(now, left);
        }
        self.locate();
        // The last edge's advice has lapsed, and this one gives its own only if it has any.
        self.edges.iter_mut().for_each(|edge| edge.is_down = false);
        self.connections().for_each(|connection| self.name_primary(connection.id, out));
        self.next_dial = now + self.some_ms(DIAL_AFTER_MS);
        if std::mem::take(&mut self.is_returning) && self.is_home(node) {
            self.next_dial = now;
        }
    }

    /// Asks a player's standby to push turns if the hosts come to suspect the primary's node.
    fn name_primary(&self, id: ConnId, out: &mut Output) {
        if let Some(primary) = self.primary.filter(|_| self.is_player) {
            out.send_on_standby(id, ClientMessage::Watch { primary });
        }
    }

    pub fn ready(&self) -> Option<ConnId> {
        self.ready.as_ref().map(|connection| connection.id)
    }

    pub fn node(&self) -> Option<NodeId> {
        self.ready.as_ref().map(|connection| connection.node)
    }

    pub fn round_trip(&self) -> Option<Duration> {
        self.ready.as_ref()?.round_trip
    }

    pub fn connection(&mut self, id: ConnId) -> Option<&mut Connection> {
        self.ready.iter_mut().chain(&mut self.attempt).find(|connection| connection.id == id)
    }

    /// Hands the standby over, for the client to move to it.
    pub fn take(&mut self, now: Time, out: &mut Output) -> Option<Connection> {
        let connection = self.ready.take()?;
        self.is_returning = self.is_time_to_return_home(now);
        if self.is_home(connection.node) {
            cov_mark::hit!(client_returns_home);
            self.returned_home_at = Some(now);
        }
        self.close_all(out);
        self.next_dial = now + self.some_ms(DIAL_AFTER_MS);
        Some(connection)
    }

    /// Whether the last standby and the primary are neighbours in the list. Only those are kept in different zones.
    pub fn is_beside_primary(&self) -> bool {
        self.ready_at.zip(self.primary_at).is_some_and(|(one, other)| one.abs_diff(other) == 1)
    }

    /// Whether the client should move to its standby although its connection works.
    pub fn is_time_to_return_home(&self, now: Time) -> bool {
        now >= self.return_home_at
    }

    /// The edge has sent `Alive` or `Pong`.
    pub fn answered(&mut self, now: Time, id: ConnId, out: &mut Output) {
        let Some(connection) = self.connection(id).filter(|it| it.awaits_answer) else { return };
        let sample = now - connection.pinged_at;
        let best = connection.round_trip.map_or(sample, |best| best.min(sample));
        (connection.round_trip, connection.awaits_answer) = (Some(best), false);
        let Some(accepted) = self.attempt.take_if(|attempt| attempt.id == id) else {
            if sample >= best + SLOW_ANSWER {
                self.return_home_at = self.return_home_at.max(now + self.some_ms(RETURN_HOME_MS));
            }
            return;
        };
        (self.return_home_at, self.doublings) = (Time::NEVER, 0);
        if self.is_home(accepted.node) {
            let earliest = self.returned_home_at.map_or(now, |at| at + RETURN_HOME_AGAIN);
            self.return_home_at = earliest.max(now) + self.some_ms(RETURN_HOME_MS);
        }
        if let Some(replaced) = self.ready.replace(accepted) {
            out.effects.push_back(Effect::Close { conn: replaced.id });
        }
        self.locate();
        if let Some(at) = self.ready_at {
            self.edges[at].failures = 0;
        }
    }

    /// Gives up a connection that has closed, been refused or gone silent.
    pub fn drop_connection(&mut self, now: Time, id: ConnId, out: &mut Output) {
        let Some(&mut Connection { node, .. }) = self.connection(id) else { return };
        out.effects.push_back(Effect::Close { conn: id });
        let was_attempt = self.attempt.take_if(|attempt| attempt.id == id).is_some();
        if self.ready.take_if(|ready| ready.id == id).is_some() {
            self.return_home_at = Time::NEVER;
        }
        self.next_dial = now + self.some_ms(DIAL_AFTER_MS) * (1 << self.doublings);
        if was_attempt && self.ready.is_none() && !self.is_home(node) {
            self.doublings = DIAL_DOUBLINGS_MAX.min(self.doublings + 1);
        }
        self.leave_alone(now, node);
    }

    /// Gives up a connection that its edge has no room for. The others are probably as full, and each
    /// would learn that this is only a standby after it had paid for the handshake.
    pub fn crowded_out(&mut self, now: Time, id: ConnId, out: &mut Output) {
        let node = self.connection(id).map(|connection| connection.node);
        self.drop_connection(now, id, out);
        if node.is_some_and(|node| !self.is_home(node)) {
            self.next_dial = now + self.some_ms(DIAL_AFTER_MS) * (1 << DIAL_DOUBLINGS_MAX);
        }
    }

    fn leave_alone(&mut self, now: Time, node: NodeId) {
        if let Some(edge) = self.edges.iter_mut().find(|edge| edge.address.node == node) {
            edge.not_before = now + self.leave_alone_for;
            edge.failures = edge.failures.saturating_add(1);
        }
    }

    /// Notes that a browser has opened a connection. Its round trip is timed from here.
    pub fn opened(&mut self, now: Time, id: ConnId) {
        if let Some(attempt) = self.attempt.as_mut().filter(|attempt| attempt.id == id) {
            (attempt.pinged_at, self.last_opened) = (now, Some(id));
        }
    }

    /// Gives up an attempt that would keep a browser from opening a connection to `wanted`.
    pub fn make_way_for(&mut self, now: Time, wanted: &EdgeAddress, out: &mut Output) {
        let is_in_the_way = |attempt: &mut Connection| {
            let edge = self.edges.iter().find(|edge| edge.address.node == attempt.node);
            self.last_opened != Some(attempt.id)
                && edge.is_some_and(|edge| share_an_address(&edge.address, wanted))
        };
        if let Some(attempt) = self.attempt.take_if(is_in_the_way) {
            out.effects.push_back(Effect::Close { conn: attempt.id });
            self.next_dial = now + self.some_ms(DIAL_AFTER_MS);
        }
    }

    /// Closes every connection, and dials none until the next `Welcome`.
    pub fn close_all(&mut self, out: &mut Output) {
        for connection in self.ready.take().into_iter().chain(self.attempt.take()) {
            out.effects.push_back(Effect::Close { conn: connection.id });
        }
        (self.next_dial, self.return_home_at) = (Time::NEVER, Time::NEVER);
    }

    fn ping_every(&self) -> Duration {
        if self.return_home_at == Time::NEVER { PING_EVERY } else { PING_HOME_EVERY }
    }

    /// Lets a dial that is due wait. An overloaded cell needs its handshakes for the players who have no connection.
    pub fn put_off_dial(&mut self, now: Time) {
        if now >= self.next_dial {
            self.next_dial = now + self.some_ms(DIAL_AFTER_MS);
        }
    }

    pub fn deadline(&self) -> Time {
        let dial_at = self.better_edges().map(|edge| edge.not_before.max(self.next_dial)).min();
        let deadlines = self.connections().map(|it| it.deadline(self.ping_every())).chain(dial_at);
        deadlines.fold(self.return_home_at, Time::min)
    }

    pub fn tick(&mut self, now: Time, ticket: &str, allowance: Duration, out: &mut Output) {
        let ping_every = self.ping_every();
        let is_silent = |it: &&Connection| it.awaits_answer && now >= it.deadline(ping_every);
        while let Some(id) = { self.connections().find(is_silent).map(|silent| silent.id) } {
            self.drop_connection(now, id, out);
        }
        if let Some(ready) = self.ready.as_mut().filter(|ready| now >= ready.deadline(ping_every)) {
            (ready.pinged_at, ready.awaits_answer) = (now, true);
            ready.answer_timeout =
                ANSWER_TIMEOUT + path_allowance(ready.round_trip.unwrap_or_default());
            out.send_on_standby(ready.id, ClientMessage::Ping { token: 0 });
        }
        if now >= self.next_dial
            && let Some(edge) = { self.better_edges().find(|edge| now >= edge.not_before) }
        {
            let (node, id) = (edge.address.node, out.dial(edge.address.clone()));
            let first = match self.is_home(node) {
                true => ClientMessage::Return { version: VERSION_3, ticket },
                false => ClientMessage::Standby { version: VERSION_3, ticket },
            };
            out.send_on_standby(id, first);
            self.name_primary(id, out);
            let (partial, round_trip) = (Vec::new(), None);
            self.attempt = Some(Connection {
                id,
                node,
                partial,
                round_trip,
                pinged_at: now,
                awaits_answer: true,
                answer_timeout: ANSWER_TIMEOUT * (1 << self.doublings) + allowance,
            });
        }
    }

    /// The edges that are worth dialling now, best first: home, and then those that follow the
    /// primary in the pass. A standby that works gives way only to an edge that is up.
    fn better_edges(&self) -> impl Iterator<Item = &Candidate> {
        let at = self.primary_at.filter(|_| self.attempt.is_none());
        let home = at.filter(|&at| at > 0).map(|_| 0);
        let others =
            at.filter(|_| self.is_player).map(|at| (at + 1..self.edges.len()).chain(1..at));
        let places = home.into_iter().chain(others.into_iter().flatten());
        let has_one = self.ready.is_some();
        let is_promising = move |&at: &usize| {
            let edge = &self.edges[at];
            !has_one || !(edge.is_down || (edge.failures >= FAILURES_MAX && at > 0))
        };
        let better = places.take_while(move |&at| !has_one || Some(at) != self.ready_at);
        better.filter(is_promising).map(|at| &self.edges[at])
    }

    fn connections(&self) -> impl Iterator<Item = &Connection> {
        self.ready.iter().chain(&self.attempt)
    }

    fn is_home(&self, node: NodeId) -> bool {
        self.edges.first().is_some_and(|home| home.address.node == node)
    }

    fn some_ms(&mut self, range: Range<u64>) -> Duration {
        Duration::from_millis(self.rng.u64(range))
    }
}
