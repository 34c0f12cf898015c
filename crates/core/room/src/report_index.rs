//! Which of a match's compacted blocks hold reports about which turns, so that a scan reads only those.
//!
//! Nearly every report is saved soon after its turn, so a block's place says which turns it is about. Only the
//! reports that came much later are listed, and most matches have none.

use crate::{ReportScan, record};
use ironfield_protocol::TurnNumber;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A block is taken to have reports about its own turns, and about this many before them.
const RECENT_TURNS: TurnNumber = 320;

/// The most ranges of older turns that are listed for one block. The nearest ones are joined.
const RANGES_MAX: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportIndex {
    /// The positions of the blocks that have been added. Any other may be about any turn.
    blocks: Range<u32>,
    /// A block's position, and the first and last of some older turns that it is about. They are in order.
    late: Vec<(u32, TurnNumber, TurnNumber)>,
}

impl ReportIndex {
    /// Adds the match's next block, which is at `position`, begins with the turn `first`, and has these `reports`.
    pub fn add(&mut self, position: u32, first: TurnNumber, reports: &[u8]) {
        if self.blocks.end != position {
            *self = ReportIndex { blocks: position..position, late: Vec::new() };
        }
        let mut turns = Vec::new();
        for entry in
            record::report_entries_about(reports, |it| it < first.saturating_sub(RECENT_TURNS))
        {
            let Ok(entry) = entry else { return };
            turns.push(entry.turn());
        }
        turns.sort_unstable();
        turns.dedup();
        let mut starts = Vec::from_iter(1..turns.len());
        starts.sort_by_key(|&at| std::cmp::Reverse(turns[at] - turns[at - 1]));
        starts.truncate(RANGES_MAX - 1);
        starts.extend([0, turns.len()]);
        starts.sort_unstable();
        starts.dedup();
        self.late.extend(starts.windows(2).map(|it| (position, turns[it[0]], turns[it[1] - 1])));
        self.blocks.end += 1;
    }

    /// Whether `scan` must read the block at `position`, which holds these `turns`.
    pub fn is_needed(&self, scan: &ReportScan, position: u32, turns: Range<TurnNumber>) -> bool {
        let late = &self.late[self.late.partition_point(|it| it.0 < position)..];
        !self.blocks.contains(&position)
            || scan.reads_any(turns.start.saturating_sub(RECENT_TURNS)..=turns.end)
            || late.iter().take_while(|it| it.0 == position).any(|it| scan.reads_any(it.1..=it.2))
    }
}

#[test]
fn a_scan_reads_every_block_that_has_a_report_which_it_needs() {
    use crate::record::ReportEntry;
    let mut rng = fastrand::Rng::with_seed(1);
    let (mut index, mut blocks) = (ReportIndex::default(), Vec::new());
    // The first three blocks are from before the index.
    for position in 0..60 {
        let (first, mut bytes) = (position * 500, Vec::new());
        let turns = Vec::from_iter((0..rng.usize(..40)).map(|_| rng.u32(..first + 500)));
        for &turn in &turns {
            ReportEntry::Report { turn, seat: ironfield_protocol::Seat(0), hash: 7.into() }
                .put(&mut bytes);
        }
        if position >= 3 {
            index.add(position, first, &bytes);
        }
        blocks.push((position, first..first + 500, turns));
    }
    let mut skipped = 0;
    for turn in (0..30_000).step_by(64) {
        let scan = ReportScan::about(turn, 20);
        for (position, own, turns) in blocks.iter().cloned() {
            let has_one = turns.iter().any(|it| (turn.saturating_sub(20)..turn + 84).contains(it));
            let is_read = index.is_needed(&scan, position, own);
            assert!(is_read || !has_one, "turn {turn} is in block {position}");
            skipped += usize::from(!is_read);
        }
    }
    assert!(skipped > 10_000, "{skipped}");
}
