//! The part of an edge's driver that serves clients over the real datagram transport. As in the
//! server, packets are received before each time slice, each client's first packet leaves at once,
//! and the rest wait for [`Job::Transmit`].

use super::{Client, EdgeDriver};
use crate::datagram::{Datagram, InFlight, Port, SECRET};
use crate::event_queue::ms;
use crate::machine::{ProcessEvent, node};
use crate::net::MachineState;
use crate::sim::World;
use ironfield_core_edge::{ConnId, Job, SocketKind, Source};
use ironfield_protocol::Time;
use ironfield_transport_udp::{Batch, Caller, Ends, Event, Handle, Server, ServerConfig};
use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

/// How many packets the socket holds for a thread that is busy or frozen.
const RECEIVE_BUFFER: usize = 128;

/// A thread receives for at most this long between two time slices. The server counts packets, and
/// its limit takes about this long.
const RECEIVE_BATCH: Duration = ms(8);

/// One transmit job sends for about this long, as a real batch of packets does.
const BULK_BATCH: Duration = Duration::from_micros(600);

/// A real thread looks at the transport's timers no more often than this.
const ALARM_MIN: Duration = ms(2);

/// As in the server, a thread that has had work left over for this long is short of time.
const BEHIND_AFTER: Duration = ms(500);

pub struct Udp {
    server: Server,
    owners: BTreeMap<Handle, ConnId>,
    pub(super) arrived: VecDeque<(Port, Vec<u8>)>,
    /// The true time at which the driver will be woken for the transport's timers.
    alarm_at: Time,
    /// When the thread last had nothing left to do.
    pub(super) caught_up_at: Time,
}

pub struct UdpClient {
    handle: Handle,
    unsent: Vec<u8>,
    is_closing: bool,
    is_blocked: bool,
}

impl Udp {
    pub fn path(&self, client: &UdpClient) -> (Duration, u32, u16) {
        self.server.path(client.handle)
    }

    pub fn new(machine: usize) -> Udp {
        let (secrets, node) = (vec![SECRET], node(machine).0.into());
        let config = ServerConfig { secrets, node, shard: 0, shards: 1, connections_max: 10_000 };
        let server = Server::new(config).expect("there is a key");
        Udp {
            server,
            owners: BTreeMap::new(),
            arrived: VecDeque::new(),
            alarm_at: Time::ZERO,
            caught_up_at: Time::NEVER,
        }
    }
}

impl EdgeDriver {
    pub fn on_datagram(&mut self, from: Port, bytes: Vec<u8>, world: &mut World) {
        if self.udp.arrived.len() < RECEIVE_BUFFER {
            self.udp.arrived.push_back((from, bytes));
        }
        if world.net.machine_state[self.process.machine] == MachineState::Running {
            self.work(world);
        }
    }

    pub(super) fn receive_datagrams(&mut self, world: &mut World) {
        let now = self.now;
        if now - self.udp.caught_up_at >= BEHIND_AFTER {
            self.core.note_short_of_time(now);
            self.udp.server.note_short_of_time(now);
        }
        self.udp.server.set_expects_a_crowd(self.core.expects_a_crowd(now));
        while self.now < now + RECEIVE_BATCH
            && let Some((from, bytes)) = self.udp.arrived.pop_front()
        {
            let offer = |owner, bytes: &[u8]| self.core.offer(now, ConnId(owner as usize), bytes);
            self.udp.server.receive_and_offer(now, SocketAddr::from(from).into(), &bytes, offer);
            self.charge(world.scenario.load.costs.read, world);
        }
        let source = |it: Caller| Source { ip: it.ends.client.ip(), is_verified: it.is_verified };
        while let Some(caller) =
            self.udp.server.next_caller_if(|it| self.core.lets_in(now, source(it), it.is_new))
        {
            let (client, source) = (Client::Calling(caller), source(caller));
            let conn = self.accept(self.now, client, source, SocketKind::Shared, world);
            self.core.readable(now, conn);
        }
        while let Some(event) = self.udp.server.next_event() {
            let (Event::Opened(handle) | Event::Ready(handle)) = event;
            if event == Event::Opened(handle) {
                let ip = self.udp.server.address(handle).ip();
                let client =
                    UdpClient { handle, unsent: Vec::new(), is_closing: false, is_blocked: false };
                self.udp.server.set_owner(handle, self.clients.vacant_key() as u32);
                self.udp.owners.insert(handle, ConnId(self.clients.vacant_key()));
                let source = Source { ip, is_verified: true };
                let conn =
                    self.accept(self.now, Client::Udp(client), source, SocketKind::Shared, world);
                self.core.note_handshake(now, conn);
            }
            let Some(&conn) = self.udp.owners.get(&handle) else { continue };
            if self.udp.server.closed(handle).is_some() && self.core.hung_up(now, conn) {
                self.close(conn, world);
            } else {
                self.core.readable(now, conn);
                self.write_udp(conn, &[], false);
            }
        }
    }

