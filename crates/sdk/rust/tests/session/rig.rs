//! Plays the network, the edges and the game around one session.

use ironfield_client::{Config, ConnId, Effect, Notice, Request, Session, Trace};
use ironfield_demo_game::{World, setup};
use ironfield_protocol::api::Pass;
use ironfield_protocol::client::{
    ANY_SNAPSHOT, Action, Aside, ClientMessage, CloseReason, ServerMessage, Start, Welcome,
};
use ironfield_protocol::lean::ActionReader;
use ironfield_protocol::turn::{Event, Input, Turn, TurnWriter};
use ironfield_protocol::{EdgeAddress, Link, MatchId, MatchSpec, NodeId, Seat, Time, frame};
use std::time::Duration;

pub const SEAT: Seat = Seat(1);
pub const FIRST_SEQ: u32 = 500;
pub const SILENCE_MS: u32 = 400;

pub struct Conn {
    pub id: ConnId,
    pub node: u32,
    pub dialed_ms: u64,
    pub open: bool,
    wire: Vec<u8>,
}

/// What follows a `Hello` that asks for a snapshot.
pub const WITH_JOIN: ClientMessage = ClientMessage::Loaded { turn: ANY_SNAPSHOT };

impl Conn {
    /// What the client has sent, but for `WITH_JOIN` and asides.
    pub fn messages(&self) -> Vec<ClientMessage<'_>> {
        let is_routine = |it: &ClientMessage| *it == WITH_JOIN || Aside::of(*it).is_some();
        self.all_messages().into_iter().filter(|it| !is_routine(it)).collect()
    }

    pub fn all_messages(&self) -> Vec<ClientMessage<'_>> {
        let mut reader = ActionReader::default();
        frame::each(&self.wire).map(|body| reader.read(body.unwrap()).unwrap()).collect()
    }

    pub fn asides(&self) -> Vec<Aside<'_>> {
        self.all_messages().into_iter().filter_map(Aside::of).collect()
    }

    pub fn actions(&self) -> Vec<Action<'_>> {
        let action =
            |message| if let ClientMessage::Act(action) = message { Some(action) } else { None };
        self.messages().into_iter().filter_map(action).collect()
    }

    pub fn input_seqs(&self) -> Vec<u32> {
        let seq = |action| if let Action::Input { seq, .. } = action { Some(seq) } else { None };
        self.actions().into_iter().filter_map(seq).collect()
    }

    pub fn reported_turns(&self) -> Vec<u32> {
        let turn =
            |action| if let Action::Report { turn, .. } = action { Some(turn) } else { None };
        self.actions().into_iter().filter_map(turn).collect()
    }

    pub fn start(&self) -> Start {
        let ClientMessage::Hello { start, .. } = self.messages()[0] else { panic!("no Hello") };
        start
    }
}

pub struct Rig {
    pub session: Session,
    pub now: Time,
    pub spec: MatchSpec,
    pub conns: Vec<Conn>,
    pub log: Vec<Vec<u8>>,
    pub world: Option<World>,
    pub played: Vec<u32>,
    pub notices: Vec<Notice>,
    pub traces: Vec<Trace>,
    /// Whether the game does its requests.
    pub playing: bool,
}

pub fn edge(node: u32) -> EdgeAddress {
    EdgeAddress { node: NodeId(node), ..EdgeAddress::default() }
}

pub fn pass(seat: Option<Seat>) -> Pass {
    Pass {
        match_id: MatchId([1; 16]),
        seat,
        ticket: "ticket".into(),
        edges: [1, 2, 3].map(edge).into(),
        occupancy: seat.map(|_| 0),
        caches: vec![],
    }
}

impl Rig {
    pub fn new(seat: Option<Seat>) -> Rig {
        Rig::with(seat, false)
    }

    pub fn with(seat: Option<Seat>, standby: bool) -> Rig {
        Rig::seeded(seat, standby, Config::default().seed)
    }

    pub fn seeded(seat: Option<Seat>, standby: bool, seed: u64) -> Rig {
        Rig::configured(seat, Config { standby, seed, ..Config::default() })
    }

    pub fn configured(seat: Option<Seat>, config: Config) -> Rig {
        let config = Config { jitter_buffer: false, trace: true, ..config };
        let mut rig = Rig {
            session: Session::new(Time::ZERO, pass(seat), config),
            now: Time::ZERO,
            spec: MatchSpec { seats: 3, setup: setup(400_000), ..MatchSpec::default() },
            conns: Vec::new(),
            log: Vec::new(),
            world: None,
            played: Vec::new(),
            notices: Vec::new(),
            traces: Vec::new(),
            playing: true,
        };
        rig.settle();
        rig
    }

    /// A player on connection 0 of a match that has run for `turns`.
    pub fn playing(turns: u32) -> Rig {
        let mut rig = Rig::new(Some(SEAT));
        rig.welcome(0);
        rig.live(0, turns);
        rig
    }

    pub fn now_ms(&self) -> u64 {
        self.now.as_nanos() / 1_000_000
    }

    pub fn newest(&self) -> usize {
        self.conns.len() - 1
    }

