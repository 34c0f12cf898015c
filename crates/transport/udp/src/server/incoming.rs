//! What a server does with an incoming packet. Those for which it has no keys go on to
//! `unauthenticated`.

use super::pacer::Witnesses;
use super::unauthenticated::Wanted;
use super::{Connection, Ends, Server};
use crate::Closed;
use crate::channel::{Channel, Side};
use crate::cipher::Direction;
use crate::loss::Losses;
use crate::wire::{Body, ConnectionId, Form, Packet};
use ironfield_protocol::{Time, frame};
use std::time::Duration;

/// The most handshake responses, resets and challenges that may wait to be sent. Any more are
/// dropped, which is no worse than losing them in the network.
const REPLIES_MAX: usize = 4096;

/// A connection's packets count as live only up to one in this time, which covers an input in each frame, sent twice.
const LIVE_PACKET_EVERY: Duration = Duration::from_millis(4);
/// They may be this far ahead of that rate, since a full thread reads many at once.
const LIVE_BURST: Duration = Duration::from_millis(250);

/// The least time between two challenges to one connection, unless it has answered.
const CHALLENGE_EVERY: Duration = Duration::from_millis(20);

impl Server {
    /// Handles one datagram. Anything that is not a valid packet is ignored.
    pub fn receive(&mut self, now: Time, from: impl Into<Ends>, datagram: &[u8]) {
        self.receive_and_offer(now, from.into(), datagram, |_, _| false);
    }

    /// Like [`receive`](Self::receive). If the packet has the next bytes to be read from a connection, it calls `offer` with
    /// the [`owner`](Self::owner) and those. If that returns true they count as consumed, and cause no event.
    pub fn receive_and_offer(
        &mut self,
        now: Time,
        from: Ends,
        datagram: &[u8],
        offer: impl FnOnce(u32, &[u8]) -> bool,
    ) {
        self.received.all += 1;
        match Packet::parse(datagram) {
            Some(Packet::Up { id, number, ciphertext }) => {
                if let Some((slot, len)) = self.open(now, from, id, number, ciphertext) {
                    self.deliver(now, from, slot, number, len, offer);
                }
            }
            Some(Packet::Init { hint, cookie, request }) if self.hints.contains(&hint) => {
                let has_cookie = cookie != [0; 16];
                let is_verified =
                    has_cookie && self.tokens.is_cookie(now, from.client, request, cookie);
                let wanted = Wanted::Handshake { hint, request: *request, is_verified };
                self.callers.note(now, from, !has_cookie, wanted);
            }
            _ => {}
        }
    }

    pub(super) fn reply(&mut self, to: Ends, packet: Packet) {
        if self.replies.len() < REPLIES_MAX {
            let mut bytes = Vec::new();
            packet.put(&mut bytes);
            self.replies.push_back((to, bytes));
        }
    }

    /// Decrypts a packet into `self.plaintext`, and returns its connection's slot and its length there.
    fn open(
        &mut self,
        now: Time,
        from: Ends,
        id: ConnectionId,
        number: u32,
        ciphertext: &[u8],
    ) -> Option<(usize, usize)> {
        if let Some(&slot) = self.slots.get(&id) {
            let cipher = &mut self.connections[slot].cipher;
            Some((slot, cipher.decrypt(number, ciphertext, &mut self.plaintext)?.len()))
        } else if let Some(pending) = self.half_open.get_mut(id) {
            let len = pending.cipher.decrypt(number, ciphertext, &mut self.plaintext)?.len();
            Some((self.admit(now, id)?, len))
        } else {
            // A connection of another shard may well be alive, so it must not be reset.
            if id[0] == self.config.shard || id[0] >= self.config.shards {
                self.callers.note(now, from, false, Wanted::UnknownConnection(id));
            }
            None
        }
    }

    /// Opens a connection whose client has used its keys. That proves that the client received the
    /// response at the address which it gave.
    fn admit(&mut self, now: Time, id: ConnectionId) -> Option<usize> {
        let pending = self.half_open.take(id)?;
        if self.connections.len() >= self.config.connections_max {
            self.reply(pending.ends, Packet::Reset(self.tokens.reset(id)));
            return None;
        }
        let slot = self.connections.insert(Connection {
            id,
            ends: pending.ends,
            moves: 0,
            cipher: pending.cipher,
            channel: Channel::new(now, Side::Server, now - pending.made),
            witnesses: Witnesses::default(),
            owner: 0,
            announced: false,
            in_events: false,
            in_senders: false,
            wants_room: false,
            released: false,
            is_live: false,
            live_until: now,
            challenge_at: now,
        });
        self.slots.insert(id, slot);
        Some(slot)
    }

    /// Acts on an authenticated packet, whose plaintext is the first `len` bytes of
    /// `self.plaintext`.
    fn deliver(
        &mut self,
        now: Time,
        from: Ends,
        slot: usize,
        number: u32,
        len: usize,
        offer: impl FnOnce(u32, &[u8]) -> bool,
    ) {
        let connection = &mut self.connections[slot];
        let (owner, has_owner) = (connection.owner, connection.announced && !connection.released);
        let offer = |bytes: &[u8]| has_owner && offer(owner, bytes);
        let Connection {
            id,
            ends,
            moves,
            channel,
            cipher,
            witnesses,
            is_live,
            live_until,
            challenge_at,
            ..
        } = connection;
        let unread = channel.readable().len();
        let losses = match Body::parse(&self.plaintext[..len]) {
            Some((Body::Response(response), _)) => {
                if response == self.tokens.challenge(*id, from.client, *moves) {
                    channel.moved(from.client.ip() == ends.client.ip());
                    (*ends, *moves, *challenge_at) = (from, *moves + 1, now);
                }
                channel.note_arrival(now, number)
            }
            Some((body, data)) => channel.receive_and_offer(now, number, &body, data, offer),
            None => {
                channel.fail(Closed::Violation);
                Losses::default()
            }
        };
        if !channel.is_with_a_stranger() {
            self.pacer.note_losses(now, witnesses, losses);
            self.packets_of_clients += 1;
            if *is_live && *live_until <= now + LIVE_BURST {
                *live_until = now.max(*live_until) + LIVE_PACKET_EVERY;
                self.received.live += 1;
            }
        }
        if from != *ends
            && number == cipher.newest()
            && now >= *challenge_at
            && self.replies.len() < REPLIES_MAX
        {
            *challenge_at = now + CHALLENGE_EVERY;
            let (mut plain, mut packet) = (Vec::new(), Vec::new());
            frame::put_value(
                &mut plain,
                &Body::Challenge(self.tokens.challenge(*id, from.client, *moves)),
            );
            if cipher.encrypt(Direction::Down(Form::Full), &plain, &mut packet) {
                self.replies.push_back((from, packet));
            }
        }
        let more = channel.readable().len() > unread || channel.closed().is_some();
        channel.set_supply(now, self.pacer.supply());
        let is_at_rest = channel.comes_to_rest(now, cipher.next_number());
        if is_at_rest {
            self.alarms.set(slot, channel.deadline());
        }
        if more || !connection.announced || connection.wants_room && connection.channel.room() > 0 {
            self.notify(slot);
        }
        if !is_at_rest {
            self.queue_to_send(slot);
        }
    }
}
