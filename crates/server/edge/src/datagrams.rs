//! One thread's UDP socket, and the server that turns its packets into a byte stream for each
//! client.

use crate::config::Config;
use ironfield_core_edge::{ConnId, Stats};
use ironfield_prefetch::Depth;
use ironfield_protocol::Time;
use ironfield_server_net::{Steering, UDP_BATCH, UdpSocket};
use ironfield_transport_udp::{
    Batch, Ends, Handle, ROUTED_KIND, SHARD_OFFSET, Server, ServerConfig,
};
use mio::{Interest, Registry, Token};
use std::io;

/// How many batches of packets are read between two time slices. The limit leaves time for turns
/// during a flood.
const BATCHES_PER_SLICE: usize = 64;

/// Takes clients' bytes straight from their packets.
pub trait Sink {
    /// Starts to load what `offer` will need. The client may no longer exist.
    fn prefetch(&self, owner: ConnId, depth: Depth);

    /// Returns whether it has taken the client's next bytes. If not, they wait to be read, and an event says so.
    fn offer(&mut self, owner: ConnId, bytes: &[u8]) -> bool;
}

pub struct Datagrams {
    pub server: Server,
    socket: UdpSocket,
    batch: Batch,
    watched: bool,
    /// This thread's part of the gauge of connections.
    published: usize,
}

/// Binds a UDP socket for each thread, up to 255 of them, and replaces a port of 0 in `config` with
/// the real one.
pub fn bind(config: &mut Config, connections_max: usize) -> io::Result<Vec<Datagrams>> {
    let Some(address) = &mut config.listen.udp else { return Ok(Vec::new()) };
    let steering = Steering { kind: ROUTED_KIND, offset: SHARD_OFFSET };
    let count = config.threads.min(u8::MAX.into());
    let mut sockets =
        UdpSocket::bind(*address, count, steering, &config.faults).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on UDP {address}: {error}"))
        })?;
    *address = sockets[0].local_addr()?;
    if !config.tuning.xdp_devices.is_empty() {
        UdpSocket::attach_xdp(&mut sockets, steering, &config.tuning.xdp_devices)?;
    }
    let (shards, node) = (sockets.len() as u8, config.membership.me().id.0.into());
    let serve = |(mut socket, shard): (UdpSocket, u8)| {
        socket.set_sender(config.tuning.udp_sender)?;
        let secrets = config.keys.datagram_secrets();
        let server = Server::new(ServerConfig { secrets, node, shard, shards, connections_max })?;
        Ok(Datagrams { server, socket, batch: Batch::default(), watched: false, published: 0 })
    };
    sockets.into_iter().zip(0..).map(serve).collect()
}

impl Datagrams {
    pub fn adopt(&mut self, handle: Handle, owner: ConnId) {
        self.server.set_owner(handle, owner.0 as u32);
    }

    pub fn owner(&self, handle: Handle) -> ConnId {
        ConnId(self.server.owner(handle) as usize)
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

    pub fn socket(&mut self) -> &mut UdpSocket {
        &mut self.socket
    }

    /// Publishes the number of UDP connections. The SDK falls back to TLS silently, so this metric
    /// is how an operator sees that the UDP port is blocked.
    ///
    /// It also adds the pacer's figures to `stats`.
    pub fn publish(&mut self, stats: &mut Stats) {
        let pacing = self.server.pacing();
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
    /// unread.
    pub fn receive(&mut self, now: Time, mut sink: impl Sink) -> bool {
        let Datagrams { socket, server, .. } = self;
        let sink = &mut ByOwner(&mut sink);
        let drain = |receive_batch: &mut dyn FnMut() -> usize| {
            (0..BATCHES_PER_SLICE).all(|_| receive_batch() == UDP_BATCH)
        };
        if socket.has_xdp() {
            drain(&mut || deliver(now, socket.receive_diverted(), server, sink))
                | drain(&mut || receive_and_divert(now, socket, server, sink))
        } else {
            drain(&mut || deliver(now, socket.receive(), server, sink))
        }
    }

    /// Writes to each of these connections, and calls `short` with whatever one has no room for. The last packets wait
    /// for [`send_prompt`](Self::send_prompt).
    pub fn send_each<'a>(
        &mut self,
        now: Time,
        writes: impl Iterator<Item = (Handle, &'a [u8])> + Clone,
        short: impl FnMut(Handle, &'a [u8]),
    ) {
        let Datagrams { server, socket, batch, .. } = self;
        server.send_each(now, writes, batch, |batch| flush_if_full(socket, batch), short);
    }

    /// How many packets wait for [`send_prompt`](Self::send_prompt).
    pub fn unsent(&self) -> u64 {
        self.batch.packets.len() as u64
    }

    /// Sends one packet for each client that has any to be sent.
    pub fn send_prompt(&mut self, now: Time) {
        while self.server.transmit_into(now, false, &mut self.batch) {
            flush_if_full(&mut self.socket, &mut self.batch);
        }
        flush(&mut self.socket, &mut self.batch);
    }

    /// Sends one batch of the remaining packets of clients that have more than one.
    pub fn send_bulk(&mut self, now: Time) {
        while self.batch.packets.len() < UDP_BATCH
            && self.server.transmit_into(now, true, &mut self.batch)
        {}
        flush(&mut self.socket, &mut self.batch);
    }
}

/// Returns how many packets there were.
fn deliver<'a>(
    now: Time,
    batch: impl ExactSizeIterator<Item = (Ends, &'a [u8])> + Clone,
    server: &mut Server,
    sink: &mut ByOwner<impl Sink>,
) -> usize {
    let len = batch.len();
    server.receive_each(now, batch, sink);
    len
}

/// Delivers a batch from the socket, and diverts the addresses from which a client that is being served has sent. So a
/// stranger's packets always pass the firewall, and a flood of them crowds out no player's.
fn receive_and_divert(
    now: Time,
    socket: &mut UdpSocket,
    server: &mut Server,
    sink: &mut ByOwner<impl Sink>,
) -> usize {
    let batch = socket.receive();
    let len = batch.len();
    let clients = Vec::from_iter(batch.filter_map(|packet @ (from, _)| {
        let before = server.packets_of_clients();
        deliver(now, std::iter::once(packet), server, sink);
        (server.packets_of_clients() > before).then_some(from)
    }));
    clients.into_iter().for_each(|client| socket.divert(client));
    len
}

fn flush_if_full(socket: &mut UdpSocket, batch: &mut Batch) {
    if batch.packets.len() >= UDP_BATCH {
        flush(socket, batch);
    }
}

fn flush(socket: &mut UdpSocket, batch: &mut Batch) {
    let refused = socket.send(batch);
    if refused > 0 {
        metrics::counter!("ironfield_edge_datagrams_unsent_total").increment(refused as u64);
    }
}

/// Gives a sink the clients for which the server's owners stand.
struct ByOwner<'a, S>(&'a mut S);

impl<S: Sink> ironfield_transport_udp::Sink for ByOwner<'_, S> {
    fn prefetch(&self, owner: u32, depth: Depth) {
        self.0.prefetch(ConnId(owner as usize), depth);
    }

    fn offer(&mut self, owner: u32, bytes: &[u8]) -> bool {
        self.0.offer(ConnId(owner as usize), bytes)
    }
}
