//! Drives one real [`Edge`], as its thread would.

use crate::agenda::ms;
use crate::host::frames;
use crate::machine::{Chore, Process, machine_of, node};
use crate::net::{Owner, Packet, Socket};
use crate::sim::World;
use ironfield_edge::{ConnId, Delivery, Edge, Lane, Settings, TrunkEffect};
use ironfield_protocol::ticket::TicketKeys;
use ironfield_protocol::{CellId, EdgeAddress};
use std::time::Duration;

const TICK: Duration = ms(20);

/// A client's socket is full with this many writes unread.
const SOCKET_WRITES: usize = 8;

pub const UNIX_S: u64 = 1_800_000_000;

pub fn ticket_keys() -> TicketKeys {
    TicketKeys::new([7; 32], Vec::new())
}

pub fn address(machine: usize) -> EdgeAddress {
    EdgeAddress { node: node(machine), tcp: Some(String::new()), ..EdgeAddress::default() }
}

pub struct EdgeDriver {
    process: Process,
    pub core: Edge,
    trunks: Vec<Option<Socket>>,
    /// By `ConnId`. The lowest free one is always used, to stress their reuse.
    clients: Vec<Option<Socket>>,
    blocked: Vec<Socket>,
    buffer: Vec<u8>,
}

impl EdgeDriver {
    pub fn start(process: Process, world: &mut World) -> EdgeDriver {
        let mut core = Edge::new(Settings::default(), ticket_keys());
        core.set_unix_s(UNIX_S);
        process.later(Duration::ZERO, Chore::TickEdge, world);
        let (clients, blocked, buffer) = Default::default();
        let trunks = vec![None; world.scenario.hosts];
        EdgeDriver { process, core, trunks, clients, blocked, buffer }
    }

    pub fn redial(&mut self, world: &mut World) {
        let me = self.process.machine;
        for (host, trunk) in self.trunks.iter_mut().enumerate() {
            if trunk.is_none() && world.net.reaches(me, host) {
                let (from, to, delay) = (Owner::Trunk(me), Owner::Host(host), world.trunk_delay());
                *trunk = Some(world.net.dial(from, to, delay, &mut world.agenda));
            }
        }
    }

    pub fn tick(&mut self, world: &mut World) {
        for socket in self.blocked.extract_if(.., |socket| world.net.unread(*socket) == 0) {
            if let Some(conn) = self.clients.iter().position(|held| *held == Some(socket)) {
                self.core.unblocked(ConnId(conn));
            }
        }
        self.core.tick(self.process.now(world));
        self.flush(world);
        self.process.later(TICK, Chore::TickEdge, world);
    }

    pub fn on_packet(&mut self, socket: Socket, packet: Packet, world: &mut World) {
        match world.net.owner(socket.far()) {
            Owner::Host(host) => self.on_trunk(host, packet, world),
            _ => self.on_client(socket, packet, world),
        }
        self.flush(world);
    }

    fn on_trunk(&mut self, host: usize, packet: Packet, world: &mut World) {
        let now = self.process.now(world);
        match packet {
            Packet::Opened => {
                let format = world.builds.between(self.process.machine, host);
                self.core.trunk_opened(now, node(host), CellId(0), format);
            }
            Packet::Bytes(bytes) => {
                if frames(&bytes).any(|body| self.core.trunk_frame(now, node(host), body).is_err())
                {
                    world.oracle.fail("protocol", "an edge refused a host's frame");
                }
            }
            Packet::Closed => {
                self.trunks[host] = None;
                self.core.trunk_closed(now, node(host));
            }
        }
    }

    fn on_client(&mut self, socket: Socket, packet: Packet, world: &mut World) {
        let now = self.process.now(world);
        let holder = Some(socket).filter(|_| !matches!(packet, Packet::Opened));
        let conn = self.clients.iter().position(|held| *held == holder).unwrap_or_else(|| {
            self.clients.push(None);
            self.clients.len() - 1
        });
        match packet {
            Packet::Opened => {
                self.clients[conn] = Some(socket);
                self.core.accept(now, ConnId(conn));
            }
            Packet::Bytes(bytes) => {
                let (first, rest) = bytes.split_at(world.agenda.rng.usize(..=bytes.len()));
                [first, rest].iter().for_each(|piece| self.core.receive(now, ConnId(conn), piece));
            }
            Packet::Closed => {
                self.clients[conn] = None;
                self.core.closed(ConnId(conn));
            }
        }
    }

    fn flush(&mut self, world: &mut World) {
        let now = self.process.now(world);
        let World { net, agenda, .. } = world;
        for lane in Lane::ALL {
            while let Some(Delivery { conn, last }) =
                self.core.poll_client(now, lane, &mut self.buffer)
            {
                let socket = self.clients[conn.0].expect("an edge writes to open connections");
                net.send(socket, self.buffer.clone(), agenda);
                if last {
                    net.close(socket, agenda);
                    self.clients[conn.0] = None;
                } else if net.unread(socket) >= SOCKET_WRITES {
                    self.core.blocked(now, conn);
                    self.blocked.push(socket);
                }
            }
        }
        while let Some((host, effect)) = self.core.poll_trunk(now, &mut self.buffer) {
            let trunk = &mut self.trunks[machine_of(host)];
            let socket = trunk.expect("an edge writes to open trunks");
            match effect {
                TrunkEffect::Send => net.send(socket, self.buffer.clone(), agenda),
                TrunkEffect::Reset => {
                    net.close(socket, agenda);
                    *trunk = None;
                }
            }
        }
    }
}
