//! Whether a cell can do without a node for a while.
//!
//! A node first shows in its reports that it is asking, and only then looks at the others. So of two
//! that ask at once, at least one sees the other.

use crate::evidence::Evidence;
use crate::health::places;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{GroupStatus, NodeState};

/// The current replicas that a group needs to save a turn.
const MAJORITY: usize = 2;

/// How many groups may have a majority now, and might lose it if `host` stopped. Hosts that are
/// about to stop too are not counted on, and nor is one that is running but gave no report. Two of
/// those that stay must have room on their disks, and hear each other.
pub fn groups_that_need(evidence: &Evidence, host: NodeId) -> usize {
    let is_unknown = |id: NodeId| {
        evidence.cores().all(|(other, _)| other != id) && !evidence.hosts_that_hear(id).is_empty()
    };
    let is_leaving =
        |id| evidence.reports.iter().any(|it| it.status.info.id == id && it.is_leaving);
    let view = |of: NodeId, from: NodeId| {
        let (_, core) = evidence.cores().find(|(host, _)| *host == from)?;
        core.hosts.iter().find(|host| host.id == of)
    };
    let can_count_on = |of, from| {
        view(of, from).is_some_and(|it| it.heard) && !view(of, of).is_some_and(|it| it.out_of_room)
    };
    let needs_it = |group: &&GroupStatus| {
        let replicas = || group.replicas.iter().copied();
        let is_current = |id: &NodeId| !group.behind.contains(id);
        let working: Vec<_> = replicas().filter(|id| is_current(id) || is_unknown(*id)).collect();
        let staying = replicas().filter(is_current).filter(|&id| id != host && !is_leaving(id));
        let staying = Vec::from_iter(staying);
        let are_a_majority = |a, b| a < b && can_count_on(a, b) && can_count_on(b, a);
        let keeps_one = staying.iter().any(|&a| staying.iter().any(|&b| are_a_majority(a, b)));
        working.contains(&host) && working.len() >= MAJORITY && !keeps_one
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

/// Whether a node with a higher id is asking at the same time. That one gives way, so this one should ask again.
pub fn has_a_rival(evidence: &Evidence, id: NodeId) -> bool {
    let mut later = evidence.reports.iter().filter(|it| it.status.info.id > id);
    later.any(|it| it.is_leaving && it.status.state != NodeState::Draining)
}
