//! All of the cryptography, which is Noise's `NK` handshake as `snow` implements it: the client
//! knows the server's key, and proves itself later with its ticket. Both ends bring fresh keys to
//! every connection and nothing is sent before they have, so no nonce outlives a process and no
//! recorded handshake leads anywhere.

use crate::wire::{self, Answer, ConnectionId, Opening, PACKET_MAX, Packet, TAG_LEN, Token};
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState, StatelessTransportState};

const PATTERN: &str = "Noise_NK_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"ironfield datagram 1";

/// What RFC 9001, appendix B.1, lets one AES-GCM key seal in packets this small: 50 days of play.
const PACKETS_MAX: u32 = 1 << 28;

/// The public half of a server's X25519 key.
pub fn public_key(secret: &[u8; 32]) -> [u8; 32] {
    curve25519_dalek::MontgomeryPoint::mul_base_clamped(*secret).to_bytes()
}

fn builder<'a>() -> Result<Builder<'a>, snow::Error> {
    // ring has everything but X25519 with a key that can be used twice.
    let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
    Builder::with_resolver(PATTERN.parse()?, Box::new(resolver)).prologue(PROLOGUE)
}

/// A client between its opening and the answer.
pub struct Initiator(Box<HandshakeState>);

impl Initiator {
    pub fn new(server_key: &[u8; 32]) -> Result<(Initiator, Opening), snow::Error> {
        let mut noise = builder()?.remote_public_key(server_key)?.build_initiator()?;
        let mut opening = [0; 128];
        noise.write_message(&[], &mut opening)?;
        Ok((Initiator(Box::new(noise)), wire::prefix(&opening)))
    }

    /// A forged answer changes nothing, and the real one can still follow.
    pub fn read(&mut self, answer: &Answer) -> Option<(ConnectionId, Token)> {
        let mut plain = [0; 128];
        self.0.read_message(answer, &mut plain).ok()?;
        Some((wire::prefix(&plain), wire::prefix(&plain[8..])))
    }

    /// `None` unless an answer has been read.
    pub fn finish(self) -> Option<Cipher> {
        Cipher::new(*self.0)
    }
}

pub fn respond(
    secret: &[u8; 32],
    opening: &Opening,
    id: ConnectionId,
    reset: Token,
) -> Option<(Cipher, Answer)> {
    let mut noise = builder().ok()?.local_private_key(secret).ok()?.build_responder().ok()?;
    let mut answer = [0; 128];
    noise.read_message(opening, &mut answer).ok()?;
    noise.write_message(&[&id[..], &reset].concat(), &mut answer).ok()?;
    Some((Cipher::new(noise)?, wire::prefix(&answer)))
}

/// One connection's keys. A packet's number is its nonce, and is accepted once.
pub struct Cipher {
    noise: StatelessTransportState,
    sealed: u32,
    newest: u32,
    /// Bit `n` is set once packet `newest - n` has been opened.
    opened: u128,
}

/// Room for one packet's plaintext.
pub type Scratch = [u8; PACKET_MAX];

impl Cipher {
    fn new(noise: HandshakeState) -> Option<Cipher> {
        let noise = noise.into_stateless_transport_mode().ok()?;
        Some(Cipher { noise, sealed: 0, newest: 0, opened: 1 })
    }

    pub fn next_number(&self) -> u32 {
        self.sealed + 1
    }

    /// Appends `plain` as the next packet: `Up` if there is an `id`, or else `Down`. Once the keys
    /// are worn out it refuses, and the connection times out like any other.
    pub fn seal(&mut self, id: Option<ConnectionId>, plain: &[u8], out: &mut Vec<u8>) -> bool {
        let (number, sealed) = (self.next_number(), &[][..]);
        if number > PACKETS_MAX {
            return false;
        }
        self.sealed = number;
        id.map_or(Packet::Down { number, sealed }, |id| Packet::Up { id, number, sealed }).put(out);
        let start = out.len();
        out.resize(start + plain.len() + TAG_LEN, 0);
        let written = self.noise.write_message(number.into(), plain, &mut out[start..]);
        written.expect("there is room for the message and its tag");
        true
    }

    /// `None` for a forgery, a replay, or a packet too old to tell from one.
    pub fn open<'a>(
        &mut self,
        number: u32,
        sealed: &[u8],
        to: &'a mut Scratch,
    ) -> Option<&'a [u8]> {
        let age = self.newest.checked_sub(number);
        if age.is_some_and(|age| self.opened.checked_shr(age).is_none_or(|bits| bits & 1 == 1)) {
            return None;
        }
        let len = self.noise.read_message(number.into(), sealed, to).ok()?;
        if let Some(age) = age {
            self.opened |= 1 << age;
        } else {
            self.opened = self.opened.checked_shl(number - self.newest).unwrap_or(0) | 1;
            self.newest = number;
        }
        Some(&to[..len])
    }

    pub fn newest(&self) -> u32 {
        self.newest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_opens_once_in_any_order_and_only_under_its_own_number() {
        let (mut client, opening) = Initiator::new(&public_key(&[7; 32])).unwrap();
        assert!(respond(&[9; 32], &opening, [1; 8], [2; 16]).is_none());
        let (mut server, answer) = respond(&[7; 32], &opening, [1; 8], [2; 16]).unwrap();
        assert_eq!(client.read(&[5; 72]), None);
        assert_eq!(client.read(&answer), Some(([1; 8], [2; 16])));
        let mut client = client.finish().unwrap();
        let packets: Vec<_> = (0..300)
            .map(|_| {
                let mut packet = Vec::new();
                server.seal(None, b"turn", &mut packet);
                packet.split_off(5)
            })
            .collect();
        let mut opens = |number, packet: usize| {
            client.open(number, &packets[packet - 1], &mut [0; PACKET_MAX]) == Some(b"turn")
        };
        assert!(opens(3, 3) && opens(1, 1) && !opens(3, 3) && !opens(1, 1));
        assert!(!opens(299, 2) && opens(2, 2));
        assert!(opens(300, 300) && opens(173, 173) && !opens(172, 172) && !opens(3, 3));
    }
}
