//! Decodes an input into a move. Only an input's first four bytes matter, and missing ones count
//! as 0.

use crate::map::{MINES, Point};

/// A player's move. In `units`, bit `n` selects the seat's unit number `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Move {
    /// Sends units to a point, fighting any enemy that they meet. Coordinates are rounded down to a
    /// multiple of 4.
    March {
        units: u8,
        to: Point,
    },
    Gather {
        units: u8,
        mine: u8,
    },
    /// Buys better weapons, if the player has enough gold.
    Upgrade,
    /// Changes only the state's hash, like the selections and camera moves of a real game.
    Idle,
}

impl Move {
    pub fn decode(payload: &[u8]) -> Move {
        let [kind, units, a, b] = std::array::from_fn(|i| payload.get(i).copied().unwrap_or(0));
        match kind % 4 {
            1 => Move::March { units, to: Point { x: i16::from(a) * 4, y: i16::from(b) * 4 } },
            2 => Move::Gather { units, mine: a % MINES.len() as u8 },
            3 => Move::Upgrade,
            _ => Move::Idle,
        }
    }

    pub fn encode(self) -> [u8; 4] {
        match self {
            Move::Idle => [0; 4],
            Move::March { units, to } => [1, units, (to.x >> 2) as u8, (to.y >> 2) as u8],
            Move::Gather { units, mine } => [2, units, mine, 0],
            Move::Upgrade => [3, 0, 0, 0],
        }
    }
}
