//! Whether an edge is keeping up, and so is fit to have clients return to it.
//!
//! Strain is time spent in trouble, less the time spent well since then. It rises while many of its
//! players' turns are overdue, and while the edge has lost its cell. The short overload of a
//! failover therefore does not count, and an edge that has just come back needs a few good seconds.

use crate::overload::scheduler::TurnWrites;
use std::time::Duration;

/// An edge with this much strain is not keeping up.
const BEHIND_AT: Duration = Duration::from_secs(2);

/// Strain stops here, so even after the longest trouble an edge is fit again within 3 s.
const STRAIN_MAX: Duration = Duration::from_secs(5);

/// A sweep is in trouble if more than one in this many of its turns were overdue. A few always are
/// at a large edge, because the first turn after a match's start or pause counts as late.
const OVERDUE_ONE_IN: u64 = 10;

#[derive(Default)]
pub struct Strain {
    level: Duration,
    /// The scheduler's counts at the last sweep, once the cell has been reached.
    before: Option<TurnWrites>,
}

impl Strain {
    /// Accounts for a sweep that took `elapsed`.
    pub fn note_sweep(&mut self, elapsed: Duration, writes: TurnWrites, is_cell_reachable: bool) {
        let Some(before) = self.before.or(is_cell_reachable.then_some(writes)) else { return };
        let is_late = (writes.overdue - before.overdue) * OVERDUE_ONE_IN > writes.all - before.all;
        self.level = if is_late || !is_cell_reachable {
            STRAIN_MAX.min(self.level + elapsed)
        } else {
            self.level.saturating_sub(elapsed)
        };
        self.before = Some(writes);
    }

    pub fn is_behind(&self) -> bool {
        self.level >= BEHIND_AT
    }
}

#[test]
fn a_few_overdue_turns_in_every_sweep_are_no_strain() {
    for (overdue, is_behind) in [(5, false), (100, true)] {
        let mut strain = Strain::default();
        for sweep in 0..100 {
            let writes = TurnWrites { all: 500 * sweep, overdue: overdue * sweep };
            strain.note_sweep(crate::SWEEP, writes, true);
        }
        assert_eq!(strain.is_behind(), is_behind);
    }
}
