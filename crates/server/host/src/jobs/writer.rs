//! The one thread that changes segments, which keeps the changes to each of them in order.
//!
//! A write that fails is tried again for as long as it takes. Changes to other segments pass it,
//! since on a full disk a deletion is the way out.

use super::budget::Class;
use super::on_disk;
use super::watch::Watch;
use crate::mailbox::{Alarm, DiskError, Mailbox, Message};
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use ironfield_core_host::{Block, Done, NewBlocks, SegmentId};
use ironfield_protocol::MatchId;
use ironfield_server_storage::segment::{self, Segments};
use rustc_hash::FxHashSet;
use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

const RETRY_AFTER: Duration = Duration::from_millis(250);

/// Compressing a segment takes about 20 ms, and would delay every turn on the same core by that much. So the
/// thread rests after each this many bytes, which take about half a millisecond.
const REST_EVERY_BYTES: usize = 64 << 10;
const REST: Duration = Duration::from_millis(10);

/// The rests shrink as changes pile up, and end at this many.
const WAITING_MAX: u32 = 5;

/// A change to one segment's file.
pub enum Change {
    Write(SegmentId, NewBlocks),
    Install(SegmentId, Vec<u8>),
    Delete(SegmentId),
    Trim(SegmentId, Arc<[MatchId]>),
}

struct Writer {
    changes: Receiver<Change>,
    /// The changes that have come during the present ones.
    arrived: Vec<Change>,
    segments: Segments,
    mailbox: Mailbox,
    alarm: Alarm,
    watch: Watch,
}

/// Starts the thread, and returns its queue.
pub fn spawn(
    class: Class,
    segments: Segments,
    mailbox: Mailbox,
    watch: Watch,
) -> io::Result<(Sender<Change>, JoinHandle<()>)> {
    let (sender, changes) = crossbeam_channel::unbounded();
    let alarm = Alarm::new(DiskError::Segments, mailbox.clone());
    let writer = Writer { changes, arrived: Vec::new(), segments, mailbox, alarm, watch };
    Ok((sender, class.spawn(move |_| writer.run())?))
}

impl Writer {
    fn run(mut self) {
        loop {
            let mut waiting = std::mem::take(&mut self.arrived);
            if waiting.is_empty() {
                let Ok(change) = self.changes.recv() else { return };
                waiting.push(change);
            }
            while !self.work_through(&mut waiting) {
                waiting.append(&mut self.arrived);
                let until = Instant::now() + RETRY_AFTER;
                while Instant::now() < until {
                    match self.changes.recv_deadline(until) {
                        Ok(change) => waiting.push(change),
                        Err(RecvTimeoutError::Timeout) => {}
                        Err(RecvTimeoutError::Disconnected) => return,
                    }
                }
            }
            self.alarm.clear();
        }
    }

    /// Makes as many of the waiting changes as it can, and returns whether all were made.
    fn work_through(&mut self, waiting: &mut Vec<Change>) -> bool {
        let (mut stuck, watch) = (FxHashSet::default(), self.watch.clone());
        let mut later = urgency(waiting);
        waiting.retain(|change| {
            later -= urgency(std::slice::from_ref(change));
            let (Change::Write(id, _)
            | Change::Install(id, ..)
            | Change::Delete(id)
            | Change::Trim(id, _)) = *change;
            // After one change has failed, later writes are not tried. They would fail too, after
            // being compressed for nothing.
            let hopeless = !stuck.is_empty() && matches!(change, Change::Write(..));
            let waits = hopeless
                || stuck.contains(&id)
                || watch
                    .during(|| self.make(change, later))
                    .map_err(|error| self.alarm.raise(error))
                    .is_err();
            if waits {
                stuck.insert(id);
            }
            waits
        });
        waiting.is_empty()
    }

    /// `later` is the [`urgency`] of the changes that were waiting behind this one.
    fn make(&mut self, change: &Change, later: u32) -> io::Result<()> {
        match *change {
            Change::Write(id, ref blocks) => {
                let (blocks, mut unrested) = (blocks.sorted(), 0);
                let paced = blocks.iter().inspect(|block| {
                    if unrested >= REST_EVERY_BYTES {
                        self.arrived.extend(self.changes.try_iter());
                        std::thread::sleep(rest(later + urgency(&self.arrived)));
                        unrested = 0;
                    }
                    unrested += block.turns.len();
                });
                self.segments.write(on_disk(id), paced.map(as_stored))?;
                self.mailbox.post(Message::Done(Done::SegmentWritten(id)));
            }
            Change::Install(id, ref file) => {
                let installed = self.segments.install(on_disk(id), file);
                if let Err(error) = &installed {
                    tracing::warn!(?id, %error, "a peer's copy has not made a segment whole");
                }
                let ok = installed.is_ok();
                if ok {
                    // A disk from which even a repaired copy cannot be read is failing.
                    self.segments.verify(on_disk(id)).map_err(io::Error::other)?;
                }
                self.mailbox.post(Message::Done(Done::SegmentInstalled { id, ok }));
            }
            Change::Trim(id, ref rooms) => {
                // The core asks again after the next compaction.
                if let Err(error) = self.segments.trim(on_disk(id), rooms) {
                    tracing::debug!(?id, %error, "cannot trim a segment");
                }
            }
            Change::Delete(id) => {
                if let Err(error) = self.segments.delete(on_disk(id)) {
                    tracing::warn!(?id, %error, "cannot delete a segment");
                }
            }
        }
        Ok(())
    }
}

/// Counts waiting changes. A repair is not to wait for any rest.
fn urgency(changes: &[Change]) -> u32 {
    changes.iter().map(|it| if matches!(it, Change::Install(..)) { WAITING_MAX } else { 1 }).sum()
}

fn rest(urgency: u32) -> Duration {
    REST * WAITING_MAX.saturating_sub(urgency) / WAITING_MAX
}

fn as_stored(block: &Block) -> segment::Block<&[u8]> {
    segment::Block {
        room: block.room,
        first: block.first,
        count: block.count,
        turns: &block.turns,
        reports: &block.reports,
    }
}

#[test]
fn changes_that_come_during_a_rest_are_all_made_in_their_order() {
    use ironfield_server_storage::{DataDir, Disk};
    let root = tempfile::tempdir().unwrap();
    let dir = DataDir::open(root.path(), ironfield_protocol::NodeId(1), Disk::default()).unwrap();
    let id = |count| SegmentId {
        group: Default::default(),
        number: ironfield_core_host::SegmentNumber { term: 1, count },
    };
    let (room, turns) = (MatchId::default(), vec![7; REST_EVERY_BYTES].into());
    let blocks = vec![Block { room, first: 0, count: 1, turns, reports: Default::default() }; 2];
    let ((mailbox, _inbox), watch) = (crate::mailbox::for_test(), Watch::default());
    let (sender, changes) = crossbeam_channel::unbounded();
    let write = |count| Change::Write(id(count), blocks.clone().into());
    let all =
        [write(0), write(1), Change::Delete(id(0)), Change::Delete(id(1)), write(0), write(2)];
    all.into_iter().for_each(move |change| sender.send(change).unwrap());

    let (segments, alarm) =
        (dir.segments().clone(), Alarm::new(DiskError::Segments, mailbox.clone()));
    Writer { changes, arrived: Vec::new(), segments, mailbox, alarm, watch }.run();
    let is_there = |count| dir.segments().verify(on_disk(id(count))).is_ok();
    assert_eq!([0, 1, 2].map(is_there), [true, false, true]);
}
