//! What one server thread spends, kernel included, on many clients over loopback sockets. It ticks
//! every 4 ms and works in batches, as an edge does. Linux only.

use crate::Transport;
use crate::support::play::{INPUT_LEN, PERIOD, TURN_LEN, poisson_gap};
use crate::support::{ClientEnd, ServerEnd, ms};
use ironfield_protocol::Time;
use ironfield_server_net::{Faults, Steering, UdpSocket, clock};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

const TICKS_PER_TURN: usize = 25;
const CLIENT_THREADS: usize = 8;
const JOINING: Duration = Duration::from_secs(8);
const SETTLING: Duration = Duration::from_secs(2);
const MEASURED: Duration = Duration::from_secs(5);

fn thread_cpu() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    Duration::from_nanos(figures.split(' ').next().unwrap().parse().unwrap())
}

pub fn report(transport: &impl Transport, clients: usize) {
    let (any, steering) = (([127, 0, 0, 1], 0).into(), Steering { kind: 0, offset: 0 });
    let socket = UdpSocket::bind(any, 1, steering, &Faults::none()).unwrap().remove(0);
    let (address, stop) = (socket.local_addr().unwrap(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let crowd = || play(transport, address, clients / CLIENT_THREADS, &stop);
        (0..CLIENT_THREADS).for_each(|_| _ = scope.spawn(crowd));
        serve(transport, socket, clients);
        stop.store(true, Relaxed);
    });
}

fn serve(transport: &impl Transport, mut socket: UdpSocket, clients: usize) {
    let (mut server, mut connections, mut inputs) = (transport.server(), 0, Vec::new());
    let (start, mut cpu_before) = (clock::now(), None);
    let (mut turns, mut sent, mut received) = (0u32, 0, 0);
    let mut outgoing = ironfield_transport_udp::Batch::default();
    for tick in 0.. {
        let now = clock::now();
        if now >= start + JOINING + SETTLING + MEASURED {
            break;
        } else if now >= start + JOINING + SETTLING && cpu_before.is_none() {
            (cpu_before, turns, sent, received) = (Some(thread_cpu()), 0, 0, 0);
        }
        while let batch = socket.receive()
            && batch.len() > 0
        {
            for (from, packet) in batch {
                server.receive(now, from.client, packet);
                received += 1;
            }
        }
        while let Some(connection) = server.next_ready() {
            connections = connections.max(connection + 1);
            server.read(connection, &mut inputs);
            inputs.clear();
        }
        for connection in (tick % TICKS_PER_TURN..connections).step_by(TICKS_PER_TURN) {
            turns += u32::from(server.write(connection, &[0; TURN_LEN]) == TURN_LEN);
        }
        while let Some(to) = server.transmit(now, &mut outgoing.bytes) {
            outgoing.end_packet(to.into(), true);
            sent += 1;
        }
        socket.send(&mut outgoing);
        let next_tick = start + PERIOD / TICKS_PER_TURN as u32 * (tick as u32 + 1);
        std::thread::sleep(clock::until(next_tick));
    }
    if connections < clients / CLIENT_THREADS * CLIENT_THREADS {
        return println!("{}: overloaded; only {connections} clients got in", transport.name());
    }
    let per_match_turn = |total: f64| total * 5.0 / f64::from(turns);
    println!(
        "{}: {connections} clients; for each turn of five, {:.1} us, {:.2} packets out, {:.2} in",
        transport.name(),
        per_match_turn((thread_cpu() - cpu_before.unwrap()).as_secs_f64() * 1e6),
        per_match_turn(f64::from(sent)),
        per_match_turn(f64::from(received)),
    );
}

struct Player<C> {
    end: C,
    socket: mio::net::UdpSocket,
    input_at: Time,
    due: Time,
    received: Vec<u8>,
}

fn play(transport: &impl Transport, server: SocketAddr, count: usize, stop: &AtomicBool) {
    let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(count));
    let (mut players, mut random) = (Vec::<Player<_>>::new(), fastrand::Rng::new());
    let (start, mut buffer, mut packet) = (clock::now(), [0; 1500], Vec::new());
    while !stop.load(Relaxed) {
        poll.poll(&mut events, Some(Duration::ZERO)).ok();
        let now = clock::now();
        while players.len() < count && start + JOINING * players.len() as u32 / count as u32 <= now
        {
            let mut socket = mio::net::UdpSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
            socket.connect(server).unwrap();
            let token = mio::Token(players.len());
            poll.registry().register(&mut socket, token, mio::Interest::READABLE).unwrap();
            let end = transport.client(now);
            players.push(Player { end, socket, input_at: now, due: now, received: Vec::new() });
        }
        for event in &events {
            let player = &mut players[event.token().0];
            while let Ok(len) = player.socket.recv(&mut buffer) {
                player.end.receive(now, &buffer[..len]);
            }
            player.end.read(&mut player.received);
            if player.received.len() >= 10 * TURN_LEN {
                player.received.clear();
                player.end.write(&[0; 14]);
            }
            player.due = now;
        }
        for player in players.iter_mut().filter(|player| player.due <= now) {
            if player.input_at <= now {
                player.end.write(&[0; INPUT_LEN]);
                player.input_at += poisson_gap(&mut random);
            }
            while player.end.transmit(now, &mut packet) {
                player.socket.send(&packet).ok();
                packet.clear();
            }
            player.due = player.input_at.min(player.end.deadline());
        }
        std::thread::sleep(ms(1));
    }
}
