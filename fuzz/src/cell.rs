//! Three real hosts, an edge, three players and two spectators, through one short match that uses
//! nearly every message: a snapshot, compactions, a stall, restarts, a wiped disk, an election and
//! the end.

use crate::player::Player;
use crate::tamper::{Hop, Tamperer};
use ironfield_client::Effect as ClientEffect;
use ironfield_core_edge::{ConnId, Edge, SocketKind, Source, Task, UpstreamEffect};
use ironfield_core_host::*;
use ironfield_protocol::api::Pass;
use ironfield_protocol::format::Format;
use ironfield_protocol::ticket::{Grant, Ticket, TicketKeys};
use ironfield_protocol::{CellId, EdgeAddress, MatchId, MatchSpec, NodeId, Seat, Time, frame};
use std::collections::BTreeMap;
use std::time::Duration;

const STEP: Duration = Duration::from_millis(20);
const STEPS_MAX: u32 = 700;
const HOSTS: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];
/// The node on which the edge runs.
const GATEWAY: NodeId = NodeId(4);

/// The player whose bytes are tampered with on their way up.
const SUSPECT: usize = 0;

#[derive(Default)]
struct Machine {
    host: Option<Host>,
    upstream: Option<EdgeId>,
    /// While its path to the edge is stalled, what waits on it.
    held: Option<Vec<Effect>>,
    log: Vec<Vec<u8>>,
    segments: BTreeMap<SegmentId, Vec<Block>>,
}

struct Cell {
    now: Time,
    tamperer: Tamperer,
    machines: BTreeMap<NodeId, Machine>,
    edge: Edge,
    players: Vec<Player>,
    /// For each of the edge's connections that is open: the player, and its own name for it.
    conns: Vec<Option<(usize, ironfield_client::ConnId)>>,
    room: MatchId,
}

fn keys() -> TicketKeys {
    TicketKeys::new([1; 32], Vec::new())
}

/// Plays the match. Nothing may panic, and what a client sends may cost only that client.
pub fn play(hop: Hop, input: &[u8]) {
    let mut cell = Cell {
        now: Time::ZERO,
        tamperer: Tamperer::new(hop, input),
        machines: HOSTS.map(|id| (id, Machine::default())).into(),
        edge: Edge::new(Default::default(), keys(), 0),
        players: Vec::new(),
        conns: Vec::new(),
        room: MatchId::default(),
    };
    for step in 0..STEPS_MAX {
        cell.now += STEP;
        cell.follow_the_story(step);
        cell.step_players();
        cell.step_edge();
        // Twice, so that an answer comes in the same step.
        HOSTS.iter().chain(&HOSTS).for_each(|&id| cell.step_host(id));
        if step > 330 && cell.players.iter().all(|player| player.session.is_over()) {
            break;
        }
    }
    if hop == Hop::ClientToEdge || input.is_empty() {
        let honest = &cell.players[SUSPECT + 1..];
        let hash = |player: &Player| player.world.as_ref().map(|world| world.hash());
        for player in honest {
            assert!(
                player.saw_the_end && player.session.played_turns() > 25,
                "a bystander suffered"
            );
            assert_eq!(hash(player), hash(&honest[0]), "a bystander got a wrong world");
        }
    }
}

impl Cell {
    fn follow_the_story(&mut self, step: u32) {
        let [first, second, third] = HOSTS;
        match step {
            0 => HOSTS.into_iter().for_each(|id| self.start(id)),
            30 => self.give(first, Input::Call(CallId(0), Call::Allocate)),
            45 => (0..3).for_each(|seat| self.join(Grant::Seat(Seat(seat)))),
            60 | 70 => self.players[SUSPECT].session.want_pause(self.now, step == 60),
            80 => self.machine(first).held = Some(Vec::new()),
            105 => {
                let held = self.machine(first).held.take().unwrap_or_default();
                held.into_iter().for_each(|effect| self.perform(first, effect));
            }
            110 | 275 => self.join(Grant::View { serial: step.into() }),
            130 => self.start(second),
            160 => {
                self.stop(third);
                self.machines.insert(third, Machine::default());
                self.start(third);
            }
            200 => self.stop(first),
            230 => self.players[SUSPECT].session.reconnect(self.now),
            240 => self.start(first),
            260 => self.restart_edge(),
            280 => self.players[SUSPECT].session.finish(self.now),
            290 | 320 => HOSTS.into_iter().for_each(|id| {
                self.give(id, Input::Call(CallId(step.into()), Call::End(self.room)))
            }),
            _ => {}
        }
    }

