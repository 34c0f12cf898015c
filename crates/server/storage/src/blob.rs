//! Bytes that may be too many to hold in memory, such as a replay on its way somewhere.

use bytes::Bytes;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Immutable bytes, in memory or in an open file. Clones share them.
#[derive(Clone, Debug)]
pub enum Blob {
    Memory(Bytes),
    File { file: Arc<File>, len: u64 },
}

impl Blob {
    /// The most bytes that a [`BlobWriter`] holds in memory.
    pub const MEMORY_BYTES_MAX: usize = 1 << 20;

    /// Wraps an open file. Its name may be replaced or deleted afterwards, but the file must not be
    /// written to.
    pub fn of_file(file: File) -> io::Result<Blob> {
        Ok(Blob::File { len: file.metadata()?.len(), file: Arc::new(file) })
    }

    pub fn size(&self) -> u64 {
        match self {
            Blob::Memory(bytes) => bytes.len() as u64,
            Blob::File { len, .. } => *len,
        }
    }

    /// Returns a reader that starts at the beginning, independently of other readers. Reading may
    /// block.
    pub fn reader(&self) -> BlobReader {
        BlobReader { blob: self.clone(), offset: 0 }
    }
}

/// Reads a [`Blob`] from its beginning.
pub struct BlobReader {
    blob: Blob,
    offset: u64,
}

impl Read for BlobReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = match &self.blob {
            Blob::Memory(bytes) => (&bytes[self.offset as usize..]).read(buffer)?,
            Blob::File { file, .. } => file.read_at(buffer, self.offset)?,
        };
        self.offset += count as u64;
        Ok(count)
    }
}

/// Makes a [`Blob`]. A large one goes to a file that has no name, so a crash leaves nothing behind.
pub struct BlobWriter {
    folder: PathBuf,
    buffer: Vec<u8>,
    file: Option<File>,
}

impl BlobWriter {
    /// Makes a writer whose file, if it needs one, is in `folder`.
    pub fn new(folder: &Path) -> BlobWriter {
        BlobWriter { folder: folder.into(), buffer: Vec::new(), file: None }
    }

    /// Whether writing `count` more bytes would go to the disk, and so might block.
    pub fn would_spill(&self, count: usize) -> bool {
        self.buffer.len() + count > Blob::MEMORY_BYTES_MAX
    }

    pub fn finish(self) -> io::Result<Blob> {
        let Some(mut file) = self.file else { return Ok(Blob::Memory(self.buffer.into())) };
        file.write_all(&self.buffer)?;
        Blob::of_file(file)
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.would_spill(bytes.len()) {
            let file = match &mut self.file {
                Some(file) => file,
                none => none.insert(tempfile::tempfile_in(&self.folder)?),
            };
            file.write_all(&self.buffer)?;
            file.write_all(bytes)?;
            self.buffer.clear();
        } else {
            self.buffer.extend_from_slice(bytes);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_large_blob_goes_to_disk_and_both_read_back() {
        let folder = tempfile::tempdir().unwrap();
        for len in [0, Blob::MEMORY_BYTES_MAX, 3 * Blob::MEMORY_BYTES_MAX + 5] {
            let bytes: Vec<u8> = (0..len).map(|at| (at % 251) as u8).collect();
            let mut writer = BlobWriter::new(folder.path());
            bytes.chunks(70_000).for_each(|chunk| writer.write_all(chunk).unwrap());
            let (blob, mut read) = (writer.finish().unwrap(), Vec::new());
            blob.reader().read_to_end(&mut read).unwrap();
            assert!(read == bytes && blob.size() == len as u64);
            assert_eq!(matches!(blob, Blob::File { .. }), len > Blob::MEMORY_BYTES_MAX);
        }
    }
}
