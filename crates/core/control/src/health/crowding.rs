//! The check that a busy cell's players have come back to a node that has just started.
//!
//! Admission takes a lost node's players to spread over all the others. They go to their standbys, and a node that has
//! just started has none. Those come back before the players do, so the players show that both have.

use crate::health::evidence::Evidence;
use crate::health::places::is_serving;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_core_membership::load::Load;
use ironfield_protocol::NodeId;

/// Players return within a minute, and balancing sends others within two. Those that have not come by this time after
/// a node's start will not, so waiting longer would only stop a rollout.
const RETURN_WITHIN_S: u64 = 180;

/// A node has its players once it has this share of the mean, in percent.
const ENOUGH_PERCENT: u64 = 80;

/// A node is crowded once this share of its edge threads or its cores is in use, in percent. The rest is for the move itself.
const CROWDED_FROM_PERCENT: u64 = 70;

/// The same for a node that would be left with every player. Its effort may be from before it took the first half of those.
const CROWDED_ALONE_FROM_PERCENT: u64 = 45;

/// Whether a node would be crowded if it and some others, `sharers` in all, took the players of one like itself.
fn would_be_crowded(Load { effort, limits, .. }: &Load, sharers: u64) -> bool {
    let from = if sharers == 1 { CROWDED_ALONE_FROM_PERCENT } else { CROWDED_FROM_PERCENT };
    let is_crowded = |used, whole| 100 * (used + effort.edge / sharers) > from * whole;
    is_crowded(effort.edge, 1000 * limits.edge_threads)
        || is_crowded(effort.total(), limits.processor())
}

/// The nodes whose players the cell must wait for, each with words that say so.
pub fn nodes_without_their_players(evidence: &Evidence) -> Vec<(NodeId, String)> {
    // Passes send players to gateways first, so hosts and gateways are not compared with each other.
    let takes_players =
        |it: &&NodeReport| is_serving(it) && !it.status.shunned && it.load.limits.edge_threads > 0;
    let edges = evidence.reports.iter().filter(takes_players);
    let (hosts, gateways): (Vec<_>, Vec<_>) =
        edges.partition(|it| it.status.info.peer_address.is_some());
    [lacking_among(&hosts), lacking_among(&gateways)].concat()
}

fn lacking_among(nodes: &[&NodeReport]) -> Vec<(NodeId, String)> {
    let sum = |count: fn(&Load) -> u64| nodes.iter().map(|it| count(&it.load)).sum::<u64>();
    let lack = |node: &&NodeReport| {
        let Load { players, limits, .. } = node.load;
        let share = sum(|it| it.players) * limits.edge_threads / sum(|it| it.limits.edge_threads);
        let words =
            || format!("has just started, and has only {players} of its share of {share} players");
        (node.status.uptime_s < RETURN_WITHIN_S && 100 * players < ENOUGH_PERCENT * share)
            .then(|| (node.status.info.id, words()))
    };
    let lacking = Vec::from_iter(nodes.iter().filter_map(lack));
    let sharers = (nodes.len() - lacking.len()).saturating_sub(1).max(1) as u64;
    if nodes.iter().any(|it| would_be_crowded(&it.load, sharers)) { lacking } else { Vec::new() }
}

pub fn players_have_returned(evidence: &Evidence) -> Vec<Problem> {
    let problem = |(id, lack)| {
        ProblemName::PlayersReturning
            .says(format!("Node {id} {lack}. Wait until they have returned."))
    };
    nodes_without_their_players(evidence).into_iter().map(problem).collect()
}
