//! The certificate with which servers prove themselves to each other, after the handshake.
//!
//! A connection may outlive the authority that vouched for its other end, so that end's certificate
//! is checked again whenever the keys change. An honest node has a newer certificate by then, and
//! shows it on the open connection with a [`Proof`], in the manner of RFC 9261.

use crate::{clock, lock};
use ring::signature::{ECDSA_P256_SHA256_ASN1, UnparsedPublicKey};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A server's certificate, as the other end of a connection was shown it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeCertificate(Vec<u8>);

impl NodeCertificate {
    /// Takes the leaf of a chain. The cluster's authority issues no intermediates.
    pub fn of(chain: &[CertificateDer]) -> NodeCertificate {
        NodeCertificate(chain.first().map(|leaf| leaf.to_vec()).unwrap_or_default())
    }
}

/// A certificate, with a signature by its key that is good for one end of one TLS session.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Proof {
    certificate: NodeCertificate,
    signature: Vec<u8>,
}

impl Proof {
    /// Returns the certificate if its key has signed `binding`. It may be of any authority.
    pub fn open(self, binding: &[u8]) -> Option<NodeCertificate> {
        let (_, parsed) = x509_parser::parse_x509_certificate(&self.certificate.0).ok()?;
        let key = &parsed.public_key().subject_public_key;
        let key = UnparsedPublicKey::new(&ECDSA_P256_SHA256_ASN1, key);
        key.verify(binding, &self.signature).is_ok().then(|| self.certificate.clone())
    }
}

/// This node's certificate and the authorities that it accepts, until the keys next change.
pub(crate) struct NodeCredentials {
    own: Arc<CertifiedKey>,
    verifier: Arc<dyn ClientCertVerifier>,
    /// All nodes share one certificate, so this spares most connections the check.
    last_accepted: Mutex<Option<NodeCertificate>>,
}

impl NodeCredentials {
    pub fn new(own: Arc<CertifiedKey>, verifier: Arc<dyn ClientCertVerifier>) -> NodeCredentials {
        NodeCredentials { own, verifier, last_accepted: Mutex::default() }
    }

    pub fn accept(&self, theirs: &NodeCertificate) -> bool {
        if lock(&self.last_accepted).as_ref() == Some(theirs) {
            return true;
        }
        let now = certificate_time(clock::unix());
        let is_accepted = self.verifier.verify_client_cert(&theirs.0[..].into(), &[], now).is_ok();
        if is_accepted {
            *lock(&self.last_accepted) = Some(theirs.clone());
        }
        is_accepted
    }

    pub fn prove(&self, binding: &[u8]) -> Option<Proof> {
        let signer = self.own.key.choose_scheme(&[SignatureScheme::ECDSA_NISTP256_SHA256])?;
        let signature = signer.sign(binding).ok()?;
        Some(Proof { certificate: NodeCertificate::of(&self.own.cert), signature })
    }
}

/// The time at which certificates are judged, when the clock says `now`. The cluster's own are valid
/// from 1975. A machine with no clock battery starts in 1970, and must connect to learn the time.
pub(super) fn certificate_time(now: Duration) -> UnixTime {
    const YEAR_1976: Duration = Duration::from_secs(6 * 366 * 24 * 3600);
    UnixTime::since_unix_epoch(now.max(YEAR_1976))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_proof_is_good_only_for_its_own_session() {
        let dir = tempfile::tempdir().unwrap();
        let credentials = crate::Keys::generate(dir.path(), &[]).unwrap().node_credentials();
        let open = |binding| credentials.prove(b"this session").unwrap().open(binding);
        assert!(credentials.accept(&open(b"this session").unwrap()));
        assert_eq!(open(b"that session"), None);
    }
}
