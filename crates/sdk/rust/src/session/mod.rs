//! The whole logic of one client in one match, without a clock or I/O.
//!
//! This file manages the connections and timers. `receive` handles an edge's messages, `failover`
//! uses the standby connection, `viewer` watches a broadcast, and `play` faces the game.

mod copies;
mod failover;
mod guess;
#[cfg(feature = "test-hooks")]
mod hooks;
mod imitation;
mod parts;
mod play;
mod receive;
mod resync;
mod signals;
mod smoothness;
mod viewer;

pub use signals::{Signal, SignalError};
pub use smoothness::SeatStats;

use crate::download::Download;
use crate::hedge::Hedge;
use crate::imitation::{Arrival, Path};
use crate::jitter::Jitter;
use crate::outbox::Outbox;
use crate::output::{ConnId, Effect, Output};
use crate::playback::Playback;
use crate::prediction::Predictor;
use crate::route::Route;
use crate::saved_states::SavedStates;
use crate::standby::Standby;
use crate::upload::Uploads;
use crate::{Failure, Notice, Stats, WrongPass};
use ironfield_protocol::client::{ClientMessage, Start};
use ironfield_protocol::{EdgeAddress, Pass, build};
use ironfield_protocol::{Link, MatchId, MatchSpec, NodeId, Seat, Time, TurnNumber};
use std::time::Duration;

/// An idle player sends a ping this often. An edge disconnects a player after three times as long.
const PING_AFTER: Duration = Duration::from_secs(5);
const IDLE_TOKEN: u32 = 0;

/// A congested edge may send a client only one packet in three periods, and that one may be lost.
const CONGESTED_PATIENCE: Duration = Duration::from_millis(600);

/// Settings for a [`Session`]. Start from `Config::default()`, since more may be added.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// The seed for the random delays between retries. It is mixed with the ticket, so every client
    /// can use the same one.
    pub seed: u64,
    /// Whether to delay turns slightly on a jittery connection, so that they are played at an even
    /// pace. The default is true. A player that predicts has no use for that, and is never delayed.
    pub jitter_buffer: bool,
    /// Whether to play every turn from the start instead of loading a snapshot.
    // It gives the game every turn, and trusts no other player's snapshot. Off by default, since a
    // late joiner must then play the whole match so far; neither the gain nor that cost was
    // measured. Turn it on for a recorder, or in a game that cannot load snapshots.
    // journal/snapshots.md has what a join from a snapshot takes.
    pub from_seed: bool,
    /// Keep a second, idle connection to another machine, so that a failover goes unnoticed.
    /// Without it a failover takes about a second, and the client never returns to its first edge.
    pub standby: bool,
    /// Whether to load the majority's snapshot once it has outvoted this game's hash, and play on from
    /// that. The default is true, but a client that plays `from_seed` never does.
    pub resync: bool,
    /// The name of this build of the game. A match that names another build is refused with
    /// [`Failure::OtherBuild`], and so is any match that names one if this is `None`.
    pub build: Option<&'static str>,
    /// Whether the owner's connections are a browser's WebSockets. The session then dials only edges
    /// that have one, allows for how a browser opens them, and needs [`Session::connected`] for each.
    // A fact about the platform, with no gain to measure. The npm package turns it on
    // (journal/one-client.md).
    pub browser: bool,
    /// Whether to keep a record for [`Session::next_trace`].
    // It lets the load tester and the simulator check what a client saw. Off by default, since the
    // record grows until it is read; its cost was not measured. Turn it on only in such a tool.
    // journal/sdk-packages.md says why games lack the feature.
    #[cfg(feature = "test-hooks")]
    pub trace: bool,
}

impl Config {
    fn keep_reachable(&self, edges: &mut Vec<EdgeAddress>) {
        edges.retain(|edge| !self.browser || edge.websocket.is_some());
    }
}

impl Default for Config {
    fn default() -> Config {
        Config {
            seed: 0,
            jitter_buffer: true,
            from_seed: false,
            standby: true,
            resync: true,
            build: None,
            browser: false,
            #[cfg(feature = "test-hooks")]
            trace: false,
        }
    }
}

