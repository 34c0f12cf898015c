//! The parts of a cell that cannot take over each other's work, and must each have room by itself.
//!
//! Passes list the gateways that have machines of their own before any other edge. While one of those serves, new players
//! and their standbys go to them, however idle the hosts' edges are. And no gateway can hold a replica.

use crate::admission::costs::Costs;
use crate::edge_list::is_dedicated_gateway;
use ironfield_core_membership::load::{Load, NodeLoad};
use std::borrow::Cow;
use std::sync::Arc;

pub struct Tier<'a> {
    /// Every node of the cell. Those of other tiers have nothing, and do nothing.
    pub nodes: Cow<'a, [NodeLoad]>,
    pub has_edges: bool,
    has_replicas: bool,
}

impl Tier<'_> {
    /// The whole cell is always one, since the hosts take the players of the last gateway.
    pub fn all(nodes: &[NodeLoad]) -> Vec<Tier<'_>> {
        let is_in_front =
            |node: &NodeLoad| is_dedicated_gateway(&node.info, nodes.iter().map(|it| &it.info));
        let takes_clients =
            |it: &NodeLoad| it.load.as_ref().is_some_and(|it| it.limits.clients > 0);
        let mut tiers = vec![Tier { nodes: nodes.into(), has_edges: true, has_replicas: true }];
        if nodes.iter().any(|it| it.serving && takes_clients(it) && is_in_front(it)) {
            tiers.extend([true, false].map(|in_front| {
                let part = |node: &NodeLoad| {
                    let mut node = node.clone();
                    if is_in_front(&node) != in_front {
                        node.load = Some(Arc::new(Load::default()));
                    } else if let Some(load) = node.load.as_mut().filter(|_| !in_front) {
                        Arc::make_mut(load).limits.edge_threads = 0;
                    }
                    node
                };
                let nodes = nodes.iter().map(part).collect();
                Tier { nodes, has_edges: in_front, has_replicas: !in_front }
            }));
        }
        tiers
    }

    /// The part of a new seat's costs that falls on this tier.
    pub fn part_of(&self, costs: Costs) -> Costs {
        Costs {
            edge: costs.edge * u64::from(self.has_edges),
            host: costs.host * u64::from(self.has_replicas),
        }
    }
}
