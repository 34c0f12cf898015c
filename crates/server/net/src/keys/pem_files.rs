//! Reads certificates and private keys, and skips no block without a word.

use super::KeysError;
use super::files::{at, read};
use ironfield_transport_tls::pem_file;
use pem::Pem;
use std::path::Path;

/// The labels that a file of certificates or keys may have. OpenSSL puts the last before an EC key.
const LABELS: [&str; 5] =
    [CERTIFICATE, "PRIVATE KEY", "RSA PRIVATE KEY", "EC PRIVATE KEY", "EC PARAMETERS"];
const CERTIFICATE: &str = "CERTIFICATE";

/// The file's certificates, as clean PEM. There is at least one.
pub fn certificates(path: &Path) -> Result<String, KeysError> {
    blocks_of(path, CERTIFICATE)
}

/// The same for its private key.
pub fn private_key(path: &Path) -> Result<String, KeysError> {
    blocks_of(path, "PRIVATE KEY")
}

fn blocks_of(path: &Path, kind: &str) -> Result<String, KeysError> {
    let mut blocks = pem_file::blocks(read(path)?.as_bytes()).map_err(at(path))?;
    // Games' own `trust.pem` may serve as a list of authorities.
    blocks.retain(|it| it.tag() != ironfield_transport_tls::trust::DATAGRAM_KEY_TAG);
    if let Some(label) = blocks.iter().map(Pem::tag).find(|label| !LABELS.contains(label)) {
        return Err(at(path)(format!(
            "it has a `{label}` block; convert that to a plain certificate or key"
        )));
    }
    blocks.retain(|it| it.tag().ends_with(kind));
    if blocks.is_empty() {
        return Err(at(path)(format!("it has no {}", kind.to_lowercase())));
    }
    Ok(blocks.iter().map(|it| block(it.tag(), it.contents())).collect())
}

pub(super) fn block(tag: &str, bytes: &[u8]) -> String {
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    pem::encode_config(&pem::Pem::new(tag, bytes), config)
}