/// How far the stream of turns has come.
enum Position {
    /// The edge has yet to say whether it starts with a snapshot or with turn 0.
    Undecided { start: Start, download: Option<Box<Download>> },
    /// Turns are arriving. `link` is the hash chain's value at the turn before `next`.
    Flowing { next: TurnNumber, link: Link },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum SessionState {
    Receiving,
    /// Every turn has arrived, but the game has not played them all yet.
    Complete,
    Ended,
    Failed,
}

/// The whole logic of one client in one match, without a clock or I/O. Use it instead of
/// [`Client`](crate::Client) on a platform that has sockets of its own.
///
/// The owner passes in the time, and reports what the network did with [`received`](Self::received)
/// and [`closed`](Self::closed). It calls [`tick`](Self::tick) at each
/// [`deadline`](Self::deadline). After every call, it carries out the effects from
/// [`next_effect`](Self::next_effect).
/// With a pass for a broadcast there are none, and it makes the requests from [`next_fetch`](Self::next_fetch).
pub struct Session {
    config: Config,
    ticket: String,
    /// The match and the seat that the first pass named.
    pass_for: (MatchId, Option<Seat>),
    seat: Option<Seat>,
    /// The match's settings, which arrive with the first `Welcome`.
    spec: Option<MatchSpec>,
    head: TurnNumber,
    state: SessionState,
    position: Position,
    /// The highest `occupancy` that a pass has named, since the last that named none.
    occupancy: Option<u32>,
    /// Once the seat is known to be given up, a turn after all of its inputs.
    departure: Option<TurnNumber>,
    /// A `Left` of this seat in an earlier turn may be a former occupant's. It is `MAX` until a new occupancy is welcomed.
    seated_from: TurnNumber,
    /// Whether the next `Welcome` is the first of its pass or login. Another game may have had the seat before that.
    is_joining: bool,
    /// Whether the game may queue inputs: it has been welcomed since it last had to join from outside.
    has_joined: bool,
    caught_up: bool,
    /// The most turns that a world has played which was given up.
    played_before: TurnNumber,
    held: bool,
    stays: bool,
    welcomes: u32,
    rejections: u8,
    /// How many connections in a row have sent a turn that breaks the hash chain.
    chain_breaks: u8,
    /// If the match was cut off, how many turns were kept. The game is told once it has played all that came.
    cut_off_at: Option<TurnNumber>,
    /// Since when only copies have come on a browser's connection, with no sign that its edge hears it.
    copied_since: Option<(ConnId, Time)>,
    route: Route,
    standby: Standby,
    hedge: Hedge,
    outbox: Outbox,
    /// The memory in which lean turns are rebuilt.
    rebuilt: Vec<u8>,
    playback: Playback,
    jitter: Jitter,
    /// Made by the game's first call of `next_guess`.
    predictor: Option<Box<Predictor>>,
    saved_states: SavedStates,
    uploads: Uploads,
    signals: signals::Signals,
    parts: parts::Parts,
    resync: resync::Resync,
    /// What takes the place of the route, if the pass is for a broadcast.
    viewer: Option<Box<viewer::Viewer>>,
    smoothness: smoothness::Smoothness,
    /// What `imitate` has put between the session and its owner.
    path: Option<Box<Path>>,
    out: Output,
}

impl Session {
    /// Starts joining a match. The first effect dials an edge.
    pub fn new(now: Time, mut pass: Pass, config: Config) -> Session {
        config.keep_reachable(&mut pass.edges);
        let start = if config.from_seed {
            Start::Turn(0)
        } else {
            Start::Snapshot { before: TurnNumber::MAX }
        };
        let seed = pass
            .ticket
            .bytes()
            .fold(config.seed, |seed, byte| seed.rotate_left(7) ^ u64::from(byte));
        let mut session = Session {
            config,
            ticket: build::shown_by(config.build, pass.ticket),
            pass_for: (pass.match_id, pass.seat),
            seat: pass.seat,
            spec: None,
            head: 0,
            state: SessionState::Receiving,
            position: Position::Undecided { start, download: None },
            occupancy: pass.occupancy,
            departure: None,
            seated_from: 0,
            is_joining: true,
            has_joined: false,
            caught_up: false,
            played_before: 0,
            held: false,
            stays: false,
            welcomes: 0,
            rejections: 0,
            chain_breaks: 0,
            cut_off_at: None,
            copied_since: None,
            standby: Standby::new(&pass.edges, pass.seat.is_some(), seed),
            hedge: Hedge::default(),
            route: match config.browser {
                // A spectator is in no more of a hurry than a player, since a slow path looks like a dead edge.
                true => Route::new(now, pass.edges, false, seed).in_a_browser(),
                false => Route::new(now, pass.edges, pass.seat.is_none(), seed),
            },
            outbox: Outbox::new(),
            playback: Playback::default(),
            jitter: Jitter::default(),
            predictor: None,
            saved_states: SavedStates::default(),
            uploads: Uploads::default(),
            signals: Default::default(),
            parts: Default::default(),
            resync: Default::default(),
            viewer: (!pass.caches.is_empty())
                .then(|| viewer::Viewer::new(pass.caches, seed).into()),
            smoothness: Default::default(),
            path: None,
            rebuilt: Vec::new(),
            out: Output::default(),
        };
        #[cfg(feature = "test-hooks")]
        session.out.set_tracing(config.trace);
        session.tick(now);
        session
    }

