//! The transport's cryptography, which is the `NK` handshake of Noise, from the `snow` crate.
//!
//! The client knows the server's public key in advance, and authenticates itself later with its
//! ticket. Both ends contribute fresh keys to every connection before any data is sent. So no nonce
//! is reused after a restart, and replaying a handshake achieves nothing.
//!
//! Lean packets have a tag of 8 bytes, which would make AES-GCM weak. They are sealed with
//! Ascon-AEAD128, whose standard (NIST SP 800-232) allows that length, under a key of their own.

use crate::lean::{self, Lean};
use crate::wire::{
    self, ConnectionId, Form, HandshakeRequest, HandshakeResponse, PACKET_MAX, Packet, Token,
};
use ascon_aead::TruncatedAsconAead128;
use ascon_aead::aead::{AeadInOut, KeyInit, consts::U8};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use snow::resolvers::{DefaultResolver, FallbackResolver, RingResolver};
use snow::{Builder, HandshakeState};

const PATTERN: &str = "Noise_NK_25519_AESGCM_SHA256";
const PROLOGUE: &[u8] = b"ironfield datagram 1";

/// The most packets that one key encrypts, which is 50 days of play. It is the limit for AES-GCM
/// and packets of this size in RFC 9001, appendix B.1.
const PACKETS_MAX: u32 = 1 << 28;

/// A client tries to open this many lean packets that turn out to be forged, and then no more. So
/// the chance that a connection ever accepts a forgery is 2^-57, as RFC 9001 asks in section 6.6.
const FORGERIES_MAX: u8 = 128;

/// The public half of a server's X25519 key.
pub fn public_key(secret: &[u8; 32]) -> [u8; 32] {
    curve25519_dalek::MontgomeryPoint::mul_base_clamped(*secret).to_bytes()
}

fn builder<'a>() -> Result<Builder<'a>, snow::Error> {
    // `ring` provides every primitive except X25519 with a long-lived key.
    let resolver = FallbackResolver::new(Box::new(RingResolver), Box::new(DefaultResolver));
    #[cfg(feature = "aws-lc")]
    let resolver = FallbackResolver::new(Box::new(crate::x25519::Resolver), Box::new(resolver));
    Builder::with_resolver(PATTERN.parse()?, Box::new(resolver)).prologue(PROLOGUE)
}

/// A client's handshake, between sending its request and reading the response.
pub struct Initiator(Box<HandshakeState>);

impl Initiator {
    pub fn new(server_key: &[u8; 32]) -> Result<(Initiator, HandshakeRequest), snow::Error> {
        let mut noise = builder()?.remote_public_key(server_key)?.build_initiator()?;
        let mut request = [0; 128];
        noise.write_message(&[], &mut request)?;
        Ok((Initiator(Box::new(noise)), wire::prefix(&request)))
    }

    /// Reads the server's response, and returns the connection's id and reset token. A forged
    /// response changes nothing, so the real one can still follow.
    pub fn read(&mut self, answer: &HandshakeResponse) -> Option<(ConnectionId, Token)> {
        let mut plain = [0; 128];
        self.0.read_message(answer, &mut plain).ok()?;
        Some((wire::prefix(&plain), wire::prefix(&plain[8..])))
    }

    /// Returns the connection's keys, or `None` if no response has been read.
    pub fn finish(self) -> Option<Cipher> {
        Cipher::new(*self.0)
    }
}

/// Does the server's half of a handshake. Returns `None` if the request was not made for `secret`.
pub fn respond(
    secret: &[u8; 32],
    request: &HandshakeRequest,
    id: ConnectionId,
    reset: Token,
) -> Option<(Cipher, HandshakeResponse)> {
    let mut noise = builder().ok()?.local_private_key(secret).ok()?.build_responder().ok()?;
    let mut answer = [0; 128];
    noise.read_message(request, &mut answer).ok()?;
    noise.write_message(&[&id[..], &reset].concat(), &mut answer).ok()?;
    Some((Cipher::new(noise)?, wire::prefix(&answer)))
}

/// The key for one direction, used as Noise's `AESGCM` cipher says.
///
/// The expanded form is 544 bytes, so it is made again for each packet unless the key is in constant use.
struct Key([u8; 32]);

impl Key {
    fn expand(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.0).expect("the length is right"))
    }

    /// The cipher of lean packets. Its key is the first half of Noise's `REKEY` of this one, which uses a nonce that no packet has.
    fn lean(&self) -> LeanCipher {
        let (mut key, mut nonce) = ([0; 16], [0; 12]);
        nonce[4..].fill(0xff);
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self.expand().seal_in_place_separate_tag(nonce, Aad::empty(), &mut key);
        _ = tag.expect("a key is short");
        LeanCipher::new(&key.into())
    }
}

