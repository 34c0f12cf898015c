//! The names of the files in a keys directory, and how its secrets are read.

use std::path::{Path, PathBuf};

pub const TRUST_FILE: &str = "trust.pem";

pub(super) const CLUSTER_FILE: &str = "cluster.id";

pub(super) const AUTHORITY_FILE: &str = "authority.pem";

pub(super) const AUTHORITY_KEY_FILE: &str = "authority.key";

pub(super) const NODE_FILE: &str = "node.pem";

pub(super) const TICKET_FILE: &str = "ticket.keys";

pub(super) const DATAGRAM_FILE: &str = "datagram.keys";

pub(super) const PUBLIC_FILE: &str = "public.pem";

pub(super) const PUBLIC_KEY_FILE: &str = "public.key";

pub(super) const PUBLIC_AUTHORITY_FILE: &str = "public-authority.pem";

#[derive(Debug, thiserror::Error)]
#[error("{}: {why}", path.display())]
pub struct KeysError {
    path: PathBuf,
    why: String,
}

/// Returns a function for `map_err` that names `path` in the error.
pub(super) fn at<E: ToString>(path: &Path) -> impl Fn(E) -> KeysError {
    move |why| KeysError { path: path.into(), why: why.to_string() }
}

pub(super) fn read(path: &Path) -> Result<String, KeysError> {
    crate::text::read(path).map_err(at(path))
}

pub(super) type Secret = [u8; 32];

/// Ends a file of secrets whose last key is about to be retired.
pub(super) const OLD_LABEL: &str = " old";

pub(super) fn read_secrets(path: &Path) -> Result<Vec<Secret>, KeysError> {
    read_ring(path).map(|ring| ring.keys)
}

/// Reads a file of secrets, and fails if it has none.
pub(super) fn read_ring(path: &Path) -> Result<Ring<Secret>, KeysError> {
    let text = read(path)?;
    let unlabelled = text.trim_end().strip_suffix(OLD_LABEL);
    let parse = |line| {
        let mut secret = [0; 32];
        hex::decode_to_slice(line, &mut secret).map(|()| secret)
    };
    match unlabelled.unwrap_or(&text).split_whitespace().map(parse).collect::<Result<Vec<_>, _>>() {
        Ok(keys) if !keys.is_empty() => Ok(Ring { keys, is_second_old: unlabelled.is_some() }),
        _ => Err(at(path)("expected lines of 64 hexadecimal digits")),
    }
}

/// The accepted keys of one kind, of which the first is in use. There are two during a rotation.
pub(super) struct Ring<K> {
    pub keys: Vec<K>,
    /// Whether the second key is the old one, as it is between `use` and `retire`.
    pub is_second_old: bool,
}
