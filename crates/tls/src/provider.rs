//! The cryptography: ring's, in our order of preference, and with a note of where it keeps keys.
//! With the `aws-lc` feature, X25519 alone is that library's.

// rustls frowns on ring for having no post-quantum key exchange. Nothing that we carry is still
// secret years later, and ring builds anywhere with a C compiler alone.
#![allow(deprecated)]

use ironfield_prefetch::Span;
#[cfg(feature = "aws-lc")]
use rustls::crypto::aws_lc_rs::kx_group::X25519;
use rustls::crypto::cipher::{AeadKey, Iv, MessageDecrypter, MessageEncrypter};
use rustls::crypto::cipher::{Tls13AeadAlgorithm, UnsupportedOperationError};
#[cfg(not(feature = "aws-lc"))]
use rustls::crypto::ring::kx_group::X25519;
use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
use rustls::crypto::{CipherSuiteCommon, CryptoProvider};
use rustls::{ConnectionTrafficSecrets, SupportedCipherSuite, Tls13CipherSuite};
use std::cell::Cell;
use std::sync::{Arc, LazyLock};

pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    // A server picks P-384 wherever it is in the list, and that takes milliseconds: too long when
    // thousands reconnect. Every TLS client has one of these two.
    let kx_groups = vec![X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..default_provider() };
    provider.cipher_suites.retain(|suite| suite.suite() != preferred().common.suite);
    provider.cipher_suites.insert(0, SupportedCipherSuite::Tls13(&WATCHED));
    Arc::new(provider)
});

/// As strong as the key exchange, and processors have instructions for its SHA-256.
fn preferred() -> &'static Tls13CipherSuite {
    cipher_suite::TLS13_AES_128_GCM_SHA256.tls13().expect("it is a suite of TLS 1.3")
}

static WATCHED: LazyLock<Tls13CipherSuite> = LazyLock::new(|| Tls13CipherSuite {
    common: CipherSuiteCommon { ..preferred().common },
    aead_alg: &Watched,
    ..*preferred()
});

/// Where a connection's expanded keys lie. rustls hides them, and each is nine lines of memory.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyPlaces {
    pub sealing: Span,
    pub opening: Span,
}

thread_local! {
    static NEWEST: Cell<KeyPlaces> = Cell::default();
}

impl KeyPlaces {
    /// Notes any keys that are made during `work`.
    pub fn watch<T>(&mut self, work: impl FnOnce() -> T) -> T {
        NEWEST.set(*self);
        let outcome = work();
        *self = NEWEST.get();
        outcome
    }
}

struct Watched;

impl Tls13AeadAlgorithm for Watched {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        let encrypter = preferred().aead_alg.encrypter(key, iv);
        NEWEST.set(KeyPlaces { sealing: Span::of(&*encrypter), ..NEWEST.get() });
        encrypter
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        let decrypter = preferred().aead_alg.decrypter(key, iv);
        NEWEST.set(KeyPlaces { opening: Span::of(&*decrypter), ..NEWEST.get() });
        decrypter
    }

    fn key_len(&self) -> usize {
        preferred().aead_alg.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        preferred().aead_alg.extract_keys(key, iv)
    }
}