/// It needs no expanded key, so it takes 16 bytes.
type LeanCipher = TruncatedAsconAead128<U8>;

/// Binds all that a lean packet's header stands for.
fn lean_nonce(number: u32, lean: Lean) -> [u8; 16] {
    let offset = lean.offset.unwrap_or(u64::MAX);
    (u128::from(number) | (lean.kind as u128) << 32 | u128::from(offset) << 64).to_le_bytes()
}

fn nonce(number: u32) -> Nonce {
    let mut bytes = [0; 12];
    bytes[8..].copy_from_slice(&number.to_be_bytes());
    Nonce::assume_unique_for_key(bytes)
}

/// One connection's keys. A packet's number is its nonce, and is accepted once.
pub struct Cipher {
    sending: Key,
    receiving: Key,
    expanded_sending: Option<Box<LessSafeKey>>,
    lean: LeanCipher,
    forgeries: u8,
    sent: u32,
    newest: u32,
    /// The replay window. Bit `n` is set once packet `newest - n` has been accepted.
    accepted: u128,
}

/// Which way a packet goes, with what its header needs.
#[derive(Clone, Copy)]
pub enum Direction {
    Up(ConnectionId),
    Down(Form),
}

/// Room for one packet's plaintext.
pub type Scratch = [u8; PACKET_MAX];

impl Cipher {
    fn new(mut noise: HandshakeState) -> Option<Cipher> {
        let (up, down) =
            noise.is_handshake_finished().then(|| noise.dangerously_get_raw_split())?;
        let (sending, receiving) = if noise.is_initiator() { (up, down) } else { (down, up) };
        let (sending, receiving) = (Key(sending), Key(receiving));
        Some(Cipher {
            sending,
            receiving,
            expanded_sending: None,
            lean: Key(down).lean(),
            forgeries: 0,
            sent: 0,
            newest: 0,
            accepted: 1,
        })
    }

    /// Spends memory on sealing faster.
    pub fn keep_expanded(&mut self) {
        self.expanded_sending.get_or_insert_with(|| Box::new(self.sending.expand()));
    }

    pub fn prefetch_for_sealing(&self) {
        self.expanded_sending.as_deref().into_iter().for_each(ironfield_prefetch::value);
    }

    pub fn next_number(&self) -> u32 {
        self.sent + 1
    }

    /// Encrypts `plain` and appends it to `out` as the next packet. Returns false once the key has
    /// reached its limit, and the connection then times out.
    pub fn encrypt(&mut self, direction: Direction, plain: &[u8], out: &mut Vec<u8>) -> bool {
        self.seal(direction, out, |out| out.extend_from_slice(plain))
    }

    /// The same, for a plaintext that `put` appends to `out`. It is encrypted in place.
    #[inline]
    pub fn seal(
        &mut self,
        direction: Direction,
        out: &mut Vec<u8>,
        put: impl FnOnce(&mut Vec<u8>),
    ) -> bool {
        let (number, ciphertext) = (self.next_number(), &[][..]);
        if number > PACKETS_MAX {
            return false;
        }
        self.sent = number;
        let header = match direction {
            Direction::Up(id) => Packet::Up { id, number, ciphertext },
            Direction::Down(Form::Full) => Packet::Down { number, ciphertext },
            Direction::Down(Form::Short) => {
                Packet::ShortDown { low_bits: number as u8, ciphertext }
            }
            Direction::Down(Form::Lean(lean)) => {
                Packet::Lean { header: lean::Header::new(number, lean), ciphertext }
            }
        };
        header.put(out);
        let start = out.len();
        put(out);
        if let Direction::Down(Form::Lean(lean)) = direction {
            let (nonce, plain) = (lean_nonce(number, lean).into(), &mut out[start..]);
            let tag = self.lean.encrypt_inout_detached(&nonce, &[], plain.into());
            out.extend_from_slice(&tag.expect("a packet is short"));
            return true;
        }
        let key = match &self.expanded_sending {
            Some(key) => &**key,
            None => &self.sending.expand(),
        };
        let tag = key.seal_in_place_separate_tag(nonce(number), Aad::empty(), &mut out[start..]);
        out.extend_from_slice(tag.expect("a packet is short").as_ref());
        true
    }

