//! TLS over a stream. Only `read` reads, so no bytes can hide here without an event to tell of them.

use super::stream::{Stream, Tcp};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use std::io::{self, ErrorKind, Read, Write};
use std::sync::{Arc, LazyLock};

/// Whose certificates to believe. The default is the public authorities that browsers believe.
#[derive(Clone, Debug, Default)]
pub struct Trust(Option<Arc<ClientConfig>>);

impl Trust {
    /// Only the authorities in this PEM text, such as a cluster's own.
    pub fn from_pem(pem: impl AsRef<[u8]>) -> io::Result<Trust> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(pem.as_ref()) {
            roots.add(certificate.map_err(io::Error::other)?).map_err(io::Error::other)?;
        }
        if roots.is_empty() {
            return Err(io::Error::new(ErrorKind::InvalidInput, "the PEM text has no certificate"));
        }
        Ok(config(roots).into())
    }

    pub(super) fn config(&self) -> Arc<ClientConfig> {
        static PUBLIC: LazyLock<Arc<ClientConfig>> =
            LazyLock::new(|| config(webpki_roots::TLS_SERVER_ROOTS.iter().cloned().collect()));
        self.0.clone().unwrap_or_else(|| PUBLIC.clone())
    }
}

impl From<Arc<ClientConfig>> for Trust {
    fn from(config: Arc<ClientConfig>) -> Trust {
        Trust(Some(config))
    }
}

#[expect(deprecated, reason = "ring builds with a C compiler alone, on every platform")]
fn config(roots: RootCertStore) -> Arc<ClientConfig> {
    let builder =
        ClientConfig::builder_with_provider(rustls::crypto::ring::default_provider().into())
            .with_safe_default_protocol_versions()
            .expect("ring supports the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth())
}

pub(super) struct Tls {
    tcp: Tcp,
    tls: ClientConnection,
}

impl Tls {
    pub fn new(tcp: Tcp, host: &str, trust: &Trust) -> io::Result<Tls> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        Ok(Tls { tcp, tls: ClientConnection::new(trust.config(), name).map_err(io::Error::other)? })
    }
}

impl Stream for Tls {
    fn wake(&mut self, ending: bool) {
        self.tcp.wake(ending);
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        self.tcp.is_connected()
    }
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if self.tls.read_tls(&mut self.tcp)? == 0 {
                return Ok(0);
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Write for Tls {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match self.tls.writer().write(bytes)? {
            0 => Err(ErrorKind::WouldBlock.into()),
            len => Ok(len),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.tcp)?;
        }
        Ok(())
    }
}
