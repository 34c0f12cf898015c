//! The part of an edge's driver that takes TCP connections from the backlog.

use crate::edge::backlog::Caller;
use crate::edge::{Client, EdgeDriver};
use crate::world::World;
use ironfield_core_edge::{ConnId, Job, SocketKind, Source};
use ironfield_protocol::Time;
use std::net::Ipv4Addr;

/// How many connections one task accepts, as in the real driver.
const ACCEPT_BATCH: usize = 64;

impl EdgeDriver {
    /// Adds the flood's connections since the last iteration, and asks for a task if any caller waits.
    pub(super) fn report_callers(&mut self, world: &World) {
        let backlog = &mut self.backlog;
        if let Some(flood) = &world.scenario.load.flood {
            let elapsed = (world.events.now - Time::ZERO).min(flood.during.end);
            let lasted = elapsed.saturating_sub(flood.during.start);
            while backlog.flood_calls < (lasted * flood.handshakes_per_s).as_secs() {
                backlog.flood_calls += 1;
                let ip = Ipv4Addr::from_bits(!(backlog.flood_calls as u32 % flood.addresses));
                backlog.callers.push_back((self.now, Caller::Flood(ip)));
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
            match self.backlog.callers.pop_front() {
                Some((arrived, Caller::Bot(socket, bot))) => {
                    let client =
                        Client::Stream { socket, unread: Vec::new(), has_shaken_hands: false };
                    self.conns.insert(socket, ConnId(self.clients.vacant_key()));
                    let source = source(Ipv4Addr::from_bits(bot as u32 + 1));
                    self.accept(arrived, client, source, SocketKind::Dedicated, world);
                    for packet in self.backlog.sent.remove(&socket).unwrap_or_default() {
                        self.on_client(socket, bot, packet, world);
                    }
                }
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
