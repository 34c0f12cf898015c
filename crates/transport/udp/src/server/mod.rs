//! The server's end of every connection on one socket.

mod alarms;
mod batch;
mod bursts;
mod half_open;
mod incoming;
mod outages;
mod pacer;
mod prefetch;
mod shared_loss;
mod table;
mod tokens;
mod unauthenticated;

use crate::Closed;
use crate::channel::Channel;
use crate::cipher::{self, Cipher, Direction, Scratch};
use crate::wire::{self, ConnectionId, KeyHint, PACKET_MAX};
use alarms::Alarms;
use half_open::HalfOpenConnections;
use ironfield_protocol::Time;
use pacer::{Pacer, Witnesses};
use rustc_hash::FxHashMap;
use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;
use table::Table;
use tokens::Tokens;
use unauthenticated::Unauthenticated;

pub use batch::{Batch, Outgoing};
pub use pacer::Pacing;
pub use prefetch::Sink;
pub use unauthenticated::Caller;

/// The longest that a connection waits in the bulk queue before its next packet counts as prompt.
/// It then costs as much as a client that is sent every turn. Its client hears nothing while it
/// waits, and would soon dial again, which would keep a full server full.
const BULK_WAIT_MAX: Duration = Duration::from_millis(100);

/// A write of up to this many packets leaves whole. That covers a turn of a large match.
const BURST_MAX: usize = 4;

/// Under a limit the queue of senders may never empty, so a waiting reply goes after this many of
/// their packets. A flood of handshakes can then take only a small share of the limit.
const PACKETS_PER_REPLY: u32 = 8;

/// Under a limit, only as many of the newest replies are kept as can be sent in this time. A client
/// has asked again by then, and behind a queue of stale replies no handshake would finish in time.
const REPLY_WAIT_MAX: Duration = Duration::from_millis(200);

/// The keys and limits of a [`Server`].
pub struct ServerConfig {
    /// The private keys that clients may address. There must be at least one.
    pub secrets: Vec<[u8; 32]>,
    /// A number that differs between servers with the same keys, and stays the same after a
    /// restart.
    pub node: u64,
    /// This server's number, from 0, among the shards that share one port. Each shard must be given
    /// the packets that carry its number: see [`ROUTED_KIND`](crate::ROUTED_KIND).
    pub shard: u8,
    /// How many servers share the port.
    pub shards: u8,
    /// The most connections that this server holds at once.
    pub connections_max: usize,
}

/// The two ends of a packet's path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Ends {
    /// The client's address and port.
    pub client: SocketAddr,
    /// The address that the client dialled, if the server's socket has several. Answers must leave
    /// from it, since a client or its NAT drops a packet from any other.
    pub server: Option<IpAddr>,
}

impl From<SocketAddr> for Ends {
    fn from(client: SocketAddr) -> Ends {
        Ends { client, server: None }
    }
}

/// Names a connection from [`Event::Opened`] until it is given to [`Server::close`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub usize);

/// Something that has happened to one of a server's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// The connection is new. It may have bytes to read already.
    Opened(Handle),
    /// The connection has more to read, or has room again after a short write, or has closed.
    Ready(Handle),
}

/// Its fields are in this order so that sending touches only those before `id`.
#[repr(C, align(64))]
struct Connection {
    /// The last address at which the client has proved that it receives. Data goes nowhere else.
    ends: Ends,
    owner: u32,
    /// Whether [`Event::Opened`] has been reported.
    announced: bool,
    in_events: bool,
    in_senders: bool,
    wants_room: bool,
    /// The application has closed it, and no longer knows its handle.
    released: bool,
    is_live: bool,
    channel: Channel,
    cipher: Cipher,
    id: ConnectionId,
    /// How often the address has changed. A challenge includes it, so that none can be replayed.
    moves: u64,
    witnesses: Witnesses,
    /// When the packets that have counted as live would all have come, at the highest rate that counts.
    live_until: Time,
    /// No challenge is sent before this.
    challenge_at: Time,
}

/// How many packets there have been, and how many of them were a live match's: see [`Server::set_live`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packets {
    /// All of them.
    pub all: u64,
    /// Those of live matches.
    pub live: u64,
}

/// A connection that has sent one packet and has more to send.
struct Bulk {
    slot: usize,
    prompt_at: Time,
}

