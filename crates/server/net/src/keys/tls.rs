//! Turns the keys directory into rustls configurations.

use super::KeysError;
use super::certificate_choice::{CertificateChoice, PublicCertificate};
use super::files::{AUTHORITY_FILE, NODE_FILE, PUBLIC_FILE, PUBLIC_KEY_FILE, Secret, at};
use super::node_certificate::NodeCredentials;
use super::pem_files::{certificates, private_key};
use super::resumption::Resumption;
use crate::clock;
use crate::keys::node_certificate::certificate_time;
use ironfield_transport_tls::PROVIDER;
use ironfield_transport_tls::trust::Trust;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, ConfigBuilder, RootCertStore, ServerConfig, WantsVerifier};
use rustls::{DEFAULT_VERSIONS, SupportedProtocolVersion};
use std::net::IpAddr;
use std::path::Path;
use std::sync::Arc;

pub(super) struct Configs {
    pub public: Arc<ServerConfig>,
    pub resumable: Arc<ServerConfig>,
    pub peer_server: Arc<ServerConfig>,
    pub peer_client: Arc<ClientConfig>,
    /// Like `peer_client`, but it accepts a node's certificate at any address.
    pub api_client: Arc<ClientConfig>,
    pub node: Arc<NodeCredentials>,
    choice: CertificateChoice,
}

impl Configs {
    pub fn read(dir: &Path, ticket_keys: &[Secret]) -> Result<Configs, KeysError> {
        let (authority, node) = (dir.join(AUTHORITY_FILE), dir.join(NODE_FILE));
        let roots = Arc::new(roots(certificates(&authority)?.as_bytes()).map_err(at(&authority))?);
        let nodes_only =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), PROVIDER.clone());
        let nodes_only = nodes_only.build().map_err(at(&authority))?;

        let public = dir.join(PUBLIC_FILE);
        let read_public = || {
            let certified = certified_key(&public, &dir.join(PUBLIC_KEY_FILE))?;
            PublicCertificate::new(certified).map(Arc::new).map_err(at(&public))
        };
        let choice = CertificateChoice {
            public: (public.exists() || dir.join(PUBLIC_KEY_FILE).exists())
                .then(read_public)
                .transpose()?,
            node: Arc::new(certified_key(&node, &node)?),
            authorities: roots.subjects().into(),
            dialled_address: None,
        };
        let node_only = CertificateChoice { public: None, ..choice.clone() };

        let (chain, key) = identity(&node, &node)?;
        let peer_client = client_builder().with_root_certificates(roots);
        let mut peer_client = peer_client.with_client_auth_cert(chain, key).map_err(at(&node))?;
        peer_client.resumption = rustls::client::Resumption::disabled();
        let own_authority = trust(&certificates(&authority)?).map_err(at(&authority))?;
        let mut api_client = ClientConfig::clone(&own_authority.tls());
        api_client.client_auth_cert_resolver = peer_client.client_auth_cert_resolver.clone();
        api_client.resumption = rustls::client::Resumption::disabled();

        let anyone = WebPkiClientVerifier::no_client_auth;
        // A resumed TLS 1.2 session makes no key exchange, so a stolen key would open old traffic.
        let mut resumable = server(&[&TLS13], anyone(), choice.clone());
        resumable.ticketer = Arc::new(Resumption::new(ticket_keys));
        // A client's first try after a failure may go to an edge that has failed too.
        resumable.send_tls13_tickets = 2;
        let mut public = server(DEFAULT_VERSIONS, anyone(), choice.clone());
        let record_bytes_max = Some(ironfield_protocol::limits::PIECE_BYTES_MAX);
        (public.max_fragment_size, resumable.max_fragment_size) =
            (record_bytes_max, record_bytes_max);
        Ok(Configs {
            public: Arc::new(public),
            resumable: Arc::new(resumable),
            node: Arc::new(NodeCredentials::new(choice.node.clone(), nodes_only.clone())),
            peer_server: Arc::new(server(DEFAULT_VERSIONS, nodes_only, node_only)),
            peer_client: Arc::new(peer_client),
            api_client: Arc::new(api_client),
            choice,
        })
    }

    pub fn api(&self, local: IpAddr) -> ServerConfig {
        let mut config = ServerConfig::clone(&self.public);
        let choice = CertificateChoice { dialled_address: Some(local), ..self.choice.clone() };
        config.cert_resolver = Arc::new(choice);
        config
    }

    /// The names of the accepted authorities, and then that of the one that certified this node.
    pub fn authorities(&self) -> Vec<u8> {
        let own = self.choice.node.cert.first().map(|it| x509_parser::parse_x509_certificate(it));
        let issuer = own.and_then(Result::ok).map(|(_, own)| own.tbs_certificate.issuer.as_raw());
        let accepted = self.choice.authorities.iter().map(|name| name.as_ref());
        accepted.chain(issuer).flatten().copied().collect()
    }

    pub fn public_expiry_unix_s(&self) -> Option<i64> {
        self.choice.public.as_ref().map(|public| public.expires_unix_s)
    }
}

fn server(
    versions: &[&'static SupportedProtocolVersion],
    clients: Arc<dyn rustls::server::danger::ClientCertVerifier>,
    certificates: CertificateChoice,
) -> ServerConfig {
    let mut config = ServerConfig::builder_with_details(PROVIDER.clone(), Arc::new(AnchoredClock))
        .with_protocol_versions(versions)
        .expect("ring supports every version")
        .with_client_cert_verifier(clients)
        .with_cert_resolver(Arc::new(certificates));
    // A client that reconnects goes to another server, so there is no use in keeping sessions here.
    config.send_tls13_tickets = 0;
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config
}

pub(super) fn trust(pem: &str) -> std::io::Result<Trust> {
    Trust::from_pem_with_clock(pem.as_bytes(), Arc::new(AnchoredClock))
}

fn client_builder() -> ConfigBuilder<ClientConfig, WantsVerifier> {
    ClientConfig::builder_with_details(PROVIDER.clone(), Arc::new(AnchoredClock))
        .with_safe_default_protocol_versions()
        .expect("ring supports the default versions")
}

fn roots(pem: &[u8]) -> Result<RootCertStore, String> {
    let mut roots = RootCertStore::empty();
    for certificate in CertificateDer::pem_slice_iter(pem) {
        roots.add(certificate.map_err(|e| e.to_string())?).map_err(|e| e.to_string())?;
    }
    Ok(roots)
}

fn certified_key(chain_file: &Path, key_file: &Path) -> Result<CertifiedKey, KeysError> {
    let (chain, key) = identity(chain_file, key_file)?;
    CertifiedKey::from_der(chain, key, &PROVIDER).map_err(|error| match error {
        rustls::Error::InconsistentKeys(_) => at(chain_file)(format!(
            "its first certificate is not that of the key in {}",
            key_file.display()
        )),
        error => at(chain_file)(error),
    })
}

fn identity(
    chain_file: &Path,
    key_file: &Path,
) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), KeysError> {
    let (chain, key) = (certificates(chain_file)?, private_key(key_file)?);
    let chain = CertificateDer::pem_slice_iter(chain.as_bytes()).collect::<Result<_, _>>();
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(at(key_file))?;
    Ok((chain.map_err(at(chain_file))?, key))
}

#[derive(Debug)]
struct AnchoredClock;

impl TimeProvider for AnchoredClock {
    fn current_time(&self) -> Option<UnixTime> {
        Some(certificate_time(clock::unix()))
    }
}
