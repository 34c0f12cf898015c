//! Reading the log when a host starts.

use super::Wal;
use super::files::{self, FileName};
use super::frame::{self, Kind, Label, Record};
use crate::disk::{Disk, read_around_damage};
use ironfield_protocol::format::{Format, FormatError};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

/// A log whose end cannot be read goes on from a multiple of this. It is far more batches than a
/// file holds, so no number is used twice even if a later start can read those pages.
const LEAP: u64 = 1 << 32;

/// What the reader found at one point of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Found<'a> {
    Batch {
        number: u64,
        bytes: &'a [u8],
    },
    /// The records that are left of a batch in a damaged frame. The `Summary` or `Gap` that covers
    /// the batch follows.
    Remains {
        number: u64,
        bytes: &'a [u8],
    },
    /// These batches were saved and are damaged, and this is the summary that came with them.
    Summary {
        numbers: Range<u64>,
        bytes: &'a [u8],
    },
    /// These batches may have been saved, and are damaged or missing. So is any summary of them.
    Gap(Range<u64>),
}

/// The intact records of one batch, one after another.
#[derive(Default)]
struct Assembly {
    bytes: Vec<u8>,
    parts: u32,
}

/// A log that has not been read yet.
pub struct Recovery {
    dir: PathBuf,
    disk: Disk,
    files: Vec<FileName>,
    next: u64,
    /// The first batch of the frame that is being read.
    frame: u64,
    /// That frame's batches from `next` on. If batch `next` never becomes whole, the frame is
    /// either damaged or torn, and only what follows it can tell which.
    unsettled: BTreeMap<u64, Assembly>,
}

impl Recovery {
    pub(crate) fn start(dir: PathBuf, disk: Disk) -> io::Result<Recovery> {
        let (files, next) = (files::list(&dir)?, files::load_floor(&dir)?);
        Ok(Recovery { dir, disk, files, next, frame: 0, unsettled: BTreeMap::new() })
    }

