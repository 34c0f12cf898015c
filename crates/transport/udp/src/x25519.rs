//! Gives `snow` the X25519 of `aws-lc`, which is twice as fast as its own. That matters to a
//! program that makes thousands of handshakes at once.

use crate::wire::prefix;
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::Error;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::CryptoResolver;
use snow::types::{Cipher, Dh, Hash, Random};
use std::cell::RefCell;
use std::sync::Arc;
use subtle::ConstantTimeEq;

/// Resolves X25519 and nothing else.
pub struct Resolver;

impl CryptoResolver for Resolver {
    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        matches!(choice, DHChoice::Curve25519).then(|| Box::new(KeyPair::default()) as _)
    }

    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        None
    }

    fn resolve_hash(&self, _: &HashChoice) -> Option<Box<dyn Hash>> {
        None
    }

    fn resolve_cipher(&self, _: &CipherChoice) -> Option<Box<dyn Cipher>> {
        None
    }
}

#[derive(Clone, Default)]
struct KeyPair {
    secret: [u8; 32],
    public: [u8; 32],
    /// The library's form of `secret`, or `None` until a key has been set.
    parsed: Option<Arc<PrivateKey>>,
}

impl KeyPair {
    fn of(secret: &[u8]) -> KeyPair {
        let parsed = PrivateKey::from_private_key(&X25519, secret).expect("any 32 bytes are a key");
        let public = prefix(parsed.compute_public_key().expect("it has one").as_ref());
        KeyPair { secret: prefix(secret), public, parsed: Some(Arc::new(parsed)) }
    }
}

thread_local! {
    /// The long-lived key that was last set. `snow` sets it for each handshake, and deriving its public half
    /// is a tenth of a server's part.
    static LAST_SET: RefCell<Option<KeyPair>> = const { RefCell::new(None) };
}

impl Dh for KeyPair {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        self.public.len()
    }

    fn priv_len(&self) -> usize {
        self.secret.len()
    }

    fn set(&mut self, secret: &[u8]) {
        LAST_SET.with_borrow_mut(|last| {
            last.take_if(|it| it.secret.ct_ne(secret).into());
            *self = last.get_or_insert_with(|| KeyPair::of(secret)).clone();
        });
    }

    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), Error> {
        let mut secret = [0; 32];
        rng.try_fill_bytes(&mut secret)?;
        *self = KeyPair::of(&secret);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public
    }

    fn privkey(&self) -> &[u8] {
        &self.secret
    }

    fn dh(&self, theirs: &[u8], out: &mut [u8]) -> Result<(), Error> {
        let theirs = UnparsedPublicKey::new(&X25519, theirs.get(..32).ok_or(Error::Dh)?);
        agree(self.parsed.as_ref().ok_or(Error::Dh)?, theirs, Error::Dh, |shared| {
            out[..shared.len()].copy_from_slice(shared);
            Ok(())
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use snow::resolvers::DefaultResolver;

    /// Games are built without this feature, so the two must agree.
    #[test]
    fn it_reaches_the_same_secret_as_snows_own() {
        let mut ours = Resolver.resolve_dh(&DHChoice::Curve25519).unwrap();
        let mut theirs = DefaultResolver.resolve_dh(&DHChoice::Curve25519).unwrap();
        ours.set(&[5; 32]);
        ours.set(&[7; 32]);
        assert_eq!(ours.pubkey(), crate::public_key(&[7; 32]));
        theirs.set(&[9; 32]);
        let (mut our_secret, mut their_secret) = ([0; 32], [1; 32]);
        ours.dh(theirs.pubkey(), &mut our_secret).unwrap();
        theirs.dh(ours.pubkey(), &mut their_secret).unwrap();
        assert_eq!((ours.name(), our_secret), (theirs.name(), their_secret));
    }
}
