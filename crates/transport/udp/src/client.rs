//! The client's end of one connection.

use crate::Closed;
use crate::channel::{Channel, Side};
use crate::cipher::{Cipher, Direction, Initiator};
use crate::lean;
use crate::wire::{
    self, Body, ConnectionId, HandshakeRequest, HandshakeResponse, KeyHint, PACKET_MAX, Packet,
    Token,
};
use ironfield_protocol::{Time, frame};
use std::time::Duration;
use subtle::ConstantTimeEq;

/// How often an unanswered `Init` is repeated at first, when it has probably been lost.
const INIT_EVERY: Duration = Duration::from_millis(200);
/// Later the server is more likely full, so the client waits for half as long again as it has so far, up to this.
const INIT_EVERY_MAX: Duration = Duration::from_secs(1);
const HANDSHAKE_MAX: Duration = Duration::from_secs(5);

/// The client's end of one connection.
///
/// After giving it a packet or bytes, call [`transmit`](Client::transmit) until that returns false.
/// Call it again at [`deadline`](Client::deadline).
pub struct Client {
    state: State,
    /// Bytes that were written before the handshake finished.
    early: Vec<u8>,
}

#[expect(clippy::large_enum_variant, reason = "a box would cost each packet a cache miss")]
enum State {
    Handshaking(Handshaking),
    Open(Open),
    Failed(Closed),
}

struct Handshaking {
    initiator: Initiator,
    hint: KeyHint,
    request: HandshakeRequest,
    cookie: Token,
    /// When the first `Init` with this cookie went out.
    since: Time,
    init_at: Time,
    give_up_at: Time,
}

struct Open {
    id: ConnectionId,
    reset: Token,
    cipher: Cipher,
    channel: Channel,
    challenge: Option<[u8; 8]>,
}

impl Client {
    /// Starts a handshake. `server_key` is the cluster's public datagram key.
    pub fn new(now: Time, server_key: &[u8; 32]) -> std::io::Result<Client> {
        let (initiator, request) = Initiator::new(server_key).map_err(std::io::Error::other)?;
        let handshaking = Handshaking {
            initiator,
            hint: wire::prefix(server_key),
            request,
            cookie: [0; 16],
            since: now,
            init_at: now,
            give_up_at: now + HANDSHAKE_MAX,
        };
        Ok(Client { state: State::Handshaking(handshaking), early: Vec::new() })
    }

    /// Makes an open connection ask for no lean packets, as a client of version 1 does. It is for tests.
    #[doc(hidden)]
    pub fn refuse_lean(&mut self) {
        if let State::Open(open) = &mut self.state {
            open.channel.refuse_lean();
        }
    }

    /// Whether the server has answered and proved itself.
    pub fn is_connected(&self) -> bool {
        matches!(self.state, State::Open(_))
    }

    /// Whether the server has answered at all, if only to ask for a cookie. That shows that UDP
    /// gets through both ways.
    pub fn is_answered(&self) -> bool {
        matches!(&self.state, State::Handshaking(handshaking) if handshaking.cookie != [0; 16])
            || self.is_connected()
    }

    /// Whether the server says that it is congested. What it sends may then be a few periods late,
    /// and asking again or elsewhere would make that worse.
    pub fn is_congested(&self) -> bool {
        matches!(&self.state, State::Open(open) if open.channel.is_congested())
    }

    /// From when the server should be taken not to hear this client, unless an acknowledgement comes
    /// first. It is `NEVER` while nothing waits for one, or if the server has gone silent too.
    pub fn unheard_from(&self) -> Time {
        if let State::Open(open) = &self.state { open.channel.unheard_from() } else { Time::NEVER }
    }

    /// Why the connection is over, or `None` while it is open or being made.
    pub fn closed(&self) -> Option<Closed> {
        match &self.state {
            State::Handshaking(_) => None,
            State::Open(open) => open.channel.closed(),
            State::Failed(why) => Some(*why),
        }
    }

    /// The smoothed round-trip time, or `None` unless the connection has been made.
    pub fn round_trip(&self) -> Option<Duration> {
        if let State::Open(open) = &self.state { Some(open.channel.round_trip()) } else { None }
    }

