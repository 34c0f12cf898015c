//! Drives one real [`Edge`], as its thread would, and charges it processor time for each task.

mod backlog;
mod lines;
mod udp;

use crate::event_queue::ms;
use crate::host::frames;
use crate::machine::{Process, ProcessEvent, machine_of, node};
use crate::net::{Owner, Packet, Socket};
use crate::sim::World;
use backlog::Backlog;
use ironfield_core_edge::{
    ConnId, Edge, Job, OtherEdge, Settings, SocketKind, Source, Task, UpstreamEffect,
};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::{CellId, EdgeAddress, Time};
use ironfield_transport_udp::Caller;
use slab::Slab;
use std::collections::BTreeMap;
use std::time::Duration;
use udp::{Udp, UdpClient};

const TICK: Duration = ms(20);

/// A client's socket is full with this many writes unread.
const SOCKET_WRITES: usize = 8;

/// About how long a real thread takes for one task's writes of live turns.
const TASK_TIME: Duration = Duration::from_micros(600);

/// This is far fewer than in the server, so that tasks often end in the middle of a room.
const SEATS_PER_TASK_MAX: usize = 5;

pub const UNIX_S: u64 = 1_800_000_000;

pub fn ticket_keys() -> TicketKeys {
    TicketKeys::new([7; 32], Vec::new())
}

pub fn address(machine: usize) -> EdgeAddress {
    EdgeAddress { node: node(machine), tcp: Some(String::new()), ..EdgeAddress::default() }
}

enum Client {
    Stream {
        socket: Socket,
        unread: Vec<Packet>,
        has_shaken_hands: bool,
    },
    /// A connection of the flood, which is forgotten after its handshake.
    Flood,
    /// A sender of datagrams that waits for the answer to its first packet.
    Calling(Caller),
    Udp(UdpClient),
}

pub struct EdgeDriver {
    process: Process,
    pub core: Edge,
    upstreams: Vec<Option<Socket>>,
    /// The clients, by `ConnId`. The id that was freed last is used next, in order to test their
    /// reuse.
    clients: Slab<Client>,
    conns: BTreeMap<Socket, ConnId>,
    backlog: Backlog,
    blocked: Vec<Socket>,
    udp: Udp,
    /// The packets that have arrived since the last iteration of the loop began.
    arrived: Vec<(Socket, Packet)>,
    /// The edge's own clock, which each task moves on by its cost.
    now: Time,
    /// What that clock read at the start of the last iteration of the loop.
    began: Time,
    /// The true time at which the last iteration of the loop ends.
    busy_until: Time,
    is_tick_due: bool,
    /// When the next tick is due, by its own clock.
    next_tick: Time,
    next_to_sample: usize,
    is_wake_planned: bool,
    buffer: Vec<u8>,
}

impl EdgeDriver {
    pub fn start(process: Process, world: &mut World) -> EdgeDriver {
        let affordable = TASK_TIME.div_duration_f32(world.scenario.load.costs.write) as usize;
        let settings = Settings {
            seats_per_task: affordable.clamp(1, SEATS_PER_TASK_MAX),
            ..Settings::default()
        };
        let mut core = Edge::new(settings, ticket_keys(), world.events.rng.u32(..));
        core.set_unix_s(UNIX_S);
        let others = world.scenario.edges.iter().filter(|&&machine| machine != process.machine);
        let other = |&machine: &usize| OtherEdge {
            address: address(machine),
            is_serving: true,
            is_gateway: machine >= world.scenario.hosts,
            ..OtherEdge::default()
        };
        core.set_other_edges(Time::ZERO, others.map(other).collect());
        process.schedule(Duration::ZERO, ProcessEvent::TickEdge, world);
        EdgeDriver {
            process,
            core,
            upstreams: vec![None; world.scenario.hosts],
            clients: Slab::new(),
            conns: BTreeMap::new(),
            backlog: Backlog::default(),
            blocked: Vec::new(),
            udp: Udp::new(process.machine),
            arrived: Vec::new(),
            now: Time::ZERO,
            began: Time::ZERO,
            busy_until: Time::ZERO,
            is_tick_due: false,
            next_tick: Time::ZERO,
            next_to_sample: 0,
            is_wake_planned: false,
            buffer: Vec::new(),
        }
    }

