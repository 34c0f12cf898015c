//! Where one room's turns are: the newest in its group's [tail](crate::group::tail), and the rest in segments.

use crate::group::block::Block;
use crate::group::command::Slot;
use crate::group::tail::Tail;
use crate::ids::SegmentNumber;
use bytes::Bytes;
use ironfield_core_room::{ReportIndex, ReportScan};
use ironfield_protocol::format::{Format, OptionalSince, Since};
use ironfield_protocol::{Link, MatchId, TurnNumber, frame};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// How many links a room keeps. At any rate, that is twice the turns that a leader may close unsaved.
const LINKS_KEPT: usize = 64;

/// All the saved turns of one room. A checkpoint is taken just after a compaction, so it stores
/// only where the compacted turns are, and none of the turns in memory.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Each segment that has a block of this room, with that block's first turn. This grows by 1 KB
    /// an hour.
    compacted: Vec<(SegmentNumber, TurnNumber)>,
    open_first: TurnNumber,
    /// The total size of the room's turns.
    bytes: u64,
    /// The links of the last turns before `open_first`. A deposed leader may have compacted unsaved turns.
    #[serde(default, with = "OptionalSince::<2>")]
    compacted_links: Vec<Link>,
    /// Which turns the reports in those blocks are about.
    #[serde(default, with = "Since::<4>")]
    report_index: ReportIndex,
    /// The blocks of the last few entries of `compacted`. They stay in memory so that resuming
    /// players never wait for the disk.
    #[serde(skip)]
    recent: Vec<WarmBlock>,
    /// How many turns it has in the tail. The first has the number `open_first`.
    #[serde(skip)]
    open_count: u32,
}

/// A block that is still in memory. Its turns are the room's newest in a tail that has ended.
#[derive(Clone, Debug)]
struct WarmBlock {
    first: TurnNumber,
    count: u32,
    tail: Arc<Tail>,
    reports: Bytes,
}

/// A room's history, with what is needed to read its newest turns.
#[derive(Clone, Copy)]
pub struct Turns<'a> {
    pub history: &'a History,
    pub(super) tail: &'a Tail,
    pub(super) slot: Slot,
}

impl History {
    /// The number of turns, which is also the number of the next one.
    pub fn len(&self) -> TurnNumber {
        self.open_first + self.open_count
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Counts the next saved turn, which the caller adds to the tail.
    pub fn count(&mut self, turn: &[u8]) {
        self.bytes = self.bytes.saturating_add(turn.len() as u64);
        self.open_count += 1;
    }

    /// The last links, once these uncompacted turns are added.
    fn links_with<'a>(&self, turns: impl Iterator<Item = &'a [u8]>) -> Vec<Link> {
        let mut links = self.compacted_links.clone();
        links.extend(turns.filter_map(|turn| turn.last_chunk().copied().map(Link)));
        links.split_off(links.len().saturating_sub(LINKS_KEPT))
    }

    /// How many turns it has in the tail.
    pub fn open_count(&self) -> u32 {
        self.open_count
    }

    /// Makes its turns in the `tail`, which must have ended, and `reports` into the room's block of segment `number`.
    /// Returns that block, but for its turns, or `None` if it would be empty.
    pub fn compact(
        &mut self,
        number: SegmentNumber,
        room: MatchId,
        (tail, slot): (&Arc<Tail>, Slot),
        reports: Bytes,
        format: Format,
    ) -> Option<Block> {
        if self.open_count == 0 && reports.is_empty() {
            return None;
        }
        self.compacted_links = Turns { history: self, tail, slot }.last_links();
        let (first, count) = (self.open_first, std::mem::take(&mut self.open_count));
        if format >= Format(4) {
            self.report_index.add(self.compacted.len() as u32, first, &reports);
        }
        self.compacted.push((number, first));
        self.open_first += count;
        self.recent.push(WarmBlock { first, count, tail: tail.clone(), reports: reports.clone() });
        Some(Block { room, first, count, turns: Bytes::new(), reports })
    }

