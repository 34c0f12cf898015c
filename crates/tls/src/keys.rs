//! What rustls does not tell of a connection's keys: how often they change.

use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{AeadKey, Iv, MessageDecrypter, MessageEncrypter};
use rustls::crypto::cipher::{Tls13AeadAlgorithm, UnsupportedOperationError};
use rustls::{ConnectionTrafficSecrets, SupportedCipherSuite, Tls13CipherSuite};
use std::cell::Cell;

#[derive(Clone, Copy, Default)]
pub struct Keys {
    /// How many the other end has had us make for opening.
    pub count: u64,
}

thread_local! {
    static WATCHED: Cell<Keys> = Cell::default();
}

impl Keys {
    /// Notes any that are made during `work`.
    pub fn watch<T>(&mut self, work: impl FnOnce() -> T) -> T {
        WATCHED.set(*self);
        let outcome = work();
        *self = WATCHED.get();
        outcome
    }
}

/// Has `suite` report its keys. It leaks a little, so is for a provider that is made once.
pub fn watch_suite(suite: &mut SupportedCipherSuite) {
    if let SupportedCipherSuite::Tls13(suite) = suite {
        let common = CipherSuiteCommon { ..suite.common };
        let aead_alg = Box::leak(Box::new(Reporting(suite.aead_alg)));
        *suite = Box::leak(Box::new(Tls13CipherSuite { common, aead_alg, ..**suite }));
    }
}

struct Reporting(&'static dyn Tls13AeadAlgorithm);

impl Tls13AeadAlgorithm for Reporting {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        self.0.encrypter(key, iv)
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        let (decrypter, keys) = (self.0.decrypter(key, iv), WATCHED.get());
        WATCHED.set(Keys { count: keys.count + 1 });
        decrypter
    }

    fn key_len(&self) -> usize {
        self.0.key_len()
    }

    fn extract_keys(
        &self,
        key: AeadKey,
        iv: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        self.0.extract_keys(key, iv)
    }
}
