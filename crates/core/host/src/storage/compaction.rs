//! Compaction: the steps from a committed `Compact` to a shorter log.
//!
//! First the segment is written, then the checkpoint that names it, and last the older segments and
//! entries are dropped. Each step waits until the one before is on disk.

use crate::context::Context;
use crate::group::state::{Compacted, State};
use crate::ids::{BatchNumber, SegmentId, SegmentNumber};
use crate::interface::Job;
use crate::raft::consensus::Consensus;
use crate::raft::log::Checkpoint;
use crate::raft::position::Position;
use ironfield_protocol::format::Format;
use ironfield_protocol::{MatchId, NodeId, Time};
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

/// How long compacted turns and entries stay in memory, for resuming players and slow followers.
const WARM_FOR: Duration = Duration::from_secs(5);

/// Compacted turns are dropped from memory early if a group holds more than this, as it does while
/// a recorded log is loaded.
const WARM_BYTES_MAX: usize = 24 << 20;

/// The most segments of one group that may wait for the disk. With this many, the replica stops
/// applying entries.
const WRITING_MAX: usize = 8;

/// A compaction whose segment is being written.
struct Writing {
    number: SegmentNumber,
    bytes: usize,
    written: bool,
    checkpoint: Checkpoint,
    rooms: Arc<[MatchId]>,
}

/// A compaction that is on disk or nearly so, and whose turns and entries are still in memory.
struct Cooling {
    number: SegmentNumber,
    bytes: usize,
    index: u64,
    batch: BatchNumber,
    at: Time,
    /// The segments that its checkpoint names. Any other segment up to `number` can be deleted,
    /// since no later checkpoint names it either.
    needed: Vec<SegmentNumber>,
    /// The rooms in its checkpoint. No other room's turns in those segments are needed.
    rooms: Arc<[MatchId]>,
}

/// One replica's unfinished compactions, oldest first.
#[derive(Default)]
pub struct Compaction {
    writing: VecDeque<Writing>,
    cooling: VecDeque<Cooling>,
}

impl Compaction {
    pub fn is_backed_up(&self) -> bool {
        self.writing.len() >= WRITING_MAX
    }

    /// Whether no segment is being written, and no checkpoint waits for one.
    pub fn has_written_all(&self) -> bool {
        self.writing.is_empty()
    }

    /// Takes a checkpoint at `at`, and starts to write the segment with these blocks.
    pub fn begin(
        &mut self,
        at: Position,
        Compacted { number, blocks }: Compacted,
        consensus: &Consensus,
        state: &State,
        format: Format,
        cx: &mut Context,
    ) {
        let log = consensus.log();
        let earlier = self.writing.back().map_or(&log.checkpoint, |writing| &writing.checkpoint);
        let end = |number| earlier.segments.get(&number).copied().unwrap_or(log.before(at.index));
        let checkpoint = Checkpoint {
            at,
            members: consensus.members.clone(),
            lineage: log.checkpoint.lineage.clone(),
            key_group: log.checkpoint.key_group,
            segments: state.segments().into_iter().map(|number| (number, end(number))).collect(),
            state: format.tagged(state).into(),
            tablets: state.tablets(),
        };
        let bytes = blocks.bytes();
        let rooms = state.rooms().map(|(_, hosted)| hosted.id).collect();
        self.writing.push_back(Writing {
            number,
            bytes,
            written: blocks.is_empty(),
            checkpoint,
            rooms,
        });
        if !blocks.is_empty() {
            cx.segments.write(SegmentId { group: consensus.group, number }, blocks, &mut cx.out);
        }
    }

    pub fn on_written(&mut self, number: SegmentNumber) {
        self.writing.iter_mut().for_each(|writing| writing.written |= writing.number == number);
    }

    /// Logs the checkpoints whose segments are written, and drops what they have made obsolete.
    pub fn tick(&mut self, consensus: &mut Consensus, state: &mut State, cx: &mut Context) {
        while let Some(Writing { number, bytes, checkpoint, rooms, .. }) =
            self.writing.pop_front_if(|w| w.written)
        {
            let (index, needed) =
                (checkpoint.at.index, checkpoint.segments.keys().copied().collect());
            consensus.log_mut().checkpoint = checkpoint;
            let batch = cx.wal.base(cx.now, consensus.group, consensus.log());
            self.cooling.push_back(Cooling {
                number,
                bytes,
                index,
                batch,
                at: cx.now + WARM_FOR,
                needed,
                rooms,
            });
        }
        while let Some(cool) = self.take_cooled(cx) {
            if self.cooling.back().is_some_and(|newest| !cx.wal.is_logged(newest.batch)) {
                cov_mark::hit!(compact_cooled_while_a_newer_one_was_unsaved);
            }
            consensus.compact(cool.index);
            state.cool(cool.number);
            // A segment of a later term than the group's own is left of a history that old disks have undone.
            let unneeded = |number: SegmentNumber| {
                number <= cool.number && cool.needed.binary_search(&number).is_err()
                    || number.term > consensus.term()
            };
            cx.segments.delete(consensus.group, &mut cx.out, unneeded);
            // A segment goes with its last room. But no room ends while its group is out of room.
            // All replicas trim together, which keeps their copies alike.
            let is_out = |host: &NodeId| cx.cell.get(*host).is_some_and(|it| it.status.out_of_room);
            let must_trim = consensus.members.voters.iter().any(is_out);
            for &number in cool.needed.iter().filter(|_| must_trim) {
                let id = SegmentId { group: consensus.group, number };
                cx.out.job(Job::TrimSegment { id, rooms: cool.rooms.clone() });
            }
        }
    }

