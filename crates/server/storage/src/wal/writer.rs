//! Appending to the log and trimming it.
//!
//! Trimmed files are written over instead of being deleted: a sync that changes no file's size or
//! blocks costs about half as much (journal/write-ahead-log.md).

use super::files::{self, FileName};
use super::frame::{self, Frame, Salt, Summary};
use crate::disk::{self, Disk, DiskFile};
use std::collections::VecDeque;
use std::io;
use std::path::PathBuf;

/// The size at which a new file is begun: about ten seconds of a busy host's log. Smaller files
/// would free space sooner, but each costs a sync of the directory.
const FILE_BYTES: u64 = 8 << 20;

/// The most trimmed files that are kept for reuse. Trims come about every 30 s, and this many files
/// last that long at 4 MB a second.
const SPARES_MAX: usize = 16;

/// The most zeros with which a growing file is padded; normally it gets a quarter of its length.
/// The next twenty syncs or so then change no file size, and are as cheap as those of a recycled
/// file.
const PADDING_MAX: u64 = 256 << 10;

/// A longer frame is written in pieces of this size, each of which reaches the device before the next is begun. A start
/// writes every log again, and one sync of all that would stall each other user of the disk (journal/takeover.md).
const PIECE_BYTES: usize = 4 << 20;

/// The write-ahead log, open for writing.
pub struct Wal {
    dir: PathBuf,
    disk: Disk,
    /// The log's files, oldest first. The first `spares` of them are wholly below the floor, and
    /// can be reused.
    files: VecDeque<FileName>,
    spares: usize,
    /// The file that is being written. It is `None` at the start and after a failure, so that
    /// nothing is ever written behind a frame that may be torn.
    tail: Option<Tail>,
    next: u64,
    /// The summary of the newest frame.
    summary: Option<Summary>,
    file_bytes: u64,
    buffer: Vec<u8>,
}

/// The newest file, and how much of it is used.
struct Tail {
    file: DiskFile,
    salt: Salt,
    len: u64,
    /// The file's size, which is more than `len` if it is recycled or padded.
    size: u64,
}

impl Wal {
    pub(super) fn new(dir: PathBuf, disk: Disk, files: Vec<FileName>, next: u64) -> Wal {
        Wal {
            dir,
            disk,
            files: files.into(),
            spares: 0,
            tail: None,
            next,
            summary: None,
            file_bytes: FILE_BYTES,
            buffer: Vec::new(),
        }
    }

    /// Sets the size at which a new file is begun.
    pub fn with_file_bytes(self, file_bytes: u64) -> Wal {
        Wal { file_bytes, ..self }
    }

    /// The number that the next batch will have.
    pub fn next_batch(&self) -> u64 {
        self.next
    }

    /// Like [`append_with_summary`](Self::append_with_summary), but without a summary, so damage to
    /// these batches is reported as a gap.
    pub fn append(&mut self, batches: &[impl AsRef<[u8]>]) -> io::Result<()> {
        self.append_with_summary(batches, None)
    }

    /// Saves `batches` as one frame, which takes one sync unless it is long. If they are ever damaged,
    /// `summary` is read after what is left of them.
    ///
    /// After an error none of them counts as saved, though they may yet be found at the next start.
    /// The next call must therefore begin with the same batches. It writes to a fresh file, since
    /// after a failed sync the kernel may call pages clean that never reached the disk.
    pub fn append_with_summary(
        &mut self,
        batches: &[impl AsRef<[u8]>],
        summary: Option<&[u8]>,
    ) -> io::Result<()> {
        let tail = self.tail.take().filter(|tail| tail.len < self.file_bytes);
        let mut tail = tail.map_or_else(|| self.begin_file(), Ok)?;
        self.encode(&tail, batches);
        let end = tail.len + self.buffer.len() as u64;
        if end + frame::PAGE as u64 > tail.size {
            let padding = (end / 4).min(PADDING_MAX).min(self.file_bytes.saturating_sub(end));
            // One page more, for the receipt.
            tail.size = end + padding - padding % frame::PAGE as u64 + frame::PAGE as u64;
            self.buffer.resize((tail.size - tail.len) as usize, 0);
        }
        for (piece, offset) in
            self.buffer.chunks(PIECE_BYTES).zip((tail.len..).step_by(PIECE_BYTES))
        {
            tail.file.write_at(piece, offset)?;
            tail.file.sync()?;
        }
        self.buffer.clear();
        self.buffer.shrink_to(2 * PIECE_BYTES);
        let is_new_file = std::mem::replace(&mut tail.len, end) == 0;
        self.summary = summary.map(|bytes| Summary { first: self.next, bytes: bytes.to_vec() });
        self.next += batches.len() as u64;
        // The batches are saved even if the receipt cannot be written. The next frame then goes to
        // a new file.
        self.tail = self.write_receipt(&tail, is_new_file).is_ok().then_some(tail);
        Ok(())
    }

