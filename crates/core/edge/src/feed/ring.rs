//! A run of consecutive turns, each already encoded as a message to a client, so that sending one
//! is only a copy. It holds a feed's most recent turns, or one page of old ones.

use ironfield_prefetch as prefetch;
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::turn::Turn;
use ironfield_protocol::{Link, TurnNumber, frame};
use std::collections::VecDeque;

/// The size at which a write of live turns stops growing.
pub const PROMPT_WRITE_BYTES: usize = 2048;

#[derive(Default)]
pub struct Ring {
    first: TurnNumber,
    frames: Vec<u8>,
    /// Where each turn's frame starts. Bytes before the first belong to forgotten turns.
    starts: VecDeque<u32>,
}

impl Ring {
    pub fn first(&self) -> TurnNumber {
        self.first
    }

    /// The turn that must be pushed next.
    pub fn next(&self) -> TurnNumber {
        self.first + self.starts.len() as u32
    }

    pub fn bytes(&self) -> usize {
        self.frames.len() - self.start_of(0)
    }

    /// The link of the turn before `next`, if the ring has that turn.
    pub fn link_before(&self, next: TurnNumber) -> Option<Link> {
        let count =
            next.checked_sub(self.first).filter(|_| next > self.first && next <= self.next())?;
        // A turn ends with its link, and a frame with its turn.
        self.frames[..self.start_of(count as usize)].last_chunk().copied().map(Link)
    }

    pub fn turn(&self, number: TurnNumber) -> Option<Turn<'_>> {
        turns_in(self.entry(number)?).next()
    }

    pub fn entry(&self, number: TurnNumber) -> Option<&[u8]> {
        let index = number.checked_sub(self.first)? as usize;
        Some(&self.frames[*self.starts.get(index)? as usize..self.start_of(index + 1)])
    }

    pub fn restart_at(&mut self, first: TurnNumber) {
        *self = Ring { first, ..Ring::default() };
    }

    /// Starts to load what `push` and `trim` touch.
    pub fn prefetch(&self) {
        prefetch::end(&self.frames);
        prefetch::end_of_ring(self.starts.as_slices());
        self.starts.front().into_iter().for_each(prefetch::value);
    }

    pub fn push(&mut self, turn: &[u8]) {
        self.push_with(|out| frame::put(out, &ServerMessage::Turn(turn)));
    }

    /// Adds whatever `write` appends as the next turn's entry.
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        self.starts.push_back(self.frames.len() as u32);
        write(&mut self.frames);
    }

    /// Forgets the oldest turns, but never the newest.
    pub fn trim(&mut self, turns_max: usize, bytes_max: usize) {
        while self.starts.len() > 1 && (self.starts.len() > turns_max || self.bytes() > bytes_max) {
            self.starts.pop_front();
            self.first += 1;
        }
        let forgotten = self.start_of(0);
        if forgotten > self.bytes() {
            self.frames.drain(..forgotten);
            self.starts.iter_mut().for_each(|start| *start -= forgotten as u32);
            self.frames.shrink_to(4 * self.frames.len());
            self.starts.shrink_to(4 * self.starts.len());
        }
    }

    /// Appends the turns `from..until` to `out`, stopping early once `out` is `out_max` bytes long.
    /// Returns the first turn that was left out. `from` must not be before the ring's first turn.
    pub fn copy(
        &self,
        from: TurnNumber,
        until: TurnNumber,
        out: &mut Vec<u8>,
        out_max: usize,
    ) -> TurnNumber {
        let start = self.start_of((from - self.first) as usize);
        let (mut next, mut end) = (from, start);
        while next < until.min(self.next()) && out.len() + end - start < out_max {
            next += 1;
            end = self.start_of((next - self.first) as usize);
        }
        out.extend_from_slice(&self.frames[start..end]);
        next
    }

    /// Whether it has the turns from `from` on, and one prompt write would take them all.
    pub fn has_prompt_tail(&self, from: TurnNumber) -> bool {
        let start = from.checked_sub(self.first).and_then(|it| self.starts.get(it as usize));
        start
            .zip(self.starts.back())
            .is_some_and(|(start, newest)| ((newest - start) as usize) < PROMPT_WRITE_BYTES)
    }

    fn start_of(&self, index: usize) -> usize {
        self.starts.get(index).map_or(self.frames.len(), |&start| start as usize)
    }
}

/// The turns among these frames for a client.
pub fn turns_in(frames: &[u8]) -> impl Iterator<Item = Turn<'_>> {
    frame::each(frames).flatten().filter_map(|body| {
        let Ok(ServerMessage::Turn(bytes)) = frame::decode(body) else { return None };
        Turn::parse(bytes).ok()
    })
}
