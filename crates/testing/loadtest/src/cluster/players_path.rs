//! Imitates players' lines: a UDP port that passes each packet on to an edge or back, after a while, unless it loses it.

use crate::workload::PlayersPath;
use mio::net::UdpSocket;
use mio::{Events, Interest, Poll, Token, Waker};
use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

const STOP: Token = Token(usize::MAX);
const FRONT: Token = Token(usize::MAX - 1);

/// Its thread ends when it is dropped.
pub struct PathToEdge(Waker);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Packet {
    due: Instant,
    player: usize,
    is_for_edge: bool,
    bytes: Vec<u8>,
}

struct Relay {
    poll: Poll,
    front: UdpSocket,
    edge: SocketAddr,
    path: PlayersPath,
    /// Each player's address, and the socket that stands for it at the edge. Its place is that socket's token.
    players: Vec<(SocketAddr, UdpSocket)>,
    places: HashMap<SocketAddr, usize>,
    under_way: BinaryHeap<Reverse<Packet>>,
}

impl PathToEdge {
    pub fn open(at: SocketAddr, edge: SocketAddr, path: PlayersPath) -> io::Result<PathToEdge> {
        let (poll, mut front) = (Poll::new()?, UdpSocket::bind(at)?);
        poll.registry().register(&mut front, FRONT, Interest::READABLE)?;
        let stop = Waker::new(poll.registry(), STOP)?;
        let (players, places, under_way) = Default::default();
        let relay = Relay { poll, front, edge, path, players, places, under_way };
        std::thread::spawn(move || relay.run().expect("the players' path failed"));
        Ok(PathToEdge(stop))
    }
}

impl Drop for PathToEdge {
    fn drop(&mut self) {
        self.0.wake().ok();
    }
}

impl Relay {
    fn run(mut self) -> io::Result<()> {
        let mut events = Events::with_capacity(256);
        loop {
            let wait = self.under_way.peek().map(|it| it.0.due - Instant::now());
            // Only a signal can make a poll fail, and that can be treated as a timeout.
            self.poll.poll(&mut events, wait).ok();
            for event in &events {
                match event.token() {
                    STOP => return Ok(()),
                    token => self.read(token)?,
                }
            }
            while self.under_way.peek().is_some_and(|it| it.0.due <= Instant::now()) {
                let Reverse(packet) = self.under_way.pop().expect("it was there just now");
                let (player, socket) = &self.players[packet.player];
                let (socket, to) =
                    if packet.is_for_edge { (socket, self.edge) } else { (&self.front, *player) };
                socket.send_to(&packet.bytes, to).ok();
            }
        }
    }

    fn read(&mut self, token: Token) -> io::Result<()> {
        let (mut buffer, is_for_edge) = ([0; 2048], token == FRONT);
        loop {
            let socket = if is_for_edge { &self.front } else { &self.players[token.0].1 };
            let Ok((len, from)) = socket.recv_from(&mut buffer) else { return Ok(()) };
            let player = if is_for_edge { self.place_of(from)? } else { token.0 };
            if fastrand::f64() * 100.0 >= self.path.loss_percent {
                let [least, most] = self.path.round_trip_ms.map(|ms| u64::from(ms) * 500);
                let due = Instant::now() + Duration::from_micros(fastrand::u64(least..=most));
                self.under_way.push(Reverse(Packet {
                    due,
                    player,
                    is_for_edge,
                    bytes: buffer[..len].into(),
                }));
            }
        }
    }

    fn place_of(&mut self, player: SocketAddr) -> io::Result<usize> {
        let place = *self.places.entry(player).or_insert(self.players.len());
        if place == self.players.len() {
            let mut socket = UdpSocket::bind(SocketAddr::new(self.edge.ip(), 0))?;
            self.poll.registry().register(&mut socket, Token(place), Interest::READABLE)?;
            self.players.push((player, socket));
        }
        Ok(place)
    }
}