    /// Queues as much of `bytes` as there is room for, and returns how much that was.
    /// Acknowledgements make more room.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        if let State::Open(open) = &mut self.state {
            return open.channel.write(bytes);
        }
        let taken = bytes.len().min(4 * PACKET_MAX - self.early.len());
        self.early.extend_from_slice(&bytes[..taken]);
        taken
    }

    /// The bytes that have arrived in order. They take up the server's window until they are
    /// [`consume`](Self::consume)d.
    pub fn readable(&self) -> &[u8] {
        if let State::Open(open) = &self.state { open.channel.readable() } else { &[] }
    }

    /// Discards the first `len` readable bytes.
    pub fn consume(&mut self, len: usize) {
        if let State::Open(open) = &mut self.state {
            open.channel.consume(len);
        }
    }

    /// Closes the connection. The last few hundred bytes are sent once more, but nothing waits for
    /// them to arrive.
    pub fn abort(&mut self, now: Time) {
        match &mut self.state {
            State::Open(open) => open.channel.abort(now),
            _ => self.state = State::Failed(Closed::Finished),
        }
    }

    /// Tells the server at once that this end has a new socket.
    pub fn moved(&mut self) {
        if let State::Open(open) = &mut self.state {
            open.channel.moved(false);
        }
    }

    /// Starts to load the buffers that the next packet, in either direction, will touch.
    pub fn prefetch(&self) {
        if let State::Open(open) = &self.state {
            open.channel.prefetch_for_receiving();
            open.channel.prefetch_for_sending();
        }
    }

    /// Handles one datagram. Anything that is not from the server is ignored.
    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        match (&mut self.state, Packet::parse(datagram)) {
            (State::Open(open), Some(Packet::Down { number, ciphertext })) => {
                open.receive(now, number, ciphertext);
            }
            (State::Open(open), Some(Packet::ShortDown { low_bits, ciphertext })) => {
                open.receive(now, wire::expand_number(low_bits, open.cipher.newest()), ciphertext);
            }
            (State::Open(open), Some(Packet::Lean { header, ciphertext })) => {
                open.receive_lean(now, header, ciphertext);
            }
            (State::Open(open), Some(Packet::Reset(token))) if token.ct_eq(&open.reset).into() => {
                open.channel.fail(Closed::Reset);
            }
            (State::Handshaking(handshaking), Some(Packet::Retry { echo, cookie }))
                if handshaking.request.starts_with(&echo) && cookie != handshaking.cookie =>
            {
                // The first cookie costs a round trip, however long that is.
                if handshaking.cookie == [0; 16] {
                    handshaking.give_up_at = now + HANDSHAKE_MAX;
                }
                (handshaking.cookie, handshaking.since, handshaking.init_at) = (cookie, now, now);
            }
            (State::Handshaking(_), Some(Packet::Accept(answer))) => drop(self.accept(now, answer)),
            _ => {}
        }
    }

    fn accept(&mut self, now: Time, answer: &HandshakeResponse) -> Option<()> {
        let State::Handshaking(handshaking) = &mut self.state else { return None };
        let (id, reset) = handshaking.initiator.read(answer)?;
        let state = std::mem::replace(&mut self.state, State::Failed(Closed::Violation));
        let State::Handshaking(handshaking) = state else { return None };
        let mut channel =
            Channel::new(now, Side::Client, (now - handshaking.since).min(INIT_EVERY));
        channel.write(&std::mem::take(&mut self.early));
        let cipher = handshaking.initiator.finish()?;
        self.state = State::Open(Open { id, reset, cipher, channel, challenge: None });
        Some(())
    }

    /// Empties `out`, and puts a packet in it if there is one to send.
    pub fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        out.clear();
        match &mut self.state {
            State::Open(open) => open.transmit(now, out),
            State::Handshaking(handshaking) if now >= handshaking.give_up_at => {
                self.state = State::Failed(Closed::TimedOut);
                false
            }
            State::Handshaking(Handshaking { hint, cookie, request, since, init_at, .. })
                if now >= *init_at =>
            {
                *init_at = now + ((now - *since) / 2).clamp(INIT_EVERY, INIT_EVERY_MAX);
                Packet::Init { hint: *hint, cookie: *cookie, request }.put(out);
                true
            }
            _ => false,
        }
    }

    /// When [`transmit`](Self::transmit) should next be called.
    pub fn deadline(&self) -> Time {
        match &self.state {
            State::Handshaking(handshaking) => handshaking.init_at.min(handshaking.give_up_at),
            State::Open(open) => open.channel.deadline(),
            State::Failed(_) => Time::NEVER,
        }
    }
}

impl Open {
    fn receive(&mut self, now: Time, number: u32, ciphertext: &[u8]) {
        let mut scratch = [0; PACKET_MAX];
        let Some(plain) = self.cipher.decrypt(number, ciphertext, &mut scratch) else { return };
        match Body::parse(plain) {
            Some((Body::Challenge(challenge), _)) => {
                self.channel.note_arrival(now, number);
                self.challenge = Some(challenge);
            }
            Some((body, data)) => self.channel.receive(now, number, &body, data),
            None => self.channel.fail(Closed::Violation),
        }
    }

    fn receive_lean(&mut self, now: Time, header: lean::Header, ciphertext: &[u8]) {
        let mut scratch = [0; PACKET_MAX];
        if let Some((number, lean)) = header.expand(self.cipher.newest(), self.channel.through())
            && let Some(plain) = self.cipher.decrypt_lean(number, lean, ciphertext, &mut scratch)
        {
            self.channel.receive_lean(now, number, lean, plain);
        } else if !self.cipher.opens_lean() {
            self.channel.refuse_lean();
        }
    }

    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        if let Some(challenge) = self.challenge.take() {
            frame::put_value(out, &Body::Response(challenge));
        } else if self.channel.transmit(now, self.cipher.next_number(), out).is_none() {
            return false;
        }
        let plain = &mut [0; PACKET_MAX][..out.len()];
        plain.copy_from_slice(out);
        out.clear();
        self.cipher.encrypt(Direction::Up(self.id), plain, out)
    }
}
