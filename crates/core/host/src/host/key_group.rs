//! Founding the key group, which holds the cell's idempotency keys, and passing calls to it.
//!
//! [`crate::cell::anchors`] has the rule that keeps a cell from using two key groups.

use crate::api::call::{Health, Refusal};
use crate::cell::anchors;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::raft::log::Log;
use ironfield_protocol::{GroupId, NodeId};
use std::time::Duration;

/// How long a host that has just started waits for every known host to be up. After that, it makes
/// do with a majority.
const WAIT_FOR_ALL: Duration = Duration::from_secs(3);

impl Host {
    /// This host's replicas of key groups. There can be several if two hosts each began to found
    /// one.
    pub(super) fn key_groups(&self) -> impl Iterator<Item = (GroupId, &Log)> {
        let logs = self.replicas.iter().filter_map(|(id, replica)| Some((id, replica.log()?)));
        logs.filter(|(_, log)| log.checkpoint.key_group)
    }

    /// The group that calls about keys go to.
    ///
    /// Even looking a key up is a write to that group's log. If most of its disks refuse writes,
    /// the caller is told so now, instead of after a timeout.
    pub(super) fn key_group_for_calls(&self) -> Result<GroupId, Refusal> {
        let cell = &self.cx.cell;
        let id = cell.settled_key_group(self.cx.now).ok_or(Refusal::Unavailable)?;
        if let Some(group) = self.replicas.get(id).and_then(Replica::active) {
            let members = &group.consensus.members;
            let refusing = members.voters.iter().filter(|&&host| cell.refuses_writes(host));
            if refusing.count() >= members.majority() {
                return Err(Refusal::Full);
            }
        }
        Ok(id)
    }

    /// Whether the key group need not keep this host from being ready. It need not if it works, or
    /// if it only waits for absent hosts, since matches without a key can be created meanwhile.
    pub(super) fn is_key_group_ready_or_excused(&self) -> bool {
        let cell = &self.cx.cell;
        let Some(id) = cell.key_group else {
            return self.has_waited_for_all() && !anchors::may_found(cell, self.cx.now);
        };
        let own = self.replicas.get(id).and_then(Replica::active);
        let is_open = own.is_none_or(|group| group.state.takes_keys());
        cell.last_leader(id).is_some() && (is_open || self.has_waited_for_all())
    }

    /// Founds the key group if there is none and this is the lowest host that is up.
    pub(super) fn found_key_group_if_first(&mut self) {
        let saved = self.key_groups().filter(|(_, log)| log.is_key_group()).map(|(id, _)| id).min();
        self.cx.cell.note_key_group(saved);
        self.drop_overtaken_key_group();

        let (cell, now) = (&self.cx.cell, self.cx.now);
        let is_held = cell.hosts().any(|(host, peer)| {
            peer.status.holds_key_group.is_some() && !cell.is_silent(now, host)
        });
        let is_founding = is_held && !self.intact_disks_rule_out_erased_keys();
        if cell.key_group.is_none() && is_founding && self.key_groups().next().is_none() {
            cov_mark::hit!(key_group_awaited_from_another_founder);
        }
        if cell.key_group.is_some() || is_founding {
            return;
        }
        let are_all_up = self.hosts_up().count() == cell.hosts_not_lost().count();
        if self.hosts_up().next() != Some(cell.me) || !(are_all_up || self.has_waited_for_all()) {
            return;
        }
        if !anchors::may_found(cell, now) {
            cov_mark::hit!(key_group_awaited_from_silent_hosts);
        } else if self.a_recovering_replica_may_be_the_key_group() {
            cov_mark::hit!(key_group_awaited_from_damaged_logs);
        } else {
            self.found_group(true);
        }
    }

    /// A key group whose founding was cut short must not be finished once the cell uses another.
    fn drop_overtaken_key_group(&mut self) {
        let is_overtaken = |id| self.cx.cell.key_group.is_some_and(|used| used != id);
        let stillborn = self
            .key_groups()
            .find(|(id, log)| !log.is_key_group() && is_overtaken(*id))
            .map(|(id, _)| id);
        if let Some(id) = stillborn {
            cov_mark::hit!(overtaken_key_group_dropped);
            self.forget(id);
        }
    }

    /// A replica whose checkpoint is damaged cannot tell whether its group is the key group. A new
    /// one would forget the keys without a word, so the cell waits for the repair or for an
    /// operator.
    pub(super) fn a_recovering_replica_may_be_the_key_group(&self) -> bool {
        let (cell, now) = (&self.cx.cell, self.cx.now);
        cell.hosts()
            .any(|(host, peer)| peer.status.groups_recovering > 0 && !cell.is_silent(now, host))
    }

    /// Whether this host has given the whole cell time to come up, and a majority has.
    fn has_waited_for_all(&self) -> bool {
        self.cx.now - self.periodic.started >= WAIT_FOR_ALL
            && self.hosts_up().count() > self.cx.cell.hosts_not_lost().count() / 2
    }

    fn hosts_up(&self) -> impl Iterator<Item = NodeId> {
        let cell = &self.cx.cell;
        cell.hosts_not_lost().filter(|&host| cell.health(self.cx.now, host) == Health::Up)
    }
}
