//! Whether a cell can do without a node for a while.

use crate::health::evidence::Evidence;
use crate::health::places;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{GroupStatus, NodeState};

/// How many groups of `host` might have no majority without it, and have not stopped for good. One that has none
/// with it either counts too, since another of its hosts may be about to return. Hosts that are
/// about to stop are not counted on, and nor is one that gave no report. Two of
/// those that stay must have room on their disks, and hear each other on both ports.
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
    let needs_it = |group: &&GroupStatus| {
        let replicas = || group.replicas.iter().copied();
        let is_current = |id: &NodeId| !group.behind.contains(id);
        let staying = replicas().filter(is_current).filter(|&id| id != host && !is_leaving(id));
        let staying = Vec::from_iter(staying);
        let are_a_majority = |a, b| a < b && can_count_on(a, b) && can_count_on(b, a);
        let keeps_one = staying.iter().any(|&a| staying.iter().any(|&b| are_a_majority(a, b)));
        group.replicas.contains(&host) && group.stopped.is_none() && !keeps_one
    };
    evidence.groups().iter().filter(needs_it).count()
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

/// Whether a node with a higher id is asking to drain at the same moment. That one will give way.
pub fn has_rival(evidence: &Evidence, id: NodeId) -> bool {
    let mut later = evidence.reports.iter().filter(|it| it.status.info.id > id);
    later.any(|it| it.is_leaving && it.status.state != NodeState::Draining)
}
