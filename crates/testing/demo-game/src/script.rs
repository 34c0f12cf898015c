//! Generates a bot's moves. It never looks at the game's state, so a match's log can be built
//! without running the game.

use crate::map::{MINES, RICH_MINE};
use crate::mix::scramble;
use crate::moves::Move;
use ironfield_protocol::Seat;

/// The first three units fight and the other three work.
const SOLDIERS: u8 = 0b000_111;
const FIRST_WORKER: u8 = 0b001_000;

/// An endless, repeatable stream of plausible moves.
#[derive(Clone, Debug)]
pub struct Script {
    counter: u32,
}

impl Script {
    pub fn new(seed: u64, seat: Seat) -> Script {
        let high = scramble((seed >> 32) as u32 ^ u32::from(seat.0));
        Script { counter: scramble(seed as u32 ^ high) }
    }

    /// Returns the next move, padded or cut to exactly `len` bytes.
    pub fn next_move(&mut self, len: usize) -> Vec<u8> {
        let mut out = Vec::with_capacity(len + 3);
        self.write_move(len, &mut out);
        out
    }

    /// Appends the next move, exactly `len` bytes long.
    pub fn write_move(&mut self, len: usize, out: &mut Vec<u8>) {
        let end = out.len() + len;
        out.extend_from_slice(&self.choose().encode());
        while out.len() < end {
            out.extend_from_slice(&self.roll().to_le_bytes());
        }
        out.truncate(end);
    }

    /// Picks a move. Most are `Idle`, which gives units time to get where they were sent.
    fn choose(&mut self) -> Move {
        let [kind, pick, ..] = self.roll().to_le_bytes();
        let mine = pick % MINES.len() as u8;
        match kind {
            0..6 => Move::March { units: SOLDIERS, to: MINES[usize::from(mine)] },
            6..10 => Move::March { units: SOLDIERS, to: MINES[usize::from(RICH_MINE)] },
            10..14 => Move::Gather { units: FIRST_WORKER << (kind % 3), mine },
            14..24 => Move::Upgrade,
            _ => Move::Idle,
        }
    }

    fn roll(&mut self) -> u32 {
        self.counter = self.counter.wrapping_add(0x9e37_79b9);
        scramble(self.counter)
    }
}
