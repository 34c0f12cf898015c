//! A thread that reads segments within its budget.

use super::budget::{Budget, Class};
use super::{Task, on_disk};
use crate::mailbox::{Mailbox, Message};
use crossbeam_channel::Sender;
use ironfield_core_host::{Block, SegmentFile, SegmentId, SegmentNumber};
use ironfield_protocol::MatchId;
use ironfield_server_storage::segment::{self, SegmentError, Segments};
use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

/// A process that is short of descriptors for a moment has no damaged segment.
const OPEN_TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Opening a file and reading its directory cost about as much as this many bytes of turns.
const READ_OVERHEAD: usize = 4096;

pub struct Reader {
    segments: Segments,
    pub budget: Budget,
    /// A folder for replays that are too large to put together in memory.
    pub scratch: PathBuf,
    pub mailbox: Mailbox,
}

pub fn spawn(
    class: Class,
    segments: Segments,
    scratch: PathBuf,
    mailbox: Mailbox,
) -> io::Result<Sender<Task>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<Task>();
    class.spawn(move |budget| {
        let mut reader = Reader { segments, budget, scratch, mailbox };
        tasks.iter().for_each(|task| task(&mut reader));
    })?;
    Ok(sender)
}

impl Reader {
    /// Tries again after an error that says nothing of the file, and stops the host at one that
    /// says that this build cannot read it.
    fn patiently<T>(&self, read: impl Fn() -> Result<T, SegmentError>) -> Result<T, SegmentError> {
        let mut outcome = read();
        for _ in 1..OPEN_TRIES {
            if let Err(SegmentError::Io(_)) = outcome {
                thread::sleep(RETRY_AFTER);
                outcome = read();
            }
        }
        if let Err(SegmentError::Unreadable(unreadable)) = &outcome {
            self.mailbox.post(Message::Unreadable(unreadable.clone()));
        }
        outcome
    }

    /// The room's blocks in these segments, or the first segment that cannot be read.
    pub fn blocks(
        &mut self,
        room: MatchId,
        numbers: &[SegmentNumber],
    ) -> Result<Vec<Block>, SegmentNumber> {
        numbers.iter().filter_map(|&number| self.block(room, number).transpose()).collect()
    }

    pub fn block(
        &mut self,
        room: MatchId,
        number: SegmentNumber,
    ) -> Result<Option<Block>, SegmentNumber> {
        let id = SegmentId { group: room.group(), number };
        let block = self.patiently(|| self.segments.read(on_disk(id), room)).map_err(|error| {
            tracing::warn!(group = %id.group, number, %error, "cannot read a segment");
            number
        })?;
        Ok(block.map(|segment::Block { room, first, count, turns, reports }| {
            self.budget.spend(READ_OVERHEAD + turns.len() + reports.len());
            Block { room, first, count, turns: turns.into(), reports: reports.into() }
        }))
    }

    /// The room's hash reports in one segment, or `None` if they cannot be read.
    pub fn reports(&mut self, room: MatchId, number: SegmentNumber) -> Option<Vec<u8>> {
        let id = SegmentId { group: room.group(), number };
        let reports = self.patiently(|| self.segments.read_reports(on_disk(id), room)).inspect_err(
            |error| tracing::warn!(group = %id.group, number, %error, "cannot read a segment"),
        );
        reports.ok()
    }

    pub fn export(&mut self, id: SegmentId) -> Option<SegmentFile> {
        let bytes = self.patiently(|| self.segments.read_remains(on_disk(id))).ok()?;
        self.budget.spend(READ_OVERHEAD + bytes.len());
        Some(SegmentFile { is_damaged: segment::verify(on_disk(id), &bytes).is_err(), bytes })
    }
}
