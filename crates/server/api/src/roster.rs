//! Hands what the registry knows to the threads that carry turns, which never wait for it.

use crate::Node;
use futures_util::future::join_all;
use ironfield_protocol::{NodeId, NodeInfo};
use std::time::Duration;

/// The first spectator of another cell's match waits this long, at most, for a lookup to begin.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Node {
    pub(crate) async fn keep_roster(&self) {
        let roster = &self.roster;
        let mut changes = self.registry.subscribe();
        let (mut listed, mut roster_version, mut is_news) = (Vec::new(), 0, true);
        loop {
            let mut nodes = self.described_members();
            nodes
                .extend(self.edge.foreign_cells().into_iter().flat_map(|c| self.hosts_known_in(c)));
            if nodes != listed {
                listed.clone_from(&nodes);
                roster.set_registered(nodes);
            }
            // Peer connections spread names too, and may bring back one that was removed.
            if is_news || roster.version() != roster_version {
                self.removed_members().into_iter().for_each(|id| roster.forget(id));
                roster_version = roster.version();
            }
            is_news = tokio::time::timeout(LOOK_EVERY, changes.changed()).await.is_ok();
        }
    }

    /// A configured peer that has not spoken yet has no description to pass on.
    fn described_members(&self) -> Vec<NodeInfo> {
        self.registry.read(|directory| {
            let described = directory.entries().filter(|entry| entry.version > 0 && !entry.removed);
            described.map(|entry| entry.info.clone()).collect()
        })
    }

    fn removed_members(&self) -> Vec<NodeId> {
        self.registry.read(|directory| {
            directory.entries().filter(|entry| entry.removed).map(|entry| entry.info.id).collect()
        })
    }

    /// Keeps the members of other cells fresh, for as long as clients here watch their matches.
    pub(crate) async fn keep_looking_up(&self) {
        loop {
            join_all(self.edge.foreign_cells().into_iter().map(|cell| self.members(cell))).await;
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