    /// Decrypts a packet. Returns `None` if it is forged, replayed, or too old to tell from a
    /// replay.
    pub fn decrypt<'a>(
        &mut self,
        number: u32,
        ciphertext: &[u8],
        to: &'a mut Scratch,
    ) -> Option<&'a [u8]> {
        let to = to.get_mut(..ciphertext.len()).filter(|_| !self.may_be_replayed(number))?;
        to.copy_from_slice(ciphertext);
        let plain = self.receiving.expand().open_in_place(nonce(number), Aad::empty(), to).ok()?;
        self.accept(number);
        Some(plain)
    }

    /// The same for a lean packet, at a client.
    pub fn decrypt_lean<'a>(
        &mut self,
        number: u32,
        lean: Lean,
        ciphertext: &[u8],
        to: &'a mut Scratch,
    ) -> Option<&'a [u8]> {
        let (ciphertext, &tag) = ciphertext.split_last_chunk::<{ lean::TAG_LEN }>()?;
        let may_try = !self.may_be_replayed(number) && self.opens_lean();
        let plain = to.get_mut(..ciphertext.len()).filter(|_| may_try)?;
        plain.copy_from_slice(ciphertext);
        let nonce = lean_nonce(number, lean).into();
        let opened = self.lean.decrypt_inout_detached(&nonce, &[], plain.into(), &tag.into());
        self.forgeries += u8::from(opened.is_err());
        opened.ok()?;
        self.accept(number);
        Some(plain)
    }

    /// Whether the limit on forgeries still allows lean packets.
    pub fn opens_lean(&self) -> bool {
        self.forgeries < FORGERIES_MAX
    }

    fn may_be_replayed(&self, number: u32) -> bool {
        let age = self.newest.checked_sub(number);
        age.is_some_and(|age| self.accepted.checked_shr(age).is_none_or(|bits| bits & 1 == 1))
    }

    fn accept(&mut self, number: u32) {
        if let Some(age) = self.newest.checked_sub(number) {
            self.accepted |= 1 << age;
        } else {
            self.accepted = self.accepted.checked_shl(number - self.newest).unwrap_or(0) | 1;
            self.newest = number;
        }
    }

    pub fn newest(&self) -> u32 {
        self.newest
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_are_sealed_exactly_as_noise_seals_them() {
        let (mut client, request) = Initiator::new(&public_key(&[7; 32])).unwrap();
        let (mut server, answer) = respond(&[7; 32], &request, [1; 8], [2; 16]).unwrap();
        client.read(&answer).unwrap();
        let (noise, mut packet) = (client.0.into_stateless_transport_mode().unwrap(), Vec::new());
        let scratch = &mut [0; PACKET_MAX];

        server.encrypt(Direction::Down(Form::Full), b"turn", &mut packet);
        let len = noise.read_message(1, &packet[5..], scratch).unwrap();
        assert_eq!(&scratch[..len], b"turn");

        let mut sealed = [0; 21];
        noise.write_message(0x0102_0304, b"input", &mut sealed).unwrap();
        assert_eq!(server.decrypt(0x0102_0304, &sealed, scratch), Some(&b"input"[..]));
    }

    #[test]
    fn a_lean_packet_is_ascon_under_the_key_that_noise_rekeys_to() {
        use snow::resolvers::CryptoResolver;
        let mut noise = RingResolver.resolve_cipher(&snow::params::CipherChoice::AESGCM).unwrap();
        noise.set(&[7; 32]);
        let mut rekeyed = [0; 48];
        noise.encrypt(u64::MAX, &[], &[0; 32], &mut rekeyed);
        let whole = ascon_aead::AsconAead128::new(&wire::prefix::<16>(&rekeyed).into());
        let (mut ours, mut theirs, nonce) = (*b"turn", *b"turn", [1; 16].into());
        let tag = Key([7; 32]).lean().encrypt_inout_detached(&nonce, &[], ours[..].as_mut().into());
        let whole_tag = whole.encrypt_inout_detached(&nonce, &[], theirs[..].as_mut().into());
        assert_eq!((ours, &tag.unwrap()[..]), (theirs, &whole_tag.unwrap()[..8]));
    }

    #[test]
    fn a_packet_opens_once_in_any_order_and_only_under_its_own_number() {
        let (mut client, request) = Initiator::new(&public_key(&[7; 32])).unwrap();
        assert!(respond(&[9; 32], &request, [1; 8], [2; 16]).is_none());
        let (mut server, answer) = respond(&[7; 32], &request, [1; 8], [2; 16]).unwrap();
        assert_eq!(client.read(&[5; 72]), None);
        assert_eq!(client.read(&answer), Some(([1; 8], [2; 16])));
        let mut client = client.finish().unwrap();
        let packets: Vec<_> = (0..300)
            .map(|_| {
                let mut packet = Vec::new();
                server.encrypt(Direction::Down(Form::Full), b"turn", &mut packet);
                packet.split_off(5)
            })
            .collect();
        let mut opens = |number, packet: usize| {
            client.decrypt(number, &packets[packet - 1], &mut [0; PACKET_MAX]) == Some(b"turn")
        };
        assert!(opens(3, 3) && opens(1, 1) && !opens(3, 3) && !opens(1, 1));
        assert!(!opens(299, 2) && opens(2, 2));
        assert!(opens(300, 300) && opens(173, 173) && !opens(172, 172) && !opens(3, 3));
    }
}
