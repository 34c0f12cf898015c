//! An edge with two hosts that hold one match between them, and clients that note what they get.

pub use ironfield_core_edge::*;
pub use ironfield_protocol::client::*;
use ironfield_protocol::format::{Format, Needs};
pub use ironfield_protocol::ticket::*;
pub use ironfield_protocol::turn::{Event, Input, Turn, TurnWriter};
pub use ironfield_protocol::upstream::*;
pub use ironfield_protocol::*;
use std::net::IpAddr;
use std::time::Duration;

pub const GROUP: GroupId = GroupId([7; 6]);
const PAGE_TURNS: usize = 100;
const PART_BYTES: usize = 40_000;

pub fn match_id() -> MatchId {
    MatchId::new(CellId(0), GROUP, 1)
}

pub fn keys() -> TicketKeys {
    TicketKeys::new([1; 32], Vec::new())
}

#[derive(Default)]
pub struct Host {
    pub silent: bool,
    pub cut_off: bool,
    /// The room has all the feeds that it may.
    pub full: bool,
    /// It says that the match is sealed with this many turns.
    pub sealed_at: Option<TurnNumber>,
    /// A seat whose first passes an official has revoked.
    pub revoked: Option<Seat>,
    pub feed: Option<FeedId>,
    pub snapshot: Option<(TurnNumber, Vec<u8>)>,
    /// After one more part it holds these bytes instead, and sends them under any name.
    pub repacked: Option<Vec<u8>>,
    /// It falls silent after sending this many more parts of the snapshot.
    pub parts_left: Option<usize>,
    /// It takes these requests and never answers them.
    pub ignores: Option<fn(&ToHost) -> bool>,
    pub round_trip: Duration,
    /// The messages that it has yet to answer, and when it will.
    in_flight: Vec<(Time, Vec<u8>)>,
    received: Vec<u8>,
}

impl Host {
    pub fn received(&self) -> Vec<ToHost<'_>> {
        // These are a part of each ping.
        self.all_received().filter(|message| !matches!(message, ToHost::Beats { .. })).collect()
    }

    pub fn all_received(&self) -> impl Iterator<Item = ToHost<'_>> {
        frame::each(&self.received).map(|body| Format::NEWEST.decode(body.unwrap()).unwrap())
    }

    pub fn actions(&self) -> Vec<Action<'_>> {
        let action = |message| match message {
            ToHost::Act { action, .. } => Some(action),
            _ => None,
        };
        self.received().into_iter().filter_map(action).collect()
    }

    pub fn count(&self, is: impl Fn(&ToHost) -> bool) -> usize {
        self.received().into_iter().filter(is).count()
    }
}

#[derive(Default)]
pub struct Client {
    pub received: Vec<u8>,
    pub writes: Vec<Time>,
    /// How many of those were part of a task for many players.
    pub fanned_out: usize,
    /// When the edge asked for it to be read.
    pub reads: Vec<Time>,
    pub is_closed: bool,
}

impl Client {
    pub fn messages(&self) -> Vec<ServerMessage<'_>> {
        frame::each(&self.received).map(|body| frame::decode(body.unwrap()).unwrap()).collect()
    }

    pub fn pick<'a, T>(&'a self, f: impl Fn(ServerMessage<'a>) -> Option<T>) -> Vec<T> {
        self.messages().into_iter().filter_map(f).collect()
    }

    pub fn turns(&self) -> Vec<TurnNumber> {
        self.pick(|message| match message {
            ServerMessage::Turn(bytes) => Some(Turn::parse(bytes).unwrap().number()),
            _ => None,
        })
    }

    pub fn refusals(&self) -> Vec<(InputSeq, Refusal)> {
        self.pick(|message| match message {
            ServerMessage::Refused { seq, why } => Some((seq, why)),
            _ => None,
        })
    }

    pub fn snapshot(&self) -> Vec<u8> {
        let chunks = self.pick(|message| match message {
            ServerMessage::Chunk(bytes) => Some(bytes),
            _ => None,
        });
        chunks.concat()
    }

    pub fn bye(&self) -> Option<CloseReason> {
        match self.messages().last() {
            Some(ServerMessage::Bye { why, .. }) => Some(*why),
            _ => None,
        }
    }
}

