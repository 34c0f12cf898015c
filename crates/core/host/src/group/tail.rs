//! A group's *tail*: the turns that it has applied since its last compaction.
//!
//! They stay where they are, in the log's entries. A copy for each room would double their memory, and
//! every turn would have to wait for the end of another cold buffer.
//!
//! A compaction ends the tail and leaves it as it is. To sort it into blocks takes milliseconds, so the thread that
//! writes the segment does that.

use crate::group::block::Block;
use crate::group::command::Slot;
use bytes::Bytes;
use ironfield_protocol::frame;
use std::sync::Arc;

/// The length of the longest turn takes this many bytes.
const FRAMING_BYTES_MAX: usize = 3;

#[derive(Debug, Default)]
pub struct Tail {
    runs: Vec<Run>,
    /// The size of all its turns.
    bytes: usize,
}

/// The blocks of a segment that is to be written, whose turns are still in a tail.
#[derive(Clone, Debug)]
pub struct NewBlocks {
    tail: Arc<Tail>,
    /// The slot of each block's room.
    slots: Vec<Slot>,
    blocks: Vec<Block>,
}

impl NewBlocks {
    /// The turns of each block are the newest of its slot in the `tail`.
    pub(super) fn new(tail: &Arc<Tail>, blocks: impl Iterator<Item = (Slot, Block)>) -> NewBlocks {
        let (slots, blocks) = blocks.unzip();
        NewBlocks { tail: tail.clone(), slots, blocks }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.blocks.is_empty()
    }

    /// About how much memory their turns take.
    pub(crate) fn bytes(&self) -> usize {
        self.tail.bytes
    }

    /// The blocks with their turns. This copies them all, so it is not for the replica thread.
    pub fn sorted(&self) -> Vec<Block> {
        let mut blocks = self.blocks.clone();
        let counts = self.slots.iter().zip(&blocks).map(|(&slot, block)| (slot, block.count));
        let mut turns = self.tail.sort_out(counts);
        for (slot, block) in self.slots.iter().zip(&mut blocks) {
            block.turns = std::mem::take(&mut turns[slot.0 as usize]);
        }
        blocks
    }
}

/// Takes blocks that have their turns already.
impl From<Vec<Block>> for NewBlocks {
    fn from(blocks: Vec<Block>) -> NewBlocks {
        NewBlocks { tail: Arc::default(), slots: Vec::new(), blocks }
    }
}

/// Some turns of one entry, in the order of their slots.
#[derive(Debug)]
struct Run {
    entry: Bytes,
    spans: Vec<Span>,
}

/// Where one turn is in its entry.
#[derive(Debug)]
struct Span {
    slot: Slot,
    start: u32,
    end: u32,
}

impl Run {
    fn turn(&self, span: &Span) -> &[u8] {
        &self.entry[span.start as usize..span.end as usize]
    }
}

/// Adds the turns of one entry to a tail.
pub struct Appender<'a> {
    tail: &'a mut Tail,
    entry: &'a Bytes,
    spans: Vec<Span>,
}

impl Appender<'_> {
    /// Adds a turn, which must lie within the entry.
    pub fn push(&mut self, slot: Slot, turn: &[u8]) {
        if self.spans.last().is_some_and(|last| last.slot > slot) {
            self.end_run();
        }
        let start = turn.as_ptr().addr().wrapping_sub(self.entry.as_ptr().addr());
        assert!(start < self.entry.len(), "a turn lies within its entry");
        self.tail.bytes += turn.len();
        self.spans.push(Span { slot, start: start as u32, end: (start + turn.len()) as u32 });
    }

    fn end_run(&mut self) {
        if !self.spans.is_empty() {
            self.spans.shrink_to_fit();
            let (entry, spans) = (self.entry.clone(), std::mem::take(&mut self.spans));
            self.tail.runs.push(Run { entry, spans });
        }
    }
}

impl Drop for Appender<'_> {
    fn drop(&mut self) {
        self.end_run();
    }
}

impl Tail {
    /// Begins on an entry that has about `count` turns.
    pub fn append<'a>(&'a mut self, entry: &'a Bytes, count: usize) -> Appender<'a> {
        Appender { tail: self, entry, spans: Vec::with_capacity(count) }
    }

    /// The turns of one slot, newest first. The older ones may be those of a room that has been released.
    pub fn newest_of(&self, slot: Slot) -> impl Iterator<Item = &[u8]> {
        self.runs.iter().rev().flat_map(move |run| {
            let end = run.spans.partition_point(|span| span.slot <= slot);
            let own = run.spans[..end].iter().rev().take_while(move |span| span.slot == slot);
            own.map(|span| run.turn(span))
        })
    }

    /// Sorts it into the framed turns of each of these slots, of which it takes that many of the newest. The result is
    /// indexed by slot.
    pub fn sort_out(&self, counts: impl Iterator<Item = (Slot, u32)>) -> Vec<Bytes> {
        #[derive(Default)]
        struct Pile {
            wanted: u32,
            /// How many turns of its slot are still to come. Any beyond `wanted` are a released room's.
            left: u32,
            bytes: usize,
            turns: Vec<u8>,
        }
        let mut piles = Vec::new();
        for (Slot(slot), count) in counts {
            piles.resize_with(piles.len().max(slot as usize + 1), Pile::default);
            piles[slot as usize].wanted = count;
        }
        for (slot, turn) in self.all() {
            let Some(pile) = piles.get_mut(slot.0 as usize) else { continue };
            (pile.left, pile.bytes) = (pile.left + 1, pile.bytes + turn.len() + FRAMING_BYTES_MAX);
        }
        piles.iter_mut().for_each(|pile| pile.turns.reserve_exact(pile.bytes));
        for (slot, turn) in self.all() {
            let Some(pile) = piles.get_mut(slot.0 as usize) else { continue };
            if pile.left <= pile.wanted {
                frame::put_bytes(&mut pile.turns, turn);
            }
            pile.left -= 1;
        }
        piles.into_iter().map(|pile| pile.turns.into()).collect()
    }

    /// Every turn, oldest first.
    fn all(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        self.runs.iter().flat_map(|run| run.spans.iter().map(|span| (span.slot, run.turn(span))))
    }
}