    fn take_cooled(&mut self, cx: &Context) -> Option<Cooling> {
        let warm_bytes: usize = self.cooling.iter().map(|cooling| cooling.bytes).sum();
        self.cooling.pop_front_if(|next| {
            (cx.now >= next.at || warm_bytes > WARM_BYTES_MAX) && cx.wal.is_logged(next.batch)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::command::Command;
    use crate::interface::{Block, Job};
    use crate::raft::consensus::rig::{GROUP, Rig, at, message};
    use crate::wire::Kind;

    fn id(count: u64) -> SegmentId {
        SegmentId { group: GROUP, number: SegmentNumber { term: 2, count } }
    }

    /// A leader whose state has no rooms, so that its checkpoints need no segments.
    struct Compactor {
        rig: Rig,
        compaction: Compaction,
        state: State,
    }

    impl Compactor {
        fn new() -> Compactor {
            Compactor {
                rig: Rig::leader(),
                compaction: Compaction::default(),
                state: State::default(),
            }
        }

        /// Commits an entry, begins a segment there, and returns the entry's index.
        fn compact(&mut self, count: u64) -> u64 {
            let Compactor { rig, compaction, state } = self;
            let index = rig.consensus.propose(&Command::Barrier, &rig.cx).unwrap();
            rig.settle();
            rig.hear(2, message(Kind::Appended, 2, at(0, index)));
            rig.consensus.on_applied(index);
            rig.settle();
            let (turns, reports) = Default::default();
            let blocks = vec![Block { room: MatchId([1; 16]), first: 0, count: 0, turns, reports }];
            compaction.begin(
                at(2, index),
                Compacted { number: id(count).number, blocks: blocks.into() },
                &rig.consensus,
                state,
                Format::FIRST,
                &mut rig.cx,
            );
            index
        }

        fn written(&mut self, count: u64) {
            self.rig.cx.segments.on_stored(id(count));
            self.compaction.on_written(id(count).number);
        }

        /// Returns the indexes of the checkpoint and of the last entry dropped.
        fn tick_after(&mut self, wait: Duration) -> (u64, u64) {
            let Compactor { rig, compaction, state } = self;
            rig.cx.now += wait;
            compaction.tick(&mut rig.consensus, state, &mut rig.cx);
            rig.settle();
            (rig.consensus.log().checkpoint.at.index, rig.consensus.log().base().index)
        }

        fn deleted(&self) -> Vec<u64> {
            let number = |job: &Job| match job {
                Job::DeleteSegment(id) => Some(id.number.count),
                _ => None,
            };
            self.rig.jobs.iter().filter_map(number).collect()
        }
    }

    #[test]
    fn a_checkpoint_waits_for_its_own_segment_and_for_every_earlier_one() {
        for first_written in [0, 1] {
            let mut compactor = Compactor::new();
            let compactions = [compactor.compact(0), compactor.compact(1)];
            assert_eq!(compactor.tick_after(Duration::ZERO).0, 1);
            compactor.written(first_written);
            let expected = if first_written == 0 { compactions[0] } else { 1 };
            assert_eq!(compactor.tick_after(Duration::ZERO).0, expected);
            compactor.written(1 - first_written);
            assert_eq!(compactor.tick_after(Duration::ZERO).0, compactions[1]);
        }
    }

    #[test]
    fn nothing_is_let_go_until_the_checkpoint_is_saved_and_has_cooled() {
        for disk_is_stalled in [false, true] {
            let mut compactor = Compactor::new();
            let (index, _) = (compactor.compact(0), compactor.compact(1));
            compactor.rig.cx.segments.on_stored(id(1));
            compactor.written(0);
            compactor.rig.disk_is_stalled = disk_is_stalled;
            compactor.tick_after(Duration::ZERO);
            let wait = if disk_is_stalled { WARM_FOR * 2 } else { WARM_FOR / 2 };
            assert_eq!((compactor.tick_after(wait), compactor.deleted()), ((index, 1), vec![]));

            compactor.rig.disk_is_stalled = false;
            compactor.rig.settle();
            let after = compactor.tick_after(WARM_FOR / 2);
            assert_eq!((after, compactor.deleted()), ((index, index), vec![0]));
        }
    }

    #[test]
    fn a_segment_of_an_undone_history_is_deleted_though_its_term_is_later() {
        let mut compactor = Compactor::new();
        let undone = SegmentId { group: GROUP, number: SegmentNumber { term: 3, count: 7 } };
        [undone, id(1)].into_iter().for_each(|it| compactor.rig.cx.segments.on_stored(it));
        compactor.compact(0);
        compactor.written(0);
        compactor.tick_after(Duration::ZERO);
        compactor.tick_after(WARM_FOR);
        assert_eq!(compactor.deleted(), [0, 7]);
    }

    #[test]
    fn a_great_many_compacted_turns_cool_early_but_only_once_their_checkpoint_is_saved() {
        let mut compactor = Compactor::new();
        let compactions = [compactor.compact(0), compactor.compact(1)];
        compactor.compaction.writing.iter_mut().for_each(|writing| writing.bytes = WARM_BYTES_MAX);
        (0..2).for_each(|number| compactor.written(number));
        assert_eq!(compactor.tick_after(Duration::ZERO), (compactions[1], 1));
        assert_eq!(compactor.tick_after(Duration::ZERO), (compactions[1], compactions[0]));
    }

    #[test]
    fn only_a_few_segments_may_wait_for_the_disk() {
        let mut compactor = Compactor::new();
        for number in 0..WRITING_MAX {
            assert!(!compactor.compaction.is_backed_up());
            compactor.compact(number as u64);
        }
        assert!(compactor.compaction.is_backed_up());
    }
}
