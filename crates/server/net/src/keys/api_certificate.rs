//! Chooses which certificate the HTTP API shows.
//!
//! An operator's own certificate bears public names, but other nodes, `ironfield admin` and
//! Prometheus reach the API at private addresses that no public authority would certify. So a
//! caller is shown the operator's certificate only if it dialled one of that certificate's names.

use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::net::IpAddr;
use std::sync::Arc;

/// The choice for one connection.
#[derive(Debug)]
pub(super) struct ApiCertificate {
    pub public: Arc<dyn ResolvesServerCert>,
    pub node: Arc<CertifiedKey>,
    /// The connection's local address. A caller that dials an IP address sends no server name.
    pub local: IpAddr,
}

impl ResolvesServerCert for ApiCertificate {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name().and_then(|name| ServerName::try_from(name.to_owned()).ok());
        let dialled = name.unwrap_or_else(|| self.local.to_canonical().into());
        let public = self.public.resolve(hello).filter(|public| bears_name(public, &dialled));
        public.or_else(|| Some(self.node.clone()))
    }
}

fn bears_name(certified: &CertifiedKey, name: &ServerName) -> bool {
    let leaf = certified.end_entity_cert().and_then(ParsedCertificate::try_from);
    leaf.and_then(|leaf| verify_server_name(&leaf, name)).is_ok()
}
