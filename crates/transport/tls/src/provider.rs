//! Chooses the cryptography for TLS: the `ring` library's algorithms, in our order of preference.
//! With the `aws-lc` feature, the X25519 key exchange comes from that library instead.

// rustls deprecates ring because it has no post-quantum key exchange. We keep it because nothing
// that we carry is still secret years later, and ring needs only a C compiler to build.
#![allow(deprecated)]

use rustls::crypto::CryptoProvider;
#[cfg(feature = "aws-lc")]
use rustls::crypto::aws_lc_rs::kx_group::X25519;
#[cfg(not(feature = "aws-lc"))]
use rustls::crypto::ring::kx_group::X25519;
use rustls::crypto::ring::{cipher_suite, default_provider, kx_group};
use std::sync::{Arc, LazyLock};

/// The cipher suites and key exchanges that every TLS connection uses.
pub static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    // P-384 is left out. A server would pick it wherever it was in the list, and it takes
    // milliseconds, which is too long when thousands of clients reconnect. Every TLS client
    // supports one of these two groups.
    let kx_groups = vec![X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..default_provider() };
    // AES-128 comes first. It is as strong as the key exchange, and its suite uses SHA-256, for
    // which processors have instructions.
    provider.cipher_suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
});
