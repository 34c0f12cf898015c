//! Lets a TLS session that began at one server be resumed at any other.
//!
//! When a machine dies, all its clients connect to the others at once. Resuming a session spares
//! both ends the certificate's signatures. Each connection still makes a fresh key exchange.
//!
//! TLS resumes a session only under the name that it began with. So this works between edges that
//! are dialled by address or by one name, and any other gets a full handshake.

use super::files::Secret;
use crate::clock;
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use rustls::server::ProducesTickets;

const KEY_CONTEXT: &str = "Ironfield 2027-01 key for resuming TLS sessions";

/// How long a session can be resumed, which is longer than any match.
const LIFETIME_S: u32 = 12 * 3600;

const SALT_BYTES: usize = 24;

/// Encrypts and decrypts session tickets. Its keys are derived from the cluster's ticket keys, and
/// so are rotated with them.
pub(super) struct Resumption(Vec<Secret>);

impl Resumption {
    pub fn new(ticket_keys: &[Secret]) -> Resumption {
        Resumption(ticket_keys.iter().map(|key| blake3::derive_key(KEY_CONTEXT, key)).collect())
    }

    fn encrypt_at(&self, unix_s: u64, session: &[u8]) -> Option<Vec<u8>> {
        let mut salt = [0; SALT_BYTES];
        getrandom::fill(&mut salt).ok()?;
        let mut encrypted = [&(unix_s + u64::from(LIFETIME_S)).to_le_bytes(), session].concat();
        let (key, nonce) = cipher(self.0.first()?, &salt)?;
        key.seal_in_place_append_tag(nonce, Aad::empty(), &mut encrypted).ok()?;
        Some([&salt[..], &encrypted].concat())
    }

    fn open(&self, unix_s: u64, bytes: &[u8]) -> Option<Vec<u8>> {
        let (salt, encrypted) = bytes.split_first_chunk()?;
        self.0.iter().find_map(|secret| {
            let ((key, nonce), mut encrypted) = (cipher(secret, salt)?, encrypted.to_vec());
            let opened = key.open_in_place(nonce, Aad::empty(), &mut encrypted).ok()?;
            let (expires, session) = opened.split_first_chunk()?;
            (unix_s < u64::from_le_bytes(*expires)).then(|| session.to_vec())
        })
    }
}

/// Derives the key and nonce for one session. Every session has a key of its own, so no nonce
/// repeats however long a secret is in use.
fn cipher(secret: &Secret, salt: &[u8; SALT_BYTES]) -> Option<(LessSafeKey, Nonce)> {
    let key = UnboundKey::new(&CHACHA20_POLY1305, blake3::keyed_hash(secret, salt).as_bytes());
    Some((LessSafeKey::new(key.ok()?), Nonce::assume_unique_for_key([0; NONCE_LEN])))
}

impl ProducesTickets for Resumption {
    fn enabled(&self) -> bool {
        true
    }

    fn lifetime(&self) -> u32 {
        LIFETIME_S
    }

    fn encrypt(&self, session: &[u8]) -> Option<Vec<u8>> {
        self.encrypt_at(clock::unix_s(), session)
    }

    fn decrypt(&self, bytes: &[u8]) -> Option<Vec<u8>> {
        self.open(clock::unix_s(), bytes)
    }
}

impl std::fmt::Debug for Resumption {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Resumption")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_session_opens_only_unchanged_in_time_and_while_its_key_is_accepted() {
        let encrypted = Resumption::new(&[[1; 32]]).encrypt(b"session").unwrap();
        let rotated = Resumption::new(&[[2; 32], [1; 32]]);
        assert_eq!(rotated.decrypt(&encrypted).unwrap(), b"session");
        assert_eq!(Resumption::new(&[[2; 32]]).decrypt(&encrypted), None);
        assert_eq!(rotated.open(clock::unix_s() + u64::from(LIFETIME_S), &encrypted), None);
        for at in 0..encrypted.len() {
            let mut forged = encrypted.clone();
            forged[at] ^= 1;
            assert_eq!((rotated.decrypt(&forged), rotated.decrypt(&encrypted[..at])), (None, None));
        }
    }
}