    fn stop(&mut self, id: NodeId) {
        self.cut_upstream(id);
        self.machine(id).host = None;
    }

    fn start(&mut self, id: NodeId) {
        self.stop(id);
        let mut restored = Restored::default();
        for batch in &self.machines[&id].log {
            restored.batch(&framed(self.tamperer.pass(Hop::LogToHost, batch)));
        }
        self.machines[&id].segments.keys().for_each(|&segment| restored.segment(segment));
        let config = Config::new(id, CellId(0), self.now.as_nanos() + u64::from(id.0));
        let config = Config { compact_every: Duration::from_secs(1), ..config };
        self.machine(id).host = Some(Host::new(config, restored, self.now));
        let member = |id: NodeId| Member { id, machine: id.to_string(), zone: String::new() };
        self.give(id, Input::Roster(HOSTS.map(member).into()));
    }

    fn restart_edge(&mut self) {
        HOSTS.into_iter().for_each(|id| self.cut_upstream(id));
        self.edge = Edge::new(Default::default(), keys(), 0);
        for (index, conn) in self.conns.drain(..).flatten() {
            self.players[index].session.closed(self.now, conn);
        }
    }

    fn join(&mut self, grant: Grant) {
        let seat = if let Grant::Seat(seat) = grant { Some(seat) } else { None };
        let ticket = keys().sign(&Ticket {
            match_id: self.room,
            grant,
            expires_unix_s: u64::MAX,
            generation: Default::default(),
        });
        let pass = Pass {
            match_id: self.room,
            seat,
            ticket,
            edges: vec![EdgeAddress::default()],
            occupancy: None,
            caches: vec![],
        };
        self.players.push(Player::new(self.now, pass, self.players.len() == 4));
    }

    fn machine(&mut self, id: NodeId) -> &mut Machine {
        self.machines.get_mut(&id).expect("one of the three")
    }

    fn give(&mut self, to: NodeId, input: Input) {
        if let Some(host) = self.machines.get_mut(&to).and_then(|machine| machine.host.as_mut()) {
            host.handle(self.now, input);
        }
    }

    fn cut_upstream(&mut self, id: NodeId) {
        if let Some(upstream) = self.machine(id).upstream.take() {
            self.give(id, Input::EdgeClosed(upstream));
            self.edge.upstream_closed(self.now, id);
        }
    }

    fn step_players(&mut self) {
        for index in 0..self.players.len() {
            self.players[index].step(self.now);
            while let Some(effect) = self.players[index].session.next_effect() {
                let find = |conn| self.conns.iter().position(|open| *open == Some((index, conn)));
                match effect {
                    ClientEffect::Dial { conn, .. } => {
                        let source = Source { ip: [127, 0, 0, 1].into(), is_verified: true };
                        let victim = self.edge.accept(
                            self.now,
                            self.now,
                            ConnId(self.conns.len()),
                            source,
                            SocketKind::Dedicated,
                        );
                        assert_eq!(victim, None, "a few players cannot fill an edge");
                        self.conns.push(Some((index, conn)));
                    }
                    ClientEffect::Send { conn, mut bytes } => {
                        let Some(id) = find(conn) else { continue };
                        if index == SUSPECT {
                            bytes = framed(self.tamperer.pass(Hop::ClientToEdge, &bytes));
                        }
                        bytes.chunks(97).for_each(|part| {
                            self.edge.receive(self.now, ConnId(id), part.len(), part)
                        });
                    }
                    ClientEffect::Close { conn } => {
                        let Some(id) = find(conn) else { continue };
                        self.conns[id] = None;
                        self.edge.closed(self.now, ConnId(id));
                    }
                }
            }
        }
    }

