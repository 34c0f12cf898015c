//! Which nodes fail together because they share an availability zone.

use ironfield_protocol::NodeInfo;
use std::collections::BTreeSet;

/// With hosts in this many zones, every group has a majority without any one of them.
const ZONES_TO_LOSE_ONE: usize = 3;

/// The zones whose loss a cell of these nodes should survive, which is none if its hosts are in too few. As in
/// placement, the hosts that name no zone count as one. A host that has never been heard counts in none.
pub fn survivable<'a>(nodes: impl IntoIterator<Item = &'a NodeInfo>) -> BTreeSet<&'a str> {
    let (hosts, gateways): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| node.peer_address.is_some());
    let mut zones = BTreeSet::from_iter(hosts.into_iter().filter_map(of));
    if zones.len() < ZONES_TO_LOSE_ONE {
        return BTreeSet::new();
    }
    zones.extend(gateways.into_iter().filter_map(of));
    zones
}

/// The zone with which a node would be lost, if that is known.
pub fn of(node: &NodeInfo) -> Option<&str> {
    let is_known = !node.zone.is_empty() || node.peer_address.is_some() && !node.machine.is_empty();
    is_known.then_some(&node.zone)
}
