//! The calling end of one connection.

use crate::Closed;
use crate::channel::{Channel, Side};
use crate::cipher::{Cipher, Initiator};
use crate::wire::{self, Answer, Body, ConnectionId, KeyHint, Opening, PACKET_MAX, Packet, Token};
use ironfield_protocol::{Time, frame};
use std::time::Duration;
use subtle::ConstantTimeEq;

/// An `Init` is under 100 bytes, so it is repeated at a steady pace rather than a slowing one.
const INIT_EVERY: Duration = Duration::from_millis(200);
const HANDSHAKE_MAX: Duration = Duration::from_secs(5);

/// After anything is handed to it, call [`transmit`](Client::transmit) until that returns false,
/// and again at [`deadline`](Client::deadline).
pub struct Client {
    stage: Stage,
    /// Bytes may be written at once. They wait here for the keys.
    early: Vec<u8>,
}

enum Stage {
    Calling(Calling),
    Open(Box<Open>),
    Failed(Closed),
}

struct Calling {
    initiator: Initiator,
    hint: KeyHint,
    opening: Opening,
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
    plain: Vec<u8>,
}

impl Client {
    /// `server_key` is the cluster's public datagram key.
    pub fn new(now: Time, server_key: &[u8; 32]) -> std::io::Result<Client> {
        let (initiator, opening) = Initiator::new(server_key).map_err(std::io::Error::other)?;
        let calling = Calling {
            initiator,
            hint: wire::prefix(server_key),
            opening,
            cookie: [0; 16],
            since: now,
            init_at: now,
            give_up_at: now + HANDSHAKE_MAX,
        };
        Ok(Client { stage: Stage::Calling(calling), early: Vec::new() })
    }

    /// Whether the server has answered and proved itself.
    pub fn is_connected(&self) -> bool {
        matches!(self.stage, Stage::Open(_))
    }

    /// Whether packets are known to get through both ways, if only to a busy server.
    pub fn is_answered(&self) -> bool {
        matches!(&self.stage, Stage::Calling(calling) if calling.cookie != [0; 16])
            || self.is_connected()
    }

    /// Why the connection is over, or `None` while it is open or being made.
    pub fn closed(&self) -> Option<Closed> {
        match &self.stage {
            Stage::Calling(_) => None,
            Stage::Open(open) => open.channel.closed(),
            Stage::Failed(why) => Some(*why),
        }
    }

    /// The smoothed round-trip time, or `None` unless the connection has been made.
    pub fn round_trip(&self) -> Option<Duration> {
        if let Stage::Open(open) = &self.stage { Some(open.channel.round_trip()) } else { None }
    }

    /// Takes as much of `bytes` as there is room for. Arriving packets make more.
    pub fn write(&mut self, bytes: &[u8]) -> usize {
        if let Stage::Open(open) = &mut self.stage {
            return open.channel.write(bytes);
        }
        let taken = bytes.len().min(4 * PACKET_MAX - self.early.len());
        self.early.extend_from_slice(&bytes[..taken]);
        taken
    }

    /// What has arrived in order. The server is held back until it is [`consume`](Self::consume)d.
    pub fn readable(&self) -> &[u8] {
        if let Stage::Open(open) = &self.stage { open.channel.readable() } else { &[] }
    }

    /// Discards the first `len` readable bytes.
    pub fn consume(&mut self, len: usize) {
        if let Stage::Open(open) = &mut self.stage {
            open.channel.consume(len);
        }
    }

    /// Hangs up. The last few hundred bytes go out once more, but nothing waits for them to arrive.
    pub fn abort(&mut self, now: Time) {
        match &mut self.stage {
            Stage::Open(open) => open.channel.abort(now),
            _ => self.stage = Stage::Failed(Closed::Finished),
        }
    }

    /// Tells the server at once that this end has a new socket.
    pub fn moved(&mut self) {
        if let Stage::Open(open) = &mut self.stage {
            open.channel.moved(false);
        }
    }

    /// Anything that is not from the server is ignored.
    pub fn receive(&mut self, now: Time, datagram: &[u8]) {
        match (&mut self.stage, Packet::parse(datagram)) {
            (Stage::Open(open), Some(Packet::Down { number, sealed })) => {
                open.receive(now, number, sealed);
            }
            (Stage::Open(open), Some(Packet::Reset(token))) if token.ct_eq(&open.reset).into() => {
                open.channel.fail(Closed::Reset);
            }
            (Stage::Calling(calling), Some(Packet::Retry { echo, cookie }))
                if calling.opening.starts_with(&echo) && cookie != calling.cookie =>
            {
                (calling.cookie, calling.since, calling.init_at) = (cookie, now, now);
            }
            (Stage::Calling(_), Some(Packet::Accept(answer))) => drop(self.accept(now, answer)),
            _ => {}
        }
    }

    fn accept(&mut self, now: Time, answer: &Answer) -> Option<()> {
        let Stage::Calling(calling) = &mut self.stage else { return None };
        let (id, reset) = calling.initiator.read(answer)?;
        let stage = std::mem::replace(&mut self.stage, Stage::Failed(Closed::Violation));
        let Stage::Calling(calling) = stage else { return None };
        let mut channel = Channel::new(now, Side::Client, (now - calling.since).min(INIT_EVERY));
        channel.write(&std::mem::take(&mut self.early));
        let (cipher, plain) = (calling.initiator.finish()?, Vec::new());
        self.stage =
            Stage::Open(Box::new(Open { id, reset, cipher, channel, challenge: None, plain }));
        Some(())
    }

    /// Appends one packet to `out`, if there is one to send.
    pub fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        match &mut self.stage {
            Stage::Open(open) => open.transmit(now, out),
            Stage::Calling(calling) if now >= calling.give_up_at => {
                self.stage = Stage::Failed(Closed::TimedOut);
                false
            }
            Stage::Calling(Calling { hint, cookie, opening, init_at, .. }) if now >= *init_at => {
                *init_at = now + INIT_EVERY;
                Packet::Init { hint: *hint, cookie: *cookie, opening }.put(out);
                true
            }
            _ => false,
        }
    }

    /// When [`transmit`](Self::transmit) should next be called.
    pub fn deadline(&self) -> Time {
        match &self.stage {
            Stage::Calling(calling) => calling.init_at.min(calling.give_up_at),
            Stage::Open(open) => open.channel.deadline(),
            Stage::Failed(_) => Time::NEVER,
        }
    }
}

impl Open {
    fn receive(&mut self, now: Time, number: u32, sealed: &[u8]) {
        let mut scratch = [0; PACKET_MAX];
        let Some(plain) = self.cipher.open(number, sealed, &mut scratch) else { return };
        match Body::parse(plain) {
            Some((Body::Segment(segment), data)) => {
                self.channel.receive(now, number, &segment, data)
            }
            Some((Body::Challenge(challenge), _)) => {
                self.channel.heard(now, number);
                self.challenge = Some(challenge);
            }
            _ => self.channel.fail(Closed::Violation),
        }
    }

    fn transmit(&mut self, now: Time, out: &mut Vec<u8>) -> bool {
        if let Some(challenge) = self.challenge.take() {
            self.plain.clear();
            frame::put_value(&mut self.plain, &Body::Response(challenge));
        } else if !self.channel.transmit(now, self.cipher.next_number(), &mut self.plain) {
            return false;
        }
        self.cipher.seal(Some(self.id), &self.plain, out)
    }
}