/// The server's end of every connection on one socket.
///
/// After giving it a packet or bytes, drain [`next_event`](Server::next_event),
/// [`next_caller`](Server::next_caller) and [`transmit`](Server::transmit).
pub struct Server {
    config: ServerConfig,
    hints: Vec<KeyHint>,
    tokens: Tokens,
    callers: Unauthenticated,
    half_open: HalfOpenConnections,
    connections: Table,
    /// The slot of each connection. The server draws the ids at random, so a fast hash is safe.
    slots: FxHashMap<ConnectionId, usize>,
    events: VecDeque<usize>,
    /// Connections that may have something to send.
    senders: VecDeque<usize>,
    bulk: VecDeque<Bulk>,
    alarms: Alarms,
    /// Packets that belong to no stream: handshake responses, resets and challenges.
    replies: VecDeque<(Ends, Vec<u8>)>,
    packets_since_reply: u32,
    packets_of_clients: u64,
    received: Packets,
    sent: Packets,
    pacer: Pacer,
    plaintext: Box<Scratch>,
}

impl Server {
    /// Creates a server that has no connections yet.
    pub fn new(config: ServerConfig) -> std::io::Result<Server> {
        let secret = config.secrets.first().ok_or(std::io::Error::other("no datagram key"))?;
        Ok(Server {
            tokens: Tokens::new(secret, config.node)?,
            hints: hints(&config.secrets),
            connections: Table::new(config.connections_max),
            config,
            callers: Unauthenticated::default(),
            half_open: HalfOpenConnections::default(),
            slots: FxHashMap::default(),
            events: VecDeque::new(),
            senders: VecDeque::new(),
            bulk: VecDeque::new(),
            alarms: Alarms::default(),
            replies: VecDeque::new(),
            packets_since_reply: 0,
            packets_of_clients: 0,
            received: Packets::default(),
            sent: Packets::default(),
            pacer: Pacer::default(),
            plaintext: Box::new([0; PACKET_MAX]),
        })
    }

    /// Replaces the private keys. Open connections have keys of their own, and carry on.
    pub fn set_secrets(&mut self, secrets: Vec<[u8; 32]>) {
        (self.hints, self.config.secrets) = (hints(&secrets), secrets);
    }

    /// How many of the packets that it has received were from clients that it is serving.
    pub fn packets_of_clients(&self) -> u64 {
        self.packets_of_clients
    }

    /// Says whether a connection's packets are a cost of live matches. At first they are not. Nor are those that its
    /// client sends beyond what any game needs.
    pub fn set_live(&mut self, handle: Handle, is_live: bool) {
        self.connections[handle.0].is_live = is_live;
    }

    /// The packets that it has been given so far, valid or not.
    pub fn received(&self) -> Packets {
        self.received
    }

    /// The packets that it has made so far.
    pub fn sent(&self) -> Packets {
        self.sent
    }

    /// How many connections the server holds.
    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    /// Its limit on packets, and how much it sends.
    pub fn pacing(&self) -> Pacing {
        self.pacer.pacing()
    }

    /// Tells the server that its thread is not keeping up. It then acts as it does when it is short
    /// of packets, but sets no limit.
    pub fn note_short_of_time(&mut self, now: Time) {
        self.pacer.note_shortage(now);
    }

    /// Queues an event for this connection, unless one is queued already.
    fn notify(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        if !connection.released && !std::mem::replace(&mut connection.in_events, true) {
            connection.wants_room = false;
            self.events.push_back(slot);
        }
    }

    /// Queues this connection to be asked for a packet, unless it is queued already.
    fn queue_to_send(&mut self, slot: usize) {
        if !std::mem::replace(&mut self.connections[slot].in_senders, true) {
            self.senders.push_back(slot);
        }
    }

    /// Takes the oldest event that has not been handled.
    pub fn next_event(&mut self) -> Option<Event> {
        loop {
            let slot = self.events.pop_front()?;
            if let Some(connection) = self.connections.get_mut(slot)
                && std::mem::take(&mut connection.in_events)
            {
                let known = std::mem::replace(&mut connection.announced, true);
                return Some(if known { Event::Ready } else { Event::Opened }(Handle(slot)));
            }
        }
    }

    /// The bytes that have arrived in order. They take up the client's window until they are
    /// [`consume`](Self::consume)d.
    pub fn readable(&self, handle: Handle) -> &[u8] {
        self.connections[handle.0].channel.readable()
    }

    /// Discards the first `len` readable bytes of a connection.
    pub fn consume(&mut self, handle: Handle, len: usize) {
        if self.connections[handle.0].channel.consume(len) {
            self.queue_to_send(handle.0);
        }
    }

    /// Queues as much of `bytes` as there is room for, and returns how much that was. If it was not
    /// all, [`Event::Ready`] follows when there is room.
    pub fn write(&mut self, handle: Handle, bytes: &[u8]) -> usize {
        self.queue_to_send(handle.0);
        self.take(handle, bytes)
    }

