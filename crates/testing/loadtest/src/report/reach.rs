//! Finds the clients and matches that a fault can have reached, without looking at all of them for
//! each fault. A large run has a million clients, and may have thousands of observed faults.

use super::groups::Groups;
use super::results::{InjectedFault, Placed};
use ironfield_protocol::NodeId;
use rustc_hash::FxHashMap;

/// For each node that had a fault, the positions of the clients that ever depended on it.
pub struct Dependants(FxHashMap<NodeId, Vec<usize>>);

impl Dependants {
    pub fn new(faults: &[InjectedFault], clients: &[Placed], groups: &Groups) -> Dependants {
        let failed = faults.iter().flat_map(|fault| &fault.nodes);
        let mut lists: FxHashMap<_, _> = failed.map(|&node| (node, Vec::new())).collect();
        for (position, Placed { beside, log }) in clients.iter().enumerate() {
            let edges = log.edges.iter().map(|it| it.1);
            for node in groups.replicas_ever(log.group).chain(edges).chain([*beside]) {
                if let Some(list) = lists.get_mut(&node).filter(|it| it.last() != Some(&position)) {
                    list.push(position);
                }
            }
        }
        Dependants(lists)
    }

    pub fn of(&self, fault: &InjectedFault) -> Vec<usize> {
        let mut all: Vec<_> = fault.nodes.iter().flat_map(|node| &self.0[node]).copied().collect();
        all.sort();
        all.dedup();
        all
    }
}

/// Returns whether an observed fault touched the match of these clients: whether the match had a
/// replica, a player or a player's edge on the machine, or at both ends of the path. Spectators do not
/// count, since a famous match has some on every machine and would be excused for every fault.
pub fn touches(fault: &InjectedFault, clients: &[Placed], groups: &Groups) -> bool {
    let at_ms = fault.from_ms;
    let group = clients.first().and_then(|it| groups.at(it.log.group, at_ms));
    let is_playing = |it: &&Placed| {
        it.log.seat.is_some() && (it.log.from_ms..=it.log.until_ms).contains(&(at_ms as u32))
    };
    fault.nodes.iter().all(|&node| {
        let is_at = |it: &Placed| it.beside == node || it.log.edge_at(at_ms as u32) == Some(node);
        group.is_some_and(|it| it.replicas.contains(&node))
            || clients.iter().filter(is_playing).any(is_at)
    })
}
