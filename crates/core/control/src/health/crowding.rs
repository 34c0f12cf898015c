//! The check that a busy cell's players have come back to a node that has just started.
//!
//! Admission takes a lost node's players to spread over all the others. They go to their standbys, and a node that has
//! just started has none. Those come back before the players do, so the players show that both have.

use crate::health::evidence::Evidence;
use crate::health::places::is_serving;
use crate::health::problem::{Problem, ProblemName};
use crate::health::report::NodeReport;
use ironfield_protocol::NodeId;

/// Players return within a minute, and balancing sends others within two. Those that have not come by this time after
/// a node's start will not, so waiting longer would only stop a rollout.
const RETURN_WITHIN_S: u64 = 180;

/// A node has its players once it has this share of the mean, in percent.
const ENOUGH_PERCENT: u64 = 80;

/// Edge threads that use less than this many thousandths of a core can take all of another node's players.
const CROWDED_FROM: u64 = 200;

/// The nodes that still wait for their players, each with words that say so.
pub fn nodes_without_their_players(evidence: &Evidence) -> Vec<(NodeId, String)> {
    let threads = |it: &NodeReport| it.load.limits.edge_threads;
    let takes_players = |it: &&NodeReport| is_serving(it) && !it.status.shunned && threads(it) > 0;
    let edges = || evidence.reports.iter().filter(takes_players);
    let lack = |node: &NodeReport| {
        // Passes send players to gateways first, so hosts and gateways are not compared with each other.
        let is_host = |it: &NodeReport| it.status.info.peer_address.is_some();
        let kin = || edges().filter(|it| is_host(it) == is_host(node));
        let (players, all_threads) = (kin().map(|it| it.load.players), kin().map(threads));
        let share = players.sum::<u64>() * threads(node) / all_threads.sum::<u64>();
        let is_busy = kin().any(|it| it.load.effort.edge >= CROWDED_FROM * threads(it));
        let (id, players) = (node.status.info.id, node.load.players);
        (is_busy && 100 * players < ENOUGH_PERCENT * share).then(|| {
            (
                id,
                format!("has just started, and has only {players} of its share of {share} players"),
            )
        })
    };
    edges().filter(|it| it.status.uptime_s < RETURN_WITHIN_S).filter_map(lack).collect()
}

pub fn players_have_returned(evidence: &Evidence) -> Vec<Problem> {
    let problem = |(id, lack)| {
        ProblemName::PlayersReturning
            .says(format!("Node {id} {lack}. Wait until they have returned."))
    };
    nodes_without_their_players(evidence).into_iter().map(problem).collect()
}