    /// Like [`write`](Self::write), but adds the packets to `batch` at once, unless the connection has to wait for its
    /// turn to send. It is for connections that are written to all the time, and keeps 544 bytes more for each whose packets are not lean.
    pub fn send(&mut self, now: Time, handle: Handle, bytes: &[u8], batch: &mut Batch) -> usize {
        if self.connections[handle.0].in_senders || self.pacer.pacing().limit.is_some() {
            return self.write(handle, bytes);
        }
        let taken = self.take(handle, bytes);
        if !self.connections[handle.0].channel.is_lean(taken) {
            self.connections[handle.0].cipher.keep_expanded();
        }
        let mut left = if taken <= BURST_MAX * PACKET_MAX { BURST_MAX } else { 1 };
        while let Some(to) = self.seal_next(now, handle.0, &mut batch.bytes) {
            batch.end_packet(to, true);
            left -= 1;
            if !self.connections[handle.0].channel.has_more() {
                break;
            } else if left == 0 {
                self.queue_as_bulk(now, handle.0);
                return taken;
            }
        }
        self.go_idle(handle.0);
        taken
    }

    fn take(&mut self, handle: Handle, bytes: &[u8]) -> usize {
        let connection = &mut self.connections[handle.0];
        let taken = connection.channel.write(bytes);
        connection.wants_room |= taken < bytes.len();
        if taken > 0 {
            self.pacer.note_write();
        }
        if taken > PACKET_MAX {
            connection.witnesses.bursts.note_large_write();
        }
        taken
    }

    /// Keeps the application's own number for a connection.
    pub fn set_owner(&mut self, handle: Handle, owner: u32) {
        self.connections[handle.0].owner = owner;
    }

    /// What [`set_owner`](Self::set_owner) was given, or 0.
    pub fn owner(&self, handle: Handle) -> u32 {
        self.connections[handle.0].owner
    }

    /// Why a connection is over, or `None` while it is open.
    pub fn closed(&self, handle: Handle) -> Option<Closed> {
        self.connections[handle.0].channel.closed()
    }

    /// A connection's round trip, its packets so far in both directions, and how many were lost. The counts wrap around.
    pub fn path(&self, handle: Handle) -> (Duration, u32, u16) {
        let channel = &self.connections[handle.0].channel;
        let (packets, lost) = channel.packets_and_losses();
        (channel.round_trip(), packets, lost)
    }

    /// The current address of a connection's client.
    pub fn address(&self, handle: Handle) -> SocketAddr {
        self.connections[handle.0].ends.client
    }

    /// Notes that a connection's client has been told to go. It counts as a stranger from now on,
    /// though more may still be written to it.
    pub fn dismiss(&mut self, handle: Handle) {
        self.connections[handle.0].channel.dismiss();
    }

    /// Lets a connection's client have enough in flight for an upload, and so make the server hold that much.
    pub fn widen(&mut self, handle: Handle) {
        self.connections[handle.0].channel.widen();
    }

    /// How many bytes a connection holds because they have not been acknowledged.
    pub fn unacknowledged(&self, handle: Handle) -> usize {
        self.connections[handle.0].channel.unacknowledged()
    }

    /// Ends the connection once all that was written has arrived. `Ready` then follows.
    pub fn finish(&mut self, now: Time, handle: Handle) {
        self.connections[handle.0].channel.close(now);
        self.queue_to_send(handle.0);
    }

    /// Gives the handle back. What was written is still delivered, for a while.
    pub fn close(&mut self, now: Time, handle: Handle) {
        let connection = &mut self.connections[handle.0];
        (connection.released, connection.in_events) = (true, false);
        self.finish(now, handle);
    }

    /// Gives the handle back, and frees the connection as soon as what was written has been sent
    /// once. A client that acknowledges nothing cannot make it stay.
    pub fn abort(&mut self, now: Time, handle: Handle) {
        self.connections[handle.0].channel.abort(now);
        self.close(now, handle);
    }

    /// Appends one packet to `out` and returns where it goes, if there is one to send.
    pub fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Ends> {
        if let Some(to) = self.transmit_prompt(now, out) {
            return Some(to);
        }
        loop {
            let Bulk { slot, .. } = self.bulk.pop_front_if(|_| self.pacer.may_send())?;
            if let Some(to) = self.transmit_for(now, slot, out) {
                return Some(to);
            }
        }
    }