    /// Lets the game work, and collects all that the session has to give.
    pub fn settle(&mut self) {
        while self.playing && self.now >= self.session.next_request_at() {
            self.play_one_request();
        }
        while let Some(effect) = self.session.next_effect() {
            let dialed_ms = self.now_ms();
            match effect {
                Effect::Dial { conn: id, edge } => {
                    self.conns.push(Conn {
                        id,
                        node: edge.node.0,
                        dialed_ms,
                        open: true,
                        wire: vec![],
                    });
                }
                Effect::Send { conn, bytes } => self.open_conn(conn).wire.extend(bytes),
                Effect::Close { conn } => self.open_conn(conn).open = false,
            }
        }
        self.notices.extend(std::iter::from_fn(|| self.session.next_notice()));
        self.traces.extend(std::iter::from_fn(|| Some(self.session.next_trace()?.1)));
    }

    pub fn play_one_request(&mut self) {
        if let Some(request) = self.session.next_request(self.now) {
            self.perform(request);
        }
    }

    fn open_conn(&mut self, id: ConnId) -> &mut Conn {
        self.conns.iter_mut().find(|conn| conn.id == id && conn.open).expect("it is open")
    }

    fn perform(&mut self, request: Request) {
        match (request, &mut self.world) {
            (Request::Begin { spec }, world) => *world = Some(World::new(&spec)),
            (Request::Restore { state, .. }, world) => {
                *world = World::decode(&state).ok();
                self.session.restored(self.now, world.as_ref().map(World::hash));
            }
            (Request::Play(turn), Some(world)) => {
                world.step(&turn.turn());
                self.played.push(turn.turn().number());
            }
            (Request::Hash { turn }, Some(world)) => {
                self.session.report(self.now, turn, world.hash())
            }
            (Request::Save { turn }, Some(world)) => {
                self.session.save(self.now, turn, world.hash(), world.encode());
            }
            (request, None) => panic!("{request:?} with no world"),
        }
    }

    /// Lets time pass, ticking only when the session asks for it.
    pub fn wait(&mut self, millis: u64) {
        let until = self.now + Duration::from_millis(millis);
        let mut ticks = 0;
        while self.session.deadline() <= until {
            self.now = self.now.max(self.session.deadline());
            self.session.tick(self.now);
            self.settle();
            ticks += 1;
            assert!(ticks < 10 + millis / 10, "the session spins");
        }
        self.now = until;
    }

    pub fn feed(&mut self, conn: usize, bytes: &[u8]) {
        self.session.received(self.now, self.conns[conn].id, bytes);
        self.settle();
        self.wait(0);
    }

    pub fn say(&mut self, conn: usize, message: ServerMessage) {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, &message);
        self.feed(conn, &bytes);
    }

    pub fn bye(&mut self, conn: usize, why: CloseReason) {
        self.say(conn, ServerMessage::Bye { why, detail: "" });
    }

    pub fn hang_up(&mut self, conn: usize) {
        self.session.closed(self.now, self.conns[conn].id);
        self.settle();
    }

    pub fn welcome(&mut self, conn: usize) {
        let (spec, seat, head) = (self.spec.clone(), self.session.seat(), self.log.len() as u32);
        let welcome = Welcome { spec, seat, head, first_seq: FIRST_SEQ, silence_ms: SILENCE_MS };
        self.say(conn, ServerMessage::Welcome(welcome));
    }

    pub fn send(&mut self, payload: &[u8]) -> u32 {
        let seq = self.session.send(self.now, payload).unwrap();
        self.settle();
        seq
    }

    pub fn link_before(&self, number: usize) -> Link {
        let previous = number.checked_sub(1).map(|at| Turn::parse(&self.log[at]).unwrap().link());
        previous.unwrap_or_else(|| Link::genesis(&self.spec))
    }

    /// Adds a turn to the match's log, and returns its number.
    pub fn close(&mut self, inputs: &[(u32, &[u8])], events: &[Event]) -> usize {
        let (number, mut bytes) = (self.log.len(), Vec::new());
        let mut writer = TurnWriter::new(&mut bytes, number as u32);
        events.iter().for_each(|event| writer.event(event.clone()));
        inputs.iter().for_each(|&(seq, payload)| writer.input(Input { seat: SEAT, seq, payload }));
        writer.finish(self.link_before(number));
        self.log.push(bytes);
        number
    }

    /// Sends the log from turn `from` on.
    pub fn deliver(&mut self, conn: usize, from: usize) {
        let mut bytes = Vec::new();
        self.log[from..].iter().for_each(|turn| frame::put(&mut bytes, &ServerMessage::Turn(turn)));
        self.feed(conn, &bytes);
    }

    pub fn turn(&mut self, conn: usize, inputs: &[(u32, &[u8])], events: &[Event]) {
        self.wait(100);
        let number = self.close(inputs, events);
        self.deliver(conn, number);
    }

    pub fn live(&mut self, conn: usize, turns: u32) {
        (0..turns).for_each(|_| self.turn(conn, &[], &[]));
    }

    /// The true world after turn `number`.
    pub fn world_after(&self, number: usize) -> World {
        let mut world = World::new(&self.spec);
        self.log[..=number].iter().for_each(|turn| world.step(&Turn::parse(turn).unwrap()));
        world
    }
}