pub struct Rig {
    pub edge: Edge,
    pub now: Time,
    pub spec: MatchSpec,
    pub hosts: [Host; 2],
    pub clients: Vec<Client>,
    pub log: Vec<Vec<u8>>,
    /// What the next clients connect over.
    pub carrier: SocketKind,
    /// The version that they name.
    pub version: u8,
    /// Whether each turn is chained to the one before, and not to a link of zeros.
    pub is_chained: bool,
    /// Whether the hosts open a feed for any match, and not only for the usual one.
    pub has_every_match: bool,

    /// The clients whose sockets are full after each bulk write.
    pub fills_up: Vec<usize>,
    pub hold: u64,
    /// When the hosts say that the next turn is due, as they open a feed.
    pub due_in_ms: Option<u16>,
    /// How many saved turns follow each `Opened`.
    pub backlog: TurnNumber,
    leader: usize,
    term: u64,
}

pub fn node(host: usize) -> NodeId {
    NodeId(host as u32 + 1)
}

pub fn input(seq: InputSeq) -> Action<'static> {
    Action::Input { seq, payload: b"move", not_before: 0 }
}

impl Rig {
    pub fn new() -> Rig {
        Rig::with(Settings::default())
    }

    pub fn with(settings: Settings) -> Rig {
        let mut rig = Rig {
            edge: Edge::new(settings, keys(), 0),
            now: Time::ZERO + Duration::from_secs(100),
            spec: MatchSpec { seats: 8, ..MatchSpec::default() },
            hosts: Default::default(),
            clients: Vec::new(),
            log: Vec::new(),
            carrier: SocketKind::Dedicated,
            version: VERSION,
            is_chained: false,
            has_every_match: false,

            fills_up: Vec::new(),
            hold: 0,
            due_in_ms: None,
            backlog: 0,
            leader: 0,
            term: 0,
        };
        (0..2).for_each(|host| {
            rig.edge.upstream_opened(rig.now, node(host), CellId(0), Format::NEWEST)
        });
        rig.elect(0);
        rig
    }

    pub fn elect(&mut self, host: usize) {
        (self.leader, self.term) = (host, self.term + 1);
        self.host_says(host, &ToEdge::Leads { group: GROUP, term: self.term });
    }

    pub fn host_says(&mut self, host: usize, message: &ToEdge) {
        let mut body = Vec::new();
        Format::NEWEST.scope(|| frame::put_value(&mut body, message));
        self.edge.upstream_frame(self.now, node(host), &body).unwrap();
    }

    pub fn connect(&mut self) -> usize {
        self.connect_from([192, 0, 2, 1].into())
    }

    pub fn connect_from(&mut self, ip: IpAddr) -> usize {
        self.call_from(Source { ip, is_verified: true })
    }

    pub fn call_from(&mut self, source: Source) -> usize {
        let client = self.clients.len();
        self.clients.push(Client::default());
        if let Some(victim) =
            self.edge.accept(self.now, self.now, ConnId(client), source, self.carrier)
        {
            self.clients[victim.0].received.extend(refusal());
            self.clients[victim.0].is_closed = true;
        }
        client
    }

    /// Tells the edge that a client has sent more, and returns whether it is then read at once.
    pub fn is_read(&mut self, client: usize) -> bool {
        self.edge.readable(self.now, ConnId(client));
        self.wait_ms(5);
        self.clients[client].reads.last() == Some(&self.now)
    }

