//! A player or a spectator. It runs the real SDK and the demo game, and may misbehave in one way.

pub mod cache;
mod older;
mod shown;
mod signals;
mod udp;

use crate::datagram::{Datagram, Port, Transport};
use crate::event_queue::{Event, ms};
use crate::machine::machine_of;
use crate::net::{Owner, Packet, Socket};
use crate::oracle::{ClientChecker, Oracle};
use crate::quitters::Move;
use crate::sim::World;
use crate::snapshot_attacks::{Repacker, TARDY_BY};
use ironfield_client::{Config, ConnId, Effect, Failure, Notice, Request, Session, claim};
use ironfield_demo_game::{Script, World as Game};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{Action, ClientMessage, CloseReason, SnapshotClaim};
use ironfield_protocol::limits::WINDOW_REPORTS;
use ironfield_protocol::{PassGeneration, Seat, Time, TurnNumber, frame};
use older::OlderSdk;
use std::time::Duration;
use udp::UdpSockets;

const PAUSE: Duration = ms(2500);

/// How a bot plays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    Honest,
    /// The bot's game state goes wrong, and it reports and uploads that state. Two such seats
    /// collude.
    Diverging,
    /// The bot follows some true hash reports with a false one, about any turn however old.
    Equivocating,
    /// Now and then the bot sends more than a window of reports at once, with a false one at each end.
    Bursting,
    /// The bot vouches for the true snapshot, but uploads other bytes.
    BadBytes,
    /// The bot plays truly, but vouches for a false state under that state's hash.
    Forging,
    /// The bot forges as above, and vouches for the true state once the vote has closed.
    Recanting,
    /// The bot vouches for a few false bytes under the true hash.
    ForgingBytes,
    /// The bot uploads the true state in a packing of its own, just as another such seat finishes.
    Repacking,
    /// The bot is honest, but vouches only after the vote has closed.
    Tardy,
    Silent,
    /// The bot plays at half speed.
    Slow,
    Flaky,
    /// The bot loses all its state now and then, and joins again.
    Restarting,
    Flooding,
    Garbling,
    /// The bot gives up its seat.
    Leaving,
    /// The bot is honest, but never returns from a power cut of all.
    Deserting,
    /// The bot is honest, but for the moves in its match's script.
    Cued,
    /// There is no bot until the seat is assigned.
    Open,
}

pub struct Bot {
    index: usize,
    pub behaviour: Behaviour,
    pass: Pass,
    generation: PassGeneration,
    pub session: Session,
    pub checker: ClientChecker,
    game: Option<Game>,
    /// Its second world, if it predicts.
    shown: Option<shown::Shown>,
    script: Script,
    sockets: Vec<(ConnId, Socket)>,
    udp: UdpSockets,
    /// What a viewer has in place of those.
    cache: Option<cache::Path>,
    delay: Duration,
    wake_at: Time,
    next_input: Time,
    next_misbehaviour: Time,
    next_play: Time,
    /// When the bot will ask to pause or to resume. The next request is at the end.
    pause_requests: Vec<(Time, bool)>,
    misbehaves_from: Time,
    /// A diverging bot's state goes wrong after this turn.
    wrong_from: TurnNumber,
    /// When a tardy bot will vouch, and for what.
    late_vouch: Option<(Time, SnapshotClaim, Vec<u8>)>,
    repacker: Repacker,
    /// One bot in four speaks version 2. It never predicts.
    older: Option<OlderSdk>,
    /// Whether its game is closed.
    pub has_vanished: bool,
}

fn join(pass: &Pass, world: &mut World) -> Session {
    let rng = &mut world.events.rng;
    let (seed, jitter_buffer, from_seed) = (rng.u64(..), rng.bool(), rng.u32(..5) == 0);
    // A client that plays from the seed never reloads.
    let from_seed = from_seed && !world.scenario.has_desync;
    let config = Config {
        build: None,
        seed,
        jitter_buffer,
        browser: false,
        from_seed,
        standby: world.scenario.standbys,
        resync: true,
        trace: true,
    };
    Session::new(world.events.now, pass.clone(), config)
}

