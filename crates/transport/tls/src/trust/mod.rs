//! What a client needs in order to authenticate a cluster: the certificate authorities to trust for
//! TLS, and the cluster's public key for UDP.
//!
//! Games link this through the SDK, so it is kept apart from the code that makes and holds keys.

mod sessions;

use crate::PROVIDER;
use rustls::DistinguishedName;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::time_provider::{DefaultTimeProvider, TimeProvider};
use rustls::{ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme};
use std::io;
use std::path::Path;
use std::sync::{Arc, LazyLock};

/// The name in every node's certificate. No public authority may certify a name in `.invalid`, so
/// only a cluster's own authority can issue it.
pub const NODE_NAME: &str = "node.ironfield.invalid";

/// How the name of a cluster's own certificate authority begins.
pub const AUTHORITY_NAME: &str = "Ironfield authority";

/// The label of the block in `trust.pem` that holds the cluster's public key for UDP.
pub const DATAGRAM_KEY_TAG: &str = "IRONFIELD DATAGRAM KEY";

/// The certificate authorities that a client trusts, and the cluster's public key for UDP. The
/// default is the public authorities that browsers trust, with no UDP key.
#[derive(Clone, Debug)]
pub struct Trust {
    tls: Arc<ClientConfig>,
    /// The authorities that `tls` was made from, if they came from a file.
    roots: Option<Arc<RootCertStore>>,
    datagram_key: Option<[u8; 32]>,
}

impl Trust {
    /// Reads a cluster's `trust.pem` from a file.
    pub fn load(path: &Path) -> io::Result<Trust> {
        let trust = std::fs::read(path).and_then(Trust::from_pem);
        trust.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))
    }

    /// Parses the contents of a cluster's `trust.pem`. For TLS alone, any bundle of certificate
    /// authorities will do.
    pub fn from_pem(pem: impl AsRef<[u8]>) -> io::Result<Trust> {
        Trust::from_pem_with_clock(pem.as_ref(), Arc::new(DefaultTimeProvider))
    }

    /// Like [`Trust::from_pem`], but `clock` decides whether a certificate has expired.
    pub fn from_pem_with_clock(pem: &[u8], clock: Arc<dyn TimeProvider>) -> io::Result<Trust> {
        let (mut roots, mut datagram_key) = (RootCertStore::empty(), None);
        for block in crate::pem_file::blocks(pem).map_err(invalid)? {
            match block.tag() {
                "CERTIFICATE" => roots.add(block.contents().into()).map_err(invalid)?,
                DATAGRAM_KEY_TAG => {
                    datagram_key = Some(block.contents().try_into().map_err(invalid)?);
                }
                _ => {}
            }
        }
        Ok(Trust {
            tls: tls_config(roots.clone(), clock)?,
            roots: Some(roots.into()),
            datagram_key,
        })
    }

    /// The rustls configuration that verifies servers against these authorities.
    pub fn tls(&self) -> Arc<ClientConfig> {
        self.tls.clone()
    }

    /// Returns a copy with a session cache of its own, with which one client can resume its TLS
    /// session at any edge.
    pub fn for_one_client(&self) -> Trust {
        let mut tls = ClientConfig::clone(&self.tls);
        tls.resumption = Resumption::store(Arc::new(sessions::Sessions::default()));
        Trust { tls: Arc::new(tls), ..self.clone() }
    }

    /// Returns a copy that trusts the public authorities as well, unless this was made from a rustls configuration.
    pub fn with_public_authorities(&self) -> Trust {
        let Some(own) = &self.roots else { return self.clone() };
        let roots = own.roots.iter().chain(webpki_roots::TLS_SERVER_ROOTS).cloned().collect();
        tls_config(roots, self.tls.time_provider.clone()).expect("the list is not empty").into()
    }

    /// The public X25519 key to which a datagram handshake is addressed.
    pub fn datagram_key(&self) -> Option<[u8; 32]> {
        self.datagram_key
    }
}

/// Trusts the same public authorities as browsers do.
impl Default for Trust {
    fn default() -> Trust {
        static PUBLIC: LazyLock<Arc<ClientConfig>> = LazyLock::new(|| {
            let roots = webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect();
            tls_config(roots, Arc::new(DefaultTimeProvider)).expect("the list is not empty")
        });
        PUBLIC.clone().into()
    }
}

impl From<Arc<ClientConfig>> for Trust {
    fn from(tls: Arc<ClientConfig>) -> Trust {
        Trust { tls, roots: None, datagram_key: None }
    }
}

fn tls_config(roots: RootCertStore, clock: Arc<dyn TimeProvider>) -> io::Result<Arc<ClientConfig>> {
    let is_a_clusters =
        |name: &DistinguishedName| String::from_utf8_lossy(name.as_ref()).contains(AUTHORITY_NAME);
    let clusters = roots.subjects().into_iter().filter(is_a_clusters).collect();
    let verifier = WebPkiServerVerifier::builder_with_provider(roots.into(), PROVIDER.clone());
    let verifier = Arc::new(NodeOrName { usual: verifier.build().map_err(invalid)?, clusters });
    let builder = ClientConfig::builder_with_details(PROVIDER.clone(), clock)
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions");
    Ok(Arc::new(
        builder.dangerous().with_custom_certificate_verifier(verifier).with_no_client_auth(),
    ))
}

fn invalid(why: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, why.to_string())
}

/// A certificate verifier that makes the usual checks, except that it accepts a node's certificate
/// at any address. Servers come and go, and nobody should have to issue a certificate for each one.
#[derive(Debug)]
struct NodeOrName {
    usual: Arc<WebPkiServerVerifier>,
    /// The trusted authorities that are a cluster's own.
    clusters: Vec<DistinguishedName>,
}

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
        self.usual.verify_server_cert(
            leaf,
            chain,
            if claims_node { &node } else { dialed },
            ocsp,
            now,
        )
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.usual.verify_tls13_signature(message, leaf, signature)
    }

    /// Names those authorities in the handshake (RFC 8446, section 4.2.4), so that a node shows its
    /// own certificate even if it also has a public one.
    fn root_hint_subjects(&self) -> Option<&[DistinguishedName]> {
        (!self.clusters.is_empty()).then_some(&self.clusters)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.usual.supported_verify_schemes()
    }
}
