//! What a new cell must wait for before it takes matches.
//!
//! Until etcd has listed it, its number may prove to be another cell's, so it takes none. And etcd may have been emptied
//! or restored, and so lack cells that hold idempotency keys. So a new cell's record is *provisional*, and it chooses
//! no key's home, until it knows every cell that the confirmed ones know. An operator confirms a cluster's first cell,
//! unless that began without etcd.

use crate::entry::Entry;
use crate::view::{HOSTS_MIN, View};
use ironfield_protocol::CellId;

/// Why a cell that uses etcd is not listed there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unlisted {
    #[error("it has yet to read etcd")]
    Unread,
    #[error("it has yet to be written to etcd, which takes three hosts and a free number")]
    Unwritten,
}

impl View {
    /// Why this node's cell is not listed, if it should be.
    pub fn unlisted(&self) -> Option<Unlisted> {
        if self.record(self.me().info.cell).is_some() || !self.me().has_registry {
            None
        } else if self.awaits_registry {
            Some(Unlisted::Unread)
        } else {
            Some(Unlisted::Unwritten)
        }
    }

    /// Why this node's cell takes no match. One that began without etcd goes on while it is given one.
    pub fn awaited_listing(&self) -> Option<Unlisted> {
        let is_listed = self.record(self.me().info.cell).is_some();
        let is_awaited =
            !is_listed && !self.has_run_alone && self.described_hosts().any(|it| it.has_registry);
        is_awaited.then(|| self.unlisted().unwrap_or(Unlisted::Unwritten))
    }

    /// Whether this node is sure not to have begun beside an emptied or restored etcd, unaware of older cells.
    pub fn knows_a_confirmed_cell(&self) -> bool {
        self.has_run_alone
            || self.is_only_cell()
            || self.records.values().any(|it| !it.is_provisional) && self.cells_to_ask().is_empty()
    }

    /// The confirmed cells, while this node has yet to find that it knows all the cells that they know.
    pub fn cells_to_ask(&self) -> Vec<CellId> {
        let is_confirmed = |cell: &CellId| self.record(*cell).is_some_and(|it| !it.is_provisional);
        match self.knows_older_cells || is_confirmed(&self.me().info.cell) {
            true => Vec::new(),
            false => self.cells().into_iter().filter(is_confirmed).collect(),
        }
    }

    /// Takes the cells that confirmed ones have named, and returns whether this node has a record of them all.
    pub fn compare_cells(&mut self, theirs: &[CellId]) -> bool {
        self.knows_older_cells |= theirs.iter().all(|&cell| self.record(cell).is_some());
        self.knows_older_cells
    }

    /// Notes whether the cell's other hosts are seen to run without etcd, and returns whether that is news.
    pub fn note_if_alone(&mut self) -> bool {
        let others = || self.described_hosts().filter(|it| it.info.id != self.me().info.id);
        let is_news = !self.has_run_alone
            && others().filter(|it| it.founding.is_some()).count() >= HOSTS_MIN - 1
            && !others().any(|it| it.has_registry);
        self.has_run_alone |= is_news;
        is_news
    }

    fn described_hosts(&self) -> impl Iterator<Item = &Entry> {
        self.entries().filter(|it| !it.removed && it.is_host() && it.is_described())
    }
}
