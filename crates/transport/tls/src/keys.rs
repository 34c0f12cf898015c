//! The secrets that a TLS 1.3 handshake ends with, and the keys that follow from them (RFC 8446,
//! sections 7.1 to 7.5).

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::digest::digest;
use ring::hkdf::{self, KeyType, Prk};
use rustls::{CipherSuite, ConnectionTrafficSecrets, KeyLog};
use std::sync::{Arc, OnceLock};

pub const TAG_LEN: usize = aead::MAX_TAG_LEN;

/// rustls accepts only 32 key updates in a row, so no more than these can come before the handover.
const EARLY_UPDATES_MAX: usize = 64;

#[derive(Clone, Copy)]
pub struct Suite {
    aead: &'static aead::Algorithm,
    hkdf: hkdf::Algorithm,
}

impl Suite {
    /// Gives `None` for a suite of TLS 1.2.
    pub fn of(name: CipherSuite) -> Option<Suite> {
        let (aead, hkdf) = match name {
            CipherSuite::TLS13_AES_128_GCM_SHA256 => (&aead::AES_128_GCM, hkdf::HKDF_SHA256),
            CipherSuite::TLS13_AES_256_GCM_SHA384 => (&aead::AES_256_GCM, hkdf::HKDF_SHA384),
            CipherSuite::TLS13_CHACHA20_POLY1305_SHA256 => {
                (&aead::CHACHA20_POLY1305, hkdf::HKDF_SHA256)
            }
            _ => return None,
        };
        Some(Suite { aead, hkdf })
    }
}

/// Keeps one connection's secrets. rustls shows the exporter's only to a key log.
pub struct SecretLog {
    secrets: [OnceLock<Vec<u8>>; 3],
    configured: Arc<dyn KeyLog>,
}

impl SecretLog {
    const LABELS: [&str; 3] =
        ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0", "EXPORTER_SECRET"];

    /// Makes a log that passes everything on to the one that was `configured`.
    pub fn before(configured: &Arc<dyn KeyLog>) -> Arc<SecretLog> {
        Arc::new(SecretLog { secrets: Default::default(), configured: configured.clone() })
    }

    /// The client's secret, the server's and the exporter's.
    pub fn take(&self, suite: Suite) -> Option<[Secret; 3]> {
        let [client, server, exporter] = self
            .secrets
            .each_ref()
            .map(|bytes| Some(Secret { suite, prk: Prk::new_less_safe(suite.hkdf, bytes.get()?) }));
        Some([client?, server?, exporter?])
    }
}

impl KeyLog for SecretLog {
    fn log(&self, label: &str, client_random: &[u8], secret: &[u8]) {
        if let Some(index) = SecretLog::LABELS.iter().position(|&wanted| wanted == label) {
            self.secrets[index].set(secret.to_vec()).ok();
        }
        if self.configured.will_log(label) {
            self.configured.log(label, client_random, secret);
        }
    }

    fn will_log(&self, label: &str) -> bool {
        SecretLog::LABELS.contains(&label) || self.configured.will_log(label)
    }
}

impl std::fmt::Debug for SecretLog {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("SecretLog")
    }
}

pub struct Secret {
    suite: Suite,
    prk: Prk,
}

struct Len(usize);

impl KeyType for Len {
    fn len(&self) -> usize {
        self.0
    }
}

impl Secret {
    /// Moves on to the secret that rustls has come to, and returns a cipher that goes on where its own stopped.
    pub fn catch_up(&mut self, in_use: &(u64, ConnectionTrafficSecrets)) -> Option<Cipher> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Aes256Gcm, Chacha20Poly1305};
        let (sequence, Aes128Gcm { iv, .. } | Aes256Gcm { iv, .. } | Chacha20Poly1305 { iv, .. }) =
            in_use
        else {
            return None;
        };
        let first = self.cipher();
        let later = std::iter::repeat_with(|| self.update()).take(EARLY_UPDATES_MAX);
        let cipher = [first].into_iter().chain(later).find(|cipher| cipher.iv == iv.as_ref())?;
        Some(Cipher { sequence: *sequence, ..cipher })
    }

    /// Moves on to the next secret, and returns its cipher.
    pub fn update(&mut self) -> Cipher {
        *self = self.derive(b"traffic upd", &[]);
        self.cipher()
    }

    /// Gives `None` if the label is too long.
    pub fn export(&self, label: &[u8]) -> Option<[u8; 32]> {
        u8::try_from(LABEL_PREFIX.len() + label.len()).ok()?;
        let nothing = digest(self.suite.hkdf.hmac_algorithm().digest_algorithm(), &[]);
        Some(self.derive(label, nothing.as_ref()).bytes(b"exporter", nothing.as_ref()))
    }

    fn cipher(&self) -> Cipher {
        let key = self.expand(b"key", &[], self.suite.aead, |key| UnboundKey::from(key));
        Cipher { key: LessSafeKey::new(key), iv: self.bytes(b"iv", &[]), sequence: 0 }
    }

    fn derive(&self, label: &[u8], context: &[u8]) -> Secret {
        Secret { prk: self.expand(label, context, self.suite.hkdf, |it| it.into()), ..*self }
    }

    fn bytes<const LEN: usize>(&self, label: &[u8], context: &[u8]) -> [u8; LEN] {
        let mut bytes = [0; LEN];
        self.expand(label, context, Len(LEN), |it| it.fill(&mut bytes).expect("the same length"));
        bytes
    }

    /// `HKDF-Expand-Label`.
    fn expand<L: KeyType, T>(
        &self,
        label: &[u8],
        context: &[u8],
        len: L,
        make: impl FnOnce(hkdf::Okm<L>) -> T,
    ) -> T {
        let lengths = [0, len.len() as u8, (LABEL_PREFIX.len() + label.len()) as u8];
        let info = [&lengths, LABEL_PREFIX, label, &[context.len() as u8], context];
        make(self.prk.expand(&info, len).expect("keys are far shorter than HKDF's limit"))
    }
}

const LABEL_PREFIX: &[u8] = b"tls13 ";

/// Protects the records of one direction.
pub struct Cipher {
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    sequence: u64,
}

impl Cipher {
    /// AES-GCM is safe for twice this many records (RFC 8446, section 5.5).
    const RECORDS_MAX: u64 = 1 << 23;

    pub fn is_worn(&self) -> bool {
        self.sequence >= Cipher::RECORDS_MAX
    }

    /// Encrypts `body`, except for its last [`TAG_LEN`] bytes, which become the tag.
    pub fn seal(&mut self, header: &[u8], body: &mut [u8]) {
        let (nonce, (plain, tag)) = (self.next_nonce(), body.split_at_mut(body.len() - TAG_LEN));
        let made = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), plain);
        tag.copy_from_slice(made.expect("a record is far shorter than the limit").as_ref());
    }

    pub fn open<'a>(&mut self, header: &[u8], body: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let nonce = self.next_nonce();
        self.key.open_in_place(nonce, Aad::from(header), body).ok()
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[4..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(to, from)| *to ^= from);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }
}
