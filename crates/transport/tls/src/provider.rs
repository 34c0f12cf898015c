//! The cryptography: ring's, in our order of preference.
//! With the `aws-lc` feature, X25519 alone is that library's.

// rustls frowns on ring for having no post-quantum key exchange. Nothing that we carry is still
// secret years later, and ring builds anywhere with a C compiler alone.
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
    // A server picks P-384 wherever it is in the list, and that takes milliseconds: too long when
    // thousands reconnect. Every TLS client has one of these two.
    let kx_groups = vec![X25519, kx_group::SECP256R1];
    let mut provider = CryptoProvider { kx_groups, ..default_provider() };
    // As strong as the key exchange, and processors have instructions for its SHA-256.
    provider.cipher_suites.sort_by_key(|suite| *suite != cipher_suite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
});
