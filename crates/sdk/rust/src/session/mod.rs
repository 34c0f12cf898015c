//! One client's whole part in one match, with no clock and no I/O.
//!
//! Its owner gives it the time and what the network did, and carries out its effects after every
//! call. This file is the side that faces the network; `receive` reads what an edge says, and `play`
//! faces the game.

mod failover;
mod play;
mod receive;

use crate::download::Download;
use crate::hedge::Hedge;
use crate::jitter::Jitter;
use crate::outbox::Outbox;
use crate::outlet::{ConnId, Effect, Outlet};
use crate::playback::Playback;
use crate::route::Route;
use crate::standby::Standby;
use crate::upload::Uploads;
use crate::vault::Vault;
use crate::{Failure, Notice, Stats, Trace};
use ironfield_protocol::Pass;
use ironfield_protocol::client::{ClientMessage, Start};
use ironfield_protocol::{Link, MatchSpec, NodeId, Seat, Time, TurnNumber};
use std::time::Duration;

/// An edge gives up on a player that is silent for three times this.
const PING_AFTER: Duration = Duration::from_secs(5);
const IDLE_TOKEN: u32 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Config {
    /// Spreads out the retries of many clients. Mixed with the ticket, so 0 will do.
    pub seed: u64,
    /// Whether to hold turns back a little on a rough link, so that they are played evenly.
    pub jitter_buffer: bool,
    /// Play the whole log, and ask for no snapshot.
    pub from_seed: bool,
    /// Keep a second, idle connection to another machine, so that a failover goes unnoticed. Without
    /// it a failover takes about a second, and the client never returns to its first edge.
    pub standby: bool,
    /// Keep a record for `next_trace`.
    pub trace: bool,
}

impl Default for Config {
    fn default() -> Config {
        Config { seed: 0, jitter_buffer: true, from_seed: false, standby: true, trace: false }
    }
}

/// How far the stream of turns has come.
enum Position {
    /// The edge has yet to say whether it starts with a snapshot or with turn 0.
    Undecided { start: Start, download: Option<Box<Download>> },
    /// `link` is that of the turn before `next`.
    Flowing { next: TurnNumber, link: Link },
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Receiving,
    /// Every turn is here, and the game has some left to play.
    Complete,
    Ended,
    Failed,
}

pub struct Session {
    config: Config,
    ticket: String,
    seat: Option<Seat>,
    /// Known from the first welcome on.
    spec: Option<MatchSpec>,
    head: TurnNumber,
    stage: Stage,
    position: Position,
    caught_up: bool,
    held: bool,
    welcomes: u32,
    rejections: u8,
    /// Connections in a row that sent a turn which does not follow.
    chain_breaks: u8,
    route: Route,
    standby: Standby,
    hedge: Hedge,
    outbox: Outbox,
    playback: Playback,
    jitter: Jitter,
    vault: Vault,
    uploads: Uploads,
    out: Outlet,
}