    /// Passes everything in the log to `visit`, in order, and returns the log ready for writing. A
    /// torn last frame ends before its first batch that is not whole.
    pub fn replay(self, visit: impl FnMut(Found<'_>)) -> io::Result<Wal> {
        self.replay_with(read, visit)
    }

    fn replay_with(
        mut self,
        read: impl Fn(&Path) -> io::Result<(Vec<u8>, Option<usize>)>,
        mut visit: impl FnMut(Found<'_>),
    ) -> io::Result<Wal> {
        let ceiling = files::load_ceiling(&self.dir)?;
        let mut is_end_hidden = false;
        for name in self.files.clone() {
            if name.first.is_multiple_of(LEAP) && ceiling > name.first && !is_end_hidden {
                // The pages that made an earlier start leap can be read again, so nothing is lost.
                self.next = self.next.max(name.first);
            }
            self.settle(name.first, None, &mut visit);
            let path = name.path(&self.dir);
            let (bytes, unreadable) = read(&path)?;
            let mut end = 0;
            for record in frame::records(&bytes, name.salt) {
                let record = record.map_err(|_| {
                    let why = FormatError::Mismatch(Format::FIRST);
                    io::Error::other(why.in_reading(path.display()))
                })?;
                end = record.bytes.as_ptr_range().end.addr() - bytes.as_ptr().addr();
                self.take(record, &mut visit);
            }
            is_end_hidden = unreadable.is_some_and(|page| page + frame::PAGE > end);
        }
        self.settle(ceiling, None, &mut visit);
        if is_end_hidden {
            // That is no torn write: any number of saved batches may be on those pages.
            self.settle((self.next + LEAP / 2).next_multiple_of(LEAP), None, &mut visit);
        }
        Ok(Wal::new(self.dir, self.disk, self.files, self.next))
    }

    fn take(&mut self, record: Record, visit: &mut impl FnMut(Found<'_>)) {
        let Record { label: Label { first, kind }, bytes } = record;
        match kind {
            Kind::Opening { summary_from } => {
                self.settle(first, summary_from.map(|from| Summary { from, bytes }), visit);
            }
            Kind::Part { batch, parts } => {
                if first != self.frame {
                    // The frame's opening is damaged.
                    self.settle(first, None, visit);
                }
                // A lower number is either below the floor, or the second copy of a retried write.
                let number = first + u64::from(batch);
                if number < self.next {
                    return;
                }
                let assembly = self.unsettled.entry(number).or_default();
                assembly.bytes.extend_from_slice(bytes);
                assembly.parts += 1;
                if number == self.next && assembly.parts == parts {
                    visit(Found::Batch { number, bytes: &assembly.bytes });
                    self.unsettled.remove(&number);
                    self.next += 1;
                }
            }
        }
    }

    /// Ends the frame that is being read, on evidence that the batches below `saved` were saved.
    /// Those of them that were not whole are damaged. Any later ones were torn, and are dropped.
    fn settle(&mut self, saved: u64, summary: Option<Summary>, visit: &mut impl FnMut(Found<'_>)) {
        self.frame = saved;
        let unsettled = std::mem::take(&mut self.unsettled);
        if saved <= self.next {
            return;
        }
        let (from, mut kept_bytes) = (std::mem::replace(&mut self.next, saved), 0);
        for (&number, Assembly { bytes, .. }) in unsettled.range(..saved) {
            kept_bytes += bytes.len();
            visit(Found::Remains { number, bytes });
        }
        let summarised = summary.as_ref().map_or(saved, |summary| summary.from.clamp(from, saved));
        if from < summarised {
            tracing::warn!(from, to = summarised, kept_bytes, "saved batches of the log are lost");
            visit(Found::Gap(from..summarised));
        }
        if let Some(Summary { bytes, .. }) = summary.filter(|_| summarised < saved) {
            let (from, to) = (summarised, saved);
            tracing::warn!(from, to, kept_bytes, "saved batches of the log are damaged");
            visit(Found::Summary { numbers: from..to, bytes });
        }
    }
}

/// The summary in a frame's opening. It covers the batches from number `from` up to that frame.
struct Summary<'a> {
    from: u64,
    bytes: &'a [u8],
}

fn read(path: &Path) -> io::Result<(Vec<u8>, Option<usize>)> {
    let file = File::open(path)?;
    // A killed process may have left its last frame only in the page cache. It counts as saved once
    // it is read, so it is synced first.
    file.sync_data()?;
    read_around_damage(&file)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Opens a log of which these pages of the oldest file cannot be read. Returns it with the
    /// numbers of its batches, and how many gaps it has.
    fn open(dir: &Path, bad: Range<usize>) -> (Wal, Vec<u64>, usize) {
        let recovery = Recovery::start(dir.into(), Disk::default()).unwrap();
        let oldest = recovery.files.first().map(|name| name.path(dir));
        let read = |path: &Path| {
            let (mut bytes, mut unreadable) = read(path)?;
            for (index, page) in bytes.chunks_mut(frame::PAGE).enumerate() {
                if Some(path) == oldest.as_deref() && bad.contains(&index) {
                    page.fill(0);
                    unreadable = Some(index * frame::PAGE);
                }
            }
            Ok((bytes, unreadable))
        };
        let (mut batches, mut gaps) = (Vec::new(), 0);
        let wal = recovery.replay_with(read, |found| match found {
            Found::Batch { number, .. } => batches.push(number),
            Found::Gap(_) => gaps += 1,
            _ => {}
        });
        (wal.unwrap(), batches, gaps)
    }

    /// Each batch takes one page.
    fn log_of_five() -> tempfile::TempDir {
        let dir = tempfile::tempdir().unwrap();
        let (mut wal, ..) = open(dir.path(), 0..0);
        (0..5).for_each(|_| wal.append(&[[1, 7]]).unwrap());
        dir
    }

    #[test]
    fn an_unreadable_end_is_a_gap_and_is_all_there_once_it_can_be_read_again() {
        let dir = log_of_five();
        let (mut wal, batches, gaps) = open(dir.path(), 3..99);
        assert_eq!((batches, gaps), (vec![1, 2, 3], 1));
        wal.append(&[[1, 8]]).unwrap();

        let (_, batches, gaps) = open(dir.path(), 3..99);
        assert_eq!((batches, gaps), (vec![1, 2, 3, LEAP], 1));
        let (_, batches, gaps) = open(dir.path(), 0..0);
        assert_eq!((batches, gaps), (vec![1, 2, 3, 4, 5, LEAP], 0));
    }

    #[test]
    fn an_unreadable_page_before_the_end_costs_only_its_own_batch() {
        let (wal, batches, gaps) = open(log_of_five().path(), 2..3);
        assert_eq!((batches, gaps, wal.next_batch()), (vec![1, 2, 4, 5], 1, 6));
    }
}
