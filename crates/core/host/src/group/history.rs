//! Where one room's turns are: the newest in memory, and the rest in its group's segments.

use crate::ids::SegmentNumber;
use crate::interface::Block;
use bytes::Bytes;
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{Link, MatchId, TurnNumber, frame};
use serde::{Deserialize, Serialize};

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
    /// The blocks of the last few entries of `compacted`. They stay in memory so that resuming
    /// players never wait for the disk.
    #[serde(skip)]
    recent: Vec<Block>,
    /// The framed turns since the last compaction. The first has the number `open_first`.
    #[serde(skip)]
    open: Vec<u8>,
    #[serde(skip)]
    open_count: u32,
}

/// Where [`History::find`] found a turn.
pub enum Found<'a> {
    /// In memory. These are framed turns, from the one asked for to the end of its block.
    Memory(&'a [u8]),
    Segment(SegmentNumber),
}

impl History {
    /// The number of turns, which is also the number of the next one.
    pub fn len(&self) -> TurnNumber {
        self.open_first + self.open_count
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// The links of the last turns, with which a hold compares those of its seats.
    pub fn last_links(&self) -> Vec<Link> {
        let skipped = (self.open_count as usize).saturating_sub(LINKS_KEPT);
        let turns = frame::each(&self.open).flatten().skip(skipped);
        let mut links = self.compacted_links.clone();
        links.extend(turns.filter_map(|turn| turn.last_chunk().copied().map(Link)));
        links.split_off(links.len().saturating_sub(LINKS_KEPT))
    }

    /// Starts to load what [`push`](Self::push) touches.
    pub fn prefetch(&self, depth: Depth) {
        match depth {
            Depth::Entry => prefetch::value(self),
            Depth::Child => prefetch::room_after(&self.open),
            Depth::Grandchild => {}
        }
    }

    /// Appends the next saved turn.
    pub fn push(&mut self, turn: &[u8]) {
        self.bytes = self.bytes.saturating_add(turn.len() as u64);
        frame::put_bytes(&mut self.open, turn);
        self.open_count += 1;
    }

    /// Makes the turns since the last compaction, and `reports`, into the room's block of segment
    /// `number`. Returns `None` if both are empty.
    pub fn compact(
        &mut self,
        number: SegmentNumber,
        room: MatchId,
        reports: Bytes,
    ) -> Option<Block> {
        if self.open.is_empty() && reports.is_empty() {
            return None;
        }
        self.compacted_links = self.last_links();
        let turns = std::mem::take(&mut self.open).into_boxed_slice().into();
        let count = std::mem::take(&mut self.open_count);
        let block = Block { room, first: self.open_first, count, turns, reports };
        self.compacted.push((number, self.open_first));
        self.open_first += count;
        self.recent.push(block.clone());
        Some(block)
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

    /// Finds the turn with this number.
    pub fn find(&self, turn: TurnNumber) -> Found<'_> {
        let block = self.block_of(turn);
        match block.checked_sub(self.cold_blocks()).map(|warm| self.recent.get(warm)) {
            None => Found::Segment(self.compacted[block].0),
            Some(Some(block)) => Found::Memory(skip(&block.turns, turn - block.first)),
            Some(None) => Found::Memory(skip(&self.open, turn.saturating_sub(self.open_first))),
        }
    }

    /// Every compacted block from the one with this turn on. First come the numbers of the segments
    /// that are only on disk, then the blocks that are still in memory.
    pub fn blocks_from(&self, turn: TurnNumber) -> (Vec<SegmentNumber>, &[Block]) {
        let (first, cold) = (self.block_of(turn), self.cold_blocks());
        let segments = self.segments().take(cold).skip(first).collect();
        (segments, &self.recent[first.saturating_sub(cold)..])
    }

    /// The framed turns since the last compaction.
    pub fn uncompacted(&self) -> &[u8] {
        &self.open
    }
}

/// Skips the first `count` of these framed turns, and returns the rest.
pub fn skip(mut turns: &[u8], count: u32) -> &[u8] {
    for _ in 0..count {
        if !matches!(frame::take(&mut turns, usize::MAX), Ok(Some(_))) {
            return &[];
        }
    }
    turns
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

/// Every turn from `from` on, if they are all in memory and add up to at most `bytes_max`.
pub fn turns_in_memory(
    history: &History,
    from: TurnNumber,
    bytes_max: usize,
) -> Option<Vec<&[u8]>> {
    let (mut turns, mut bytes) = (Vec::new(), 0);
    while from + (turns.len() as TurnNumber) < history.len() {
        let Found::Memory(run) = history.find(from + turns.len() as TurnNumber) else {
            return None;
        };
        bytes += run.len();
        if run.is_empty() || bytes > bytes_max {
            return None;
        }
        turns.extend(frame::each(run).flatten());
    }
    Some(turns)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn number(count: u64) -> SegmentNumber {
        SegmentNumber { term: 2, count }
    }

    fn first_byte(history: &History, turn: TurnNumber) -> Result<u8, u64> {
        match history.find(turn) {
            Found::Memory(turns) => Ok(frame::each(turns).next().unwrap().unwrap()[0]),
            Found::Segment(number) => Err(number.count),
        }
    }

    #[test]
    fn a_turn_is_found_before_and_after_it_leaves_memory() {
        let (mut history, room) = (History::default(), MatchId::default());
        (0..3).for_each(|turn| history.push(&[turn]));
        history.compact(number(4), room, Bytes::new());
        history.compact(number(5), room, "only reports".into());
        (3..5).for_each(|turn| history.push(&[turn]));
        history.compact(number(7), room, Bytes::new());
        history.push(&[5]);
        let all = |history: &History| (0..6).map(|n| first_byte(history, n)).collect::<Vec<_>>();

        assert_eq!(all(&history), [Ok(0), Ok(1), Ok(2), Ok(3), Ok(4), Ok(5)]);
        history.cool(number(5));
        assert_eq!(all(&history), [Err(4), Err(4), Err(4), Ok(3), Ok(4), Ok(5)]);
        assert_eq!(history.blocks_from(1).0, [4, 5].map(number));
        history.cool(number(7));
        assert_eq!(all(&history), [Err(4), Err(4), Err(4), Err(7), Err(7), Ok(5)]);
    }
}
