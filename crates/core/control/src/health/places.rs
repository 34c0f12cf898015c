//! The checks that every seat would still find a place at an edge, and every replica one on a host.

use crate::health::evidence::Evidence;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_core_membership::load::{GroupLoad, Load};
use ironfield_core_membership::machines;
use ironfield_protocol::api::NodeState;
use ironfield_protocol::{NodeId, NodeInfo};
use std::collections::{BTreeMap, BTreeSet};

/// Each room has this many replicas.
const REPLICAS: usize = 3;

/// What the cell's groups hold together. Their replicas report at different moments, so the fullest
/// report of each is taken.
fn held(evidence: &Evidence, count: fn(&GroupLoad) -> u32) -> u64 {
    let mut groups = BTreeMap::new();
    for (id, group) in evidence.reports.iter().flat_map(|it| &it.load.groups) {
        let most = groups.entry(id).or_insert(0);
        *most = u64::from(count(group)).max(*most);
    }
    groups.values().sum()
}

pub(super) fn is_serving(report: &NodeReport) -> bool {
    report.status.state == NodeState::Ready && !report.is_leaving
}

/// How many of the cell's seats would have no place without the nodes that are `gone`. It is `None` if
/// all would have one, or if those nodes take no clients.
pub fn lacking_without(evidence: &Evidence, gone: impl Fn(&NodeInfo) -> bool) -> Option<u64> {
    let sum = |which: &dyn Fn(&NodeReport) -> bool, count: fn(&Load) -> u64| -> u64 {
        evidence.reports.iter().filter(|it| which(it)).map(|it| count(&it.load)).sum()
    };
    let stays = |it: &NodeReport| is_serving(it) && !gone(&it.status.info);
    // As in admission, clients are taken to need sockets in the proportion that they do now.
    let connected = sum(&|_| true, |load| load.players + load.spectators);
    let by_sockets = (sum(&stays, |load| load.limits.socket_clients).saturating_mul(connected))
        .checked_div(sum(&|_| true, |load| load.socket_clients));
    let places = sum(&stays, |load| load.limits.clients).min(by_sockets.unwrap_or(u64::MAX));
    let takes_clients = sum(&|it| gone(&it.status.info), |load| load.limits.clients) > 0;
    Some(held(evidence, |it| it.seats).saturating_sub(places)).filter(|&it| it > 0 && takes_clients)
}

/// How many replicas of rooms could not be made again without the nodes that are `gone`. It is `None`
/// if all could, or if too few machines are left for any to be.
pub fn replicas_lacking_without(
    evidence: &Evidence,
    gone: impl Fn(&NodeInfo) -> bool,
) -> Option<u64> {
    let stays = |it: &&NodeReport| {
        it.status.info.peer_address.is_some() && is_serving(it) && !gone(&it.status.info)
    };
    let staying = || evidence.reports.iter().filter(stays);
    let machines = staying().map(|it| &it.status.info.machine).collect::<BTreeSet<_>>();
    let places = staying().map(|it| it.load.limits.rooms).sum();
    let lacking = (REPLICAS as u64 * held(evidence, |it| it.rooms)).saturating_sub(places);
    (lacking > 0 && machines.len() >= REPLICAS).then_some(lacking)
}

/// The most that would lack a place without any one host, and that host. A host may go with its whole
/// machine, unless the cell has too few machines to survive that anyway.
fn worst_loss(
    evidence: &Evidence,
    lacking: impl Fn(&dyn Fn(&NodeInfo) -> bool) -> Option<u64>,
) -> Option<(u64, NodeId)> {
    let nodes = evidence.reports.iter().map(|it| &it.status.info);
    let hosts: Vec<_> = nodes.filter(|node| node.peer_address.is_some()).collect();
    let machines = hosts.iter().map(|host| &host.machine).collect::<BTreeSet<_>>();
    let losses = hosts.iter().filter_map(|host| {
        let goes = |node: &NodeInfo| {
            node.id == host.id || (machines.len() >= REPLICAS && node.machine == host.machine)
        };
        Some((lacking(&goes)?, host.id))
    });
    losses.max()
}

pub fn seats_fit_without_any_host(evidence: &Evidence) -> Vec<Problem> {
    let problem = |(seats, id)| {
        ProblemName::NoRoomForSeats.says(format!(
            "Seats that would find no place without host {id}: {seats}. Add a host or a gateway."
        ))
    };
    worst_loss(evidence, |goes| lacking_without(evidence, goes)).map(problem).into_iter().collect()
}

pub fn rooms_fit_without_any_host(evidence: &Evidence) -> Vec<Problem> {
    let problem = |(replicas, id)| {
        ProblemName::NoRoomForReplicas.says(format!(
            "Replicas of rooms that would find no place without host {id}: {replicas}. Add a host, \
             or raise `rooms_max`."
        ))
    };
    let worst = worst_loss(evidence, |goes| replicas_lacking_without(evidence, goes));
    worst.map(problem).into_iter().collect()
}

/// Hosts on one machine are a trial, and those with named machines are as their operator means them to be. Hosts
/// that are found on two were most likely meant to be apart.
pub fn cell_has_a_third_machine(evidence: &Evidence) -> Vec<Problem> {
    let nodes = || evidence.reports.iter().map(|it| &it.status.info);
    let is_known = nodes().all(|it| it.peer_address.is_none() || !it.machine.is_empty());
    let problem = "The hosts are on only two machines, so the loss of one can stop matches and lose turns. \
                   Run a host on a third.";
    Vec::from_iter(
        (is_known && machines::count_detected(nodes()) == Some(2))
            .then(|| ProblemName::TwoMachines.says(problem)),
    )
}
