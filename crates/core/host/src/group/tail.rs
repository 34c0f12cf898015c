//! A group's *tail*: the turns that it has applied since its last compaction.
//!
//! They stay where they are, in the log's entries. A copy for each room would double their memory, and
//! every turn would have to wait for the end of another cold buffer.

use crate::group::command::Slot;
use bytes::Bytes;

#[derive(Default)]
pub struct Tail {
    runs: Vec<Run>,
}

/// Some turns of one entry, in the order of their slots.
struct Run {
    entry: Bytes,
    spans: Vec<Span>,
}

/// Where one turn is in its entry.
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

    /// Every turn, oldest first.
    pub fn all(&self) -> impl Iterator<Item = (Slot, &[u8])> {
        self.runs.iter().flat_map(|run| run.spans.iter().map(|span| (span.slot, run.turn(span))))
    }
}
