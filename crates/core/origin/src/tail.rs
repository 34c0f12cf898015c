//! The newest turns that a spectator may have, from which the head and the live chunks are made.

use ironfield_protocol::broadcast::{CONTENTS_BYTES_MAX, Chunk, step};
use ironfield_protocol::{MatchSpec, Time, TurnNumber, frame};
use std::collections::VecDeque;
use std::time::Duration;

const TURNS_MAX: usize = 1024;
const BYTES_MAX: usize = 2 * CONTENTS_BYTES_MAX;

/// When a turn is this late, as in a pause, the head names the turns that fill no whole step.
const QUIET_AFTER: Duration = Duration::from_millis(400);

pub struct Tail {
    turns: VecDeque<Box<[u8]>>,
    bytes: usize,
    pub next: TurnNumber,
    /// How many turns the edge had for spectators when this began.
    awaited: TurnNumber,
    /// How many turns a head has named. It never goes back.
    named: TurnNumber,
    moved_at: Time,
}

impl Tail {
    /// It begins before `head`, since only a turn shows that the withdrawals before it have been told.
    pub fn new(now: Time, spec: &MatchSpec, head: TurnNumber) -> Tail {
        let next = head.saturating_sub(1) / step(spec) * step(spec);
        Tail { turns: VecDeque::new(), bytes: 0, next, awaited: head, named: 0, moved_at: now }
    }

    pub fn push(&mut self, now: Time, turn: &[u8]) {
        self.turns.push_back(turn.into());
        (self.bytes, self.next, self.moved_at) = (self.bytes + turn.len(), self.next + 1, now);
        while self.turns.len() > TURNS_MAX || self.bytes > BYTES_MAX {
            self.bytes -= self.turns.pop_front().map_or(0, |turn| turn.len());
        }
    }

    /// How many turns the head of a live match names, or `None` until this has caught up.
    pub fn head(&mut self, now: Time, spec: &MatchSpec) -> Option<TurnNumber> {
        let odd = if self.is_quiet(now, spec) { 0 } else { self.next % step(spec) };
        self.named = self.named.max(self.next - odd);
        (self.next >= self.awaited).then_some(self.named)
    }

    pub fn is_quiet(&self, now: Time, spec: &MatchSpec) -> bool {
        now - self.moved_at > spec.period() + QUIET_AFTER
    }

    /// The contents of a chunk, if all its turns are here.
    pub fn contents(&self, chunk: Chunk) -> Option<Vec<u8>> {
        let skipped = chunk.first.checked_sub(self.next - self.turns.len() as u32)?;
        let mut gathered = Gathered::new(chunk);
        self.turns.iter().skip(skipped as usize).find_map(|turn| gathered.push(turn))
    }
}

/// The turns of a chunk so far.
pub struct Gathered {
    pub chunk: Chunk,
    pub next: TurnNumber,
    frames: Vec<u8>,
}

impl Gathered {
    pub fn new(chunk: Chunk) -> Gathered {
        Gathered { chunk, next: chunk.first, frames: Vec::new() }
    }

    /// Adds the next turn, and returns the file's contents if that settles them.
    pub fn push(&mut self, turn: &[u8]) -> Option<Vec<u8>> {
        frame::put_bytes(&mut self.frames, turn);
        self.next += 1;
        if self.frames.len() > CONTENTS_BYTES_MAX {
            return Some(Vec::new());
        }
        (self.next == self.chunk.end()).then(|| std::mem::take(&mut self.frames))
    }
}
