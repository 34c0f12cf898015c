//! From a `Seal` to a shorter log. Each step waits until the one before is on disk: the segment is
//! written; then the checkpoint that names it; then older segments and entries are let go.

use crate::consensus::Consensus;
use crate::context::Context;
use crate::log::{Checkpoint, Position};
use crate::state::State;
use crate::{BatchNumber, Block, Job, SegmentId, SegmentNumber, wire};
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Sealed turns and entries stay in memory this long, for resuming players and slow followers.
const WARM_FOR: Duration = Duration::from_secs(5);

/// Segments waiting for the disk. With this many, the replica stops applying entries.
const WRITING_MAX: usize = 8;

struct Writing {
    number: SegmentNumber,
    written: bool,
    checkpoint: Checkpoint,
}

struct Cooling {
    number: SegmentNumber,
    index: u64,
    batch: BatchNumber,
    at: Time,
    /// The segments that its checkpoint names. No later one names an older segment that it does not.
    needed: Vec<SegmentNumber>,
}

#[derive(Default)]
pub struct Sealing {
    writing: VecDeque<Writing>,
    cooling: VecDeque<Cooling>,
}

impl Sealing {
    pub fn is_backed_up(&self) -> bool {
        self.writing.len() >= WRITING_MAX
    }

    pub fn begin(
        &mut self,
        at: Position,
        (number, blocks): (SegmentNumber, Vec<Block>),
        consensus: &Consensus,
        state: &State,
        cx: &mut Context,
    ) {
        let checkpoint = Checkpoint {
            at,
            members: consensus.members.clone(),
            directory: consensus.log().checkpoint.directory,
            segments: state.segments(),
            state: wire::encode(state).into(),
        };
        self.writing.push_back(Writing { number, written: blocks.is_empty(), checkpoint });
        if !blocks.is_empty() {
            cx.out.job(Job::WriteSegment {
                id: SegmentId { group: consensus.group, number },
                blocks,
            });
        }
    }

    pub fn on_written(&mut self, number: SegmentNumber) {
        self.writing.iter_mut().for_each(|writing| writing.written |= writing.number == number);
    }

    pub fn tick(&mut self, consensus: &mut Consensus, state: &mut State, cx: &mut Context) {
        while let Some(Writing { number, checkpoint, .. }) =
            self.writing.pop_front_if(|w| w.written)
        {
            let (index, needed) = (checkpoint.at.index, checkpoint.segments.clone());
            consensus.log_mut().checkpoint = checkpoint;
            let batch = cx.wal.base(cx.now, consensus.group, consensus.log());
            self.cooling.push_back(Cooling { number, index, batch, at: cx.now + WARM_FOR, needed });
        }
        let is_cool = |next: &mut Cooling| cx.now >= next.at && cx.wal.is_logged(next.batch);
        while let Some(cool) = self.cooling.pop_front_if(is_cool) {
            if self.cooling.back().is_some_and(|newest| !cx.wal.is_logged(newest.batch)) {
                cov_mark::hit!(seal_cooled_while_a_newer_one_was_unsaved);
            }
            consensus.compact(cool.index);
            state.cool(cool.number + 1);
            let unneeded =
                |number| number <= cool.number && cool.needed.binary_search(&number).is_err();
            cx.segments.delete(consensus.group, &mut cx.out, unneeded);
        }
    }
}
