//! What a cell does about its dead hosts with no operator. `journal/dead-machines.md` has the reasoning.
//!
//! Silence lets it remove a host that has the last copy of nothing, and no more. To give data up takes the
//! word of the cloud that a machine is destroyed.

use crate::health::evidence::Evidence;
use crate::health::groups::Group;
use crate::health::report::NodeReport;
use crate::removal::Inquiry;
use ironfield_core_host::{Health, HostView, Overview, listed, majority_of};
use ironfield_core_membership::machines::apart_in_a_trial;
use ironfield_core_membership::view::HOSTS_MIN;
use ironfield_protocol::format::Format;
use ironfield_protocol::{GroupId, NodeId};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long a host may be silent before it is removed, by default. A server's reboot can take ten minutes.
pub const REMOVE_AFTER: Duration = Duration::from_secs(900);

/// One host's long silence may be the fault of the host that reports it.
const WITNESSES_OF_SILENCE: usize = 2;

/// The hosts that the reporting one has not heard for `patience`, and that are not leaving already.
pub fn overdue(own: &Overview, patience: Duration) -> impl Iterator<Item = NodeId> {
    let is_due = move |it: &&HostView| {
        it.silent_for >= patience && !own.departures.requested.contains(&it.id)
    };
    own.hosts.iter().filter(is_due).map(|it| it.id)
}

impl Inquiry {
    /// Whether the cell should decommission the host by itself.
    ///
    /// That takes all that its removal will, so a host that is still needed stays a full member, and can return.
    /// An operator who removes a host knows that it has stopped, and whether another was restored from a backup. The cell
    /// does not, so it also needs the host to be alone, and every other disk to be the one that it was.
    pub fn is_abandoned(&self, patience: Duration) -> bool {
        let views = || self.evidence.views_of(self.id);
        let is_long = |it: &HostView| it.silent_for >= patience;
        self.evidence.report_of(self.id).is_none()
            && views().all(|it| !it.heard && !it.deaf && (is_long(it) || it.is_stranger))
            && views().filter(|it| is_long(it)).count() >= WITNESSES_OF_SILENCE
            && self.evidence.cores().any(|(_, core)| core.ready)
            && self.would_three_stay()
            && self.case().company().is_empty()
            && (self.are_disks_unchanged() || views().any(|it| it.lost))
            && self.objection().is_none()
    }

    /// Format 3 keeps no record of changed disks. Even a host that was never heard may have joined beside one of those.
    fn are_disks_unchanged(&self) -> bool {
        let mut versions = self.evidence.reports.iter().filter_map(|it| it.status.version.as_ref());
        versions.any(|it| it.format_in_use >= Format(4)) && self.case().changed_disks().is_empty()
    }

    /// Whether three other hosts answer, and are not given up.
    pub(crate) fn would_three_stay(&self) -> bool {
        let serves = |&(host, core): &(NodeId, &Overview)| {
            let own = core.hosts.iter().find(|it| it.id == host);
            host != self.id && own.is_some_and(|it| it.health != Health::GivenUp)
        };
        self.evidence.cores().filter(serves).count() >= HOSTS_MIN
    }
}

/// Why the cell does not take the word that a machine is destroyed.
#[derive(Debug, PartialEq, Eq)]
pub enum Disbelief {
    Refused(String),
    /// It may once these hosts answer, or are found to be silent.
    Unasked(Vec<NodeId>),
}

impl Evidence {
    fn views_of(&self, host: NodeId) -> impl Iterator<Item = &HostView> {
        self.cores().flat_map(|(_, core)| &core.hosts).filter(move |it| it.id == host)
    }

    fn is_heard(&self, node: NodeId) -> bool {
        self.report_of(node).is_some() || self.views_of(node).any(|it| it.heard || it.deaf)
    }

    /// The hosts that the register or the list of members names, and whose cores have not answered.
    fn absent_hosts(&self) -> BTreeSet<NodeId> {
        let members = self.reports.iter().map(|it| &it.status.info);
        let members = members.filter(|it| it.peer_address.is_some()).map(|it| it.id);
        let known = self.cores().flat_map(|(_, core)| &core.hosts).map(|it| it.id);
        members.chain(known).filter(|&host| self.cores().all(|it| it.0 != host)).collect()
    }

    /// Node `id`, and the others on its machine.
    pub fn on_machine_of(&self, id: NodeId) -> Vec<NodeId> {
        let nodes =
            apart_in_a_trial(self.reports.iter().map(|it| it.status.info.clone()).collect());
        let machine = nodes.iter().find(|it| it.id == id).map(|it| &it.machine);
        let neighbours =
            nodes.iter().filter(|it| Some(&it.machine) == machine.filter(|it| !it.is_empty()));
        [id].into_iter().chain(neighbours.map(|it| it.id)).collect()
    }

    /// Says why the machine of node `id` cannot be taken for destroyed, if it cannot.
    pub fn disbelief(&self, id: NodeId) -> Option<Disbelief> {
        if let Some(running) = self.on_machine_of(id).into_iter().find(|&it| self.is_heard(it)) {
            return Some(Disbelief::Refused(format!(
                "the machine of node {id} is not destroyed: node {running} is running on it"
            )));
        }
        let is_old = |it: &&NodeReport| {
            it.core.is_some()
                && it.status.version.as_ref().is_some_and(|it| it.newest_format < Format(4))
        };
        if let Some(old) = self.reports.iter().find(is_old) {
            return Some(Disbelief::Refused(format!(
                "host {} does not speak format 4; finish the upgrade, or use `ironfield admin accept-loss {id}`",
                old.status.info.id
            )));
        }
        // A host that runs and has not answered may hear the machine.
        let unasked =
            Vec::from_iter(self.absent_hosts().into_iter().filter(|&it| self.is_heard(it)));
        (!unasked.is_empty()).then_some(Disbelief::Unasked(unasked))
    }

