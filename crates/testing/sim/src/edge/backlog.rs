//! The kernel's queue of TCP connections that the edge has not accepted yet.

use super::{Client, EdgeDriver};
use crate::net::{Packet, Socket};
use crate::sim::World;
use ironfield_core_edge::{ConnId, Job, SocketKind, Source};
use ironfield_protocol::Time;
use std::collections::{BTreeMap, VecDeque};
use std::net::Ipv4Addr;

/// How many connections one task accepts, as in the real driver.
const ACCEPT_BATCH: usize = 64;

/// How many callers a short backlog holds, as in the real driver.
const SHORT_BACKLOG: usize = 8;

enum Caller {
    Bot(Socket, usize),
    Flood(Ipv4Addr),
}

#[derive(Default)]
pub struct Backlog {
    /// Each caller, and when it called.
    callers: VecDeque<(Time, Caller)>,
    /// What the bots among them have sent meanwhile.
    sent: BTreeMap<Socket, Vec<Packet>>,
    flood_calls: u64,
}

impl Backlog {
    pub fn call(&mut self, now: Time, socket: Socket, bot: usize) {
        self.callers.push_back((now, Caller::Bot(socket, bot)));
        self.sent.insert(socket, Vec::new());
    }

    /// Keeps a packet until its connection is accepted, if that is waiting here.
    pub fn keep(&mut self, socket: Socket, packet: Packet) {
        if let Some(sent) = self.sent.get_mut(&socket) {
            sent.push(packet);
        }
    }
}

impl EdgeDriver {
    pub(super) fn is_backlog_full(&self) -> bool {
        self.backlog.callers.len() >= SHORT_BACKLOG && self.core.wants_a_short_backlog(self.now)
    }

    /// Adds the flood's connections since the last iteration, and asks for a task if any caller waits.
    pub(super) fn report_callers(&mut self, world: &World) {
        if let Some(flood) = &world.scenario.load.flood {
            let elapsed = (world.events.now - Time::ZERO).min(flood.during.end);
            let lasted = elapsed.saturating_sub(flood.during.start);
            while self.backlog.flood_calls < (lasted * flood.handshakes_per_s).as_secs() {
                self.backlog.flood_calls += 1;
                let ip = Ipv4Addr::from_bits(!(self.backlog.flood_calls as u32 % flood.addresses));
                if !self.is_backlog_full() {
                    self.backlog.callers.push_back((self.now, Caller::Flood(ip)));
                }
            }
        }
        self.ask_to_accept();
    }

    fn ask_to_accept(&mut self) {
        if let Some(&(since, _)) = self.backlog.callers.front() {
            self.core.request(Job::Accept, since);
        }
    }

    pub(super) fn accept_batch(&mut self, world: &mut World) {
        let source = |ip: Ipv4Addr| Source { ip: ip.into(), is_verified: true };
        for _ in 0..ACCEPT_BATCH {
            if !self.core.takes_a_socket(self.now) {
                return;
            }
            match self.backlog.callers.pop_front() {
                Some((arrived, Caller::Bot(socket, bot))) => {
                    let source = source(Ipv4Addr::from_bits(bot as u32 + 1));
                    if !self.core.lets_socket_in(self.now, arrived, source) {
                        self.backlog.sent.remove(&socket);
                        world.net.close(socket, &mut world.events);
                        continue;
                    }
                    let client =
                        Client::Stream { socket, unread: Vec::new(), has_shaken_hands: false };
                    self.conns.insert(socket, ConnId(self.clients.vacant_key()));
                    self.accept(arrived, client, source, SocketKind::Dedicated, world);
                    for packet in self.backlog.sent.remove(&socket).unwrap_or_default() {
                        self.on_client(socket, bot, packet, world);
                    }
                }
                Some((arrived, Caller::Flood(ip)))
                    if !self.core.lets_socket_in(self.now, arrived, source(ip)) => {}
                Some((arrived, Caller::Flood(ip))) => {
                    let conn = self.accept(
                        arrived,
                        Client::Flood,
                        source(ip),
                        SocketKind::Dedicated,
                        world,
                    );
                    self.core.readable(self.now, conn);
                }
                None => return,
            }
        }
        self.ask_to_accept();
    }
}
