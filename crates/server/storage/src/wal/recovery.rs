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
    /// These batches were saved, and are damaged or missing. So is their summary, if they had one.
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
    pub fn replay(mut self, mut visit: impl FnMut(Found<'_>)) -> io::Result<Wal> {
        for name in self.files.clone() {
            let path = name.path(&self.dir);
            self.settle(name.first, None, &mut visit);
            for record in frame::records(&read(&path)?, name.salt) {
                let record = record.map_err(|_| {
                    let why = FormatError::Mismatch(Format::FIRST);
                    io::Error::other(why.in_reading(path.display()))
                })?;
                self.take(record, &mut visit);
            }
        }
        self.settle(files::load_ceiling(&self.dir)?, None, &mut visit);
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

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    // A killed process may have left its last frame only in the page cache. It counts as saved once
    // it is read, so it is synced first.
    file.sync_data()?;
    read_around_damage(&file)
}
