//! What a server does with a packet, from a stranger's first to a known client's at a new address.

use super::lobby::Call;
use super::{Connection, Server};
use crate::Closed;
use crate::channel::{Channel, Side};
use crate::cipher::{self, Cipher};
use crate::wire::{self, Answer, Body, ConnectionId, KeyHint, Opening, Packet, Token};
use ironfield_protocol::{Time, frame};
use std::net::SocketAddr;

/// Answers to strangers that wait to be sent. Any more are dropped, as the network might have.
const REPLIES_MAX: usize = 4096;

impl Server {
    pub fn receive(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) {
        match Packet::parse(datagram) {
            Some(Packet::Up { id, number, sealed }) => self.sealed(now, from, id, number, sealed),
            Some(Packet::Init { hint, cookie, opening }) if self.hints.contains(&hint) => {
                self.called(now, from, hint, cookie, opening);
            }
            _ => {}
        }
    }

    fn reply(&mut self, to: SocketAddr, packet: Packet) {
        if self.replies.len() < REPLIES_MAX {
            let mut bytes = Vec::new();
            packet.put(&mut bytes);
            self.replies.push_back((to, bytes));
        }
    }

    fn called(
        &mut self,
        now: Time,
        from: SocketAddr,
        hint: KeyHint,
        cookie: Token,
        opening: &Opening,
    ) {
        let caller = (from, *opening);
        if let Some(answer) = self.lobby.known(&caller) {
            return answer.iter().for_each(|answer| self.reply(from, Packet::Accept(answer)));
        }
        let proven = cookie != [0; 16] && self.tokens.is_cookie(now, from, opening, cookie);
        if proven || !self.lobby.wants_proof() {
            self.lobby.enter(Call { caller, hint, proven });
        } else {
            let cookie = self.tokens.cookie(now, from, opening);
            self.reply(from, Packet::Retry { echo: wire::prefix(opening), cookie });
        }
    }

    /// Whether [`greet`](Self::greet) has work to do.
    pub fn has_callers(&self) -> bool {
        self.lobby.has_waiting()
    }

    /// Does one waiting handshake, if there is one. It costs as much as a thousand packets, which
    /// is why the driver chooses when.
    pub fn greet(&mut self, now: Time) -> bool {
        let Some(call) = self.lobby.next() else { return false };
        let outcome = self.handshake(&call);
        if let Some((_, _, answer)) = &outcome {
            self.reply(call.caller.0, Packet::Accept(answer));
        }
        self.lobby.record(now, call, outcome);
        true
    }

    fn handshake(&mut self, call: &Call) -> Option<(ConnectionId, Cipher, Answer)> {
        let secret = &self.config.secrets[self.hints.iter().position(|&hint| hint == call.hint)?];
        let mut id = [self.config.lane; 8];
        getrandom::fill(&mut id[1..]).ok()?;
        if self.slots.contains_key(&id) || self.lobby.offer(id).is_some() {
            return None;
        }
        let (cipher, answer) = cipher::respond(secret, &call.caller.1, id, self.tokens.reset(id))?;
        Some((id, cipher, answer))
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
        } else if let Some(offer) = self.lobby.offer(id) {
            let Some(plain) = offer.cipher.open(number, sealed, &mut self.opened) else { return };
            let len = plain.len();
            let Some(slot) = self.admit(now, id) else { return };
            (slot, len)
        } else {
            // Another lane's connection may well be alive.
            if id[0] == self.config.lane || id[0] >= self.config.lanes {
                self.reply(from, Packet::Reset(self.tokens.reset(id)));
            }
            return;
        };
        self.deliver(now, from, slot, number, len);
    }

    /// The caller has used the keys, so it did receive the answer at the address that it gave.
    fn admit(&mut self, now: Time, id: ConnectionId) -> Option<usize> {
        let offer = self.lobby.take(id)?;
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
