//! Decides which edges a pass lists, and in what order.
//!
//! A client connects to the first edge of its list that works, and keeps its standby connection at
//! the edge after that one. So the list is in order of preference, except that neighbours are in different
//! zones, and on different machines, wherever that is possible. The first edge counts as following the last.

#[cfg(test)]
mod tests;

use ironfield_core_membership::member::Member;
use ironfield_protocol::{EdgeAddress, EdgeOrder, NodeId, NodeInfo, keep_neighbours_apart};

/// A client gives up long before it has tried this many of its transport.
const EDGES_MAX: usize = 48;

/// How much an edge is preferred. The first is the best.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Preference {
    /// A gateway on a machine without a host keeps its clients through any host's failover.
    DedicatedGateway,
    /// One edge on the leader's machine, which saves a hop.
    NearestToLeader,
    OtherMachine,
    /// If the nearest edge has failed, these have probably failed with it.
    RestOfLeadersMachine,
    /// It would ask the client to move on.
    Shunned,
    NotServing,
}

/// The edges of `members`, for a client of a match that `leader` leads. Edges that are equally
/// preferred come in `order`, so that the clients of a dead machine spread over the cell.
pub fn edges(members: &[Member], leader: Option<NodeId>, order: EdgeOrder) -> Vec<EdgeAddress> {
    let mut preferred = by_preference(members, leader, order);
    let mut is_listed = EdgeAddress::first_of_each_transport(EDGES_MAX);
    preferred.retain(|member| is_listed(&member.info.edge));
    // The serving edges alternate by themselves, since a client will skip the others.
    let not_serving = preferred.split_off(preferred.partition_point(|it| it.status.is_fit()));
    let mut list = Vec::new();
    keep_neighbours_apart(&mut list, preferred, |member| member.info.place());
    keep_neighbours_apart(&mut list, not_serving, |member| member.info.place());
    list.iter().map(|member| member.info.edge.clone()).collect()
}

/// Whether `node` is on a machine that none of the hosts in `cell` is on.
pub(crate) fn is_dedicated_gateway<'a>(
    node: &NodeInfo,
    mut cell: impl Iterator<Item = &'a NodeInfo>,
) -> bool {
    cell.all(|it| it.peer_address.is_none() || it.machine != node.machine)
}

fn by_preference(members: &[Member], leader: Option<NodeId>, order: EdgeOrder) -> Vec<&Member> {
    let hosts = || members.iter().map(|it| &it.info).filter(|node| node.peer_address.is_some());
    let leaders_machine = hosts().find(|host| Some(host.id) == leader).map(|host| &host.machine);
    let is_beside_leader = |member: &Member| Some(&member.info.machine) == leaders_machine;
    let mut edges: Vec<_> =
        members.iter().filter(|member| member.info.edge.takes_clients()).collect();
    edges.sort_by_cached_key(|member| order.rank(member.info.id, member.status.edge_threads));
    let nearest = edges.iter().find(|it| it.status.is_fit() && is_beside_leader(it));
    let nearest = nearest.map(|member| member.info.id);
    edges.sort_by_cached_key(|member| match member {
        _ if !member.status.serving => Preference::NotServing,
        _ if member.status.shunned => Preference::Shunned,
        _ if is_dedicated_gateway(&member.info, hosts()) => Preference::DedicatedGateway,
        _ if Some(member.info.id) == nearest => Preference::NearestToLeader,
        _ if is_beside_leader(member) => Preference::RestOfLeadersMachine,
        _ => Preference::OtherMachine,
    });
    edges
}