    fn encode(&mut self, tail: &Tail, batches: &[impl AsRef<[u8]>]) {
        let (salt, offset, previous) = (tail.salt, tail.len, self.summary.as_ref());
        Frame { salt, offset, first: self.next, previous, batches }.encode(&mut self.buffer);
    }

    /// Writes the receipt: evidence that the newest frame was whole, so that later damage to it is
    /// not taken for a torn write.
    fn write_receipt(&mut self, tail: &Tail, is_new_file: bool) -> io::Result<()> {
        self.encode(tail, &[] as &[&[u8]]);
        tail.file.write_at(&self.buffer, tail.len)?;
        if is_new_file {
            files::save_ceiling(&self.disk, &self.dir, self.next)?;
        }
        Ok(())
    }

    fn begin_file(&mut self) -> io::Result<Tail> {
        let last = self.files.back().copied();
        let serial = last.map_or(0, |last| last.serial + 1);
        let name = FileName { serial, first: self.next, salt: Salt(disk::random()?) };
        let path = name.path(&self.dir);
        if let Some(last) = last.filter(|last| last.first == self.next) {
            // Nothing in the last file was saved. Using it again keeps a long failure from piling
            // up files.
            self.disk.rename(&last.path(&self.dir), &path).or_else(unless_missing)?;
            self.files.pop_back();
        } else if self.spares > 0 {
            self.disk.rename(&self.files[0].path(&self.dir), &path).or_else(unless_missing)?;
            self.files.pop_front();
            self.spares -= 1;
        }
        self.files.push_back(name);
        let file = self.disk.open(&path)?;
        self.disk.sync_dir(&self.dir)?;
        Ok(Tail { size: file.size()?, file, salt: name.salt, len: 0 })
    }

    /// Fails if a file with saved batches has been deleted, or the one being written has been replaced.
    /// Writes and syncs would go on succeeding, and the next start would find none of them.
    pub fn check_files(&self) -> io::Result<()> {
        let in_use = self.files.iter().skip(self.spares).filter(|name| name.first < self.next);
        for name in in_use {
            let path = name.path(&self.dir);
            let tail = self.tail.as_ref().filter(|tail| tail.salt == name.salt);
            if !tail.map_or_else(|| path.try_exists(), |tail| tail.file.is_at(&path))? {
                let path = path.display();
                return Err(io::Error::other(format!("{path} is gone; restart this host")));
            }
        }
        Ok(())
    }

    /// Discards the batches below `before`. Only whole files are discarded, so some of those
    /// batches may still be read at the next start.
    pub fn trim(&mut self, before: u64) -> io::Result<()> {
        let before = before.min(self.next);
        let successors = self.files.iter().skip(1);
        let spares = successors.take_while(|next| next.first <= before).count();
        if spares <= self.spares {
            return Ok(());
        }
        files::save_floor(&self.disk, &self.dir, before)?;
        self.spares = spares;
        while self.spares > SPARES_MAX {
            self.disk.remove(&self.files[0].path(&self.dir))?;
            self.files.pop_front();
            self.spares -= 1;
        }
        Ok(())
    }
}

fn unless_missing(error: io::Error) -> io::Result<()> {
    if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) }
}
