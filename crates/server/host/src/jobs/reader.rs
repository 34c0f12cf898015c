//! A thread that reads segments within its budget.

use super::budget::{Budget, Class};
use super::watch::Watch;
use super::{Task, on_disk};
use crate::mailbox::{Mailbox, Message};
use crossbeam_channel::Sender;
use ironfield_core_host::{
    Block, LateReportsError, LateReportsJob, ScanResult, SegmentFile, SegmentId, SegmentNumber,
};
use ironfield_protocol::MatchId;
use ironfield_server_storage::is_shortage;
use ironfield_server_storage::segment::{self, SegmentError, Segments};
use std::path::PathBuf;
use std::time::Duration;
use std::{io, thread};

/// How often a read is tried after an I/O error, before its segment is taken for damaged.
const READ_TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Opening a file and reading its index cost about as much as reading this many bytes of turns.
const READ_OVERHEAD: usize = 4096;

/// The state of one reading thread, which each of its tasks is given.
#[derive(Clone)]
pub struct Reader {
    segments: Segments,
    pub budget: Budget,
    /// A folder for downloads that are too large to put together in memory.
    pub scratch: PathBuf,
    pub mailbox: Mailbox,
    pub watch: Watch,
}

/// Starts a reading thread, and returns its queue.
pub fn spawn(
    class: Class,
    segments: Segments,
    scratch: PathBuf,
    mailbox: Mailbox,
    watch: Watch,
) -> io::Result<Sender<Task>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<Task>();
    class.spawn(move |budget| {
        let mut reader = Reader { segments, budget, scratch, mailbox, watch };
        tasks.iter().for_each(|task| task(&mut reader));
    })?;
    Ok(sender)
}

/// Runs `read`, and tries again after an I/O error. A shortage says nothing about the file, and is
/// waited out: a host that gave up would tell its peers that it has lost the segment.
fn retry<T>(read: impl Fn() -> Result<T, SegmentError>) -> Result<T, SegmentError> {
    let mut tries = 1;
    loop {
        match read() {
            Err(SegmentError::Io(error)) if is_shortage(&error) => {}
            Err(SegmentError::Io(_)) if tries < READ_TRIES => tries += 1,
            outcome => return outcome,
        }
        thread::sleep(RETRY_AFTER);
    }
}

/// Turns a shortage into `None`, so that [`retry`] does not wait it out.
fn unless_short<T>(read: Result<T, SegmentError>) -> Result<Option<T>, SegmentError> {
    match read {
        Err(SegmentError::Io(error)) if is_shortage(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Reader {
    /// Runs `read` with retries. If this build cannot read the file's format, it stops the host.
    fn with_retries<T>(
        &self,
        read: impl Fn() -> Result<T, SegmentError>,
    ) -> Result<T, SegmentError> {
        let outcome = self.watch.during(|| retry(read));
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

    /// The room's block in one segment, if it has one. The error names the segment if it cannot be
    /// read.
    pub fn block(
        &mut self,
        room: MatchId,
        number: SegmentNumber,
    ) -> Result<Option<Block>, SegmentNumber> {
        let id = SegmentId { group: room.group(), number };
        let block =
            self.with_retries(|| self.segments.read(on_disk(id), room)).map_err(|error| {
                tracing::warn!(segment = %on_disk(id), %error, "cannot read a segment");
                number
            })?;
        Ok(block.map(|segment::Block { room, first, count, turns, reports }| {
            self.budget.spend(READ_OVERHEAD + turns.len());
            Block { room, first, count, turns: turns.into(), reports: reports.into() }
        }))
    }

    /// Compares late reports with those on disk. A flag has a deadline, so this does not wait out a
    /// shortage, but says that it has met one. Each of its reads is noted in `reads`.
    pub fn scan_reports(
        &mut self,
        job: LateReportsJob,
        reads: &Watch,
    ) -> Result<ScanResult, LateReportsError> {
        let (room, mut is_short) = (job.room, false);
        let answer = job.run(|number| {
            let id = SegmentId { group: room.group(), number };
            let read = || unless_short(self.segments.read_reports(on_disk(id), room));
            let reports = reads.during(|| self.with_retries(read)).inspect_err(
                |error| tracing::warn!(segment = %on_disk(id), %error, "cannot read a segment"),
            );
            is_short |= matches!(reports, Ok(None));
            reports.ok()?
        });
        if is_short { Err(LateReportsError::Shortage) } else { answer }
    }

    /// Reads a segment's whole file for a peer, even if it is damaged.
    pub fn export(&mut self, id: SegmentId) -> Option<SegmentFile> {
        let bytes = self.with_retries(|| self.segments.read_remains(on_disk(id))).ok()?;
        self.budget.spend(READ_OVERHEAD + bytes.len());
        Some(SegmentFile { is_damaged: segment::verify(on_disk(id), &bytes).is_err(), bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;

    #[test]
    fn a_shortage_of_descriptors_or_memory_is_not_taken_for_a_lost_segment() {
        let is_read_after = |errno| {
            let tries = Cell::new(0);
            let read = || match tries.replace(tries.get() + 1) {
                ..=READ_TRIES => Err(io::Error::from_raw_os_error(errno).into()),
                _ => Ok(()),
            };
            retry(read).is_ok()
        };
        assert!([libc::EMFILE, libc::ENFILE, libc::ENOMEM].into_iter().all(is_read_after));
        assert!(!is_read_after(libc::EIO));
    }
}
