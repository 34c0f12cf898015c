//! Chooses which edge a bot dials, by reordering the list of edges that the API gave it.

use crate::api::{self, Api};
use anyhow::Context;
use ironfield_protocol::api::Pass;
use ironfield_protocol::{
    EdgeAddress, EdgeOrder, MatchId, NodeId, NodeInfo, keep_neighbours_apart,
};
use ironfield_server_membership::machines::apart_in_a_trial;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// The most edges that a bot is given. They outlast any fault that leaves a majority, and more
/// would only cost memory.
const EDGES_MAX: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum Edges {
    /// The match's leader, or one of the gateways on its machine.
    Leader,
    /// Any gateway that has a machine of its own, and never a host.
    Gateways,
    /// The host on the bot's own machine, and no other unless that host names one. The two stall and fail together, and a bot
    /// that moved away during a brief stall would then cost its machine a packet across the network
    /// every turn. Roaming players dial their leader all the same, and a spectator of another cell's
    /// match follows its pass.
    Local,
    /// Like `local`, but a bot also knows the cell's other edges. It keeps a standby there, and is
    /// free to move.
    Nearest,
    /// Like `nearest`, but a bot leaves its own machine's edge only if that fails, and not because it is asked to.
    Home,
}

pub struct EdgeSelector {
    edges: Edges,
    own: NodeInfo,
    /// The nodes of the shard's own cell.
    nodes: Vec<NodeInfo>,
    edge_threads: BTreeMap<NodeId, usize>,
}

impl EdgeSelector {
    /// Reads the cell's membership through `own`, which must call only the shard's nearest host.
    pub fn new(edges: Edges, own: &Api, timeout: Duration) -> anyhow::Result<EdgeSelector> {
        let ask = || own.ready().and_then(|()| Ok((own.node()?.info, own.cluster()?)));
        let (own, cell) = api::retry_for(timeout, ask).context("the nearest host is not ready")?;
        let edge_threads = cell.nodes.iter().map(|it| (it.info.id, it.edge_threads)).collect();
        let nodes = cell.nodes.into_iter().map(|node| node.info).collect();
        Ok(EdgeSelector { edges, own, nodes: apart_in_a_trial(nodes), edge_threads })
    }

    pub fn is_in_own_cell(&self, id: MatchId) -> bool {
        id.cell() == self.own.cell
    }

    /// Puts the chosen edge first. The fallbacks are shuffled as the API shuffles them, so that the
    /// clients of a dead edge spread evenly over the other edges' threads. Recorded players each
    /// get an order of their own, so that the history compares what different edges sent.
    pub fn select(&self, mut pass: Pass, is_recorded: bool, roams: bool) -> Pass {
        let is_in_own_cell = self.is_in_own_cell(pass.match_id);
        let wanted = match self.edges {
            Edges::Local | Edges::Nearest | Edges::Home if !is_in_own_cell => return pass,
            Edges::Local | Edges::Nearest | Edges::Home if roams => Edges::Leader,
            edges => edges,
        };
        let order = match pass.seat {
            Some(_) if !is_recorded => EdgeOrder::for_players_of(pass.match_id),
            _ => EdgeOrder::drawn(fastrand::u128(..)),
        };
        let leader = pass.edges.first().map(|edge| edge.node);
        let mut edges = std::mem::take(&mut pass.edges);
        if is_in_own_cell {
            let unlisted =
                self.nodes.iter().filter(|it| edges.iter().all(|edge| edge.node != it.id));
            edges.extend(unlisted.map(|it| it.edge.clone()).collect::<Vec<_>>());
        }
        edges.retain(|edge| *edge != EdgeAddress { node: edge.node, ..EdgeAddress::default() });
        let threads = |id| self.edge_threads.get(&id).copied().unwrap_or(1);
        edges.sort_by_cached_key(|edge| order.rank(edge.node, threads(edge.node)));
        let info = |id| self.nodes.iter().find(|node| node.id == id);
        let machine = |id| info(id).map(|node| &node.machine);
        let first = match wanted {
            Edges::Leader => edges.iter().find(|edge| {
                Some(edge.node) == leader
                    || machine(edge.node).is_some_and(|it| Some(it) == leader.and_then(machine))
            }),
            Edges::Gateways => {
                let has_host = |name| {
                    self.nodes.iter().any(|it| it.peer_address.is_some() && it.machine == name)
                };
                edges.retain(|edge| {
                    info(edge.node).is_some_and(|it| !has_host(it.machine.as_str()))
                });
                edges.first()
            }
            Edges::Local | Edges::Nearest | Edges::Home => Some(&self.own.edge),
        };
        if let Some(first) = first.cloned() {
            edges.retain(|edge| edge.node != first.node);
            // Edges on the same machine as the first would fail with it, so they are the first to
            // go.
            edges.sort_by_key(|edge| machine(edge.node) == machine(first.node));
            edges.insert(0, first);
            edges.truncate(if wanted == Edges::Local { 1 } else { EDGES_MAX });
        }
        edges.truncate(EDGES_MAX);
        let place = |edge: &EdgeAddress| info(edge.node).map(NodeInfo::place).unwrap_or_default();
        keep_neighbours_apart(&mut pass.edges, edges, place);
        pass
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::{CellId, GroupId, Seat};

    fn host(id: u32) -> NodeInfo {
        let edge = EdgeAddress { node: NodeId(id), udp: Some("a".into()), ..Default::default() };
        NodeInfo { id: edge.node, machine: id.to_string(), edge, ..NodeInfo::default() }
    }

    #[test]
    fn a_bot_begins_on_its_own_machine_unless_it_roams_or_watches_another_cell() {
        let selector = |edges| EdgeSelector {
            edges,
            own: host(1),
            nodes: (1..=3).map(host).collect(),
            edge_threads: BTreeMap::new(),
        };
        let select = |wanted, cell, seat, listed: &[u32], roams| -> Vec<u32> {
            let match_id = MatchId::new(CellId(cell), GroupId([1; 6]), 1);
            let edges = listed.iter().map(|&id| host(id).edge).collect();
            let pass = Pass {
                match_id,
                seat,
                ticket: String::new(),
                edges,
                occupancy: None,
                caches: vec![],
            };
            selector(wanted)
                .select(pass, false, roams)
                .edges
                .iter()
                .map(|edge| edge.node.0)
                .collect()
        };
        assert_eq!(select(Edges::Local, 0, Some(Seat(0)), &[3, 2, 1], false), [1]);
        assert!(matches!(
            select(Edges::Nearest, 0, Some(Seat(0)), &[3, 2, 1], false)[..],
            [1, _, _]
        ));
        for edges in [Edges::Local, Edges::Nearest] {
            assert!(matches!(select(edges, 0, Some(Seat(0)), &[3, 2, 1], true)[..], [3, _, _]));
            assert_eq!(select(edges, 7, None, &[52, 40, 36, 38], false), [52, 40, 36, 38]);
        }
    }
}
