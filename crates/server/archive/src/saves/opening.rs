//! What a snapshot's file has in front of its block.

use ironfield_core_archive::Name;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{MatchId, frame};
use ironfield_server_storage::Blob;
use std::io::Read;

pub const MAGIC: &[u8] = b"IFSNAPSH\x01";

/// Everything before the block fits in this many bytes.
const OPENING_BYTES_MAX: u64 = 128;

pub fn open(file: &[u8]) -> Option<(MatchId, SnapshotHeader, &[u8])> {
    let mut rest = file.strip_prefix(MAGIC)?;
    let (id, header) = frame::take_value(&mut rest).ok()?;
    Some((id, header, rest))
}

/// The digest of the state in a whole file, if that is the snapshot of this name. It stands for the file's checksum,
/// because two leaders may each have had one state from a seat that packed it in its own way.
pub(crate) fn digest_of_snapshot(name: Name, blob: &Blob) -> Option<blake3::Hash> {
    let mut opening = Vec::new();
    blob.reader().take(OPENING_BYTES_MAX).read_to_end(&mut opening).ok()?;
    let (id, SnapshotHeader { claim, .. }, _) = open(&opening)?;
    (name == Name::of_snapshot(id, claim.turn)).then(|| claim.digest.0.into())
}
