//! One client and one server on a simulated path, with seeded loss and jitter. The benchmark in
//! `examples/` uses it too, hence the traits: another transport can be put on the same path.
#![allow(dead_code)]

pub mod play;

use ironfield_protocol::Time;
use ironfield_transport_udp::{
    Client, Event, Handle, PACKET_MAX, Server, ServerConfig, public_key,
};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

pub const SECRET: [u8; 32] = [42; 32];

pub fn ms(ms: u64) -> Duration {
    Duration::from_millis(ms)
}

pub fn address(host: u8, port: u16) -> SocketAddr {
    ([192, 0, 2, host], port).into()
}

pub fn server(node: u64) -> Server {
    let secrets = vec![SECRET];
    Server::new(ServerConfig { secrets, node, shard: 0, shards: 1, connections_max: 1 << 20 })
        .unwrap()
}

/// Answers everybody who waits, and returns how many handshakes that took.
pub fn answer_callers(server: &mut Server, now: Time) -> usize {
    let mut handshakes = 0;
    while let Some(caller) = server.next_caller() {
        handshakes += usize::from(server.answer(now, caller));
    }
    handshakes
}

pub fn client(now: Time) -> Client {
    Client::new(now, &public_key(&SECRET)).unwrap()
}

pub trait ClientEnd {
    fn receive(&mut self, now: Time, packet: &[u8]);
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool;
    fn deadline(&mut self) -> Time;
    fn write(&mut self, bytes: &[u8]) -> usize;
    fn read(&mut self, into: &mut Vec<u8>);
}

pub trait ServerEnd {
    fn receive(&mut self, now: Time, from: SocketAddr, packet: &[u8]);
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr>;
    fn deadline(&mut self) -> Time;
    /// A connection that is new, or may have something to read.
    fn next_ready(&mut self) -> Option<usize>;
    fn write(&mut self, connection: usize, bytes: &[u8]) -> usize;
    fn read(&mut self, connection: usize, into: &mut Vec<u8>);
}

impl ClientEnd for Client {
    fn receive(&mut self, now: Time, packet: &[u8]) {
        self.receive(now, packet);
    }
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        self.transmit(now, out).then(|| assert!(out.len() <= PACKET_MAX)).is_some()
    }
    fn deadline(&mut self) -> Time {
        Client::deadline(self)
    }
    fn write(&mut self, bytes: &[u8]) -> usize {
        self.write(bytes)
    }
    fn read(&mut self, into: &mut Vec<u8>) {
        into.extend_from_slice(self.readable());
        self.consume(usize::MAX);
    }
}

impl ServerEnd for Server {
    fn receive(&mut self, now: Time, from: SocketAddr, packet: &[u8]) {
        self.receive(now, from, packet);
        answer_callers(self, now);
    }
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        let start = out.len();
        let to = self.transmit(now, out)?;
        assert!(out.len() - start <= PACKET_MAX);
        Some(to.client)
    }
    fn deadline(&mut self) -> Time {
        Server::deadline(self)
    }
    fn next_ready(&mut self) -> Option<usize> {
        self.next_event().map(|(Event::Opened(handle) | Event::Ready(handle))| handle.0)
    }
    fn write(&mut self, connection: usize, bytes: &[u8]) -> usize {
        self.write(Handle(connection), bytes)
    }
    fn read(&mut self, connection: usize, into: &mut Vec<u8>) {
        into.extend_from_slice(self.readable(Handle(connection)));
        self.consume(Handle(connection), usize::MAX);
    }
}

#[derive(Clone, Copy, Default)]
pub struct Path {
    pub round_trip: Duration,
    /// Up to this much more on the round trip, drawn for each packet, which reorders them.
    pub jitter: Duration,
    /// The share of packets lost, each way.
    pub loss: f64,
    /// The mean length of an outage. If it is not zero, loss comes in outages that take every
    /// packet in one direction, and that cover the share `loss` of the time.
    pub outage: Duration,
    pub duplicates: f64,
    /// The time that a full packet takes at the bottleneck, whose queue holds 100 ms of them.
    pub per_packet: Duration,
    /// Longer packets are dropped.
    pub packet_max: Option<usize>,
}

