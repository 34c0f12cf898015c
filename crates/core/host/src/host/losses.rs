//! What a host does about replicas that are gone for good.

use super::Host;
use super::replicas::Replica;
use crate::cell::Cell;
use crate::group::Group;
use crate::log::TERMS_PER_ERA;
use crate::lost_majority;
use crate::recovery::Recovery;
use ironfield_protocol::{GroupId, Time};
use std::time::Duration;

/// A directory is lost once no host has held it for this long. Hosts report what they hold ten times
/// a second, and one with an empty disk learns who its peers are within about a second.
const DIRECTORY_LOST_AFTER: Duration = Duration::from_secs(5);

/// The cell's directory, if no host reports a replica of it, and since when that has been so.
pub type MissingDirectory = Option<(GroupId, Time)>;

impl Host {
    /// Sends back into recovery the replicas that can do nothing more with the voters they know.
    pub(super) fn recover_stranded_replicas(&mut self) {
        let stranded = self.replicas.active().filter(|group| is_stranded(group, &self.cx.cell));
        let stranded: Vec<_> = stranded.map(|group| group.consensus.group).collect();
        for id in stranded {
            let Some(Replica::Active(mut group)) = self.replicas.remove(id) else { continue };
            cov_mark::hit!(replica_was_stranded);
            group.resign(&mut self.cx);
            let recovery = Recovery::new(id, Some(group.consensus.log().clone()), &mut self.cx);
            self.replicas.insert(id, Replica::Recovering(recovery));
        }
    }

    /// Lets the cell found a new directory when every replica of its old one is gone. That is so
    /// when every host is either heard or accepted as lost, and none holds it. The idempotency keys
    /// are then lost already, and waiting would only stop new matches too.
    pub(super) fn replace_lost_directory(&mut self) {
        let (cell, now) = (&mut self.cx.cell, self.cx.now);
        let may_be_held = |directory: &GroupId| {
            cell.hosts().filter(|&(host, _)| !cell.is_lost(host)).any(|(host, peer)| {
                let holds = peer.status.holds_directory.is_some_and(|lowest| lowest <= *directory);
                holds || cell.is_silent(now, host)
            })
        };
        let missing = cell.directory.filter(|directory| !may_be_held(directory));
        let earlier = self.missing_directory.filter(|&(directory, _)| Some(directory) == missing);
        self.missing_directory = earlier.or(missing.map(|directory| (directory, now)));
        if let Some((directory, since)) = self.missing_directory
            && now - since >= DIRECTORY_LOST_AFTER
        {
            cov_mark::hit!(directory_was_lost);
            tracing::error!(%directory, "no host has the idempotency keys any more; starting afresh");
            cell.decisions.lose_directory(directory);
        }

        cell.directory.take_if(|directory| cell.decisions.is_directory_lost(*directory));
        // A host whose loss was accepted may come back with its replica after all.
        let mut held = self.replicas.iter().map(|(id, _)| id);
        let obsolete = held.find(|&id| cell.decisions.is_directory_lost(id));
        drop(held);
        obsolete.into_iter().for_each(|id| self.forget(id));
    }
}

fn is_stranded(group: &Group, cell: &Cell) -> bool {
    let consensus = &group.consensus;
    // This host was taken for lost while it was only cut off, and the group has gone on without it.
    let newest_era = cell.last_term(consensus.group) / TERMS_PER_ERA;
    let is_left_behind =
        consensus.leader().is_some() && newest_era > consensus.term() / TERMS_PER_ERA;
    if is_left_behind {
        cov_mark::hit!(replica_was_left_behind_by_an_era);
        return true;
    }
    cell.decisions.is_any_host_lost()
        && lost_majority::is_lost(&consensus.log().possible_members(), cell)
}
