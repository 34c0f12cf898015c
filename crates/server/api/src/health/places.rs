//! The check that every seat would still find a place at an edge.

use super::{Evidence, NodeReport};
use ironfield_protocol::NodeInfo;
use ironfield_protocol::api::NodeState;
use ironfield_server_membership::Load;
use std::collections::{BTreeMap, BTreeSet};

/// How many of the cell's seats would have no place without the nodes that are `gone`. It is `None` if
/// all would have one, or if those nodes take no clients.
pub fn lacking_without(evidence: &Evidence, gone: impl Fn(&NodeInfo) -> bool) -> Option<u64> {
    let sum = |which: &dyn Fn(&NodeReport) -> bool, count: fn(&Load) -> u64| -> u64 {
        evidence.reports.iter().filter(|it| which(it)).map(|it| count(&it.load)).sum()
    };
    let mut seats = BTreeMap::new();
    for (id, group) in evidence.reports.iter().flat_map(|it| &it.load.groups) {
        let most = seats.entry(id).or_insert(0);
        *most = u64::from(group.seats).max(*most);
    }
    let stays = |it: &NodeReport| {
        it.status.state == NodeState::Ready && !it.is_leaving && !gone(&it.status.info)
    };
    // As in admission, clients are taken to need sockets in the proportion that they do now.
    let connected = sum(&|_| true, |load| load.players + load.spectators);
    let by_sockets = (sum(&stays, |load| load.limits.socket_clients).saturating_mul(connected))
        .checked_div(sum(&|_| true, |load| load.socket_clients));
    let places = sum(&stays, |load| load.limits.clients).min(by_sockets.unwrap_or(u64::MAX));
    let takes_clients = sum(&|it| gone(&it.status.info), |load| load.limits.clients) > 0;
    Some(seats.values().sum::<u64>().saturating_sub(places)).filter(|&it| it > 0 && takes_clients)
}

/// A host may go with its whole machine, unless the cell has too few machines to survive that anyway.
pub fn seats_fit_without_any_host(evidence: &Evidence) -> Vec<String> {
    let nodes = evidence.reports.iter().map(|it| &it.status.info);
    let hosts: Vec<_> = nodes.filter(|node| node.peer_address.is_some()).collect();
    let has_machines = hosts.iter().map(|host| &host.machine).collect::<BTreeSet<_>>().len() >= 3;
    let lacking = hosts.iter().filter_map(|host| {
        let goes =
            |node: &NodeInfo| node.id == host.id || (has_machines && node.machine == host.machine);
        Some((lacking_without(evidence, goes)?, host.id))
    });
    let problem = |(seats, id)| {
        format!(
            "Seats that would find no place without host {id}: {seats}. Add a host or a gateway."
        )
    };
    lacking.max().map(problem).into_iter().collect()
}