    fn step_edge(&mut self) {
        let (now, mut out) = (self.now, Vec::new());
        self.edge.tick(now);
        while let Some(task) = self.edge.next_task(now, &mut out) {
            let mut writes = Vec::new();
            match task {
                Task::Write { conn, .. } => {
                    writes.push(ironfield_core_edge::SeatWrite { conn, bytes: 0..out.len() })
                }
                Task::WriteEach => self.edge.take_seat_writes(&mut writes),
                _ => {}
            }
            let is_last = matches!(task, Task::Write { is_last: true, .. });
            for (id, out) in writes.into_iter().map(|write| (write.conn, &out[write.bytes])) {
                let (index, conn) = self.conns[id.0].expect("a delivery to nobody");
                let bytes = framed(self.tamperer.pass(Hop::EdgeToClient, out));
                let session = &mut self.players[index].session;
                bytes.chunks(97).for_each(|part| session.received(now, conn, part));
                if is_last {
                    self.conns[id.0] = None;
                    self.edge.closed(now, id);
                    session.closed(now, conn);
                }
            }
        }
        while let Some((id, effect)) = self.edge.poll_upstream(now, &mut out) {
            match (effect, self.machine(id).upstream) {
                (UpstreamEffect::Send, Some(from)) => {
                    for frame in &self.tamperer.pass(Hop::EdgeToHost, &out) {
                        self.give(id, Input::Edge { from, frame });
                    }
                }
                _ => self.cut_upstream(id),
            }
        }
    }

    fn step_host(&mut self, id: NodeId) {
        let now = self.now;
        let Machine { host: Some(host), upstream, .. } = self.machines.get_mut(&id).unwrap() else {
            return;
        };
        if upstream.is_none() {
            let edge = *upstream.insert(EdgeId(now.as_nanos()));
            let (node, format) = (GATEWAY, Format::NEWEST);
            host.handle(now, Input::EdgeOpened { edge, node, format, foreign: false });
            self.edge.upstream_opened(now, id, CellId(0), Format::NEWEST);
        }
        host.tick(now);
        let effects: Vec<Effect> = std::iter::from_fn(|| host.poll()).collect();
        effects.into_iter().for_each(|effect| self.perform(id, effect));
    }

    fn perform(&mut self, from: NodeId, effect: Effect) {
        if let (Effect::ToEdge { .. }, Some(held)) = (&effect, &mut self.machine(from).held) {
            return held.push(effect);
        }
        match effect {
            Effect::ToPeer { to, frames, .. } => {
                for frame in &self.tamperer.pass(Hop::HostToHost, &frames) {
                    self.give(to, Input::Peer { from, frame });
                }
            }
            Effect::ToEdge { to, frames } => {
                for body in self.tamperer.pass(Hop::HostToEdge, &frames) {
                    let is_open = self.machine(from).upstream == Some(to);
                    if is_open && self.edge.upstream_frame(self.now, from, &body).is_err() {
                        self.cut_upstream(from);
                    }
                }
            }
            Effect::CloseEdge(_) => self.cut_upstream(from),
            Effect::Log { batch, bytes, .. } => {
                self.machine(from).log.push(bytes);
                self.give(from, Input::Logged(batch));
            }
            Effect::Job(job) => {
                if let Some(done) = self.work(from, job) {
                    self.give(from, Input::Done(done));
                }
            }
            Effect::Reply(CallId(0), Ok(Reply::Id(id))) => {
                let spec = MatchSpec {
                    seats: 3,
                    setup: ironfield_demo_game::setup(2000),
                    hash_every_turns: 2,
                    snapshot_every_turns: 6,
                    start_timeout_s: 1,
                    ..MatchSpec::default()
                };
                let create = Call::Create {
                    id,
                    spec,
                    label: String::new(),
                    recorded: false,
                    registration: Default::default(),
                };
                self.room = id;
                self.give(from, Input::Call(CallId(1), create));
            }
            Effect::Reply(..) | Effect::Trim { .. } | Effect::Adopt(_) => {}
        }
    }

