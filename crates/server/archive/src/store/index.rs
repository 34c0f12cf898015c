//! The files of the search index. They can be made again, so they are replaced freely.

use super::Store;
use crate::layout::INDEX;
use crate::{Result, checksum, streaming};
use bytes::Bytes;

/// A file that begins otherwise counts as missing, so a new layout needs only a new number here.
const MAGIC: &[u8] = b"IFSEARCH\x01";

impl Store {
    fn index_path(&self, name: &str) -> String {
        format!("{INDEX}/{}/{name}", self.cell)
    }

    /// The contents, or `None` if the file is missing or damaged.
    pub(crate) async fn read_index_file(&self, name: &str) -> Result<Option<Bytes>> {
        let file = self.read_file(self.index_path(name)).await?.unwrap_or_default();
        let open = move || {
            let (covered, checksum) = file.split_last_chunk()?;
            let is_sound = blake3::hash(covered) == blake3::Hash::from(*checksum);
            Some(file.slice_ref(covered.strip_prefix(MAGIC).filter(|_| is_sound)?))
        };
        Ok(crate::blocking(move || Ok(open())).await?)
    }

    pub(crate) async fn write_index_file(&self, name: &str, contents: &[u8]) -> Result<()> {
        let file = streaming::whole(checksum::with_trailer([MAGIC, contents].concat())).await?;
        self.write_file(self.index_path(name), file).await
    }

    /// The numbers of the index's files, whether or not its manifest lists them.
    pub(crate) async fn index_files(&self) -> Result<Vec<u64>> {
        self.numbers_in(self.index_path(""), "").await
    }

    pub(crate) async fn delete_index_file(&self, name: &str) -> Result<()> {
        self.delete(self.index_path(name)).await
    }
}