impl Path {
    pub fn internet(loss: f64) -> Path {
        Path { round_trip: ms(80), jitter: ms(20), loss, ..Path::default() }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Tally {
    pub packets: u64,
    pub bytes: u64,
    pub overflowed: u64,
    busy_until: Time,
    /// When the current or next outage begins and ends.
    outage: (Time, Time),
}

/// The IPv4 and UDP headers of one packet.
const HEADERS_LEN: u64 = 28;

impl Tally {
    pub fn wire_bytes(&self) -> u64 {
        self.bytes + self.packets * HEADERS_LEN
    }

    fn loses_a_packet(&mut self, now: Time, path: &Path, random: &mut fastrand::Rng) -> bool {
        if path.outage.is_zero() {
            return random.f64() < path.loss;
        }
        while self.outage.1 <= now {
            let mut draw = |mean: Duration| mean.mul_f64(-(1.0 - random.f64()).ln());
            let begins = self.outage.1 + draw(path.outage.mul_f64((1.0 - path.loss) / path.loss));
            self.outage = (begins, begins + draw(path.outage));
        }
        self.outage.0 <= now
    }
}

pub const UP: usize = 0;
pub const DOWN: usize = 1;

/// The bytes that one end has yet to write, and those that it has read.
#[derive(Default)]
pub struct Application {
    pub unsent: Vec<u8>,
    pub received: Vec<u8>,
    pub deaf: bool,
}

pub struct Wire<C = Client, S = Server> {
    pub now: Time,
    pub path: Path,
    pub random: fastrand::Rng,
    pub client: C,
    pub server: S,
    pub client_address: SocketAddr,
    pub connection: Option<usize>,
    pub player: Application,
    pub edge: Application,
    pub tally: [Tally; 2],
    /// The last packet that the server sent, whether or not it was lost.
    pub last_down: Vec<u8>,
    /// By arrival: each packet's direction, and the client's address as it was sent.
    under_way: BTreeMap<(Time, u64), (usize, SocketAddr, Vec<u8>)>,
}

impl Wire {
    pub fn new(path: Path, seed: u64) -> Wire {
        Wire::between(client(Time::ZERO), server(1), path, seed)
    }
}

impl<C: ClientEnd, S: ServerEnd> Wire<C, S> {
    pub fn between(client: C, server: S, path: Path, seed: u64) -> Self {
        Wire {
            now: Time::ZERO,
            path,
            random: fastrand::Rng::with_seed(seed),
            client,
            server,
            client_address: address(1, 1000),
            connection: None,
            player: Application::default(),
            edge: Application::default(),
            tally: Default::default(),
            last_down: Vec::new(),
            under_way: BTreeMap::new(),
        }
    }

    fn launch(&mut self, direction: usize, client: SocketAddr, packet: Vec<u8>) {
        let tally = &mut self.tally[direction];
        tally.packets += 1;
        tally.bytes += packet.len() as u64;
        if self.path.packet_max.is_some_and(|max| packet.len() > max) {
            return;
        }
        if tally.busy_until - self.now > ms(100) {
            tally.overflowed += 1;
            return;
        }
        let share = packet.len() as f64 / PACKET_MAX as f64;
        tally.busy_until = tally.busy_until.max(self.now) + self.path.per_packet.mul_f64(share);
        for _ in 0..1 + u8::from(self.random.f64() < self.path.duplicates) {
            let delay = (self.path.round_trip + self.path.jitter.mul_f64(self.random.f64())) / 2;
            if !tally.loses_a_packet(self.now, &self.path, &mut self.random) {
                let key = (tally.busy_until + delay, self.random.u64(..));
                self.under_way.insert(key, (direction, client, packet.clone()));
            }
        }
    }

    /// Lets both ends act, then moves time on to whatever happens next, but not past `limit`.
    pub fn step(&mut self, limit: Time) {
        let mut packet = Vec::new();
        self.player.unsent.drain(..self.client.write(&self.player.unsent));
        if let Some(connection) = self.connection {
            self.edge.unsent.drain(..self.server.write(connection, &self.edge.unsent));
        }
        while self.client.transmit(self.now, &mut packet) {
            self.launch(UP, self.client_address, std::mem::take(&mut packet));
        }
        while let Some(to) = self.server.transmit(self.now, &mut packet) {
            self.last_down.clone_from(&packet);
            self.launch(DOWN, to, std::mem::take(&mut packet));
        }
        let arrival = self.under_way.keys().next().map_or(Time::NEVER, |key| key.0);
        let next = limit.min(arrival).min(self.client.deadline()).min(self.server.deadline());
        self.now = next.max(self.now + Duration::from_micros(1));
        while let Some(first) = self.under_way.first_entry().filter(|e| e.key().0 <= self.now) {
            match first.remove() {
                (UP, from, packet) => self.server.receive(self.now, from, &packet),
                (_, to, packet) if to == self.client_address => {
                    self.client.receive(self.now, &packet)
                }
                _ => {}
            }
        }
        while let Some(connection) = self.server.next_ready() {
            self.connection = Some(connection);
        }
        if let Some(connection) = self.connection.filter(|_| !self.edge.deaf) {
            self.server.read(connection, &mut self.edge.received);
        }
        if !self.player.deaf {
            self.client.read(&mut self.player.received);
        }
    }

    /// Runs until `done`, and says whether that came within `timeout`.
    pub fn until(&mut self, timeout: Duration, done: impl Fn(&Self) -> bool) -> bool {
        let limit = self.now + timeout;
        while !done(self) && self.now < limit {
            self.step(limit);
        }
        done(self)
    }

    pub fn wait(&mut self, span: Duration) {
        self.until(span, |_| false);
    }

    pub fn noise(&mut self, len: usize) -> Vec<u8> {
        let mut bytes = vec![0; len];
        self.random.fill(&mut bytes);
        bytes
    }
}
