//! What a client knows of a cluster: whose certificates to believe, and its datagram key.

use super::{KeysError, NODE_NAME, TRUST_FILE, at, read, tls};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{ClientConfig, DigitallySignedStruct, Error, SignatureScheme};
use std::path::Path;
use std::sync::Arc;

pub(super) const DATAGRAM_KEY_TAG: &str = "IRONFIELD DATAGRAM KEY";

#[derive(Clone, Debug)]
pub struct Trust {
    tls: Arc<ClientConfig>,
    datagram_key: Option<[u8; 32]>,
}

impl Trust {
    pub fn load(path: &Path) -> Result<Trust, KeysError> {
        Trust::from_pem(read(path)?.as_bytes()).map_err(|error| at(path)(error.why))
    }

    /// Reads a cluster's `trust.pem`. Any bundle of authorities will do for TLS alone.
    pub fn from_pem(pem: &[u8]) -> Result<Trust, KeysError> {
        let path = Path::new(TRUST_FILE);
        let roots = Arc::new(tls::roots(pem).map_err(at(path))?);
        let verifier = WebPkiServerVerifier::builder_with_provider(roots, tls::PROVIDER.clone());
        let verifier = Arc::new(NodeOrName(verifier.build().map_err(at(path))?));
        let tls = tls::client_builder().dangerous().with_custom_certificate_verifier(verifier);

        let blocks = pem::parse_many(pem).map_err(at(path))?;
        let key = blocks.iter().find(|block| block.tag() == DATAGRAM_KEY_TAG);
        let datagram_key =
            key.map(|key| key.contents().try_into()).transpose().map_err(at(path))?;
        Ok(Trust { tls: Arc::new(tls.with_no_client_auth()), datagram_key })
    }

    pub fn tls(&self) -> Arc<ClientConfig> {
        self.tls.clone()
    }

    /// The public X25519 key to which a datagram handshake is addressed.
    pub fn datagram_key(&self) -> Option<[u8; 32]> {
        self.datagram_key
    }
}

/// The usual checks, except that a node's certificate is good at any address: servers come and go,
/// and nobody should have to certify each one.
#[derive(Debug)]
struct NodeOrName(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for NodeOrName {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer,
        chain: &[CertificateDer],
        dialed: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let node = ServerName::try_from(NODE_NAME).expect("the constant is a valid name");
        let claims_node = verify_server_name(&ParsedCertificate::try_from(leaf)?, &node).is_ok();
        self.0.verify_server_cert(leaf, chain, if claims_node { &node } else { dialed }, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}