    /// Segment files have a target of their own. Here one is only the name of the host that has it.
    fn work(&mut self, host: NodeId, job: Job) -> Option<Done> {
        let segments = &mut self.machine(host).segments;
        Some(match job {
            Job::WriteSegment { id, blocks } => {
                segments.insert(id, blocks.sorted());
                Done::SegmentWritten(id)
            }
            Job::Read { token, room, segments: numbers, .. } => {
                let mut blocks = Vec::new();
                let read = numbers.into_iter().try_for_each(|number| {
                    let all =
                        segments.get(&SegmentId { group: room.group(), number }).ok_or(number)?;
                    blocks.extend(all.iter().filter(|block| block.room == room).cloned());
                    Ok(())
                });
                Done::Read { token, blocks: read.map(|()| IndexedBlock::of_each(blocks)) }
            }
            Job::ScanReports { token, job } => {
                let room = job.room;
                let read = |number| {
                    let all = segments.get(&SegmentId { group: room.group(), number })?;
                    let block = all.iter().find(|block| block.room == room);
                    Some(block.map(|block| block.reports.clone()).unwrap_or_default())
                };
                Done::ReportsScanned { token, answer: job.run(read) }
            }
            Job::ExportSegment { id, to } => {
                let file = segments.contains_key(&id).then(|| ironfield_core_host::SegmentFile {
                    bytes: vec![host.0 as u8],
                    is_damaged: false,
                });
                Done::SegmentExported { id, to, file }
            }
            Job::InstallSegment { id, file } => {
                let source = file.first().and_then(|&from| self.machines.get(&NodeId(from.into())));
                let blocks = source.and_then(|source| source.segments.get(&id)).cloned();
                let ok =
                    blocks.map(|blocks| self.machine(host).segments.insert(id, blocks)).is_some();
                Done::SegmentInstalled { id, ok }
            }
            Job::TrimSegment { id, rooms } => {
                segments.entry(id).and_modify(|it| it.retain(|block| rooms.contains(&block.room)));
                return None;
            }
            Job::DeleteSegment(id) => return segments.remove(&id).and(None),
            Job::CheckSnapshot { token, header, packed } => Done::SnapshotChecked {
                token,
                checked: ironfield_core_room::check_snapshot(&header, &packed),
            },
            Job::AskArchive { room, term, .. } => {
                Done::ArchiveAnswered { room, term, answer: InArchive::No }
            }
            Job::Archive(recording) => Done::Archived { room: recording.status.id, ok: true },
            Job::ArchiveEvidence { task, .. } => Done::EvidenceArchived { task, ok: true },
            Job::ArchiveSnapshot { task, .. } => Done::SnapshotArchived { task, ok: true },
            Job::ReadSnapshot(task) => Done::SnapshotRead { task, packed: None },
            Job::Copy(group, _) => Done::Copied { group, ok: true, found: Some(Vec::new()) },
            Job::AnnounceSeals(groups) => Done::SealsAnnounced { groups, ok: true },
            Job::Witness { to_store, .. } => {
                Done::Witnessed(Some(StoredRecord { mark: 1, copies: Vec::from_iter(to_store) }))
            }
        })
    }
}

fn framed(bodies: Vec<Vec<u8>>) -> Vec<u8> {
    let mut frames = Vec::new();
    bodies.iter().for_each(|body| frame::put_bytes(&mut frames, body));
    frames
}
