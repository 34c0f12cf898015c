//! The objects that forks need: snapshots, and the notes by which a parent names its forks.
//!
//! ```text
//! "IFSNAPSH" | version: 1 | the match's id | SnapshotHeader | an LZ4 block | BLAKE3 of all that came before
//! ```

pub(crate) mod opening;

use crate::checksum;
use crate::envelope;
use crate::streaming;
use anyhow::{Context, Result};
use bytes::Bytes;
use ironfield_core_archive::Name;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::{MatchId, frame};
use ironfield_server_storage::Blob;
use opening::{MAGIC, open};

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

    pub(crate) fn write(&self) -> Blob {
        let mut file = MAGIC.to_vec();
        frame::put_value(&mut file, &(self.id, self.header));
        file.extend_from_slice(&self.packed);
        envelope::with_trailer(file)
    }
}
