//! Hands what the registry knows to the threads that carry turns, which never wait for it.

use crate::Node;
use futures_util::future::join_all;
use ironfield_net::Roster;
use ironfield_protocol::{CellId, NodeInfo};
use std::collections::BTreeSet;
use std::time::Duration;

/// The first spectator of another cell's match waits this long, at most, for a lookup to begin.
const LOOK_EVERY: Duration = Duration::from_millis(100);

impl Node {
    pub(crate) async fn keep_roster(&self, roster: Roster) {
        let (mut changes, mut listed) = (self.registry.subscribe(), Vec::new());
        let (wanted, mut own) = (tokio::sync::Notify::new(), Vec::new());
        let look_up = async {
            loop {
                wanted.notified().await;
                join_all(self.edge.foreign_cells().into_iter().map(|cell| self.members(cell)))
                    .await;
            }
        };
        changes.mark_changed();
        let hand_over = async {
            loop {
                if changes.has_changed().unwrap_or(false) {
                    let directory = changes.borrow_and_update();
                    let (removed, present): (Vec<_>, _) =
                        directory.entries().partition(|e| e.removed);
                    removed.into_iter().for_each(|entry| roster.forget(entry.info.id));
                    // A configured peer that has not spoken yet has no description to pass on.
                    let described = present.into_iter().filter(|entry| entry.version > 0);
                    own = described.map(|entry| entry.info.clone()).collect();
                }
                let foreign = self.edge.foreign_cells();
                if !foreign.is_empty() {
                    wanted.notify_one();
                }
                let guests = self.hosts_of(foreign);
                if !listed.iter().eq(own.iter().chain(&guests)) {
                    listed = [own.clone(), guests].concat();
                    roster.set_registered(listed.clone());
                }
                tokio::select! {
                    () = tokio::time::sleep(LOOK_EVERY) => {}
                    _ = changes.changed() => changes.mark_changed(),
                }
            }
        };
        tokio::join!(look_up, hand_over);
    }

    fn hosts_of(&self, cells: BTreeSet<CellId>) -> Vec<NodeInfo> {
        cells.into_iter().flat_map(|cell| self.hosts_known_in(cell)).collect()
    }
}
