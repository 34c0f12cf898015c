//! One room's part of a segment, and how a turn is found in it.
//!
//! A block of a recorded log may have tens of thousands of turns, and a joiner wants its last few. To walk past the
//! others takes half a millisecond. So the thread that reads the block walks it, and the replica thread does not.

use bytes::Bytes;
use ironfield_protocol::{MatchId, TurnNumber, frame};

const TURNS_APART: u32 = 128;

/// One room's part of a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub room: MatchId,
    pub first: TurnNumber,
    pub count: u32,
    /// `count` framed turns.
    pub turns: Bytes,
    pub reports: Bytes,
}

/// A block that has been read, with the places of some of its turns.
#[derive(Debug)]
pub struct IndexedBlock {
    block: Block,
    /// The offset of every `TURNS_APART`th turn.
    offsets: Vec<usize>,
}

impl From<Block> for IndexedBlock {
    fn from(block: Block) -> IndexedBlock {
        let (mut offsets, mut rest) = (Vec::new(), &block.turns[..]);
        while !rest.is_empty() {
            offsets.push(block.turns.len() - rest.len());
            rest = skip(rest, TURNS_APART);
        }
        IndexedBlock { block, offsets }
    }
}

impl IndexedBlock {
    pub fn of_each(blocks: Vec<Block>) -> Vec<IndexedBlock> {
        blocks.into_iter().map(IndexedBlock::from).collect()
    }

    /// Its framed turns from `from` on, or none if it lacks that turn.
    pub(crate) fn turns_from(&self, from: TurnNumber) -> &[u8] {
        let Some(count) = from.checked_sub(self.block.first) else { return &[] };
        let Some(&offset) = self.offsets.get((count / TURNS_APART) as usize) else { return &[] };
        skip(&self.block.turns[offset..], count % TURNS_APART)
    }

    pub(crate) fn bytes_in_memory(&self) -> usize {
        let Block { turns, reports, .. } = &self.block;
        turns.len() + reports.len() + size_of_val(&self.offsets[..]) + size_of::<IndexedBlock>()
    }
}

/// Skips the first `count` of these framed turns, and returns the rest.
fn skip(mut turns: &[u8], count: u32) -> &[u8] {
    for _ in 0..count {
        if !matches!(frame::take(&mut turns, usize::MAX), Ok(Some(_))) {
            return &[];
        }
    }
    turns
}

#[test]
fn each_turn_is_found_where_a_walk_finds_it() {
    for count in [0, 1, TURNS_APART, 3 * TURNS_APART + 5] {
        let mut turns = Vec::new();
        for turn in 0..count {
            frame::put_bytes(&mut turns, &vec![turn as u8; turn as usize]);
        }
        let (room, reports) = Default::default();
        let block = Block { room, first: 10, count, turns: turns.clone().into(), reports };
        let indexed = IndexedBlock::from(block);
        assert!(indexed.turns_from(9).is_empty());
        for skipped in 0..count + 2 * TURNS_APART {
            assert_eq!(indexed.turns_from(10 + skipped), skip(&turns, skipped));
        }
    }
}
