//! Which cell is asked for a place next.

use crate::api::call::Refusal;
use crate::api::keys::KnownCell;
use ironfield_protocol::{CellId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// How many cells are tried for a place. If so many are full, the whole region nearly is.
const CELLS_TRIED_MAX: usize = 8;

/// How long one cell gets to find a place. A failover takes 2 s at most, and two may follow each
/// other.
const CELL_TIMEOUT: Duration = Duration::from_secs(8);

/// No further cell is tried once allocation has taken this long.
const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(16);

/// How often a cell is asked before it is the next one's turn. The host that it chose may have
/// filled up since its last status, while others still have room.
const ATTEMPTS_IN_TURN: u32 = 3;

/// The cells that may still take a match. A full one drops out, and one that is in trouble goes to the back.
pub struct Places {
    cells: VecDeque<CellId>,
    /// How often the first has refused in this turn.
    pub attempt: u32,
    pub began: Time,
}

impl Places {
    /// Takes the open cells of `region`, in the ranking given. If there is none it takes others, which say why not.
    pub fn new<'a>(
        ranking: impl Iterator<Item = &'a KnownCell<'a>> + Clone,
        region: &str,
        now: Time,
    ) -> Places {
        let near = ranking.filter(|it| it.region() == region);
        let best = near.clone().map(|it| it.state).min();
        let cells = near.filter(|it| Some(it.state) == best).take(CELLS_TRIED_MAX);
        Places { cells: cells.map(|it| it.id).collect(), attempt: 0, began: now }
    }

    pub fn first(&self) -> Option<CellId> {
        self.cells.front().copied()
    }

    pub fn on_refusal(&mut self, refusal: &Refusal, now: Time) {
        self.attempt += 1;
        let is_turn_over = self.attempt >= ATTEMPTS_IN_TURN;
        if now - self.began > ALLOCATION_TIMEOUT {
            self.cells.clear();
        } else if now - self.began >= CELL_TIMEOUT || is_turn_over && *refusal == Refusal::Full {
            self.cells.pop_front();
            self.attempt = 0;
        } else if is_turn_over && self.cells.len() > 1 {
            self.cells.rotate_left(1);
            self.attempt = 0;
        }
    }
}
