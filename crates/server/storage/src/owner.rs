//! The file `identity` in a data directory: the cluster, cell and host that it belongs to.
//!
//! It is read before anything is written, so a start on somebody else's directory changes nothing.

use crate::OpenError;
use crate::data_dir::read_if_there;
use ironfield_protocol::Identity;
use std::path::Path;

pub(crate) const NAME: &str = "identity";

/// The content of the file. Its checksum keeps one flipped bit from locking a host out of its own
/// directory.
pub(crate) fn encode(owner: Identity) -> String {
    let Identity { cluster, cell, founding, node } = owner;
    let founding = founding.map_or("none".into(), |founding| founding.to_string());
    let host = node.unwrap_or_default();
    let line = format!("host {host} cell {cell} founding {founding} cluster {cluster}");
    format!("{line} {:08x}\n", crc32fast::hash(line.as_bytes()))
}

fn decode(bytes: &[u8]) -> Option<Identity> {
    let text = str::from_utf8(bytes).ok()?;
    let [_, host, _, cell, _, founding, _, cluster, _] = text.split(' ').collect::<Vec<_>>()[..]
    else {
        return None;
    };
    let (cluster, cell) = (cluster.parse().ok()?, cell.parse().ok()?);
    let owner =
        Identity { cluster, cell, founding: founding.parse().ok(), node: host.parse().ok() };
    (encode(owner) == text).then_some(owner)
}

/// The owner of a directory, or `None` if the directory is new or the file is damaged.
pub fn read_owner(root: &Path) -> Result<Option<Identity>, OpenError> {
    let bytes = read_if_there(&root.join(NAME)).map_err(|why| OpenError::Io(root.into(), why))?;
    Ok(bytes.as_deref().and_then(decode))
}

/// Refuses a directory that belongs to anybody but `opener`. It writes nothing.
///
/// Returns the owner, or `None` if the directory is new or the file is damaged.
pub fn check_owner(root: &Path, opener: Identity) -> Result<Option<Identity>, OpenError> {
    let Some(owner) = read_owner(root)? else { return Ok(None) };
    owner.check(opener).map_err(|mismatch| OpenError::OtherOwner(root.into(), mismatch))?;
    Ok(Some(owner))
}
