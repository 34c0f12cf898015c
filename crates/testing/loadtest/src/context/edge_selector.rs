//! Chooses which edge a bot dials, by reordering the list of edges that the API gave it.

use crate::api::{self, Api};
use anyhow::Context;
use ironfield_protocol::api::Pass;
use ironfield_protocol::{CellId, EdgeAddress, EdgeOrder, NodeId, NodeInfo, alternate_machines};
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
    /// The host on the bot's own machine, and no other. The two stall and fail together, and a bot
    /// that moved away during a brief stall would then cost its machine a packet across the network
    /// every turn.
    Local,
}

pub struct EdgeSelector {
    edges: Edges,
    own: NodeInfo,
    /// The nodes of the shard's own cell.
    nodes: Vec<NodeInfo>,
    edge_threads: BTreeMap<NodeId, usize>,
    /// The cells that the shard's nearest host can reach.
    cells: Vec<CellId>,
}

impl EdgeSelector {
    /// Reads the cell's membership through `own`, which must call only the shard's nearest host.
    pub fn new(edges: Edges, own: &Api, timeout: Duration) -> anyhow::Result<EdgeSelector> {
        let ask = || own.ready().and_then(|()| Ok((own.node()?.info, own.cluster()?)));
        let (own, cell) = api::retry_for(timeout, ask).context("the nearest host is not ready")?;
        let edge_threads = cell.nodes.iter().map(|it| (it.info.id, it.edge_threads)).collect();
        let nodes = cell.nodes.into_iter().map(|node| node.info).collect();
        Ok(EdgeSelector { edges, own, nodes, edge_threads, cells: cell.cells })
    }

    /// Puts the chosen edge first. The fallbacks are shuffled as the API shuffles them, so that the
    /// clients of a dead edge spread evenly over the other edges' threads. Recorded players each
    /// get an order of their own, so that the history compares what different edges sent.
    pub fn select(&self, mut pass: Pass, is_recorded: bool) -> Pass {
        let order = match pass.seat {
            Some(_) if !is_recorded => EdgeOrder::for_players_of(pass.match_id),
            _ => EdgeOrder::drawn(fastrand::u128(..)),
        };
        let leader = pass.edges.first().map(|edge| edge.node);
        let mut edges = std::mem::take(&mut pass.edges);
        if pass.match_id.cell() == self.own.cell {
            let unlisted =
                self.nodes.iter().filter(|it| edges.iter().all(|edge| edge.node != it.id));
            edges.extend(unlisted.map(|it| it.edge.clone()).collect::<Vec<_>>());
        }
        edges.retain(|edge| *edge != EdgeAddress { node: edge.node, ..EdgeAddress::default() });
        let threads = |id| self.edge_threads.get(&id).copied().unwrap_or(1);
        edges.sort_by_cached_key(|edge| order.rank(edge.node, threads(edge.node)));
        let info = |id| self.nodes.iter().find(|node| node.id == id);
        let machine = |id| info(id).map(|node| &node.machine);
        let first = match self.edges {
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
            Edges::Local => self.cells.contains(&pass.match_id.cell()).then_some(&self.own.edge),
        };
        if let Some(first) = first.cloned() {
            edges.retain(|edge| edge.node != first.node);
            // Edges on the same machine as the first would fail with it, so they are the first to
            // go.
            edges.sort_by_key(|edge| machine(edge.node) == machine(first.node));
            edges.insert(0, first);
            edges.truncate(if self.edges == Edges::Local { 1 } else { EDGES_MAX });
        }
        edges.truncate(EDGES_MAX);
        alternate_machines(&mut pass.edges, edges, |edge| machine(edge.node));
        pass
    }
}