    /// Drops from memory the blocks of the segments up to `number`, which are on disk by now.
    pub fn cool(&mut self, number: SegmentNumber) {
        let stay = self.compacted.iter().rev().take_while(|compacted| compacted.0 > number).count();
        self.recent.drain(..self.recent.len().saturating_sub(stay));
    }

    /// The segments that have a block of this room, oldest first.
    pub fn segments(&self) -> impl Iterator<Item = SegmentNumber> + '_ {
        self.compacted.iter().map(|compacted| compacted.0)
    }

    pub fn has_block_in(&self, number: SegmentNumber) -> bool {
        self.compacted.binary_search_by_key(&number, |compacted| compacted.0).is_ok()
    }

    /// Those whose block is only on disk.
    pub fn cold_segments(&self) -> impl Iterator<Item = SegmentNumber> + '_ {
        self.segments().take(self.cold_blocks())
    }

    fn cold_blocks(&self) -> usize {
        self.compacted.len() - self.recent.len()
    }

    /// The position in `compacted` of the block with this turn, or its length if the turn is
    /// uncompacted.
    fn block_of(&self, turn: TurnNumber) -> usize {
        if turn >= self.open_first {
            return self.compacted.len();
        }
        self.compacted.partition_point(|compacted| compacted.1 <= turn).saturating_sub(1)
    }

    /// The segment with this turn, unless the turn is in memory.
    pub fn segment_of(&self, turn: TurnNumber) -> Option<SegmentNumber> {
        let block = self.block_of(turn);
        (block < self.cold_blocks()).then(|| self.compacted[block].0)
    }

    /// The compacted blocks that `scan` must read. First come the numbers of the segments that are only
    /// on disk, then the reports of the blocks that are still in memory.
    pub fn blocks_for(&self, scan: &ReportScan) -> (Vec<SegmentNumber>, Vec<Bytes>) {
        let (mut segments, mut warm) = (Vec::new(), Vec::new());
        for at in self.block_of(scan.first_turn())..self.compacted.len() {
            let (number, first) = self.compacted[at];
            let end = self.compacted.get(at + 1).map_or(self.open_first, |next| next.1);
            if self.report_index.is_needed(scan, at as u32, first..end) {
                match at.checked_sub(self.cold_blocks()) {
                    Some(at) => warm.push(self.recent[at].reports.clone()),
                    None => segments.push(number),
                }
            }
        }
        (segments, warm)
    }
}

impl<'a> Turns<'a> {
    /// Every turn from `from` on, or from the oldest in memory if that is later.
    pub fn in_memory_from(self, from: TurnNumber) -> impl Iterator<Item = &'a [u8]> {
        let Turns { history, tail, slot } = self;
        let warm = history.recent.iter().map(|block| (&*block.tail, block.first, block.count));
        let open = (tail, history.open_first, history.open_count);
        warm.chain([open]).flat_map(move |(tail, first, count)| {
            let wanted = (first + count).saturating_sub(from).min(count);
            Vec::from_iter(tail.newest_of(slot).take(wanted as usize)).into_iter().rev()
        })
    }

    /// Every turn from `from` on, if they are all in memory and add up to at most `bytes_max`.
    pub fn if_few_from(self, from: TurnNumber, bytes_max: usize) -> Option<Vec<&'a [u8]>> {
        if self.history.segment_of(from).is_some() {
            return None;
        }
        let turns = Vec::from_iter(self.in_memory_from(from));
        (turns.iter().map(|turn| turn.len()).sum::<usize>() <= bytes_max).then_some(turns)
    }

    /// The links of the last turns, with which a hold compares those of its seats.
    pub fn last_links(self) -> Vec<Link> {
        let from = self.history.len().saturating_sub(LINKS_KEPT as TurnNumber);
        self.history.links_with(self.in_memory_from(from.max(self.history.open_first)))
    }
}