    /// Like [`transmit`](Self::transmit), but gives only the first packet of each connection, and
    /// one more for each 100 ms that it waits. So one client's snapshot does not delay another's
    /// turn, and no client is left in silence.
    pub fn transmit_prompt(&mut self, now: Time, out: &mut Vec<u8>) -> Option<Ends> {
        self.alarms.take_due(now, |slot| {
            if !std::mem::replace(&mut self.connections[slot].in_senders, true) {
                self.senders.push_back(slot);
            }
        });
        while let Some(waited) = self.bulk.pop_front_if(|bulk| bulk.prompt_at <= now) {
            self.senders.push_back(waited.slot);
        }
        self.half_open.expire(now);
        self.pacer.advance(now);
        if !self.pacer.may_send() {
            return None;
        }
        if let Some(limit) = self.pacer.pacing().limit {
            let in_time = limit * REPLY_WAIT_MAX.as_secs_f64() / f64::from(PACKETS_PER_REPLY);
            self.replies.drain(..self.replies.len().saturating_sub(in_time as usize));
        }
        let is_reply_due =
            self.packets_since_reply >= PACKETS_PER_REPLY && !self.replies.is_empty();
        while let Some(slot) = self.senders.pop_front_if(|_| !is_reply_due) {
            self.prefetch_senders();
            if let Some(to) = self.transmit_for(now, slot, out) {
                return Some(to);
            }
        }
        let (to, packet) = self.replies.pop_front()?;
        self.packets_since_reply = 0;
        self.sent.all += 1;
        self.pacer.note_sent();
        out.extend_from_slice(&packet);
        Some(to)
    }

    /// Adds the next packet of [`transmit_prompt`](Self::transmit_prompt) to `batch`, or that of [`transmit`](Self::transmit)
    /// if it `may_be_bulk`. Returns whether there was one.
    pub fn transmit_into(&mut self, now: Time, may_be_bulk: bool, batch: &mut Batch) -> bool {
        let transmit = if may_be_bulk { Server::transmit } else { Server::transmit_prompt };
        let Some(to) = transmit(self, now, &mut batch.bytes) else { return false };
        let is_reply = self.packets_since_reply == 0;
        batch.end_packet(to, !is_reply);
        true
    }

    /// Whether some connection has packets left that [`transmit_prompt`](Self::transmit_prompt)
    /// held back, and the limit allows one.
    pub fn has_bulk(&self) -> bool {
        !self.bulk.is_empty() && self.pacer.may_send()
    }

    fn transmit_for(&mut self, now: Time, slot: usize, out: &mut Vec<u8>) -> Option<Ends> {
        let to = self.seal_next(now, slot, out);
        if to.is_some() && self.connections[slot].channel.has_more() {
            self.queue_as_bulk(now, slot);
        } else {
            self.go_idle(slot);
        }
        to
    }

    /// Builds and seals the connection's next packet at the end of `out`, if it has one.
    #[inline]
    fn seal_next(&mut self, now: Time, slot: usize, out: &mut Vec<u8>) -> Option<Ends> {
        let Connection { channel, cipher, ends, is_live, .. } = &mut self.connections[slot];
        channel.set_supply(now, self.pacer.supply());
        let draft = channel.draft(now, cipher.next_number())?;
        if !cipher.seal(Direction::Down(draft.form), out, |out| channel.put(&draft, out)) {
            return None;
        }
        self.packets_since_reply = self.packets_since_reply.saturating_add(1);
        self.sent.all += 1;
        self.sent.live += u64::from(*is_live);
        self.pacer.note_sent();
        Some(*ends)
    }

    fn queue_as_bulk(&mut self, now: Time, slot: usize) {
        self.connections[slot].in_senders = true;
        self.bulk.push_back(Bulk { slot, prompt_at: now + BULK_WAIT_MAX });
    }

    /// Sets the alarm of a connection that has nothing more to send for now, or finishes it if it
    /// has closed.
    fn go_idle(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        connection.in_senders = false;
        self.alarms.set(slot, connection.channel.deadline());
        match (connection.channel.closed(), connection.released) {
            (Some(_), true) => drop(self.slots.remove(&self.connections.remove(slot).id)),
            (Some(_), false) => self.notify(slot),
            _ => {}
        }
    }

    /// When [`transmit`](Self::transmit) is next needed, if it has just returned `None`.
    pub fn deadline(&self) -> Time {
        let is_held_back =
            !(self.senders.is_empty() && self.bulk.is_empty() && self.replies.is_empty());
        let timer = if is_held_back { self.pacer.may_send_at() } else { self.alarms.earliest() };
        if self.events.is_empty() { timer.min(self.half_open.deadline()) } else { Time::ZERO }
    }
}

fn hints(secrets: &[[u8; 32]]) -> Vec<KeyHint> {
    secrets.iter().map(|secret| wire::prefix(&cipher::public_key(secret))).collect()
}
