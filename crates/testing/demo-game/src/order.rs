//! What an input means. Only its first four bytes are an order; missing ones count as 0.

use crate::map::{MINES, Point};

/// `units` has bit `n` set for the seat's unit number `n`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    /// Go there, and fight whatever is met. Coordinates are rounded down to a multiple of 4.
    March {
        units: u8,
        to: Point,
    },
    Gather {
        units: u8,
        mine: u8,
    },
    /// Buy sharper weapons, if there is the gold.
    Upgrade,
    /// Nothing but a mark on the hash, as with the selections and camera moves of a real game.
    Idle,
}

impl Order {
    pub fn decode(payload: &[u8]) -> Order {
        let [kind, units, a, b] = std::array::from_fn(|i| payload.get(i).copied().unwrap_or(0));
        match kind % 4 {
            1 => Order::March { units, to: Point { x: i16::from(a) * 4, y: i16::from(b) * 4 } },
            2 => Order::Gather { units, mine: a % MINES.len() as u8 },
            3 => Order::Upgrade,
            _ => Order::Idle,
        }
    }

    pub fn encode(self) -> [u8; 4] {
        match self {
            Order::Idle => [0; 4],
            Order::March { units, to } => [1, units, (to.x >> 2) as u8, (to.y >> 2) as u8],
            Order::Gather { units, mine } => [2, units, mine, 0],
            Order::Upgrade => [3, 0, 0, 0],
        }
    }
}