    /// Takes the next piece of network I/O that the owner must do.
    pub fn next_effect(&mut self) -> Option<Effect> {
        match &mut self.path {
            None => self.out.effects.pop_front(),
            Some(path) => path.next_effect(self.out.last_sent, &mut self.out.effects),
        }
    }

    /// Whether [`next_effect`](Self::next_effect) has anything to return.
    pub fn has_effects(&self) -> bool {
        !self.out.effects.is_empty() || self.path.as_ref().is_some_and(|path| path.has_effects())
    }

    /// Returns the oldest unread notice. If thousands go unread, the oldest are dropped.
    pub fn next_notice(&mut self) -> Option<Notice> {
        self.out.notices.pop_front()
    }

    /// Reports that a connection has been established. Outside a [`browser`](Config::browser) this is
    /// optional, and gives the attempt a longer timeout.
    pub fn connected(&mut self, now: Time, conn: ConnId) {
        if self.holds_back(now, conn, || Arrival::Connected) {
            return;
        }
        if !self.config.browser {
            return self.route.connected(now, conn);
        }
        let start = self.prepare_hello();
        self.route.opened(now, conn, &self.ticket, start, &mut self.out);
        self.standby.opened(now, conn);
    }

    /// Reports that the edge itself has answered a handshake. This is optional. It stops the
    /// session from dialling another edge just yet, which in a mass failover would double the
    /// handshakes.
    pub fn answered(&mut self, now: Time, conn: ConnId) {
        if !self.holds_back(now, conn, || Arrival::Answered) {
            self.route.answered(now, conn);
        }
    }

    /// Reports that a connection has ended, or could not be made.
    pub fn closed(&mut self, now: Time, conn: ConnId) {
        if self.holds_back(now, conn, || Arrival::Closed) {
            return;
        }
        self.drop_conn(now, conn);
        self.tick(now);
    }

    fn drop_conn(&mut self, now: Time, conn: ConnId) {
        self.route.drop_conn(now, conn, &mut self.out);
        self.standby.drop_connection(now, conn, &mut self.out);
    }

    fn close_all(&mut self) {
        self.viewer.iter_mut().for_each(|viewer| viewer.caches.abandon());
        self.route.close_all(&mut self.out);
        self.standby.close_all(&mut self.out);
    }

    /// Whether to read from the network. An edge is read however far behind the game is, and its turns
    /// wait in memory: a connection that is not read shows neither silence nor its end.
    pub fn wants_bytes(&self) -> bool {
        let is_full =
            if self.is_viewer() { self.playback.is_full() } else { self.playback.is_overfull() };
        !self.held && !is_full
    }

    /// Says that bytes have come over UDP. That mends its own losses, so a stall there is no reason
    /// to use the standby.
    pub fn heard_over_udp(&mut self) {
        self.hedge.forget_stalls();
    }

    /// Takes the last connection that was refused, went silent or broke the protocol, and the reason.
    pub fn take_setback(&mut self) -> Option<(ConnId, String)> {
        self.out.setback.take()
    }

    pub(crate) fn is_viewer(&self) -> bool {
        self.viewer.is_some()
    }

    pub(crate) fn is_standby(&mut self, conn: ConnId) -> bool {
        self.standby.connection(conn).is_some()
    }

    /// Whether `conn` is the connection that carries the match.
    pub fn is_current(&self, conn: ConnId) -> bool {
        self.route.is_current(conn)
    }

    /// Says whether the edge of that connection is congested. Its turns may then be a few periods
    /// late, and the session waits longer before it asks elsewhere or moves, which would add to the
    /// congestion.
    pub fn set_congested(&mut self, is_congested: bool) {
        self.route.patience = if is_congested { CONGESTED_PATIENCE } else { Duration::ZERO };
    }

    /// Says from when the edge of that connection should be taken not to hear this client, or `NEVER`.
    /// The session then moves, though turns keep coming. Only UDP needs this: a stream would stop.
    pub fn set_unheard_from(&mut self, at: Time) {
        self.route.unheard_from = at;
    }

    pub(crate) fn is_congested(&self) -> bool {
        self.route.is_congested || !self.route.patience.is_zero()
    }

    pub(crate) fn is_unheard(&self, now: Time) -> bool {
        self.route.is_unheard(now)
    }