impl Bot {
    pub fn new(
        index: usize,
        room: usize,
        pass: Pass,
        generation: PassGeneration,
        world: &mut World,
    ) -> Bot {
        let (plan, now) = (world.plans[room].clone(), world.events.now);
        let behaviour = pass.seat.map_or(Behaviour::Honest, |seat| plan.players[seat.index()]);
        let pause_at = plan.pause_at.filter(|_| pass.seat.is_some()).map(|at| Time::ZERO + at);
        let delay = world.draw_bot_delay();
        world.events.at(now, Event::Bot(index));
        let is_viewer = !pass.caches.is_empty();
        let mut checker = world.oracle.checker(room, pass.seat, generation, behaviour);
        checker.is_viewer = is_viewer;
        let older_place = if world.scenario.predicts { 3 } else { world.scenario.seed % 4 };
        Bot {
            index,
            behaviour,
            session: join(&pass, world),
            checker,
            game: None,
            shown: (world.scenario.predicts && index % 4 != 3).then(Default::default),
            script: Script::new(plan.spec.seed, pass.seat.unwrap_or(Seat(0))),
            sockets: Vec::new(),
            udp: UdpSockets::new(index),
            cache: is_viewer.then(|| cache::Path::new(index, room, world)),
            delay,
            wake_at: now,
            next_input: if pass.seat.is_some() { now } else { Time::NEVER },
            next_misbehaviour: Time::ZERO + plan.misbehaves_from,
            next_play: now,
            pause_requests: pause_at.map_or(Vec::new(), |at| vec![(at + PAUSE, false), (at, true)]),
            misbehaves_from: Time::ZERO + plan.misbehaves_from,
            wrong_from: plan.recorded_turns
                + plan.misbehaves_from.as_secs() as u32 * u32::from(plan.spec.turn_hz) / 2,
            late_vouch: None,
            repacker: Repacker::default(),
            older: (index as u64 % 4 == older_place).then(OlderSdk::default),
            has_vanished: false,
            pass,
            generation,
        }
    }

    pub fn seat(&self) -> Option<Seat> {
        self.pass.seat
    }

    /// Whether it is a player who would attach to a held room.
    pub fn would_return(&self, oracle: &Oracle) -> bool {
        let has_gone =
            self.has_vanished || self.session.is_over() || self.checker.is_revoked(oracle);
        self.seat().is_some() && !has_gone
    }

    /// Makes a move of its match's script, or returns `false` if it cannot yet.
    pub fn make(&mut self, chosen: Move, world: &mut World) -> bool {
        let now = world.events.now;
        match chosen {
            Move::Vanish => {
                self.sockets.drain(..).for_each(|(_, it)| world.net.close(it, &mut world.events));
                self.udp.abandon(world);
                self.has_vanished = true;
            }
            Move::Return => {
                self.has_vanished = false;
                self.restart(world);
            }
            _ if self.game.is_none() => return false,
            Move::Finish => self.finish(world),
            Move::Leave => self.session.leave(now),
            Move::Guess => {
                let held_at = world.oracle.models[self.checker.room].orders.held_at;
                let (next, mut bytes) = (held_at.expect("it guesses in a pause"), vec![]);
                for turn in next..next + 8 {
                    let guess = Action::Report { turn, hash: world.events.rng.u64(..).into() };
                    frame::put(&mut bytes, &ClientMessage::Act(guess));
                }
                self.session.send_raw(now, &bytes);
            }
        }
        self.frame(world);
        true
    }

    pub fn is_away_from_first_edge(&self) -> bool {
        self.session.edge().is_some_and(|edge| edge != self.pass.edges[0].node)
    }

    /// Its edge if it is a player, and whether that can give it a new home.
    pub fn seat_at(&self) -> Option<(ironfield_protocol::NodeId, bool)> {
        self.pass.seat.and(self.session.edge()).map(|edge| (edge, self.older.is_none()))
    }

    pub fn on_packet(&mut self, socket: Socket, packet: Packet, world: &mut World) {
        let now = world.events.now;
        if let Some(cache) = &mut self.cache {
            cache.on_packet(now, socket, packet);
            return self.frame(world);
        }
        let Some(&(conn, _)) = self.sockets.iter().find(|(_, held)| *held == socket) else {
            return;
        };
        match packet {
            Packet::Opened => self.session.connected(now, conn),
            Packet::Bytes(bytes) => {
                let (first, rest) = bytes.split_at(world.events.rng.usize(..=bytes.len()));
                [first, rest].iter().for_each(|piece| self.session.received(now, conn, piece));
            }
            Packet::Closed => {
                self.sockets.retain(|(_, held)| *held != socket);
                self.session.closed(now, conn);
            }
        }
        self.frame(world);
    }

