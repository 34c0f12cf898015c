//! One thread's UDP socket, and the server that turns its packets into a byte stream for each
//! client.

use crate::Config;
use ironfield_core_edge::{ConnId, Stats};
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::Time;
use ironfield_server_net::{Steering, UDP_BATCH, UdpSocket, clock};
use ironfield_transport_udp::{Handle, ROUTED_KIND, SHARD_OFFSET, Server, ServerConfig};
use mio::{Interest, Registry, Token};
use std::io;
use std::time::Duration;

/// How many batches of packets are read between two time slices. The limit leaves time for turns
/// during a flood.
const BATCHES_PER_SLICE: usize = 64;

pub struct Datagrams {
    pub server: Server,
    socket: UdpSocket,
    /// The client that each of the server's handles stands for.
    owners: Vec<ConnId>,
    watched: bool,
    /// The time spent receiving packets from anybody but a client, which is no cost of live matches.
    time_on_strangers: Duration,
    /// This thread's part of the gauge of connections.
    published: usize,
}

/// Binds a UDP socket for each thread, up to 255 of them, and replaces a port of 0 in `config` with
/// the real one.
pub fn bind(config: &mut Config, connections_max: usize) -> io::Result<Vec<Datagrams>> {
    let Some(address) = &mut config.listen.udp else { return Ok(Vec::new()) };
    let steering = Steering { kind: ROUTED_KIND, offset: SHARD_OFFSET };
    let count = config.threads.min(u8::MAX.into());
    let sockets = UdpSocket::bind(*address, count, steering, &config.faults).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot listen on UDP {address}: {error}"))
    })?;
    *address = sockets[0].local_addr()?;
    let (shards, node) = (sockets.len() as u8, config.membership.me().id.0.into());
    let serve = |(socket, shard)| {
        let secrets = config.keys.datagram_secrets();
        let server = Server::new(ServerConfig { secrets, node, shard, shards, connections_max })?;
        let (owners, time_on_strangers) = Default::default();
        Ok(Datagrams { server, socket, owners, watched: false, time_on_strangers, published: 0 })
    };
    sockets.into_iter().zip(0..).map(serve).collect()
}

impl Datagrams {
    pub fn adopt(&mut self, handle: Handle, owner: ConnId) {
        self.owners.resize(self.owners.len().max(handle.0 + 1), owner);
        self.owners[handle.0] = owner;
    }

    pub fn owner(&self, handle: Handle) -> ConnId {
        self.owners[handle.0]
    }

    /// Adds the socket to the poller or removes it. Only an idle thread needs to be woken by
    /// packets, since a busy one reads the socket at every tick.
    pub fn watch(&mut self, registry: &Registry, token: Token, wanted: bool) {
        let changed = match (self.watched, wanted) {
            (false, true) => registry.register(self.socket.source(), token, Interest::READABLE),
            (true, false) => registry.deregister(self.socket.source()),
            _ => return,
        };
        self.watched ^= changed.is_ok();
    }

    /// Publishes the number of UDP connections. The SDK falls back to TLS silently, so this metric
    /// is how an operator sees that the UDP port is blocked.
    ///
    /// It also adds the pacer's figures to `stats`.
    pub fn publish(&mut self, stats: &mut Stats) {
        let pacing = self.server.pacing();
        stats.sheddable_us += self.time_on_strangers.as_micros() as u64;
        stats.packet_rate = pacing.sent as usize;
        stats.packet_limit = pacing.limit.unwrap_or_default() as usize;
        stats.limited_packet_demand = pacing.limit.map_or(0, |_| pacing.demand as usize);
        stats.congested_threads = pacing.is_congested.into();
        let before = std::mem::replace(&mut self.published, self.server.connections());
        let change = self.published as f64 - before as f64;
        metrics::gauge!("ironfield_edge_datagram_connections").increment(change);
    }

    pub fn take_wire_bytes(&mut self) -> u64 {
        self.socket.take_wire_bytes()
    }

    /// Passes the waiting packets to the server, and returns whether some may have been left
    /// unread. `prefetch_owner` is told whose packets are about to be handled.
    pub fn receive(&mut self, now: Time, prefetch_owner: impl Fn(ConnId)) -> bool {
        let Datagrams { socket, server, owners, .. } = self;
        let (began, before, mut packets) = (clock::now(), server.packets_of_clients(), 0);
        let has_unread = (0..BATCHES_PER_SLICE).all(|_| {
            let mut batch = socket.receive();
            let is_full = batch.len() == UDP_BATCH;
            packets += batch.len() as u32;
            while batch.len() > 0 {
                prefetch::group(batch.clone().take(prefetch::GROUP), |(_, packet), depth| {
                    let handle = server.prefetch_for_receiving(packet, depth);
                    match (handle.and_then(|it| owners.get(it.0)), depth) {
                        (Some(owner), Depth::Child) => prefetch::value(owner),
                        (Some(&owner), Depth::Grandchild) => prefetch_owner(owner),
                        _ => {}
                    }
                });
                for (from, packet) in batch.by_ref().take(prefetch::GROUP) {
                    server.receive(now, from, packet);
                }
            }
            is_full
        });
        let of_strangers = packets - (server.packets_of_clients() - before) as u32;
        if of_strangers > 0 {
            self.time_on_strangers += (clock::now() - began) * of_strangers / packets;
        }
        has_unread
    }

    /// Sends one packet for each client that has any to be sent.
    pub fn send_prompt(&mut self, now: Time) {
        note_refused(self.socket.send(|out| self.server.transmit_prompt(now, out)));
    }

    /// Sends one batch of the remaining packets of clients that have more than one.
    pub fn send_bulk(&mut self, now: Time) {
        let mut batch = 0..UDP_BATCH;
        note_refused(
            self.socket.send(|out| batch.next().and_then(|_| self.server.transmit(now, out))),
        );
    }
}

fn note_refused(packets: usize) {
    if packets > 0 {
        metrics::counter!("ironfield_edge_datagrams_unsent_total").increment(packets as u64);
    }
}
