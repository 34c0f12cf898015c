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

    /// Wants these cells, and returns in order what `cached` has of them.
    pub async fn get<T>(&self, cells: &[CellId], cached: impl Fn(CellId) -> Option<T>) -> Vec<T> {
        let deadlines: Vec<_> = cells.iter().map(|&cell| (cell, self.want(cell))).collect();
        let mut found = Vec::new();
        for (cell, deadline) in deadlines {
            while cached(cell).is_none() && Instant::now() < deadline {
                sleep(CHECK_EVERY).await;
            }
            found.extend(cached(cell));
        }
        found
    }

    /// Returns until when the cell's members may be waited for.
    fn want(&self, cell: CellId) -> Instant {
        let (now, mut cells) = (Instant::now(), self.0.lock().unwrap());
        let wanted = cells.entry(cell).or_insert(Wanted { since: now, last: now });
        wanted.last = now;
        wanted.since + AWAITED_FOR
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;

    #[tokio::test]
    async fn a_silent_cell_is_waited_for_once_and_then_left_out() {
        let (wanted, began, cells) =
            (WantedCells::default(), Instant::now(), [1, 2, 3].map(CellId));
        let cached = |CellId(cell)| {
            (cell == 3 || cell == 1 && began.elapsed() >= CHECK_EVERY).then_some(cell)
        };
        assert_eq!(wanted.get(&cells, cached).await, [1, 3]);
        assert_eq!(wanted.get(&cells, cached).now_or_never(), Some(vec![1, 3]));
        assert_eq!(wanted.all(), cells.into());
    }
}
