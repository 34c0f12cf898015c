//! The answering end of every connection on one socket.

mod alarms;
mod callers;
mod incoming;
mod offers;
mod tokens;

use crate::Closed;
use crate::channel::Channel;
use crate::cipher::{self, Cipher, Scratch};
use crate::wire::{self, ConnectionId, KeyHint, PACKET_MAX};
use alarms::Alarms;
use callers::Callers;
use ironfield_protocol::Time;
use offers::Offers;
use rustc_hash::FxHashMap;
use slab::Slab;
use std::collections::VecDeque;
use std::net::SocketAddr;
use tokens::Tokens;

pub use callers::Caller;

/// The keys and limits of a [`Server`].
pub struct ServerConfig {
    /// The private keys that clients may address. There must be one.
    pub secrets: Vec<[u8; 32]>,
    /// Different for each server that has those keys, and the same after a restart.
    pub node: u64,
    /// Servers that share a port are its lanes, from 0. Each must be given the packets that carry
    /// its number: see [`ROUTED_KIND`](crate::ROUTED_KIND).
    pub lane: u8,
    /// How many servers share the port.
    pub lanes: u8,
    /// The most connections that this server holds at once.
    pub connections_max: usize,
}

/// Names a connection from [`Event::Opened`] until it is given to [`Server::close`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Handle(pub usize);

/// Something that has happened to one of a server's connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// Also means `Ready`.
    Opened(Handle),
    /// It has more to read, or room again after a short write, or it has closed.
    Ready(Handle),
}

struct Connection {
    id: ConnectionId,
    /// The only address that is sent data: the last one that proved it can receive.
    address: SocketAddr,
    moves: u64,
    cipher: Cipher,
    channel: Channel,
    announced: bool,
    in_events: bool,
    in_senders: bool,
    wants_room: bool,
    /// The application has closed it, and no longer knows its handle.
    released: bool,
}

/// After anything is handed to it, drain [`next_event`](Server::next_event),
/// [`next_caller`](Server::next_caller) and [`transmit`](Server::transmit).
pub struct Server {
    config: ServerConfig,
    hints: Vec<KeyHint>,
    tokens: Tokens,
    callers: Callers,
    offers: Offers,
    connections: Slab<Connection>,
    /// The keys are ours and random, so a fast hash is safe.
    slots: FxHashMap<ConnectionId, usize>,
    events: VecDeque<usize>,
    /// Connections that may have something to send.
    senders: VecDeque<usize>,
    /// Those that have sent one packet and have more.
    bulk: VecDeque<usize>,
    alarms: Alarms,
    replies: VecDeque<(SocketAddr, Vec<u8>)>,
    opened: Box<Scratch>,
    plain: Vec<u8>,
}

impl Server {
    /// Creates a server that has no connections yet.
    pub fn new(config: ServerConfig) -> std::io::Result<Server> {
        let secret = config.secrets.first().ok_or(std::io::Error::other("no datagram key"))?;
        Ok(Server {
            tokens: Tokens::new(secret, config.node)?,
            hints: hints(&config.secrets),
            config,
            callers: Callers::default(),
            offers: Offers::default(),
            connections: Slab::new(),
            slots: FxHashMap::default(),
            events: VecDeque::new(),
            senders: VecDeque::new(),
            bulk: VecDeque::new(),
            alarms: Alarms::default(),
            replies: VecDeque::new(),
            opened: Box::new([0; PACKET_MAX]),
            plain: Vec::new(),
        })
    }

    /// Open connections have their own keys, and carry on.
    pub fn set_secrets(&mut self, secrets: Vec<[u8; 32]>) {
        (self.hints, self.config.secrets) = (hints(&secrets), secrets);
    }

    /// How many connections the server holds.
    pub fn connections(&self) -> usize {
        self.connections.len()
    }

    fn notify(&mut self, slot: usize) {
        let connection = &mut self.connections[slot];
        if !connection.released && !std::mem::replace(&mut connection.in_events, true) {
            connection.wants_room = false;
            self.events.push_back(slot);
        }
    }