impl Session {
    pub fn new(now: Time, pass: Pass, config: Config) -> Session {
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
            ticket: pass.ticket,
            seat: pass.seat,
            spec: None,
            head: 0,
            stage: Stage::Receiving,
            position: Position::Undecided { start, download: None },
            caught_up: false,
            held: false,
            welcomes: 0,
            rejections: 0,
            chain_breaks: 0,
            standby: Standby::new(&pass.edges, pass.seat.is_some(), seed),
            hedge: Hedge::default(),
            route: Route::new(now, pass.edges, seed),
            outbox: Outbox::new(),
            playback: Playback::default(),
            jitter: Jitter::default(),
            vault: Vault::default(),
            uploads: Uploads::default(),
            out: Outlet::new(config.trace),
        };
        session.tick(now);
        session
    }

    pub fn next_effect(&mut self) -> Option<Effect> {
        self.out.effects.pop_front()
    }

    pub fn has_effects(&self) -> bool {
        !self.out.effects.is_empty()
    }

    pub fn next_notice(&mut self) -> Option<Notice> {
        self.out.notices.pop_front()
    }

    pub fn next_trace(&mut self) -> Option<(Time, Trace)> {
        self.out.next_trace()
    }

    /// The other end has accepted. Saying so is optional: it earns the attempt more patience.
    pub fn connected(&mut self, now: Time, conn: ConnId) {
        self.route.connected(now, conn);
    }

    /// The edge itself has answered a handshake. Saying so is optional: it keeps the session from
    /// dialling another edge just yet, which in a crowd would double everyone's handshakes.
    pub fn answered(&mut self, now: Time, conn: ConnId) {
        self.route.answered(now, conn);
    }

    /// The connection has ended, or could not be made.
    pub fn closed(&mut self, now: Time, conn: ConnId) {
        self.drop_conn(now, conn);
        self.tick(now);
    }

    fn drop_conn(&mut self, now: Time, conn: ConnId) {
        self.route.drop_conn(now, conn, &mut self.out);
        self.standby.drop_connection(now, conn, &mut self.out);
    }

    fn close_all(&mut self) {
        self.route.close_all(&mut self.out);
        self.standby.close_all(&mut self.out);
    }

    /// Whether to read from the network. While the game is far behind, turns wait at the server.
    pub fn wants_bytes(&self) -> bool {
        !self.held && !self.playback.is_full()
    }

    /// Whether the next `tick` will take the edge for dead.
    pub(crate) fn hears_nothing(&self, now: Time) -> bool {
        self.route.is_silent(now)
    }

    /// Call it at `deadline`, after handing over whatever has arrived.
    pub fn tick(&mut self, now: Time) {
        if self.stage != Stage::Receiving {
            return;
        }
        if !self.route.has_edges() {
            return self.fail(Failure::NoEdges);
        }
        if self.wants_bytes() {
            let start = match self.position {
                Position::Undecided { start, .. } => start,
                Position::Flowing { next, .. } => Start::Turn(next),
            };
            self.tick_standby(now);
            self.route.tick(now, &self.ticket, start, &mut self.out);
        }
        self.flush(now);
    }

    pub fn deadline(&self) -> Time {
        if self.stage != Stage::Receiving {
            return Time::NEVER;
        }
        let route = if self.wants_bytes() {
            self.route.deadline().min(self.standby_deadline())
        } else {
            Time::NEVER
        };
        let ping = self.player_conn().map_or(Time::NEVER, |_| self.out.last_sent + PING_AFTER);
        let outbox = self.acting_conn().map_or(Time::NEVER, |_| self.outbox.deadline());
        route.min(ping).min(outbox)
    }

    fn player_conn(&self) -> Option<ConnId> {
        self.seat.and(self.route.current()).map(|conn| conn.id)
    }

    /// An input sent before the stream has begun could land in a turn that a snapshot then skips.
    fn acting_conn(&self) -> Option<ConnId> {
        self.player_conn().filter(|_| matches!(self.position, Position::Flowing { .. }))
    }

    fn flush(&mut self, now: Time) {
        if let Some(conn) = self.acting_conn() {
            self.outbox.flush(now, conn, &mut self.out);
        }
        self.hedge_inputs(now);
        let Some(conn) = self.player_conn() else { return };
        self.uploads.flush(now, conn, &self.vault, &mut self.out);
        if now >= self.out.last_sent + PING_AFTER {
            self.out.send(now, conn, ClientMessage::Ping { token: IDLE_TOKEN });
        }
    }

    fn fail(&mut self, failure: Failure) {
        self.stage = Stage::Failed;
        self.close_all();
        self.out.notify(Notice::Failed(failure));
    }

    /// Takes a fresh pass for the same seat or view. A session that has failed tries again.
    pub fn renew(&mut self, now: Time, pass: Pass) {
        self.ticket = pass.ticket;
        self.standby.learn(&pass.edges);
        self.route.prefer(pass.edges);
        if self.stage == Stage::Failed {
            (self.stage, self.chain_breaks) = (Stage::Receiving, 0);
        }
        self.tick(now);
    }

    /// Hangs up and connects afresh, as when the device has changed networks.
    pub fn reconnect(&mut self, now: Time) {
        self.close_all();
        self.tick(now);
    }

    /// Stops reading, or starts again, without taking the silence for a dead edge.
    pub fn hold_reading(&mut self, now: Time, held: bool) {
        if std::mem::replace(&mut self.held, held) && !held {
            self.route.excuse_silence(now);
        }
    }

    /// Lets go of every saved state. If the room wants one of them, it asks another player.
    pub fn forget_states(&mut self) {
        self.vault = Vault::default();
    }

    /// Puts any bytes on the wire, to test a server.
    pub fn send_raw(&mut self, now: Time, bytes: &[u8]) {
        if let Some(conn) = self.route.current() {
            self.out.write(now, conn.id, |wire| wire.extend_from_slice(bytes));
        }
    }

    pub fn spec(&self) -> Option<&MatchSpec> {
        self.spec.as_ref()
    }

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
        self.playback.played
    }

    /// How many turns the match is known to have, less a spectator's delay.
    pub fn head(&self) -> TurnNumber {
        self.head.max(self.received_turns())
    }

    pub fn edge(&self) -> Option<NodeId> {
        self.route.current().map(|conn| conn.node)
    }

    /// Whether it has ended or failed.
    pub fn is_over(&self) -> bool {
        matches!(self.stage, Stage::Ended | Stage::Failed)
    }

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