    /// Whether the edge has gone silent, though it has said that it has more turns.
    pub(crate) fn is_starved(&self, now: Time) -> bool {
        self.route.is_silent(now) && self.head > self.received_turns() && self.wants_bytes()
    }

    /// Whether the next `tick` will ask the standby for a turn, or take an edge for dead.
    pub(crate) fn is_about_to_raise_an_alarm(&self, now: Time) -> bool {
        self.route.is_silent(now)
            || self.route.is_unheard(now)
            || self.route.is_time_to_race(now)
            || now >= self.hedge_deadline()
    }

    /// Runs the timers. Call it at `deadline`, after passing in whatever has been received.
    pub fn tick(&mut self, now: Time) {
        self.take_arrivals(now);
        if self.state != SessionState::Receiving {
            return;
        }
        if self.spec.is_none() && !build::fits(self.config.build, build::needed_by(&self.ticket)) {
            return self.fail(Failure::OtherBuild);
        }
        if self.is_viewer() {
            return self.tick_viewer(now);
        }
        if !self.route.has_edges() {
            return self.fail(Failure::NoEdges);
        }
        if self.wants_bytes() {
            let start = self.prepare_hello();
            // The standby must have its turn between one attempt and the next.
            self.route.expire_attempts(now, &mut self.out);
            self.tick_standby(now);
            self.route.tick(now, &self.ticket, start, &mut self.out);
            for (_, edge) in self.route.opening().filter(|_| self.config.browser) {
                self.standby.make_way_for(now, edge, &mut self.out);
            }
        }
        self.flush(now);
    }

    /// Tells the route what to name beside a `Hello`, and returns where that should ask to start.
    fn prepare_hello(&mut self) -> Start {
        let start = match self.position {
            Position::Undecided { start, .. } => start,
            Position::Flowing { next, .. } => Start::Turn(next),
        };
        self.route.link = match self.position {
            Position::Flowing { next: 1.., link } => self.seat.and(Some(link)),
            _ => None,
        };
        self.route.loaded = self.playback.snapshot_turn();
        start
    }

    /// The time at which [`tick`](Self::tick) should next be called.
    pub fn deadline(&self) -> Time {
        if self.state != SessionState::Receiving {
            return Time::NEVER;
        }
        if let Some(due) = self.viewer_deadline() {
            return due;
        }
        let route = if self.wants_bytes() {
            self.route.deadline().min(self.standby_deadline())
        } else {
            Time::NEVER
        };
        let ping = self.player_conn().map_or(Time::NEVER, |_| self.out.last_sent + PING_AFTER);
        let outbox = self.acting_conn().map_or(Time::NEVER, |_| self.outbox.deadline());
        route.min(ping).min(outbox).min(self.path.as_ref().map_or(Time::NEVER, |it| it.deadline()))
    }

    fn player_conn(&self) -> Option<ConnId> {
        self.seat.and(self.route.current()).map(|conn| conn.id)
    }

    /// An input sent before the stream has begun could land in a turn that a snapshot then skips.
    fn acting_conn(&self) -> Option<ConnId> {
        self.player_conn().filter(|_| matches!(self.position, Position::Flowing { .. }))
    }

    fn flush(&mut self, now: Time) {
        self.route.has_standby = self.seat.and(self.standby.ready()).is_some();
        if let Some(conn) = self.acting_conn() {
            if self.received_turns() >= self.seated_from {
                self.outbox.abandon_former(&mut self.out);
            }
            self.outbox.flush(now, conn, self.received_turns()..self.head(), &mut self.out);
        }
        self.hedge_inputs(now);
        self.route.probe(now, &mut self.out);
        let Some(conn) = self.player_conn() else { return };
        self.parts.offer(now, conn, &mut self.out);
        self.uploads.flush(now, conn, &self.saved_states, &mut self.out);
        if now >= self.out.last_sent + PING_AFTER {
            self.out.send(now, conn, ClientMessage::Ping { token: IDLE_TOKEN });
        }
        self.tell_of_smoothness(now, conn);
    }

    fn fail(&mut self, failure: Failure) {
        self.state = SessionState::Failed;
        // Only `renew` makes it try again, which is then the player's choice to take the seat back.
        self.route.login = None;
        self.close_all();
        self.smoothness.expect_no_turn();
        self.out.notify(Notice::Failed(failure));
    }

