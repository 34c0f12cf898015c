//! Segments, the files that hold compacted turns. Each compaction of a group writes one immutable
//! file, with a block for each room.
//!
//! A file for each room would cost a host thousands of syncs at every compaction. This way costs
//! two syncs for each group.

mod format;
mod id;
mod mend;

pub use format::{Block, SegmentError, verify};
pub use id::SegmentId;

use crate::Disk;
use crate::disk::read_around_damage;
use format::{Entry, Index};
use ironfield_protocol::MatchId;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};

/// The folder of segment files. Any number of threads may use it at once.
#[derive(Clone)]
pub struct Segments {
    dir: PathBuf,
    disk: Disk,
    /// The segments that were found at the start or saved since, and have not been deleted.
    expected: Arc<Mutex<BTreeSet<SegmentId>>>,
}

impl Segments {
    pub(crate) fn new(dir: PathBuf, disk: Disk) -> Segments {
        Segments { dir, disk, expected: Arc::default() }
    }

    fn expected(&self) -> MutexGuard<'_, BTreeSet<SegmentId>> {
        self.expected.lock().expect("no holder panics")
    }

    /// Lists the segments that a host starts with. It relies on them until it deletes them.
    pub fn take_stock(&self) -> io::Result<Vec<SegmentId>> {
        self.list().inspect(|ids| self.expected().extend(ids))
    }

    /// The segments that the host relies on, and whose files something else has deleted.
    pub fn vanished(&self) -> Vec<SegmentId> {
        let (mut ids, listed) = (self.expected().clone(), self.list().unwrap_or_default());
        // A listing can fail, or miss a file that is being replaced.
        let is_gone = |id| self.path(id).try_exists().is_ok_and(|exists| !exists);
        ids.retain(|&id| listed.binary_search(&id).is_err() && is_gone(id));
        ids.intersection(&self.expected()).copied().collect()
    }

    fn save(&self, id: SegmentId, file: &[u8]) -> io::Result<()> {
        self.disk.replace(&self.path(id), file)?;
        self.expected().insert(id);
        Ok(())
    }

    fn path(&self, id: SegmentId) -> PathBuf {
        self.dir.join(format!("{id}.seg"))
    }

    /// Saves a segment atomically and durably, in place of any that has its id.
    pub fn write<'a>(
        &self,
        id: SegmentId,
        blocks: impl IntoIterator<Item = Block<&'a [u8]>>,
    ) -> io::Result<()> {
        self.save(id, &format::encode(id, blocks)?)
    }

    /// Reads a room's block without its reports, so that damage to those costs no turn. Returns `None`
    /// if the segment is sound and has no block for `room`.
    pub fn read(&self, id: SegmentId, room: MatchId) -> Result<Option<Block>, SegmentError> {
        let file = self.open(id)?;
        let Some((entry, base)) = file.find(id, room)? else { return Ok(None) };
        let Entry { first, count, turns, .. } = entry;
        let turns = turns.unpack(&file.read(turns.range(base))?)?;
        Ok(Some(Block { room, first, count, turns, reports: Vec::new() }))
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
    /// are used, to mend the local file, and the result is an error unless that makes it whole. If
    /// there is no local file, the damaged copy is kept, for the next one to mend.
    pub fn install(&self, id: SegmentId, file: &[u8]) -> Result<(), SegmentError> {
        if verify(id, file).is_ok() {
            return Ok(self.save(id, file)?);
        }
        let own = match self.read_remains(id) {
            Err(SegmentError::Missing) if !format::is_another_segment(id, file) => {
                self.save(id, file)?;
                return Err(SegmentError::Damaged);
            }
            own => own?,
        };
        let mended = mend::mend(id, &own, file);
        if mended != own {
            self.save(id, &mended)?;
        }
        verify(id, &mended)
    }

    /// Rewrites a segment with only the blocks of `rooms`, if it has others. It fails, and changes
    /// nothing, if any of those is damaged.
    pub fn trim(&self, id: SegmentId, rooms: &[MatchId]) -> Result<(), SegmentError> {
        let file = self.open(id)?;
        if file.index(id)?.0.entries.iter().all(|entry| rooms.contains(&entry.room)) {
            return Ok(());
        }
        Ok(self.save(id, &format::trim(id, &file.read(0..file.len)?, rooms)?)?)
    }

    /// Reads the file, checks it, and returns its size.
    pub fn verify(&self, id: SegmentId) -> Result<usize, SegmentError> {
        self.read_raw(id).map(|bytes| bytes.len())
    }

    /// Lists the segments in order, without looking inside their files.
    pub fn list(&self) -> io::Result<Vec<SegmentId>> {
        let mut ids = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            ids.extend(entry?.file_name().to_str().and_then(SegmentId::of_file));
        }
        ids.sort();
        Ok(ids)
    }

    /// Deletes a segment. The deletion is not synced, so after a power cut the file may be back,
    /// and is then deleted again.
    pub fn delete(&self, id: SegmentId) -> io::Result<()> {
        self.expected().remove(&id);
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
    /// The index, and the offset from which its parts are counted.
    fn index(&self, id: SegmentId) -> Result<(Index, u64), SegmentError> {
        let header = self.read(0..format::HEADER as u64)?;
        let range = format::index_range(&header)?;
        let base = range.end;
        Ok((Index::decode(id, &header, &self.read(range)?)?, base))
    }

    /// The room's entry in the index, and that offset.
    fn find(&self, id: SegmentId, room: MatchId) -> Result<Option<(Entry, u64)>, SegmentError> {
        let (index, base) = self.index(id)?;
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