    pub(super) fn answer(&mut self, conn: ConnId, caller: Caller, world: &mut World) {
        if self.udp.server.answer(self.now, caller) {
            self.charge(world.scenario.load.costs.handshake, world);
        }
        self.close(conn, world);
    }

    pub(super) fn read_udp(&mut self, conn: ConnId, world: &mut World) {
        let Client::Udp(UdpClient { handle, is_closing, .. }) = self.clients[conn.0] else {
            return;
        };
        let bytes = self.udp.server.readable(handle);
        let len = bytes.len();
        if len > 0 {
            self.core.receive(self.now, conn, len, if is_closing { &[] } else { bytes });
            self.udp.server.consume(handle, len);
        }
        if self.udp.server.closed(handle).is_some() {
            self.close(conn, world);
        }
    }

    /// Performs one write of a fan-out. Over UDP its packets are sealed at once.
    pub(super) fn write_turns(&mut self, conn: ConnId, bytes: Vec<u8>, world: &mut World) {
        let Client::Udp(UdpClient { handle, .. }) = self.clients[conn.0] else {
            return self.write(conn, bytes, false, world);
        };
        let mut batch = Batch::default();
        let taken = self.udp.server.send(self.now, handle, &bytes, &mut batch);
        for packet in batch.packets {
            self.send(packet.to, batch.bytes[packet.place].to_vec(), world);
        }
        self.write(conn, bytes[taken..].to_vec(), false, world);
    }

    /// Hands the transport as much as it takes of `bytes` and of what it did not take before.
    pub(super) fn write_udp(&mut self, conn: ConnId, bytes: &[u8], is_last: bool) {
        let Client::Udp(client) = &mut self.clients[conn.0] else { return };
        client.unsent.extend(bytes);
        client.is_closing |= is_last;
        if client.unsent.is_empty() && !is_last {
            return;
        }
        let taken = self.udp.server.write(client.handle, &client.unsent);
        client.unsent.drain(..taken);
        let is_full = !client.unsent.is_empty();
        match (std::mem::replace(&mut client.is_blocked, is_full), is_full) {
            (_, false) if client.is_closing => self.udp.server.finish(self.now, client.handle),
            (false, true) => self.core.blocked(self.now, conn),
            (true, false) => self.core.unblocked(self.now, conn),
            _ => {}
        }
    }

    pub(super) fn close_udp(&mut self, client: &UdpClient) {
        self.udp.owners.remove(&client.handle);
        self.udp.server.abort(self.now, client.handle);
    }

    pub(super) fn ignore(&mut self, caller: Caller) {
        self.udp.server.ignore(caller);
    }

    /// Sends each client's first packet, and asks for a task to send the rest.
    pub(super) fn send_prompt(&mut self, world: &mut World) {
        if self.core.holds_packets() {
            return;
        }
        let (now, mut packet) = (self.now, Vec::new());
        while let Some(to) = self.udp.server.transmit_prompt(now, &mut packet) {
            self.send(to, std::mem::take(&mut packet), world);
        }
        if self.udp.server.has_bulk() {
            self.core.request(Job::Transmit, now);
        }
    }

    pub(super) fn send_bulk(&mut self, world: &mut World) {
        let (now, mut packet) = (self.now, Vec::new());
        while self.now < now + BULK_BATCH
            && let Some(to) = self.udp.server.transmit(now, &mut packet)
        {
            self.send(to, std::mem::take(&mut packet), world);
        }
        world.oracle.tally.add("transmit jobs", 1);
    }

    fn send(&mut self, to: Ends, bytes: Vec<u8>, world: &mut World) {
        self.charge(world.scenario.load.costs.write, world);
        let (machine, sent_at) = (self.process.machine, world.events.now + (self.now - self.began));
        let flight = InFlight { port: to.client.into(), machine, datagram: Datagram::Down(bytes) };
        match world.capacity.pass_link(machine, sent_at) {
            Some(leaves_at) => world.send_datagram(leaves_at, flight),
            None => world.oracle.tally.add("datagrams dropped by a full link", 1),
        }
    }

    /// Has the driver woken for the transport's next timer, if no tick will come before it.
    pub(super) fn set_alarm(&mut self, world: &mut World) {
        let wait = ALARM_MIN.max(self.udp.server.deadline() - self.process.now(world));
        let (now, alarm_at) = (world.events.now, &mut self.udp.alarm_at);
        if wait < super::TICK && (*alarm_at <= now || now + wait < *alarm_at) {
            *alarm_at = now + wait;
            self.process.schedule(wait, ProcessEvent::EdgeAlarm, world);
        }
    }
}