    /// Switches to a new pass for the same seat or spectator. A session that has failed tries
    /// again, and takes its seat back if another game had taken it. A pass of a later assignment
    /// takes back the inputs that are in no turn, and any outcome, `finish`, `leave` or vote to pause.
    pub fn renew(&mut self, now: Time, pass: Pass) -> Result<(), WrongPass> {
        let mut pass = Pass { ticket: build::shown_by(self.config.build, pass.ticket), ..pass };
        if (pass.match_id, pass.seat) != self.pass_for || pass.caches.is_empty() == self.is_viewer()
        {
            return Err(WrongPass);
        }
        self.config.keep_reachable(&mut pass.edges);
        if self.occupancy.is_some() && pass.occupancy > self.occupancy {
            self.end_occupancy();
        }
        self.occupancy = pass.occupancy.and(self.occupancy.max(pass.occupancy));
        if self.seat.is_some() && (pass.ticket != self.ticket || self.route.login.is_none()) {
            self.is_joining = true;
            self.has_joined &= self.state != SessionState::Failed;
            self.route.renew_grace(now);
            // The next `Welcome` must not answer a `Hello` with the old ticket.
            if pass.ticket != self.ticket {
                self.route.abandon_attempts(now, &mut self.out);
            }
        }
        if let Some(viewer) = &mut self.viewer {
            viewer.caches.renew(pass.caches);
        }
        self.ticket = pass.ticket;
        self.standby.learn(&pass.edges);
        self.route.prefer(pass.edges);
        if self.state == SessionState::Failed {
            (self.state, self.chain_breaks) = (SessionState::Receiving, 0);
        }
        self.tick(now);
        Ok(())
    }

    /// The seat has been assigned anew, so the session joins as a new player does, but keeps its world.
    fn end_occupancy(&mut self) {
        let had_left = self.departure.take().is_some() && self.outbox.intents.leave;
        if had_left && self.state == SessionState::Complete {
            self.state = SessionState::Receiving;
        }
        (self.has_joined, self.seated_from) = (false, TurnNumber::MAX);
        self.outbox.end_occupancy();
        self.smoothness.expect_no_turn();
        self.close_all();
    }

    /// Disconnects and connects again, for example because the device has changed networks.
    pub fn reconnect(&mut self, now: Time) {
        self.close_all();
        self.tick(now);
    }

    /// Disconnects at once and for good, and makes no more requests. The seat is kept, so a new session
    /// with the same pass can rejoin.
    pub fn close(&mut self) {
        self.state = SessionState::Ended;
        self.close_all();
        self.free_buffers();
    }

    /// Frees all that is large, for a session that cannot go on. A game may keep one for long, to show its result.
    fn free_buffers(&mut self) {
        (self.saved_states, self.uploads) = Default::default();
        self.playback.discard_waiting();
        self.resync.kept.iter_mut().for_each(|kept| kept.playback.discard_waiting());
        if let Position::Undecided { download, .. } = &mut self.position {
            *download = None;
        }
    }

    /// Whether the session still uses the network. If not, it needs no [`tick`](Self::tick).
    pub fn is_receiving(&self) -> bool {
        self.state == SessionState::Receiving
    }

    /// The match's settings, or `None` until the match has been joined.
    pub fn spec(&self) -> Option<&MatchSpec> {
        self.spec.as_ref()
    }

    /// This client's seat, or `None` for a spectator.
    pub fn seat(&self) -> Option<Seat> {
        self.seat
    }

    /// The number of the next turn to arrive.
    pub fn received_turns(&self) -> TurnNumber {
        match self.position {
            Position::Undecided { .. } => 0,
            Position::Flowing { next, .. } => next,
        }
    }

    /// The number of the next turn to play.
    pub fn played_turns(&self) -> TurnNumber {
        self.resync.kept.as_ref().map_or(&self.playback, |kept| &kept.playback).played
    }

    /// How many turns the match is known to have. For a spectator, the delayed turns do not count.
    pub fn head(&self) -> TurnNumber {
        self.head.max(self.received_turns())
    }

    /// The node that the session is connected to, or `None` between connections.
    pub fn edge(&self) -> Option<NodeId> {
        self.route.current().map(|conn| conn.node)
    }

    /// Whether the session has ended or failed.
    pub fn is_over(&self) -> bool {
        matches!(self.state, SessionState::Ended | SessionState::Failed)
    }

    /// Returns the current measurements of the connection and the queues.
    pub fn stats(&self) -> Stats {
        Stats {
            round_trip: self.route.round_trip(),
            jitter: self.jitter.mean,
            has_standby: self.standby.ready().is_some(),
            reconnects: self.welcomes.saturating_sub(1),
            turns_waiting: self.playback.turns_waiting(),
            inputs_waiting: self.outbox.inputs_waiting(),
            lagging: self.playback.lagging,
        }
    }
}
