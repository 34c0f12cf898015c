//! Whether a cell can do without a node for a while.

use crate::health::evidence::Evidence;
use crate::health::groups::Group;
use crate::health::{crowding, places};
use ironfield_core_host::{Health, majority_of};
use ironfield_protocol::NodeId;
use ironfield_protocol::api::NodeState;

/// How many groups of `host` might have no majority without it, and have not stopped for good. One that has none
/// with it either counts too, since another of its hosts may be about to return. Hosts that are
/// about to stop are not counted on, and nor is one that gave no report. A majority
/// of the voters must stay, have room on their disks, and be in contact with one of them on both ports.
pub fn groups_that_need(evidence: &Evidence, host: NodeId) -> usize {
    let is_leaving =
        |id| evidence.reports.iter().any(|it| it.status.info.id == id && it.is_leaving);
    let view = |of: NodeId, from: NodeId| {
        let (_, core) = evidence.cores().find(|(host, _)| *host == from)?;
        core.hosts.iter().find(|host| host.id == of)
    };
    let can_count_on = |of, from| {
        view(of, from).is_some_and(|it| it.heard)
            && !view(of, of).is_some_and(|it| it.out_of_room)
            && !evidence.apis_cut_off_from(from).contains(&of)
    };
    let needs_it = |group: &Group| {
        let voters = group.voters();
        let stays = |&id: &NodeId| id != host && group.is_current(id) && !is_leaving(id);
        let staying = Vec::from_iter(voters.iter().copied().filter(stays));
        let could_lead = |&leader: &NodeId| {
            let follows = |&&it: &&NodeId| {
                it != leader && can_count_on(it, leader) && can_count_on(leader, it)
            };
            1 + staying.iter().filter(follows).count() >= majority_of(voters.len()).max(2)
        };
        group.status().replicas.contains(&host)
            && !group.has_stopped()
            && !staying.iter().any(could_lead)
    };
    Group::all(evidence).filter(needs_it).count()
}

/// Says why the cell cannot do without node `id`, if it cannot.
pub fn objection(evidence: &Evidence, id: NodeId) -> Option<String> {
    if let groups @ 1.. = groups_that_need(evidence, id) {
        return Some(format!(
            "{groups} group(s) would lose their majority without host {id}; first mend or replace \
             the hosts that `health` names"
        ));
    }
    let seats = places::lacking_without(evidence, |node| node.id == id)?;
    Some(format!("{seats} seat(s) would find no place without node {id}; first add another"))
}

/// Says why the players of node `id` would crowd another node if they moved now. A host that has been given up does not
/// wait, since no players are sent to a new host until it has gone.
pub fn reason_to_wait(evidence: &Evidence, id: NodeId) -> Option<String> {
    let mut views = evidence.cores().flat_map(|(_, core)| &core.hosts);
    let is_given_up = views.any(|it| it.id == id && it.health == Health::GivenUp);
    let has_players = evidence.report_of(id).is_some_and(|it| it.load.players > 0);
    let mut lacking = crowding::nodes_without_their_players(evidence).into_iter();
    let (other, lack) = lacking.find(|it| it.0 != id).filter(|_| has_players && !is_given_up)?;
    Some(format!("node {other} {lack}; wait until they have returned"))
}

/// Whether a node with a higher id is asking to drain at the same moment. That one will give way.
pub fn has_rival(evidence: &Evidence, id: NodeId) -> bool {
    let mut later = evidence.reports.iter().filter(|it| it.status.info.id > id);
    later.any(|it| it.is_leaving && it.status.state != NodeState::Draining)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::health::tests::{core, group, sound_cell};
    use ironfield_core_host::HostView;

    /// Host 3 takes the place of host 4, which is dead.
    fn replacing(replicas: &[u32], learners: &[u32]) -> usize {
        let mut cell = sound_cell();
        for host in 1..=3 {
            let hosts = &mut core(&mut cell, host).hosts;
            hosts.push(HostView { id: NodeId(4), heard: false, ..hosts[0].clone() });
            group(&mut cell, host).replicas = replicas.iter().copied().map(NodeId).collect();
            group(&mut cell, host).learners = learners.iter().copied().map(NodeId).collect();
        }
        groups_that_need(&cell, NodeId(2))
    }

    #[test]
    fn a_host_is_needed_until_a_dead_voters_replacement_is_complete() {
        assert_eq!(replacing(&[1, 2, 4, 3], &[3]), 1, "a learner has no vote");
        assert_eq!(replacing(&[1, 2, 4, 3], &[]), 1, "four voters need three");
        assert_eq!(replacing(&[1, 2, 3], &[]), 0);
    }
}
