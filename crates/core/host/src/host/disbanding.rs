//! Dropping groups that have stayed empty, and making sure that they never come back.
//!
//! A leader proposes `Disband`. The first replica to apply it knows that the group is over for
//! good, and tells the cell. Every host that hears of it drops its replica and keeps a tombstone.
//! A group that has had a hold may have lost matches, so the news of it goes in the register, with its vintages.

use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::wire::PeerMessage;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{GroupId, MatchId};

impl Host {
    /// Acts on the `Disband` entries that this host's replicas have just applied.
    pub(super) fn drop_disbanded_groups(&mut self) {
        let mut groups = std::mem::take(&mut self.replicas.disbanded);
        if !groups.is_empty() {
            cov_mark::hit!(group_disbanded);
            tracing::info!(?groups, "disbanding groups that have stayed empty");

            groups.retain(|&id| {
                let vintages = self
                    .replicas
                    .get(id)
                    .and_then(Replica::state)
                    .and_then(|it| it.vintages_if_held());
                let is_plain = vintages.is_none();
                self.cx.cell.register.disbanded_after_holds.extend(vintages.map(|it| (id, it)));
                is_plain
            });
            self.bury_held_groups();
            self.cx.cell.broadcast(&mut self.cx.out, &PeerMessage::Tombstones(groups.clone()));
            self.on_tombstones(groups);
        }
    }

    /// Acts on the tombstones in the register, which is saved first.
    pub(super) fn bury_held_groups(&mut self) {
        let cell = &self.cx.cell;
        let named = cell.register.disbanded_after_holds.keys().copied();
        let groups = Vec::from_iter(named.filter(|&id| !cell.tombstones().contains(id)));
        if !groups.is_empty() {
            self.save_register();
            self.on_tombstones(groups);
        }
    }

    /// Whether the match may have been lost by a group that was disbanded after a hold.
    pub(super) fn tombstone_cannot_deny(&mut self, id: MatchId) -> bool {
        let vintages = self.cx.cell.register.disbanded_after_holds.get(&id.group());
        vintages.and_then(|it| it.split_last()).is_some_and(|(&last, ended)| {
            !self.whole_marks.entry(id.group()).or_default().include(
                id,
                last,
                ended.iter().copied(),
            )
        })
    }

    /// Records that these groups are disbanded, and drops this host's replicas of them.
    pub(super) fn on_tombstones(&mut self, mut groups: Vec<GroupId>) {
        groups.retain(|&group| self.cx.cell.note_disbanded(group));
        if groups.is_empty() {
            return;
        }
        // The tombstone is written before the replica is dropped, so that no disk ever lacks both.
        self.cx.wal.add_tombstones(self.cx.now, groups.clone());
        for group in groups {
            if self.replicas.get(group).is_some() {
                self.drop_replica(group);
                // Edges would deny all its matches, so any host stands in for its leader.
                if self.cx.cell.register.disbanded_after_holds.contains_key(&group) {
                    continue;
                }
                let cx = &mut self.cx;
                cx.feeds.edges().for_each(|edge| cx.out.edge(edge, &ToEdge::Disbanded { group }));
            }
        }
    }

    /// Sends all the tombstones to each host whose set differs, as it does after that host has lost
    /// its disk.
    pub(super) fn share_tombstones(&mut self) {
        let cx = &mut self.cx;
        let tombstones = cx.cell.tombstones();
        // A set that has just changed may differ only because the news is still on its way.
        let was = std::mem::replace(&mut self.tombstones_last_shared, tombstones.digest());
        if was != tombstones.digest() || tombstones.is_empty() {
            return;
        }
        for (host, peer) in cx.cell.hosts() {
            if peer.status.tombstones != was
                && !cx.cell.is_silent(cx.now, host)
                && host != cx.cell.me
            {
                cov_mark::hit!(tombstones_resent);
                cx.out.peer(host, &PeerMessage::Tombstones(tombstones.all()));
            }
        }
    }
}