    /// The groups to seal, each with its latest term. They have stopped, and most of their disks are destroyed.
    ///
    /// One destroyed disk beside a blank or an old one is not enough, since the right one may yet be found. Any other
    /// absent host may have the group's true members, so it is waited for, even if its loss is accepted.
    pub fn groups_to_seal(&self) -> Vec<(GroupId, u64)> {
        let says = |host, list: fn(&Overview) -> &Vec<NodeId>| {
            self.cores().any(|(_, core)| list(core).contains(&host))
        };
        let is_destroyed = |host| says(host, |it| &it.departures.destroyed) && !self.is_heard(host);
        let is_gone = |host| is_destroyed(host) || says(host, |it| &it.departures.removed);
        if !self.absent_hosts().into_iter().all(is_gone) {
            return Vec::new();
        }
        let is_doomed = |voters: Vec<NodeId>| {
            let destroyed = voters.iter().filter(|&&it| is_destroyed(it)).count();
            destroyed >= 2 && voters.len() - destroyed < majority_of(voters.len())
        };
        // A host's survey has passed over those that it takes for lost.
        let has_asked_all = |host: NodeId| {
            let own = self.cores().filter(|it| it.0 == host).flat_map(|(_, core)| &core.hosts);
            own.filter(|it| it.lost).all(|it| self.report_of(it.id).is_none())
        };
        let stopped = Group::all(self).filter(|it| it.has_stopped());
        let doomed = stopped.filter(|it| {
            let mut lists = it.surveyed_voters().peekable();
            lists.peek().is_some()
                && lists.all(|(host, voters)| has_asked_all(host) && is_doomed(voters))
        });
        doomed.map(|it| it.status()).map(|it| (it.id, it.term)).collect()
    }
}

impl std::fmt::Display for Disbelief {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        match self {
            Disbelief::Refused(why) => write!(out, "{why}"),
            Disbelief::Unasked(hosts) => {
                write!(
                    out,
                    "host(s) {} are running, and cannot be asked whether they are in contact with it",
                    listed(hosts)
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::tests::{core, group, sound_cell};
    use ironfield_core_host::Role;

    /// Only host 1 answers. It says that the group has stopped, and that the losses of these hosts are accepted.
    fn alone(lost: &[u32], destroyed: &[u32]) -> Evidence {
        let mut cell = sound_cell();
        cell.reports.truncate(1);
        let own = core(&mut cell, 1);
        let other = HostView { heard: false, lost: true, ..own.hosts[0].clone() };
        own.hosts.truncate(1);
        own.hosts.extend(lost.iter().map(|&it| HostView { id: NodeId(it), ..other.clone() }));
        own.departures.destroyed = destroyed.iter().copied().map(NodeId).collect();
        (group(&mut cell, 1).role, group(&mut cell, 1).log_lost) = (Role::Recovering, true);
        cell
    }

    #[test]
    fn an_accepted_loss_does_not_count_as_a_second_destroyed_disk() {
        assert_eq!(alone(&[2, 3], &[2, 3]).groups_to_seal().len(), 1);
        assert_eq!(alone(&[2, 3], &[2]).groups_to_seal(), []);
    }

    #[test]
    fn nothing_is_sealed_while_hosts_that_are_only_taken_for_lost_may_have_the_true_voters() {
        assert_eq!(alone(&[2, 3, 4, 5], &[2, 3, 4, 5]).groups_to_seal().len(), 1);
        assert_eq!(alone(&[2, 3, 4, 5], &[2, 3]).groups_to_seal(), []);
    }

    /// Adds a host whose replica has no leader, and names these voters.
    fn add_follower(cell: &mut Evidence, id: u32, voters: [u32; 3]) {
        cell.reports.push(cell.reports[0].clone());
        let at = cell.reports.len();
        cell.reports[at - 1].status.info.id = NodeId(id);
        let view = group(cell, at);
        (view.role, view.log_lost, view.replicas) =
            (Role::Follower, false, voters.map(NodeId).into());
    }

    /// A host of version 0.4 says so of an active replica.
    #[test]
    fn nothing_is_sealed_on_the_word_of_a_replica_that_has_made_no_survey() {
        let mut cell = alone(&[2, 3], &[2, 3]);
        [4, 5].into_iter().for_each(|id| add_follower(&mut cell, id, [2, 4, 5]));
        group(&mut cell, 1).role = Role::Follower;
        assert_eq!(cell.groups_to_seal(), []);
    }

    #[test]
    fn nothing_is_sealed_on_a_survey_that_passed_over_hosts_which_are_back() {
        let mut cell = alone(&[2, 3, 4, 5], &[2, 3]);
        [4, 5].into_iter().for_each(|id| add_follower(&mut cell, id, [2, 4, 5]));
        assert_eq!(cell.groups_to_seal(), []);
    }

    #[test]
    fn a_replaced_replica_does_not_keep_a_group_from_being_sealed() {
        let mut cell = alone(&[2, 3], &[2, 3]);
        add_follower(&mut cell, 4, [1, 2, 4]);
        assert_eq!(cell.groups_to_seal().len(), 1);
    }
}
