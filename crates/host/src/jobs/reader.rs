//! A thread that reads segments within its budget.

use super::budget::{Budget, Class};
use super::{Task, on_disk};
use crate::mailbox::{Letter, Mailbox};
use crossbeam_channel::Sender;
use ironfield_protocol::MatchId;
use ironfield_protocol::replay::{Codec, Header, Replay};
use ironfield_replica::{Block, Recording, SegmentFile, SegmentId, SegmentNumber};
use ironfield_store::segment::{self, SegmentError, Segments};
use std::time::Duration;
use std::{io, thread};

/// A process that is short of descriptors for a moment has no damaged segment.
const OPEN_TRIES: u32 = 5;
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Opening a file and reading its directory cost about as much as this many bytes of turns.
const READ_OVERHEAD: usize = 4096;

pub struct Reader {
    segments: Segments,
    budget: Budget,
    pub mailbox: Mailbox,
}

pub fn spawn(class: Class, segments: Segments, mailbox: Mailbox) -> io::Result<Sender<Task>> {
    let (sender, tasks) = crossbeam_channel::unbounded::<Task>();
    class.spawn(move |budget| {
        let mut reader = Reader { segments, budget, mailbox };
        tasks.iter().for_each(|task| task(&mut reader));
    })?;
    Ok(sender)
}

fn patiently<T>(read: impl Fn() -> Result<T, SegmentError>) -> Result<T, SegmentError> {
    for _ in 1..OPEN_TRIES {
        match read() {
            Err(SegmentError::Io(_)) => thread::sleep(RETRY_AFTER),
            settled => return settled,
        }
    }
    read()
}

impl Reader {
    /// The room's blocks in these segments, or the first segment that cannot be read.
    pub fn blocks(
        &mut self,
        room: MatchId,
        numbers: &[SegmentNumber],
    ) -> Result<Vec<Block>, SegmentNumber> {
        numbers.iter().filter_map(|&number| self.block(room, number).transpose()).collect()
    }

    fn block(
        &mut self,
        room: MatchId,
        number: SegmentNumber,
    ) -> Result<Option<Block>, SegmentNumber> {
        let id = SegmentId { group: room.group(), number };
        let block = patiently(|| self.segments.read(on_disk(id), room)).map_err(|error| {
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
        let reports = patiently(|| self.segments.read_reports(on_disk(id), room)).inspect_err(
            |error| tracing::warn!(group = %id.group, number, %error, "cannot read a segment"),
        );
        reports.ok()
    }

    pub fn export(&mut self, id: SegmentId) -> Option<SegmentFile> {
        let bytes = patiently(|| self.segments.read_remains(on_disk(id))).ok()?;
        self.budget.spend(READ_OVERHEAD + bytes.len());
        Some(SegmentFile { is_damaged: segment::verify(on_disk(id), &bytes).is_err(), bytes })
    }

    /// The match's replay file, only if it is whole: chained from the seed to the last turn.
    pub fn replay(&mut self, recording: &Recording, codec: Codec) -> Option<Vec<u8>> {
        let status = &recording.status;
        let mut replay = Replay::new(Header {
            match_id: status.id,
            label: status.label.clone(),
            spec: status.spec.clone(),
        });
        let mut push = |turns: &[u8]| {
            let pushed = replay.push_framed(turns);
            pushed
                .inspect_err(
                    |error| tracing::error!(room = %status.id, %error, "a replay is broken"),
                )
                .ok()
        };
        for &number in &recording.segments {
            match self.block(status.id, number) {
                Ok(Some(block)) => push(&block.turns)?,
                Ok(None) => {}
                Err(number) => {
                    self.mailbox
                        .post(Letter::Damaged(SegmentId { group: status.id.group(), number }));
                    return None;
                }
            }
        }
        push(&recording.tail)?;
        self.budget.spend(recording.tail.len());
        if replay.turn_count() != status.room.turns {
            tracing::error!(room = %status.id, turns = replay.turn_count(), "a replay is short");
            return None;
        }
        Some(replay.write(codec))
    }
}
