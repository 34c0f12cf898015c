//! Writes that are sealed at once, and bytes that are taken straight from their packets.

mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Batch, Handle, Server};
use std::net::SocketAddr;
use std::time::Duration;
use support::{DOWN, Path, ServerEnd, UP, Wire, answer_callers, client, ms, server};

/// A server whose application uses both of those, but for a share of the time.
struct Direct {
    server: Server,
    batch: Batch,
    launched: usize,
    offered: Vec<u8>,
    offered_in_all: usize,
    random: fastrand::Rng,
    declined: f64,
}

fn wire(path: Path, seed: u64, declined: f64) -> Wire<ironfield_transport_udp::Client, Direct> {
    let (batch, launched, offered, offered_in_all) = Default::default();
    let (server, random) = (server(1), fastrand::Rng::with_seed(seed));
    let direct = Direct { server, batch, launched, offered, offered_in_all, random, declined };
    let mut wire = Wire::between(client(Time::ZERO), direct, path, seed);
    assert!(wire.until(Duration::from_secs(3), |it| it.connection.is_some()));
    wire.wait(ms(1));
    wire
}

impl Direct {
    fn send(&mut self, now: Time, bytes: &[u8]) {
        let taken = match self.random.f64() < self.declined {
            true => self.server.write(Handle(0), bytes),
            false => self.server.send(now, Handle(0), bytes, &mut self.batch),
        };
        assert_eq!(taken, bytes.len());
    }
}

impl ServerEnd for Direct {
    fn receive(&mut self, now: Time, from: SocketAddr, packet: &[u8]) {
        self.server.receive_and_offer(now, from.into(), packet, |_, bytes| {
            let is_taken = self.random.f64() >= self.declined;
            self.offered.extend(if is_taken { bytes } else { &[] });
            is_taken
        });
        answer_callers(&mut self.server, now);
    }
    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        if self.launched == self.batch.packets.len() {
            self.server.transmit_into(now, true, &mut self.batch);
        }
        let packet = self.batch.packets.get(self.launched)?;
        self.launched += 1;
        out.extend(&self.batch.bytes[packet.place.clone()]);
        Some(packet.to.client)
    }
    fn deadline(&mut self) -> Time {
        self.server.deadline()
    }
    fn next_ready(&mut self) -> Option<usize> {
        self.server.next_ready()
    }
    fn write(&mut self, _: usize, _: &[u8]) -> usize {
        0
    }
    fn read(&mut self, connection: usize, into: &mut Vec<u8>) {
        self.offered_in_all += self.offered.len();
        into.append(&mut self.offered);
        self.server.read(connection, into);
    }
}

#[test]
fn both_streams_arrive_whole_however_the_two_ways_are_mixed() {
    for seed in 0..24 {
        let path = Path { duplicates: 0.05, ..Path::internet([0.0, 0.02, 0.1][seed % 3]) };
        let mut wire = wire(path, seed as u64, [0.0, 0.3][seed % 2]);
        let (mut down, mut up) = (Vec::new(), Vec::new());
        for _ in 0..300 {
            let lens = [0; 2].map(|_| [9, 50, 50, 50, 700, 6000][wire.random.usize(..6)]);
            let [turn, input] = lens.map(|len| wire.noise(len));
            wire.server.send(wire.now, &turn);
            wire.player.unsent.extend(&input);
            down.extend(turn);
            up.extend(input);
            wire.wait(ms(150));
        }
        wire.wait(Duration::from_secs(10));
        assert!(wire.player.received == down && wire.edge.received == up, "seed {seed}");
        assert!(wire.server.offered_in_all > up.len() / 20, "seed {seed}");
    }
}

#[test]
fn a_turn_is_one_packet_at_once_and_acknowledges_the_inputs_before_it() {
    let mut wire = wire(Path { round_trip: ms(2), ..Path::default() }, 1, 0.0);
    let mut before = [0; 2];
    for turn in 0..110 {
        if turn == 10 {
            before = wire.tally.map(|it| it.packets);
        }
        wire.server.send(wire.now, &[0; 50]);
        assert_eq!(wire.server.batch.packets.len(), wire.server.launched + 1);
        wire.player.unsent.push(turn);
        wire.wait(ms(100));
    }
    assert_eq!([UP, DOWN].map(|way| wire.tally[way].packets - before[way]), [100, 100]);
    assert_eq!(wire.server.offered_in_all, 110);
    let unverified = wire.server.batch.packets.iter().filter(|it| !it.is_verified);
    assert_eq!(unverified.count(), 1, "only the handshake's answer");
}

#[test]
fn an_upload_that_is_taken_as_it_comes_keeps_the_window_open() {
    let mut wire = wire(Path { round_trip: ms(20), ..Path::default() }, 1, 0.0);
    wire.server.send(wire.now, b"welcome");
    let upload = wire.noise(1 << 20);
    wire.player.unsent.extend(&upload);
    assert!(wire.until(Duration::from_secs(3), |it| it.edge.received.len() == upload.len()));
    assert!(wire.edge.received == upload);
}

/// Sends turns of this length 30 times a second. Returns the packets that the client sent, and the turns that were late.
fn play_briskly(
    wire: &mut Wire<ironfield_transport_udp::Client, Direct>,
    len: usize,
    turns: usize,
) -> (u64, usize) {
    let (before, mut late) = (wire.tally[UP].packets, 0);
    let mut written = wire.player.received.len();
    for _ in 0..turns {
        wire.server.send(wire.now, &vec![0; len]);
        wire.wait(ms(33));
        late += usize::from(wire.player.received.len() < written);
        written += len;
    }
    (wire.tally[UP].packets - before, late)
}

#[test]
fn large_turns_in_quick_succession_share_their_acknowledgements() {
    for (len, acks_max) in [(200, 100), (700, 100), (1600, 200)] {
        let mut wire = wire(Path { round_trip: ms(80), ..Path::default() }, 1, 0.0);
        let (acks, late) = play_briskly(&mut wire, len, 300);
        assert!(acks <= acks_max && late == 0, "{len} bytes: {acks} acknowledgements, {late} late");
    }
}

#[test]
fn the_last_of_such_turns_arrives_though_it_is_lost() {
    let mut wire = wire(Path { round_trip: ms(80), ..Path::default() }, 1, 0.0);
    play_briskly(&mut wire, 1600, 100);
    wire.path.loss = 1.0;
    play_briskly(&mut wire, 1600, 1);
    wire.path.loss = 0.0;
    assert!(wire.until(ms(300), |it| it.player.received.len() == 101 * 1600));
}