    pub fn redial(&mut self, world: &mut World) {
        let me = self.process.machine;
        for (host, upstream) in self.upstreams.iter_mut().enumerate() {
            if upstream.is_none() && world.net.reaches(me, host) {
                let (from, to, delay) =
                    (Owner::Upstream(me), Owner::Host(host), world.upstream_delay());
                *upstream = Some(world.net.dial(from, to, delay, &mut world.events));
            }
        }
    }

    pub fn tick(&mut self, world: &mut World) {
        (self.is_tick_due, self.next_tick) = (true, self.process.now(world) + TICK);
        self.work(world);
        self.process.schedule(TICK, ProcessEvent::TickEdge, world);
    }

    /// Asks the edge's clients to move to `others`.
    pub fn drain(&mut self, others: Vec<EdgeAddress>) {
        self.core.drain(self.now, others);
    }

    /// Makes the iteration that is under way, if one is, end that much later.
    pub fn interrupt(&mut self, lasts: Duration, world: &World) {
        if self.busy_until > world.events.now {
            self.busy_until += lasts;
        }
    }

    pub fn wake(&mut self, world: &mut World) {
        self.is_wake_planned = false;
        self.work(world);
    }

    pub fn on_packet(&mut self, socket: Socket, packet: Packet, world: &mut World) {
        self.arrived.push((socket, packet));
        self.work(world);
    }

    /// Runs one iteration of the edge's loop, unless the processor is still busy with the last one.
    /// What an iteration sends on a stream leaves at its start, so a turn arrives a few milliseconds
    /// early at most.
    pub fn work(&mut self, world: &mut World) {
        if world.events.now >= self.busy_until {
            // A clock that runs slow may not have reached the end of the last iteration yet.
            self.now = self.now.max(self.process.now(world));
            self.began = self.now;
            self.report_what_is_ready(world);
            self.perform_tasks(world);
            self.write_upstreams(self.began, world);
            self.busy_until = world.events.now + (self.now - self.began);
            self.set_alarm(world);
            if !self.core.has_backlog() && self.udp.arrived.is_empty() {
                self.udp.caught_up_at = self.now;
                self.core.sleep(self.now, self.next_tick);
                return;
            }
        }
        if !self.is_wake_planned {
            self.is_wake_planned = true;
            self.process.schedule(
                self.busy_until - world.events.now,
                ProcessEvent::WakeEdge,
                world,
            );
        }
    }

    fn report_what_is_ready(&mut self, world: &mut World) {
        for (socket, packet) in std::mem::take(&mut self.arrived) {
            match world.net.owner(socket.peer_socket()) {
                Owner::Host(host) if self.upstreams[host] == Some(socket) => {
                    self.on_upstream(host, packet, world)
                }
                Owner::Bot(bot) => self.on_client(socket, bot, packet, world),
                // The edge has reset this upstream connection since the packet came.
                _ => {}
            }
        }
        self.report_callers(world);
        self.receive_datagrams(world);
        if std::mem::take(&mut self.is_tick_due) {
            for socket in self.blocked.extract_if(.., |socket| world.net.unread(*socket) == 0) {
                if let Some(&conn) = self.conns.get(&socket) {
                    self.core.unblocked(self.now, conn);
                }
            }
            self.core.tick(self.now);
            self.sample_lines();
        }
    }

    fn on_upstream(&mut self, host: usize, packet: Packet, world: &mut World) {
        let now = self.now;
        match packet {
            Packet::Opened => {
                let format = world.builds.between(self.process.machine, host);
                self.core.upstream_opened(now, node(host), CellId(0), format);
            }
            Packet::Bytes(bytes) => {
                if frames(&bytes)
                    .any(|body| self.core.upstream_frame(now, node(host), body).is_err())
                {
                    world.oracle.fail("protocol", "an edge refused a host's frame");
                }
            }
            Packet::Closed => {
                self.upstreams[host] = None;
                self.core.upstream_closed(now, node(host));
            }
        }
    }

    fn on_client(&mut self, socket: Socket, bot: usize, packet: Packet, world: &mut World) {
        if let Packet::Opened = packet {
            // A real kernel would not answer. The caller finds out sooner here.
            if self.is_backlog_full() {
                return world.net.close(socket, &mut world.events);
            }
            self.backlog.call(self.now, socket, bot);
        } else if let Some(&conn) = self.conns.get(&socket) {
            if matches!(packet, Packet::Closed) && self.core.hung_up(self.now, conn) {
                return self.close(conn, world);
            }
            if let Client::Stream { unread, .. } = &mut self.clients[conn.0] {
                unread.push(packet);
            }
            self.core.readable(self.now, conn);
        } else {
            self.backlog.keep(socket, packet);
        }
    }

