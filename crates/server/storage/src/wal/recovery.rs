//! Reading the log when a host starts.

use super::files::{self, FileName};
use super::{Wal, frame};
use crate::disk::{Disk, read_around_damage};
use ironfield_protocol::format::{Format, FormatError};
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
    /// These batches were saved and are damaged, and this is the summary that came with them.
    Summary {
        numbers: Range<u64>,
        bytes: &'a [u8],
    },
    /// These batches were saved, and are damaged or missing. So is their summary, if they had one.
    Gap(Range<u64>),
}

/// A log that has not been read yet.
pub struct Recovery {
    dir: PathBuf,
    disk: Disk,
    files: Vec<FileName>,
    next: u64,
}

impl Recovery {
    pub(crate) fn start(dir: PathBuf, disk: Disk) -> io::Result<Recovery> {
        let (files, next) = (files::list(&dir)?, files::load_floor(&dir)?);
        Ok(Recovery { dir, disk, files, next })
    }

    /// Passes everything in the log to `visit`, in order, and returns the log ready for writing. A
    /// torn last frame is left out.
    pub fn replay(mut self, mut visit: impl FnMut(Found<'_>)) -> io::Result<Wal> {
        for name in self.files.clone() {
            self.skip_to(name.first, &mut visit);
            let bytes = read(&name.path(&self.dir))?;
            let mut offset = 0;
            while offset < bytes.len() {
                let frame = frame::decode(&bytes[offset..], name.salt).map_err(|_| {
                    let why = FormatError::Mismatch(Format::FIRST);
                    io::Error::other(why.in_reading(name.path(&self.dir).display()))
                })?;
                let Some(frame) = frame else {
                    offset += frame::PAGE;
                    continue;
                };
                offset += frame.len;
                if let Some(summary) = frame.previous.filter(|_| frame.first > self.next) {
                    self.skip_to(summary.first.min(frame.first), &mut visit);
                    tracing::warn!(
                        from = self.next,
                        to = frame.first,
                        "saved batches of the log are damaged"
                    );
                    visit(Found::Summary { numbers: self.next..frame.first, bytes: summary.bytes });
                    self.next = frame.first;
                }
                self.skip_to(frame.first, &mut visit);
                for (bytes, number) in frame.batches.into_iter().zip(frame.first..) {
                    // A lower number is skipped. It is either below the floor, or the second copy
                    // of a retried write.
                    if number == self.next {
                        visit(Found::Batch { number, bytes });
                        self.next += 1;
                    }
                }
            }
        }
        self.skip_to(files::load_ceiling(&self.dir)?, &mut visit);
        Ok(Wal::new(self.dir, self.disk, self.files, self.next))
    }

    fn skip_to(&mut self, number: u64, visit: &mut impl FnMut(Found<'_>)) {
        if number > self.next {
            tracing::warn!(from = self.next, to = number, "saved batches of the log are lost");
            visit(Found::Gap(self.next..number));
            self.next = number;
        }
    }
}

fn read(path: &Path) -> io::Result<Vec<u8>> {
    let file = File::open(path)?;
    // A killed process may have left its last frame only in the page cache. It counts as saved once
    // it is read, so it is synced first.
    file.sync_data()?;
    read_around_damage(&file)
}
