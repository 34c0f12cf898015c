//! What a host does about replicas that are gone for good.

use crate::cell::Cell;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::raft::log::TERMS_PER_ERA;
use crate::recovery::Recovery;
use crate::recovery::lost_majority;
use ironfield_protocol::GroupId;
use std::time::Duration;

/// The key group counts as lost once no host has held it for this long. Hosts report what they hold
/// ten times a second, and one with an empty disk learns who its peers are within about a second.
const KEY_GROUP_LOST_AFTER: Duration = Duration::from_secs(5);

impl Host {
    /// Sends replicas back into recovery if they are stranded: their group has lost its majority
    /// for good, or has gone on without them.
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

    /// Lets the cell found a new key group when every replica of its old one is gone. That is so
    /// when every host is either heard or accepted as lost, and none holds it. The idempotency keys
    /// are then lost already, and waiting would only stop new matches too.
    pub(super) fn replace_lost_key_group(&mut self) {
        let may_be_damaged = self.a_recovering_replica_may_be_the_key_group();
        let (cell, now) = (&mut self.cx.cell, self.cx.now);
        let may_be_held = |key_group: &GroupId| {
            cell.hosts().filter(|&(host, _)| !cell.is_lost(host)).any(|(host, peer)| {
                let holds = peer.status.holds_key_group.is_some_and(|lowest| lowest <= *key_group);
                holds || cell.is_silent(now, host)
            })
        };
        let missing = cell.key_group.filter(|id| !may_be_damaged && !may_be_held(id));
        let earlier = self.missing_key_group.filter(|&(key_group, _)| Some(key_group) == missing);
        self.missing_key_group = earlier.or(missing.map(|key_group| (key_group, now)));
        if let Some((key_group, since)) = self.missing_key_group
            && now - since >= KEY_GROUP_LOST_AFTER
        {
            cov_mark::hit!(key_group_was_lost);
            tracing::error!(%key_group, "no host has the idempotency keys any more; starting afresh");
            cell.decisions.lose_key_group(key_group);
        }

        cell.key_group.take_if(|key_group| cell.decisions.is_key_group_lost(*key_group));
        // A host whose loss was accepted may come back with its replica after all.
        let mut held = self.replicas.iter().map(|(id, _)| id);
        let obsolete = held.find(|&id| cell.decisions.is_key_group_lost(id));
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