    pub fn on_datagram(&mut self, port: Port, datagram: Datagram, world: &mut World) {
        self.udp.receive(world.events.now, port, datagram, &mut self.session);
        self.frame(world);
    }

    pub fn wake(&mut self, world: &mut World) {
        if world.events.now >= self.wake_at {
            self.wake_at = Time::NEVER;
            self.frame(world);
        }
    }

    /// Runs one frame of the game's loop.
    fn frame(&mut self, world: &mut World) {
        if self.has_vanished {
            return;
        }
        let now = world.events.now;
        self.cache.iter_mut().for_each(|cache| cache.deliver(now, &mut self.session));
        self.session.tick(now);
        self.report_to_checker(world);
        while now >= self.next_play
            && let Some(request) = self.session.next_request(now)
        {
            self.report_to_checker(world);
            self.do_request(request, world);
        }
        self.read_signals(world);
        self.act(world);
        self.guess(world);
        self.report_to_checker(world);
        self.use_network(world);

        let mut due =
            self.session.deadline().min(self.session.next_request_at().max(self.next_play));
        due = due.min(self.udp.deadline());
        due = due.min(self.cache.as_ref().map_or(Time::NEVER, cache::Path::deadline));
        if !self.session.is_over() {
            due = due.min(self.next_input).min(self.next_misbehaviour).min(self.repacker.due());
            due = due.min(self.shown.as_ref().map_or(Time::NEVER, |_| now + shown::FRAME));
        }
        if due < self.wake_at {
            self.wake_at = due.max(now + ms(1));
            world.events.at(self.wake_at, Event::Bot(self.index));
        }
    }

    fn is(&self, behaviour: Behaviour, now: Time) -> bool {
        self.behaviour == behaviour && now >= self.misbehaves_from
    }

    fn do_request(&mut self, request: Request, world: &mut World) {
        let now = world.events.now;
        match (&request, &mut self.shown) {
            (Request::Begin { .. } | Request::Restore { .. }, Some(shown)) => shown.began(),
            (Request::Play(saved), Some(shown)) => shown.saved(&saved.turn(), self.pass.seat),
            _ => {}
        }
        match (request, self.game.take()) {
            (Request::Begin { spec }, _) => {
                self.game = Some(Game::new(&spec));
                self.checker.began(0);
            }
            (Request::Restore { turn, state }, _) => {
                self.game = Game::decode(&state).ok();
                self.checker.began(turn + 1);
                self.session.restored(now, self.game.as_ref().map(Game::hash));
            }
            (Request::Play(saved), Some(mut game)) => {
                let turn = saved.turn();
                game.step(&turn);
                if self.behaviour == Behaviour::Diverging && turn.number() == self.wrong_from {
                    game.corrupt();
                }
                self.checker.played(turn.number(), game.hash(), &mut world.oracle);
                self.game = Some(game);
                if self.is(Behaviour::Slow, now) && now < Time::ZERO + world.scenario.heal_at {
                    self.next_play = now + 2 * world.plans[self.checker.room].spec.period();
                }
            }
            (request, Some(game)) => {
                self.answer_request(&game, request, world);
                self.game = Some(game);
            }
            (request, None) => {
                world.oracle.fail("P3", format!("{request:?} came before any world"))
            }
        }
    }

