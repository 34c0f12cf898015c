//! What a server does with a packet, once it has keys for it. `callers` has the packets before that.

use super::callers::Request;
use super::{Connection, Server};
use crate::Closed;
use crate::channel::{Channel, Side};
use crate::wire::{Body, ConnectionId, Packet};
use ironfield_protocol::{Time, frame};
use std::net::SocketAddr;

/// The most handshake answers, resets and challenges that wait to be sent.
/// Any more are dropped, as the network might have.
const REPLIES_MAX: usize = 4096;

impl Server {
    /// Handles one datagram. Anything that is not a valid packet is ignored.
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        match Packet::parse(datagram) {
            Some(Packet::Up { id, number, sealed }) => self.sealed(now, from, id, number, sealed),
            Some(Packet::Init { hint, cookie, opening }) if self.hints.contains(&hint) => {
                let has_cookie = cookie != [0; 16];
                let is_verified = has_cookie && self.tokens.is_cookie(now, from, opening, cookie);
                self.callers
                    .note(from, Request::Handshake { hint, opening: *opening, is_verified });
            }
            _ => {}
        }
    }

    pub(super) fn reply(&mut self, to: SocketAddr, packet: Packet) {
        if self.replies.len() < REPLIES_MAX {
            let mut bytes = Vec::new();
            packet.put(&mut bytes);
            self.replies.push_back((to, bytes));
        }
    }

    fn sealed(
        &mut self,
        now: Time,
        from: SocketAddr,
        id: ConnectionId,
        number: u32,
        sealed: &[u8],
    ) {
        let (slot, len) = if let Some(&slot) = self.slots.get(&id) {
            let cipher = &mut self.connections[slot].cipher;
            let Some(plain) = cipher.open(number, sealed, &mut self.opened) else { return };
            (slot, plain.len())
        } else if let Some(offer) = self.offers.get_mut(id) {
            let Some(plain) = offer.cipher.open(number, sealed, &mut self.opened) else { return };
            let len = plain.len();
            let Some(slot) = self.admit(now, id) else { return };
            (slot, len)
        } else {
            // Another lane's connection may well be alive.
            if id[0] == self.config.lane || id[0] >= self.config.lanes {
                self.callers.note(from, Request::UnknownConnection(id));
            }
            return;
        };
        self.deliver(now, from, slot, number, len);
    }

    /// The caller has used the keys, so it did receive the answer at the address that it gave.
    fn admit(&mut self, now: Time, id: ConnectionId) -> Option<usize> {
        let offer = self.offers.take(id)?;
        if self.connections.len() >= self.config.connections_max {
            self.reply(offer.address, Packet::Reset(self.tokens.reset(id)));
            return None;
        }
        let slot = self.connections.insert(Connection {
            id,
            address: offer.address,
            moves: 0,
            cipher: offer.cipher,
            channel: Channel::new(now, Side::Server, now - offer.made),
            announced: false,
            in_events: false,
            in_senders: false,
            wants_room: false,
            released: false,
        });
        self.slots.insert(id, slot);
        Some(slot)
    }

    /// Acts on an authentic packet, whose `len` bytes are in `self.opened`.
    fn deliver(&mut self, now: Time, from: SocketAddr, slot: usize, number: u32, len: usize) {
        let connection = &mut self.connections[slot];
        let Connection { id, address, moves, channel, cipher, .. } = connection;
        let unread = channel.readable().len();
        match Body::parse(&self.opened[..len]) {
            Some((Body::Segment(segment), data)) => channel.receive(now, number, &segment, data),
            Some((Body::Response(response), _)) => {
                channel.heard(now, number);
                if response == self.tokens.challenge(*id, from, *moves) {
                    channel.moved(from.ip() == address.ip());
                    (*address, *moves) = (from, *moves + 1);
                }
            }
            _ => channel.fail(Closed::Violation),
        }
        if from != *address && number == cipher.newest() && self.replies.len() < REPLIES_MAX {
            let (mut plain, mut packet) = (Vec::new(), Vec::new());
            frame::put_value(
                &mut plain,
                &Body::Challenge(self.tokens.challenge(*id, from, *moves)),
            );
            if cipher.seal(None, &plain, &mut packet) {
                self.replies.push_back((from, packet));
            }
        }
        let more = channel.readable().len() > unread || channel.closed().is_some();
        if more || !connection.announced || connection.wants_room && connection.channel.room() > 0 {
            self.notify(slot);
        }
        self.stir(slot);
    }
}