    pub fn says(&mut self, client: usize, message: &ClientMessage) {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, message);
        // A byte at a time where that is cheap, since a stream may be cut anywhere.
        for piece in bytes.chunks(1 + bytes.len() / 16) {
            self.edge.receive(self.now, ConnId(client), piece.len(), piece);
        }
    }

    pub fn acts(&mut self, client: usize, action: Action) {
        self.says(client, &ClientMessage::Act(action));
    }

    /// Sends an outcome or a `Leave`, after the aside that dates it.
    pub fn says_dated(&mut self, client: usize, message: &ClientMessage) {
        let mut bytes = Vec::new();
        Aside::Played(0).put(&mut bytes);
        frame::put(&mut bytes, message);
        self.edge.receive(self.now, ConnId(client), bytes.len(), &bytes);
    }

    pub fn hello(&mut self, match_id: MatchId, grant: Grant, start: Start) -> usize {
        let ticket = keys().sign(&Ticket {
            match_id,
            grant,
            expires_unix_s: 1000,
            generation: Default::default(),
        });
        let client = self.connect();
        let mut bytes = Vec::new();
        frame::put(
            &mut bytes,
            &ClientMessage::Hello { version: self.version, ticket: &ticket, start },
        );
        if matches!(start, Start::Snapshot { .. }) {
            frame::put(&mut bytes, &ClientMessage::Loaded { turn: ANY_SNAPSHOT });
        }
        self.edge.receive(self.now, ConnId(client), bytes.len(), &bytes);
        client
    }

    pub fn player(&mut self, seat: u8, from: TurnNumber) -> usize {
        self.hello(match_id(), Grant::Seat(Seat(seat)), Start::Turn(from))
    }

    pub fn spectator(&mut self, start: Start) -> usize {
        self.hello(match_id(), Grant::View { serial: self.clients.len() as u64 }, start)
    }

    /// Saves a turn, and lets no time pass.
    pub fn save(&mut self, write: impl FnOnce(&mut TurnWriter)) {
        let mut bytes = Vec::new();
        let mut turn = TurnWriter::new(&mut bytes, self.log.len() as u32);
        write(&mut turn);
        turn.finish(
            self.log
                .last()
                .filter(|_| self.is_chained)
                .map_or(Link::default(), |it| Turn::parse(it).unwrap().link()),
        );
        if let Host { feed: Some(feed), silent: false, .. } = self.hosts[self.leader] {
            self.host_says(self.leader, &ToEdge::Turn { feed, bytes: &bytes });
        }
        self.log.push(bytes);
    }

    pub fn save_input(&mut self, seat: u8, seq: InputSeq) {
        self.save(|turn| turn.input(Input { seat: Seat(seat), seq, payload: b"move" }));
    }

    pub fn save_empty(&mut self, turns: usize) {
        (0..turns).for_each(|_| self.save(|_| {}));
    }

    pub fn play(&mut self, turns: usize) {
        for _ in 0..turns {
            self.save_empty(1);
            self.wait_ms(100);
        }
    }

    pub fn wait_ms(&mut self, ms: u64) {
        let mut out = Vec::new();
        for _ in 0..ms / 5 {
            self.now += Duration::from_millis(5);
            self.edge.tick(self.now);
            while let Some(task) = self.edge.next_task(self.now, &mut out) {
                match task {
                    Task::Read(conn) => self.clients[conn.0].reads.push(self.now),
                    Task::Write { conn, .. } => self.write(conn, &out),
                    Task::WriteEach => {
                        for write in self.seat_writes() {
                            self.write(write.conn, &out[write.bytes]);
                            self.clients[write.conn.0].fanned_out += 1;
                        }
                    }
                    Task::Close(conn) => self.clients[conn.0].is_closed = true,
                    Task::Job(_) => {}
                }
            }
            while let Some((node, effect)) = self.edge.poll_upstream(self.now, &mut out) {
                let host = node.0 as usize - 1;
                for body in frame::each(&out).filter(|_| effect == UpstreamEffect::Send) {
                    if !self.hosts[host].silent {
                        frame::put_bytes(&mut self.hosts[host].received, body.unwrap());
                        let due = self.now + self.hosts[host].round_trip;
                        self.hosts[host].in_flight.push((due, body.unwrap().to_vec()));
                        self.answer_due(host);
                    }
                }
            }
            (0..self.hosts.len()).for_each(|host| self.answer_due(host));
        }
    }

    fn answer_due(&mut self, host: usize) {
        let due = self.hosts[host].in_flight.extract_if(.., |it| it.0 <= self.now);
        for (_, body) in Vec::from_iter(due) {
            self.answer(host, Format::NEWEST.decode(&body).unwrap());
        }
    }

    pub fn seat_writes(&mut self) -> Vec<SeatWrite> {
        let mut writes = Vec::new();
        self.edge.take_seat_writes(&mut writes);
        writes
    }

    fn write(&mut self, conn: ConnId, bytes: &[u8]) {
        self.clients[conn.0].received.extend_from_slice(bytes);
        self.clients[conn.0].writes.push(self.now);
        if self.fills_up.contains(&conn.0) && bytes.len() > 16_384 {
            self.edge.blocked(self.now, conn);
        }
    }

    fn answer(&mut self, host: usize, message: ToHost) {
        if self.hosts[host].ignores.is_some_and(|ignores| ignores(&message)) {
            return;
        }
        let snapshot = self.hosts[host].snapshot.clone();
        let mut bytes = Vec::new();
        let answer = match message {
            ToHost::Ping => ToEdge::Pong { connected: !self.hosts[host].cut_off },
            ToHost::Open { feed, match_id: asked, .. }
                if asked != match_id() && !self.has_every_match =>
            {
                ToEdge::Closed { feed, why: FeedCloseReason::NoSuchMatch }
            }
            ToHost::Open { feed, urgency: Urgency::Spectator, .. } if self.hosts[host].full => {
                ToEdge::Closed { feed, why: FeedCloseReason::Overloaded }
            }
            ToHost::Open { feed, .. } => {
                self.hosts[host].feed = Some(feed);
                if let Some(turns) = self.hosts[host].sealed_at {
                    let needs = Needs::met_by(Format::NEWEST).unwrap();
                    self.host_says(host, &ToEdge::Sealed { needs, feed, turns });
                }
                let head = self.log.len() as u32;
                let ended =
                    self.log.last().is_some_and(|turn| Turn::parse(turn).unwrap().is_last());
                let (spec, from) = (self.spec.clone(), head - self.backlog);
                let (hold, due_in_ms) = (self.hold, self.due_in_ms);
                ToEdge::Opened { feed, spec, head, from, ended, hold, due_in_ms }
            }
            ToHost::Attach { feed, seat, conn, epoch, .. } => {
                let epoch = epoch.unwrap_or(Epoch { term: self.term, count: conn });
                ToEdge::Attached { feed, seat, conn, epoch, first_seq: 1 }
            }
            ToHost::Fetch { feed, from, .. } => {
                let page = self.log.iter().skip(from as usize).take(PAGE_TURNS);
                page.for_each(|turn| frame::put_bytes(&mut bytes, turn));
                ToEdge::Page { feed, from, turns: &bytes }
            }
            ToHost::FindSnapshot { feed, before } => {
                let snapshot = snapshot.filter(|(turn, _)| *turn < before).map(stored);
                ToEdge::Snapshot { feed, before, snapshot, is_ranked: true }
            }
            ToHost::Confirm { feed } => ToEdge::Confirmed { feed },
            ToHost::FetchSnapshot { feed, name, offset } => {
                let host = &mut self.hosts[host];
                host.parts_left = host.parts_left.map(|left| left - 1);
                host.silent = host.parts_left == Some(0);
                if let (Some((_, packed)), Some(other)) = (&mut host.snapshot, host.repacked.take())
                {
                    *packed = other;
                }
                let packed = snapshot.map_or(Vec::new(), |(_, packed)| packed);
                bytes.extend(packed.iter().skip(offset as usize).take(PART_BYTES));
                ToEdge::SnapshotPart { feed, name, offset, bytes: &bytes }
            }
            ToHost::Login { .. }
            | ToHost::Signal { .. }
            | ToHost::Parts { .. }
            | ToHost::Sample { .. }
            | ToHost::Stall { .. }
            | ToHost::LateLink { .. }
            | ToHost::OtherHistory { .. }
            | ToHost::DatedLeave { .. } => return,
            ToHost::Act { .. } | ToHost::Close { .. } | ToHost::Detach { .. } => return,
            ToHost::Outcome { .. } | ToHost::Heartbeat | ToHost::Late => return,
            ToHost::Forward { .. }
            | ToHost::Had { .. }
            | ToHost::SlowReader { .. }
            | ToHost::Overdue { .. }
            | ToHost::Lag { .. }
            | ToHost::Beats { .. }
            | ToHost::Relay { .. }
            | ToHost::CheckGroup { .. } => return,
        };
        self.host_says(host, &answer);
        if let ToEdge::Opened { feed, from, .. } = answer {
            for bytes in Vec::from(&self.log[from as usize..]) {
                self.host_says(host, &ToEdge::Turn { feed, bytes: &bytes });
            }
        }
        if let (ToEdge::Opened { feed, .. }, Some(seat)) = (answer, self.hosts[host].revoked) {
            self.host_says(host, &ToEdge::Revoked { feed, seat, below: PassGeneration(1) });
        }
    }
}

pub fn stored((turn, packed): (TurnNumber, Vec<u8>)) -> StoredSnapshot {
    let claim = SnapshotClaim { turn, hash: 0.into(), digest: Digest::default(), len: 1 };
    let header = SnapshotHeader { claim, link: Link::default(), packed_len: packed.len() as u32 };
    StoredSnapshot::new(header, PackedDigest::of(&packed))
}

pub fn run(turns: std::ops::Range<TurnNumber>) -> Vec<TurnNumber> {
    turns.collect()
}