    fn answer_request(&mut self, game: &Game, request: Request, world: &mut World) {
        let now = world.events.now;
        if let (Request::Hash { turn } | Request::Save { turn }, Some(seat)) =
            (&request, self.seat())
            && world.scenario.has_desync
        {
            let mut parts = game.parts();
            if self.behaviour == Behaviour::BadBytes {
                parts.reverse();
            }
            world.oracle.on_parts(self.checker.room, seat, *turn, game.hash(), &parts);
            self.session.report_parts(*turn, game.hash(), &parts).expect("they are valid");
        }
        match request {
            _ if self.is(Behaviour::Silent, now) => {}
            Request::Hash { turn } => {
                self.session.report(now, turn, game.hash());
                if self.is(Behaviour::Equivocating, now) && world.events.one_in(8) {
                    let every = world.plans[self.checker.room].spec.hash_every_turns;
                    let turn = world.events.rng.u32(..=turn) / every * every;
                    self.session.report(now, turn, world.events.rng.u64(..).into());
                }
                if self.is(Behaviour::Bursting, now) && turn % 100 == 50 {
                    self.session.report(now, turn - 40, world.events.rng.u64(..).into());
                    (0..WINDOW_REPORTS).for_each(|_| self.session.report(now, turn, game.hash()));
                    self.session.report(now, turn - 20, world.events.rng.u64(..).into());
                }
            }
            Request::Save { turn } => self.save(game, turn, world),
            _ => {}
        }
    }

    fn save(&mut self, game: &Game, turn: TurnNumber, world: &mut World) {
        let (hash, mut state) = match self.behaviour {
            Behaviour::Forging | Behaviour::Recanting => {
                let mut forged = game.clone();
                forged.corrupt();
                (forged.hash(), forged.encode())
            }
            Behaviour::ForgingBytes => (game.hash(), b"forged".to_vec()),
            _ => (game.hash(), game.encode()),
        };
        let claim = claim(turn, hash, &state);
        match (self.behaviour, self.pass.seat) {
            (Behaviour::BadBytes, _) => state[10] ^= 1,
            (Behaviour::Repacking, Some(seat)) => self.repacker.keep(seat, turn, &state),
            (Behaviour::Recanting, _) => {
                let truth = ironfield_client::claim(turn, game.hash(), &game.encode());
                self.late_vouch = Some((world.events.now + TARDY_BY, truth, game.encode()));
            }
            (Behaviour::Tardy, _) => {
                return self.late_vouch = Some((world.events.now + TARDY_BY, claim, state));
            }
            _ => {}
        }
        self.vouch(claim, state, world);
    }

    fn vouch(&mut self, claim: SnapshotClaim, state: Vec<u8>, world: &mut World) {
        self.checker.vouched(claim, &mut world.oracle);
        self.session.vouch(world.events.now, claim, state);
    }

    fn act(&mut self, world: &mut World) {
        let now = world.events.now;
        if now >= self.next_input {
            self.next_input = now + world.events.some_ms(0..700);
            let len = world.events.rng.usize(..40);
            let mut order = self.script.order(len);
            // Most bots' orders repeat themselves, so that the edges pack them.
            if !self.index.is_multiple_of(3) {
                order.iter_mut().skip(6).zip(0..).for_each(|(byte, at)| *byte = at);
            }
            // An error is expected before the first welcome, and while a whole window of inputs is
            // unsaved.
            let _ = self.session.send(now, &order);
            self.send_signals(world);
        }
        if let Some((_, wants_pause)) = self.pause_requests.pop_if(|(at, _)| now >= *at) {
            self.session.want_pause(now, wants_pause);
        }
        if let Some((_, claim, state)) = self.late_vouch.take_if(|(at, ..)| now >= *at) {
            self.vouch(claim, state, world);
        }
        if now >= self.repacker.due() {
            let mut ping = Vec::new();
            frame::put(&mut ping, &ClientMessage::Ping { token: 0 });
            self.session.send_raw(now, &ping);
        }
        if world.oracle.models[self.checker.room].orders.is_decided {
            self.finish(world);
        }
        if now < self.next_misbehaviour || self.session.is_over() {
            return;
        }
        self.next_misbehaviour = now + world.events.some_ms(300..5000);
        match self.behaviour {
            _ if now >= Time::ZERO + world.scenario.heal_at => self.next_misbehaviour = Time::NEVER,
            Behaviour::Flaky => self.session.reconnect(now),
            Behaviour::Garbling => self.session.send_raw(now, &[0xff; 9]),
            Behaviour::Flooding => while self.session.send(now, &self.script.order(100)).is_ok() {},
            Behaviour::Restarting => self.restart(world),
            Behaviour::Leaving => self.session.leave(now),
            _ => self.next_misbehaviour = Time::NEVER,
        }
    }

