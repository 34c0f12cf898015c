//! Whether an edge is keeping up, and so is fit to have clients return to it.
//!
//! Strain is time spent in trouble, less the time spent well since then. It rises while players'
//! turns are overdue, and while the edge has lost its cell. The short overload of a failover
//! therefore does not count, and an edge that has just come back needs a few good seconds first.

use std::time::Duration;

/// An edge with this much strain is not keeping up.
const BEHIND_AT: Duration = Duration::from_secs(2);

/// Strain stops here, so even after the longest trouble an edge is fit again within 3 s.
const STRAIN_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Strain {
    level: Duration,
    /// The scheduler's count of overdue turns at the last sweep, once the cell has been reached.
    turns_overdue: Option<u64>,
}

impl Strain {
    /// Accounts for a sweep that took `elapsed`.
    pub fn note_sweep(&mut self, elapsed: Duration, turns_overdue: u64, is_cell_reachable: bool) {
        self.level = match self.turns_overdue {
            None if !is_cell_reachable => return,
            Some(before) if turns_overdue > before || !is_cell_reachable => {
                STRAIN_MAX.min(self.level + elapsed)
            }
            _ => self.level.saturating_sub(elapsed),
        };
        self.turns_overdue = Some(turns_overdue);
    }

    pub fn is_behind(&self) -> bool {
        self.level >= BEHIND_AT
    }
}
