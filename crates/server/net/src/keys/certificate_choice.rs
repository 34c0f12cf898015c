//! Chooses which certificate a client is shown, once the operator has installed a public one.
//!
//! A browser needs the public certificate. A game that has shipped with `trust.pem` knows only the
//! cluster's authority, as do other nodes, `ironfield admin` and Prometheus. So a caller is shown
//! the public certificate only if it dialled one of that certificate's names, and did not say that
//! it trusts the cluster's authority. Installing or renewing one then changes nothing for the rest.

use rustls::DistinguishedName;
use rustls::client::verify_server_name;
use rustls::pki_types::ServerName;
use rustls::server::{ClientHello, ParsedCertificate, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use std::net::IpAddr;
use std::sync::Arc;
use x509_parser::extensions::GeneralName;

/// The operator's own certificate.
#[derive(Debug)]
pub(super) struct PublicCertificate {
    certified: Arc<CertifiedKey>,
    /// Whether it bears an IP address, and not only host names.
    bears_an_address: bool,
    /// When it expires, in seconds since 1970.
    pub expires_unix_s: i64,
}

impl PublicCertificate {
    pub fn new(certified: CertifiedKey) -> Result<PublicCertificate, Box<dyn std::error::Error>> {
        let (_, leaf) = x509_parser::parse_x509_certificate(certified.end_entity_cert()?)?;
        let names = leaf.subject_alternative_name()?.map_or(&[][..], |it| &it.value.general_names);
        Ok(PublicCertificate {
            bears_an_address: names.iter().any(|name| matches!(name, GeneralName::IPAddress(_))),
            expires_unix_s: leaf.validity().not_after.timestamp(),
            certified: Arc::new(certified),
        })
    }

    fn bears(&self, name: &ServerName) -> bool {
        let leaf = self.certified.end_entity_cert().and_then(ParsedCertificate::try_from);
        leaf.and_then(|leaf| verify_server_name(&leaf, name)).is_ok()
    }
}

#[derive(Clone, Debug)]
pub(super) struct CertificateChoice {
    pub public: Option<Arc<PublicCertificate>>,
    pub node: Arc<CertifiedKey>,
    /// The names of the cluster's authorities.
    pub authorities: Arc<[DistinguishedName]>,
    /// The address that the caller dialled, if that is known. It is not for players, who may come
    /// through a NAT. A caller that dials an address sends no server name.
    pub dialled_address: Option<IpAddr>,
}

impl CertificateChoice {
    fn wants(&self, public: &PublicCertificate, hello: &ClientHello) -> bool {
        let is_ours = |named: &DistinguishedName| {
            self.authorities.iter().any(|ours| ours.as_ref() == named.as_ref())
        };
        if hello.certificate_authorities().is_some_and(|named| named.iter().any(is_ours)) {
            return false;
        }
        match (hello.server_name(), self.dialled_address) {
            (Some(name), _) => ServerName::try_from(name).is_ok_and(|name| public.bears(&name)),
            (None, Some(address)) => public.bears(&address.to_canonical().into()),
            (None, None) => public.bears_an_address,
        }
    }
}

impl ResolvesServerCert for CertificateChoice {
    fn resolve(&self, hello: ClientHello) -> Option<Arc<CertifiedKey>> {
        let public = self.public.as_ref().filter(|public| self.wants(public, &hello));
        Some(public.map_or(&self.node, |public| &public.certified).clone())
    }
}