    /// Gives an outcome. A cheat gives a false one, and a silent seat none.
    fn finish(&mut self, world: &mut World) {
        let orders = &mut world.oracle.models[self.checker.room].orders;
        let Some(seat) = self.pass.seat else { return };
        let outcome = match self.behaviour {
            Behaviour::Silent => return,
            Behaviour::Diverging | Behaviour::Equivocating => vec![seat.0; 1024],
            _ => b"the truth".to_vec(),
        };
        if self.session.finish_with(world.events.now, &outcome).is_ok() {
            orders.outcomes.insert((seat, self.generation), outcome);
        }
    }

    /// If this bot was sent away for its revoked pass, it starts afresh with the same pass.
    pub fn retry_if_revoked(&mut self, world: &mut World) {
        if self.session.is_over() && self.checker.is_revoked(&world.oracle) {
            self.restart(world);
            self.frame(world);
        }
    }

    /// Starts the bot again with no state. Half the time its old connections are left open, as when
    /// a device loses power.
    fn restart(&mut self, world: &mut World) {
        self.report_to_checker(world);
        for (_, socket) in self.sockets.drain(..) {
            if world.events.one_in(2) {
                world.net.close(socket, &mut world.events);
            }
        }
        self.udp.abandon(world);
        self.checker = world.oracle.checker(
            self.checker.room,
            self.pass.seat,
            self.generation,
            self.behaviour,
        );
        (self.session, self.game) = (join(&self.pass, world), None);
        self.shown = self.shown.take().map(|_| Default::default());
    }

    fn report_to_checker(&mut self, world: &mut World) {
        while let Some((at, trace)) = self.session.next_trace() {
            self.checker.saw(at, trace, &mut world.oracle);
        }
        // The record waits for a snapshot to be loaded, but the inputs in it have left.
        self.session.untaken_traces().for_each(|it| self.checker.note_input(it, &mut world.oracle));
        // A notice may speak of a turn, which the checker must be shown first.
        while !self.session.holds_traces()
            && let Some(notice) = self.session.next_notice()
        {
            if !matches!(notice, Notice::InputSaved { .. }) {
                tracing::debug!("{}: {notice:?}", self.checker);
            }
            match notice {
                // These failures are expected. The cause is the bot's own garbage, or a `Hello`
                // from before its restart that a frozen edge passed on late.
                Notice::Failed(Failure::Closed(
                    CloseReason::Malformed | CloseReason::Displaced,
                )) if matches!(self.behaviour, Behaviour::Garbling | Behaviour::Restarting) => {
                    self.session
                        .renew(world.events.now, self.pass.clone())
                        .expect("it is the same pass");
                }
                Notice::LeaveRefused => self.session.leave(world.events.now),
                _ => self.checker.heard(notice, &mut world.oracle),
            }
        }
    }

    fn use_network(&mut self, world: &mut World) {
        self.cache.iter_mut().for_each(|cache| cache.run(&mut self.session, world));
        loop {
            while let Some(mut effect) = self.session.next_effect() {
                if let (Effect::Send { bytes, .. }, Behaviour::Repacking) =
                    (&mut effect, self.behaviour)
                {
                    *bytes = self.repacker.rewrite(world.events.now, bytes);
                }
                if let (Effect::Send { conn, bytes }, Some(older)) = (&mut effect, &mut self.older)
                {
                    *bytes = older.rewrite(*conn, self.pass.seat.is_some(), bytes);
                }
                match world.scenario.transport {
                    Transport::Stream => self.use_stream(effect, world),
                    Transport::Udp { .. } => self.udp.apply(effect, world),
                }
            }
            if !self.udp.flush(&mut self.session, world) {
                return;
            }
        }
    }

    fn use_stream(&mut self, effect: Effect, world: &mut World) {
        let World { net, events, .. } = world;
        let at = |conn| self.sockets.iter().position(|(held, _)| *held == conn);
        match effect {
            Effect::Dial { conn, edge } => {
                let (from, to) = (Owner::Bot(self.index), Owner::Edge(machine_of(edge.node)));
                self.sockets.push((conn, net.dial(from, to, self.delay, events)));
            }
            Effect::Send { conn, bytes } => {
                if let Some(at) = at(conn) {
                    net.send(self.sockets[at].1, bytes, events);
                }
            }
            Effect::Close { conn } => {
                if let Some(at) = at(conn) {
                    net.close(self.sockets.remove(at).1, events);
                }
            }
        }
    }
}
