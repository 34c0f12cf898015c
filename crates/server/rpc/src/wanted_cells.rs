//! The other cells whose members this node keeps fresh, because passes may lead to their edges.
//!
//! A request for passes never asks those cells itself. It would wait for the slowest of them, and a
//! crowd's requests would each ask again. One task looks them up, and requests use what it has found.

use ironfield_protocol::CellId;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Requests wait for a cell's members only for this long after the cell came to be wanted.
const AWAITED_FOR: Duration = Duration::from_secs(1);
const CHECK_EVERY: Duration = Duration::from_millis(20);
/// A cell is looked up for this long after a request last wanted it.
const WANTED_FOR: Duration = Duration::from_secs(30);

struct Wanted {
    since: Instant,
    last: Instant,
    /// Whether a lookup has ended since then. What is cached from before may be hours old.
    is_looked_up: bool,
}

#[derive(Default)]
pub struct WantedCells(Mutex<BTreeMap<CellId, Wanted>>);

impl WantedCells {
    /// The cells to look up.
    pub fn all(&self) -> BTreeSet<CellId> {
        let mut cells = self.0.lock().unwrap();
        cells.retain(|_, wanted| wanted.last.elapsed() < WANTED_FOR);
        cells.keys().copied().collect()
    }

    pub fn note_looked_up(&self, cell: CellId) {
        self.0.lock().unwrap().entry(cell).and_modify(|wanted| wanted.is_looked_up = true);
    }

    /// Wants these cells, and returns once each has been looked up or has had its time.
    pub async fn want(&self, cells: &[CellId]) {
        while self.renew(cells) {
            sleep(CHECK_EVERY).await;
        }
    }

    /// Notes that the cells are wanted now, and returns whether any is worth waiting for.
    fn renew(&self, cells: &[CellId]) -> bool {
        let (now, mut all, mut is_awaited) = (Instant::now(), self.0.lock().unwrap(), false);
        for &cell in cells {
            let wanted =
                all.entry(cell).or_insert(Wanted { since: now, last: now, is_looked_up: false });
            wanted.last = now;
            is_awaited |= !wanted.is_looked_up && now < wanted.since + AWAITED_FOR;
        }
        is_awaited
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn a_cell_is_waited_for_until_it_is_looked_up_and_a_silent_one_only_once() {
        let (wanted, cells) = (WantedCells::default(), [1, 2].map(CellId));
        assert!(wanted.want(&cells[..1]).now_or_never().is_none());
        wanted.note_looked_up(cells[0]);
        assert!(wanted.want(&cells[..1]).now_or_never().is_some());
        wanted.want(&cells).await;
        assert!(wanted.want(&cells).now_or_never().is_some());
        assert_eq!(wanted.all(), cells.into());
    }
}