/// The shortest run of whole frames from the start of `turns` that has at least `bytes` bytes, or
/// all of them.
pub fn page(turns: &[u8], bytes: usize) -> &[u8] {
    let mut rest = turns;
    while turns.len() - rest.len() < bytes
        && matches!(frame::take(&mut rest, usize::MAX), Ok(Some(_)))
    {}
    &turns[..turns.len() - rest.len()]
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::group::tail::NewBlocks;

    fn number(count: u64) -> SegmentNumber {
        SegmentNumber { term: 2, count }
    }

    /// Three rooms, whose turns have one byte each.
    #[derive(Default)]
    struct Group {
        histories: [History; 3],
        tail: Tail,
    }

    impl Group {
        fn apply(&mut self, turns: &[(u32, u8)]) {
            let entry = Bytes::from_iter(turns.iter().map(|turn| turn.1));
            let mut appender = self.tail.append(&entry, 0);
            for (&(slot, _), turn) in turns.iter().zip(entry.chunks(1)) {
                self.histories[slot as usize].count(turn);
                appender.push(Slot(slot), turn);
            }
        }

        /// Returns the framed turns of each block that is to be written.
        fn compact(&mut self, count: u64, reports: &'static str) -> Vec<Bytes> {
            let tail = Arc::new(std::mem::take(&mut self.tail));
            let blocks = (0..).map(Slot).zip(&mut self.histories).filter_map(|(slot, history)| {
                let (room, reports) = (MatchId::default(), reports.into());
                let block =
                    history.compact(number(count), room, (&tail, slot), reports, Format::NEWEST);
                Some((slot, block?))
            });
            let blocks = NewBlocks::new(&tail, blocks).sorted();
            blocks.into_iter().map(|block| block.turns).collect()
        }

        fn read(&self, slot: u32, from: TurnNumber) -> Result<Vec<u8>, u64> {
            let history = &self.histories[slot as usize];
            let turns = Turns { history, tail: &self.tail, slot: Slot(slot) };
            let found = turns.if_few_from(from, usize::MAX).map(|turns| turns.concat());
            found.ok_or_else(|| history.segment_of(from).unwrap().count)
        }
    }

    #[test]
    fn a_turn_is_found_before_and_after_it_leaves_memory() {
        let mut group = Group::default();
        group.apply(&[(0, 0), (0, 1), (0, 2)]);
        group.compact(4, "");
        group.compact(5, "only reports");
        (3..5).for_each(|turn| group.apply(&[(0, turn)]));
        group.compact(7, "");
        group.apply(&[(0, 5)]);
        let all = |group: &Group| [0, 1, 2, 3, 4, 5].map(|n| group.read(0, n).map(|it| it[0]));

        assert_eq!(all(&group), [Ok(0), Ok(1), Ok(2), Ok(3), Ok(4), Ok(5)]);
        assert_eq!(group.read(0, 1), Ok(vec![1, 2, 3, 4, 5]));
        group.histories[0].cool(number(5));
        assert_eq!(all(&group), [Err(4), Err(4), Err(4), Ok(3), Ok(4), Ok(5)]);
        group.histories[0].cool(number(7));
        assert_eq!(all(&group), [Err(4), Err(4), Err(4), Err(7), Err(7), Ok(5)]);
        assert_eq!([6, 9].map(|from| group.read(0, from)), [Ok(vec![]), Ok(vec![])]);
    }

    #[test]
    fn a_room_gets_neither_its_neighbours_turns_nor_those_of_its_slots_last_room() {
        let mut group = Group::default();
        group.apply(&[(0, 0), (1, 10), (2, 20)]);
        group.apply(&[(2, 21), (1, 11), (0, 1), (2, 22)]);
        group.histories[1] = History::default();
        group.apply(&[(1, 30), (2, 23)]);
        group.apply(&[(1, 31)]);
        let expected = [vec![0, 1], vec![30, 31], vec![20, 21, 22, 23]].map(Ok);
        assert_eq!([0, 1, 2].map(|slot| group.read(slot, 0)), expected);
        let written = [&[1, 0, 1, 1][..], &[1, 30, 1, 31], &[1, 20, 1, 21, 1, 22, 1, 23]];
        assert_eq!(group.compact(1, ""), written);
        assert_eq!([0, 1, 2].map(|slot| group.read(slot, 0)), expected);
    }
}
