//! The objects that forks need: snapshots, and the notes by which a parent names its forks.
//!
//! ```text
//! "IFSNAPSH" | version: 1 | the match's id | SnapshotHeader | an LZ4 block | BLAKE3 of all that came before
//! ```

use crate::{Archive, Blob, Name, Result, blocking, checksum, streaming};
use anyhow::Context;
use bytes::Bytes;
use ironfield_protocol::api::Relative;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{MatchId, frame};
use std::io::Read;

const MAGIC: &[u8] = b"IFSNAPSH\x01";

/// Everything before the block fits in this many bytes.
const OPENING_BYTES_MAX: u64 = 128;

/// The contents of a snapshot's file.
pub struct SnapshotFile {
    pub id: MatchId,
    pub header: SnapshotHeader,
    pub packed: Bytes,
}

impl SnapshotFile {
    /// Checks and decodes the file of this name.
    pub async fn read(name: Name, blob: Blob) -> Result<SnapshotFile> {
        checksum::verify(name, &blob).await.context("the snapshot is damaged")?;
        let file = streaming::whole(blob).await?;
        let (id, header, rest) =
            open(&file).context("it is no snapshot that this version can read")?;
        let packed = rest.get(..header.packed_len as usize).context("it is cut short")?;
        Ok(SnapshotFile { id, header, packed: file.slice_ref(packed) })
    }

    fn write(&self) -> Blob {
        let mut file = MAGIC.to_vec();
        frame::put_value(&mut file, &(self.id, self.header));
        file.extend_from_slice(&self.packed);
        checksum::with_trailer(file)
    }
}

fn open(file: &[u8]) -> Option<(MatchId, SnapshotHeader, &[u8])> {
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

impl Archive {
    /// Succeeds once the store has the snapshot.
    pub async fn add_snapshot(&self, snapshot: SnapshotFile) -> Result<()> {
        let name = Name::of_snapshot(snapshot.id, snapshot.header.claim.turn);
        self.ingest_one(name, blocking(move || Ok(snapshot.write())).await?).await
    }

    /// The same for the fact that `parent` has this fork.
    pub async fn add_fork(&self, parent: MatchId, fork: Relative) -> Result<()> {
        let name = Name::of_fork(parent, fork);
        let json = serde_json::to_vec(&serde_json::json!({ "name": name }))?;
        self.ingest_one(name, checksum::with_checksum(&json)).await
    }
}
