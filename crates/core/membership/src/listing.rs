//! What a new cell must wait for before it takes matches.
//!
//! Until etcd has listed it, its number may prove to be another cell's, so it takes none. And an etcd that lists no
//! other cell may have lost its data, and with it the cells that hold idempotency keys. So such a cell's record is
//! *provisional*, and no key's home is chosen among provisional cells alone. An operator confirms a cluster's
//! first cell, unless that began without etcd.

use crate::entry::Entry;
use crate::view::{HOSTS_MIN, View};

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

    /// Whether the cells that this node knows are sure not to have begun beside an emptied etcd, unaware of older ones.
    pub fn knows_a_confirmed_cell(&self) -> bool {
        self.has_run_alone
            || self.is_only_cell()
            || self.records.values().any(|it| !it.is_provisional)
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
