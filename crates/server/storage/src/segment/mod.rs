//! Segments, the files that hold compacted turns. Each compaction of a group writes one immutable
//! file, with a block for each room.
//!
//! A file for each room would cost a host thousands of syncs at every compaction. This way costs
//! two syncs for each group.

mod format;
mod mend;

pub use format::verify;

use crate::Disk;
use crate::disk::read_around_damage;
use format::{Entry, Index, Part};
use ironfield_protocol::format::Unreadable;
use ironfield_protocol::{GroupId, MatchId, TurnNumber};
use serde::{Deserialize, Serialize};
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

/// The name of a segment: its group, and its position among that group's segments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub group: GroupId,
    pub number: u64,
}

/// One room's share of a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block<Bytes = Vec<u8>> {
    pub room: MatchId,
    pub first: TurnNumber,
    pub count: u32,
    /// The framed turns, one after another.
    pub turns: Bytes,
    pub reports: Bytes,
}

/// The reason why a segment cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum SegmentError {
    #[error("the segment is missing")]
    Missing,
    #[error("the segment is damaged")]
    Damaged,
    /// The file is in a format that this build cannot read. It passes its checksum, so it is not
    /// damaged and must not be replaced.
    #[error(transparent)]
    Unreadable(Unreadable),
    /// An I/O error, which says nothing about the file: the process may only be out of descriptors
    /// or space.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The folder of segment files. Any number of threads may use it at once.
#[derive(Clone)]
pub struct Segments {
    dir: PathBuf,
    disk: Disk,
}

impl Segments {
    pub(crate) fn new(dir: PathBuf, disk: Disk) -> Segments {
        Segments { dir, disk }
    }

    fn path(&self, id: SegmentId) -> PathBuf {
        self.dir.join(format!("{}-{}.seg", id.group, id.number))
    }

    /// Saves a segment atomically and durably, in place of any that has its id.
    pub fn write<'a>(
        &self,
        id: SegmentId,
        blocks: impl IntoIterator<Item = Block<&'a [u8]>>,
    ) -> io::Result<()> {
        self.disk.replace(&self.path(id), &format::encode(id, blocks)?)
    }

    /// Reads a room's block. Returns `None` if the segment is sound and has no block for `room`.
    pub fn read(&self, id: SegmentId, room: MatchId) -> Result<Option<Block>, SegmentError> {
        let file = self.open(id)?;
        let Some((entry, base)) = file.find(id, room)? else { return Ok(None) };
        let Entry { first, count, turns, reports, .. } = entry;
        let unpack = |part: Part| part.unpack(&file.read(part.range(base))?);
        Ok(Some(Block { room, first, count, turns: unpack(turns)?, reports: unpack(reports)? }))
    }

    /// Reads only the hash reports of a room's block, which may be far smaller than its turns. They
    /// are empty if the segment has no block for `room`.
    pub fn read_reports(&self, id: SegmentId, room: MatchId) -> Result<Vec<u8>, SegmentError> {
        let file = self.open(id)?;
        let Some((entry, base)) = file.find(id, room)? else { return Ok(Vec::new()) };
        entry.reports.unpack(&file.read(entry.reports.range(base))?)
    }

    /// Reads the file as it is, damaged or not, for a peer to [`install`](Self::install).
    pub fn read_remains(&self, id: SegmentId) -> Result<Vec<u8>, SegmentError> {
        Ok(read_around_damage(&self.open(id)?.file)?.0)
    }

    /// Reads the whole file and verifies it.
    pub fn read_raw(&self, id: SegmentId) -> Result<Vec<u8>, SegmentError> {
        let file = self.open(id)?;
        let bytes = file.read(0..file.len)?;
        verify(id, &bytes).map(|()| bytes)
    }

    /// Saves a peer's copy of a segment, if it is sound. From a damaged copy only the sound pieces
    /// are used, to mend the local file, and the result is an error unless that makes it whole.
    pub fn install(&self, id: SegmentId, file: &[u8]) -> Result<(), SegmentError> {
        if verify(id, file).is_ok() {
            return Ok(self.disk.replace(&self.path(id), file)?);
        }
        let own = self.read_remains(id)?;
        let mended = mend::mend(id, &own, file);
        if mended != own {
            self.disk.replace(&self.path(id), &mended)?;
        }
        verify(id, &mended)
    }

    /// Reads the file, checks it, and returns its size.
    pub fn verify(&self, id: SegmentId) -> Result<usize, SegmentError> {
        self.read_raw(id).map(|bytes| bytes.len())
    }

    /// Lists the segments in order, without looking inside their files.
    pub fn list(&self) -> io::Result<Vec<SegmentId>> {
        let parse = |name: &str| {
            let (group, number) = name.strip_suffix(".seg")?.split_once('-')?;
            Some(SegmentId { group: group.parse().ok()?, number: number.parse().ok()? })
        };
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            ids.extend(entry?.file_name().to_str().and_then(parse));
        }
        ids.sort();
        Ok(ids)
    }

    /// Deletes a segment. The deletion is not synced, so after a power cut the file may be back,
    /// and is then deleted again.
    pub fn delete(&self, id: SegmentId) -> io::Result<()> {
        self.disk.remove(&self.path(id))
    }

    fn open(&self, id: SegmentId) -> Result<Opened, SegmentError> {
        let file = File::open(self.path(id)).map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => SegmentError::Missing,
            _ => SegmentError::Io(error),
        })?;
        Ok(Opened { len: file.metadata()?.len(), file })
    }
}

struct Opened {
    file: File,
    len: u64,
}

impl Opened {
    /// The room's entry in the index, and the offset from which its parts are counted.
    fn find(&self, id: SegmentId, room: MatchId) -> Result<Option<(Entry, u64)>, SegmentError> {
        let header = self.read(0..format::HEADER as u64)?;
        let range = format::index_range(&header)?;
        let base = range.end;
        let index = Index::decode(id, &header, &self.read(range)?)?;
        let entry = index.entries.into_iter().find(|entry| entry.room == room);
        Ok(entry.map(|entry| (entry, base)))
    }

    fn read(&self, range: Range<u64>) -> Result<Vec<u8>, SegmentError> {
        if range.end > self.len {
            return Err(SegmentError::Damaged);
        }
        let mut bytes = vec![0; (range.end - range.start) as usize];
        self.file.read_exact_at(&mut bytes, range.start).map_err(|_| SegmentError::Damaged)?;
        Ok(bytes)
    }
}