    fn stir(&mut self, slot: usize) {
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

    /// What has arrived in order. The client is held back until it is [`consume`](Self::consume)d.
    pub fn readable(&self, handle: Handle) -> &[u8] {
        self.connections[handle.0].channel.readable()
    }

    /// Discards the first `len` readable bytes of a connection.
    pub fn consume(&mut self, handle: Handle, len: usize) {
        self.connections[handle.0].channel.consume(len);
        self.stir(handle.0);
    }

    /// Takes as much of `bytes` as there is room for. If that is not all, `Ready` will follow.
    pub fn write(&mut self, handle: Handle, bytes: &[u8]) -> usize {
        let connection = &mut self.connections[handle.0];
        let taken = connection.channel.write(bytes);
        connection.wants_room |= taken < bytes.len();
        self.stir(handle.0);
        taken
    }

    /// Why a connection is over, or `None` while it is open.
    pub fn closed(&self, handle: Handle) -> Option<Closed> {
        self.connections[handle.0].channel.closed()
    }

    /// The current address of a connection's client.
    pub fn address(&self, handle: Handle) -> SocketAddr {
        self.connections[handle.0].address
    }

    /// Ends the connection once all that was written has arrived. `Ready` then follows.
    pub fn finish(&mut self, now: Time, handle: Handle) {
        self.connections[handle.0].channel.close(now);
        self.stir(handle.0);
    }

    /// Gives the handle back. What was written is still delivered, for a while.
    pub fn close(&mut self, now: Time, handle: Handle) {
        let connection = &mut self.connections[handle.0];
        (connection.released, connection.in_events) = (true, false);
        self.finish(now, handle);
    }

    /// Appends one packet to `out` and says where it goes, if there is one to send.
    pub fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        if let Some(to) = self.transmit_prompt(now, out) {
            return Some(to);
        }
        loop {
            let slot = self.bulk.pop_front()?;
            if let Some(to) = self.transmit_for(now, slot, out) {
                return Some(to);
            }
        }
    }

    /// The same, but only each connection's first packet: a snapshot holds up nobody's turn.
    pub fn transmit_prompt(&mut self, now: Time, out: &mut Vec<u8>) -> Option<SocketAddr> {
        self.alarms.ring(now, |slot| {
            if !std::mem::replace(&mut self.connections[slot].in_senders, true) {
                self.senders.push_back(slot);
            }
        });
        while let Some(slot) = self.senders.pop_front() {
            if let Some(to) = self.transmit_for(now, slot, out) {
                return Some(to);
            }
        }
        self.offers.expire(now);
        let (to, packet) = self.replies.pop_front()?;
        out.extend_from_slice(&packet);
        Some(to)
    }

    /// Whether some connection has packets left that [`transmit_prompt`](Self::transmit_prompt) held back.
    pub fn has_bulk(&self) -> bool {
        !self.bulk.is_empty()
    }

    fn transmit_for(&mut self, now: Time, slot: usize, out: &mut Vec<u8>) -> Option<SocketAddr> {
        let Connection { channel, cipher, address, .. } = &mut self.connections[slot];
        let sent = channel.transmit(now, cipher.next_number(), &mut self.plain)
            && cipher.seal(None, &self.plain, out);
        let to = sent.then_some(*address);
        if sent && channel.has_more() {
            self.bulk.push_back(slot);
        } else {
            self.rest(slot);
        }
        to
    }

    /// The connection has nothing more to send for now.
    fn rest(&mut self, slot: usize) {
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
        let timer = self.alarms.earliest();
        if self.events.is_empty() { timer.min(self.offers.deadline()) } else { Time::ZERO }
    }
}

fn hints(secrets: &[[u8; 32]]) -> Vec<KeyHint> {
    secrets.iter().map(|secret| wire::prefix(&cipher::public_key(secret))).collect()
}
