//! What the server's end costs for each packet, with no sockets. The caches are emptied between turns, as a real
//! thread's other work empties them.
//!
//! ```text
//! cargo run --release -p ironfield-transport-udp --example turn_cost [PLAYERS [queued]]
//! ```
//!
//! With `queued`, packets wait in the queue of senders, as duplicates do and all do under a limit.

#[path = "../tests/support/mod.rs"]
mod support;

use ironfield_protocol::Time;
use ironfield_transport_udp::{Batch, Ends};
use std::time::Instant;
use support::play::{INPUT_LEN, PERIOD, TURN_LEN};
use support::{address, answer_callers, client, ms, server};

const TURNS: usize = 60;

fn main() {
    let count = std::env::args().nth(1).map_or(5000, |it| it.parse().expect("a number"));
    let (mut now, mut server, mut batch) = (Time::ZERO, server(1), Batch::default());
    let (mut clients, mut handles, mut up) =
        (Vec::new(), Vec::new(), Vec::<(Ends, Vec<u8>)>::new());
    let (mut sending, mut receiving, mut ballast) = (Vec::new(), Vec::new(), vec![0u8; 64 << 20]);
    let is_queued = std::env::args().nth(2).is_some();
    let mut down = Batch::default();
    while sending.len() < TURNS {
        clients.resize_with(count.min(clients.len() + 500), || client(now));
        let (queued, direct) = handles.split_at(if is_queued { handles.len() } else { 0 });
        queued.iter().for_each(|&handle| _ = server.write(handle, &[0; TURN_LEN]));
        ballast.iter_mut().step_by(64).for_each(|it| *it = std::hint::black_box(*it ^ 1));
        let began = Instant::now();
        let writes = direct.iter().map(|&handle| (handle, &[0; TURN_LEN][..]));
        let mut flush = |batch: &mut Batch| {
            for packet in &batch.packets {
                down.bytes.extend(&batch.bytes[packet.place.clone()]);
                down.end_packet(packet.to, true);
            }
            batch.clear();
        };
        server.send_each(now, writes, &mut batch, &mut flush, |_, _| {});
        while server.transmit_into(now, true, &mut batch) {
            flush(&mut batch);
        }
        let took = began.elapsed();
        for packet in &down.packets {
            clients[usize::from(packet.to.client.port())]
                .receive(now, &down.bytes[packet.place.clone()]);
        }
        down.clear();
        for (port, client) in (0..).zip(&mut clients) {
            client.consume(usize::MAX);
            client.write(if fastrand::f64() < 0.3 { &[0; INPUT_LEN] } else { &[] });
            let mut packet = Vec::new();
            while client.transmit(now, &mut packet) {
                up.push((address(1, port).into(), packet.clone()));
            }
        }
        fastrand::shuffle(&mut up);
        ballast.iter_mut().step_by(64).for_each(|it| *it = std::hint::black_box(*it ^ 1));
        up = up.clone();
        let began = Instant::now();
        let packets = up.iter().map(|(from, packet)| (*from, &packet[..]));
        server.receive_each(now + ms(1), packets, &mut Discard);
        if handles.len() == count {
            receiving.push(began.elapsed().as_nanos() as usize / up.len());
            sending.push(took.as_nanos() as usize / count);
        }
        up.clear();
        answer_callers(&mut server, now);
        while let Some(event) = server.next_event() {
            use ironfield_transport_udp::Event::{Opened, Ready};
            let (Opened(handle) | Ready(handle)) = event;
            server.consume(handle, usize::MAX);
            if event == Opened(handle) {
                handles.insert(fastrand::usize(..=handles.len()), handle);
            }
        }
        now += PERIOD;
    }
    let [sent, received] = [sending, receiving].map(|mut it| *it.select_nth_unstable(TURNS / 2).1);
    println!("{sent} ns for a turn sent, {received} ns for a packet received");
}

struct Discard;

impl ironfield_transport_udp::Sink for Discard {
    fn prefetch(&self, _: u32, _: ironfield_prefetch::Depth) {}

    fn offer(&mut self, _: u32, _: &[u8]) -> bool {
        true
    }
}