    fn accept(
        &mut self,
        arrived: Time,
        client: Client,
        source: Source,
        kind: SocketKind,
        world: &mut World,
    ) -> ConnId {
        let conn = ConnId(self.clients.insert(client));
        if let Some(victim) = self.core.accept(self.now, arrived, conn, source, kind) {
            self.close(victim, world);
        }
        conn
    }

    fn close(&mut self, conn: ConnId, world: &mut World) {
        self.core.closed(self.now, conn);
        match self.clients.remove(conn.0) {
            Client::Stream { socket, .. } => {
                self.conns.remove(&socket);
                world.net.close(socket, &mut world.events);
            }
            Client::Flood => {}
            Client::Calling(caller) => self.ignore(caller),
            Client::Udp(client) => self.close_udp(&client),
        }
    }

    fn charge(&mut self, cost: Duration, world: &mut World) {
        self.now += world.capacity.time_for(self.process.machine, cost);
    }

    fn perform_tasks(&mut self, world: &mut World) {
        while let Some(task) = self.core.next_task(self.now, &mut self.buffer) {
            match task {
                Task::Read(conn) => self.read(conn, world),
                Task::Write { conn, is_last } => {
                    self.write(conn, self.buffer.clone(), is_last, world)
                }
                Task::WriteEach => {
                    let mut writes = Vec::new();
                    self.core.take_seat_writes(&mut writes);
                    for write in writes {
                        self.write_turns(write.conn, self.buffer[write.bytes].to_vec(), world);
                    }
                }
                Task::Close(conn) => self.close(conn, world),
                Task::Job(Job::Transmit) => {
                    self.send_bulk(world);
                    self.send_prompt(world);
                }
                Task::Job(Job::Accept) => self.accept_batch(world),
                Task::Job(job) => unreachable!("this driver never asks for {job:?}"),
            }
        }
        self.send_prompt(world);
    }

    fn read(&mut self, conn: ConnId, world: &mut World) {
        let costs = world.scenario.load.costs;
        match &mut self.clients[conn.0] {
            Client::Stream { unread, has_shaken_hands, .. } => {
                let packets = std::mem::take(unread);
                let is_first = !std::mem::replace(has_shaken_hands, true);
                self.read_stream(conn, packets, world);
                self.charge(if is_first { costs.handshake } else { costs.read }, world);
            }
            Client::Flood => {
                self.close(conn, world);
                self.charge(costs.handshake, world);
            }
            &mut Client::Calling(caller) => self.answer(conn, caller, world),
            Client::Udp(_) => self.read_udp(conn, world),
        }
    }

    fn read_stream(&mut self, conn: ConnId, packets: Vec<Packet>, world: &mut World) {
        for packet in packets {
            let Packet::Bytes(bytes) = packet else { return self.close(conn, world) };
            let (first, rest) = bytes.split_at(world.events.rng.usize(..=bytes.len()));
            for piece in [first, rest] {
                self.core.receive(self.now, conn, piece.len(), piece);
            }
        }
    }

    fn write(&mut self, conn: ConnId, bytes: Vec<u8>, is_last: bool, world: &mut World) {
        match self.clients[conn.0] {
            Client::Stream { socket, .. } => {
                world.net.send(socket, bytes, &mut world.events);
                if is_last {
                    self.close(conn, world);
                } else if world.net.unread(socket) >= SOCKET_WRITES {
                    self.core.blocked(self.now, conn);
                    self.blocked.push(socket);
                }
            }
            Client::Flood | Client::Calling(_) => self.close(conn, world),
            Client::Udp(_) => {
                self.write_udp(conn, &bytes, is_last);
                return self.send_prompt(world);
            }
        }
        self.charge(world.scenario.load.costs.write, world);
    }

    fn write_upstreams(&mut self, now: Time, world: &mut World) {
        let World { net, events, .. } = world;
        while let Some((host, effect)) = self.core.poll_upstream(now, &mut self.buffer) {
            let upstream = &mut self.upstreams[machine_of(host)];
            let socket = upstream.expect("an edge writes to open upstream connections");
            match effect {
                UpstreamEffect::Send | UpstreamEffect::Queue => {
                    net.send(socket, self.buffer.clone(), events)
                }
                UpstreamEffect::Reset => {
                    net.close(socket, events);
                    *upstream = None;
                }
            }
        }
    }
}
