//! Bytes that may be too many to hold in memory, such as a replay on its way somewhere.
//!
//! A blob is often checked in one reading and used in another. So every reading of a file must give
//! the same bytes: each block has a checksum in memory, and one that the disk has changed is an error.

use bytes::Bytes;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

const BLOCK_BYTES: usize = 64 << 10;

/// Immutable bytes, in memory or in an open file. Clones share them.
#[derive(Clone, Debug)]
pub enum Blob {
    Memory(Bytes),
    File(Arc<CheckedFile>),
}

/// A file whose blocks must read back as they were written, or else as they were first read.
#[derive(Debug)]
pub struct CheckedFile {
    file: File,
    len: u64,
    checksums: Vec<OnceLock<u32>>,
}

impl CheckedFile {
    /// The block with this number, which is empty past the end of the file.
    fn block(&self, number: usize) -> io::Result<Bytes> {
        let Some(expected) = self.checksums.get(number) else { return Ok(Bytes::new()) };
        let start = (number * BLOCK_BYTES) as u64;
        let mut block = vec![0; BLOCK_BYTES.min((self.len - start) as usize)];
        self.file.read_exact_at(&mut block, start)?;
        let checksum = crc32fast::hash(&block);
        if *expected.get_or_init(|| checksum) != checksum {
            return Err(io::Error::other("the disk has changed a file's bytes"));
        }
        Ok(block.into())
    }
}

impl Blob {
    /// The most bytes that a [`BlobWriter`] holds in memory.
    pub const MEMORY_BYTES_MAX: usize = 1 << 20;

    /// Wraps an open file. Its name may be replaced or deleted afterwards, but the file must not be
    /// written to.
    pub fn of_file(file: File) -> io::Result<Blob> {
        let len = file.metadata()?.len();
        let checksums = vec![OnceLock::new(); len.div_ceil(BLOCK_BYTES as u64) as usize];
        Ok(Blob::File(Arc::new(CheckedFile { file, len, checksums })))
    }

    pub fn size(&self) -> u64 {
        match self {
            Blob::Memory(bytes) => bytes.len() as u64,
            Blob::File(file) => file.len,
        }
    }

    /// Like [`reader`](Self::reader), from this offset on. It may block.
    pub fn reader_from(&self, offset: u64) -> io::Result<BlobReader> {
        let (mut reader, mut skipped) = (self.reader(), offset as usize);
        if reader.file.is_some() {
            (reader.next_block, skipped) = (skipped / BLOCK_BYTES, skipped % BLOCK_BYTES);
        }
        io::copy(&mut (&mut reader).take(skipped as u64), &mut io::sink())?;
        Ok(reader)
    }

    /// Returns a reader that starts at the beginning, independently of other readers. Reading may
    /// block.
    pub fn reader(&self) -> BlobReader {
        match self.clone() {
            Blob::Memory(unread) => BlobReader { unread, file: None, next_block: 0 },
            Blob::File(file) => {
                BlobReader { unread: Bytes::new(), file: Some(file), next_block: 0 }
            }
        }
    }
}

/// Reads a [`Blob`] from its beginning.
pub struct BlobReader {
    unread: Bytes,
    file: Option<Arc<CheckedFile>>,
    next_block: usize,
}

impl Read for BlobReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if let Some(file) = self.file.as_ref().filter(|_| self.unread.is_empty()) {
            self.unread = file.block(self.next_block)?;
            self.next_block += 1;
        }
        let count = (&self.unread[..]).read(buffer)?;
        bytes::Buf::advance(&mut self.unread, count);
        Ok(count)
    }
}

/// Makes a [`Blob`]. A large one goes to a file that has no name, so a crash leaves nothing behind.
pub struct BlobWriter {
    folder: PathBuf,
    buffer: Vec<u8>,
    file: Option<File>,
    /// Those of the blocks in the file.
    checksums: Vec<OnceLock<u32>>,
}

impl BlobWriter {
    /// Makes a writer whose file, if it needs one, is in `folder`.
    pub fn new(folder: &Path) -> BlobWriter {
        BlobWriter { folder: folder.into(), buffer: Vec::new(), file: None, checksums: Vec::new() }
    }

    /// Whether writing `count` more bytes would go to the disk, and so might block.
    pub fn would_spill(&self, count: usize) -> bool {
        self.buffer.len() + count > Blob::MEMORY_BYTES_MAX
    }

    pub fn finish(mut self) -> io::Result<Blob> {
        if self.file.is_none() {
            return Ok(Blob::Memory(self.buffer.into()));
        }
        let len = (self.checksums.len() * BLOCK_BYTES + self.buffer.len()) as u64;
        self.spill(self.buffer.len())?;
        let file = self.file.expect("it has spilled");
        Ok(Blob::File(Arc::new(CheckedFile { file, len, checksums: self.checksums })))
    }

    /// Moves the first `count` bytes of the buffer to the file.
    fn spill(&mut self, count: usize) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.folder)?),
        };
        file.write_all(&self.buffer[..count])?;
        let blocks = self.buffer[..count].chunks(BLOCK_BYTES);
        self.checksums.extend(blocks.map(|block| OnceLock::from(crc32fast::hash(block))));
        self.buffer.drain(..count);
        Ok(())
    }
}

impl Write for BlobWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.would_spill(0) {
            self.spill(self.buffer.len() / BLOCK_BYTES * BLOCK_BYTES)?;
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
    fn every_reading_of_a_file_gives_the_same_bytes_or_fails() {
        let folder = tempfile::tempdir().unwrap();
        let bytes = vec![7; 3 * Blob::MEMORY_BYTES_MAX];
        let read = |blob: &Blob| blob.reader().read_to_end(&mut Vec::new());
        let mut writer = BlobWriter::new(folder.path());
        writer.write_all(&bytes).unwrap();
        let scratch = writer.file.as_ref().unwrap().try_clone().unwrap();
        let written = writer.finish().unwrap();
        let opened = Blob::of_file(scratch.try_clone().unwrap()).unwrap();
        read(&opened).unwrap();

        scratch.write_all_at(&[6], 2_000_000).unwrap();
        assert!(read(&written).is_err() && read(&opened).is_err());
        scratch.set_len(1 << 20).unwrap();
        assert!(read(&written).is_err() && read(&opened).is_err());
    }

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
            assert_eq!(matches!(blob, Blob::File(_)), len > Blob::MEMORY_BYTES_MAX);
        }
    }
}
