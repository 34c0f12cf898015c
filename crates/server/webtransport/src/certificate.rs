//! The certificate that QUIC shows. A browser is told its hash over the WebSocket, so no authority signs it and
//! no operator sees it. Browsers take such a certificate only if it is of P-256, and valid for at most 14 days.

use crate::congestion::WithFloor;
use ironfield_transport_tls::PROVIDER;
use quinn::crypto::rustls::QuicServerConfig;
use quinn::{ServerConfig, TransportConfig, VarInt};
use rustls::pki_types::PrivatePkcs8KeyDer;
use std::error::Error;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

const DAY: Duration = Duration::from_secs(24 * 3600);

/// How wrong a browser's clock may be.
const SKEW_MAX: Duration = Duration::from_secs(6 * 24 * 3600);

/// A client says something at least every 5 s, so a session that is silent for this long has lost its path.
const SILENCE_MS_MAX: u32 = 15_000;

/// What a connection may make the server hold: of its request, and of datagrams each way.
const BUFFER_BYTES: u32 = 16 << 10;

#[derive(Clone)]
pub struct Certificate {
    pub sha256: String,
    pub config: ServerConfig,
    made: Duration,
}

impl Certificate {
    /// `now` is the time since 1970.
    pub fn new(now: Duration) -> Result<Certificate, Box<dyn Error + Send + Sync>> {
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut params = rcgen::CertificateParams::new(["webtransport.ironfield.invalid".into()])?;
        params.not_before = (UNIX_EPOCH + now.saturating_sub(SKEW_MAX)).into();
        params.not_after = (UNIX_EPOCH + now + DAY + SKEW_MAX).into();
        let der = params.self_signed(&key)?.der().clone();
        let sha256 = hex::encode(ring::digest::digest(&ring::digest::SHA256, &der));
        let mut tls = rustls::ServerConfig::builder_with_provider(PROVIDER.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_single_cert(vec![der], PrivatePkcs8KeyDer::from(key.serialize_der()).into())?;
        (tls.alpn_protocols, tls.send_tls13_tickets) = (vec![b"h3".to_vec()], 0);
        let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls)?));
        config.incoming_buffer_size(BUFFER_BYTES.into());
        Ok(Certificate { sha256, config, made: now })
    }

    /// The settings of one connection, which drops `held` only once it has closed and drained.
    pub fn config_holding(&self, held: impl Send + Sync + 'static) -> Arc<ServerConfig> {
        let (mut config, mut transport) = (self.config.clone(), transport());
        transport.congestion_controller_factory(Arc::new(WithFloor(held)));
        config.transport_config(Arc::new(transport));
        Arc::new(config)
    }

    /// Whether it is time for another, because a day has passed or the clock has been set back.
    pub fn is_stale(&self, now: Duration) -> bool {
        now.abs_diff(self.made) >= DAY
    }
}

fn transport() -> TransportConfig {
    let mut transport = TransportConfig::default();
    // HTTP/3 needs one stream for the request and three of its own, and a browser may add a made-up one.
    transport
        .max_concurrent_bidi_streams(VarInt::from_u32(1))
        .max_concurrent_uni_streams(VarInt::from_u32(4))
        .receive_window(BUFFER_BYTES.into())
        .datagram_receive_buffer_size(Some(BUFFER_BYTES as usize))
        .datagram_send_buffer_size(BUFFER_BYTES as usize)
        .max_idle_timeout(Some(VarInt::from_u32(SILENCE_MS_MAX).into()))
        // A probe that is too large would count as a loss.
        .mtu_discovery_config(None);
    transport
}

#[test]
fn a_certificate_is_replaced_after_a_day_or_when_the_clock_goes_back() {
    let now = DAY * 20_000;
    let certificate = Certificate::new(now).unwrap();
    assert!(!certificate.is_stale(now + DAY / 2));
    assert!(certificate.is_stale(now + DAY) && certificate.is_stale(now - DAY));
    assert_ne!(Certificate::new(Duration::ZERO).unwrap().sha256, certificate.sha256);
}
