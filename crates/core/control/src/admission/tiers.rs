//! The parts of a cell that cannot take over each other's work, and must each have room by itself.
//!
//! Passes list the gateways that have machines of their own before any other edge, and a client skips those that lack its
//! transport. So while such a gateway serves a transport, its new players and their standbys go to the gateways that offer
//! it, however idle the other edges are. And no gateway can hold a replica.

use crate::admission::costs::Costs;
use crate::edge_list::is_dedicated_gateway;
use ironfield_core_membership::load::{Load, NodeLoad};
use ironfield_protocol::EdgeAddress;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

/// The first few players say little about where the rest will go, so a tier's share is taken among this many more.
const PLAYERS_UNKNOWN: u64 = 100;

/// Shares are in these parts.
const WHOLE: u64 = 1_000_000;

type Transports = [bool; EdgeAddress::TRANSPORTS];

pub struct Tier<'a> {
    /// Every node of the cell. Those of other tiers have nothing, and do nothing.
    pub nodes: Cow<'a, [NodeLoad]>,
    /// The share of new players who will connect to it.
    share: u64,
    has_replicas: bool,
}

impl Tier<'_> {
    /// The whole cell is always one, since the hosts take the players of the last gateway.
    pub fn all(nodes: &[NodeLoad]) -> Vec<Tier<'_>> {
        let mut tiers = vec![Tier { nodes: nodes.into(), share: WHOLE, has_replicas: true }];
        let infos = || nodes.iter().map(|it| &it.info);
        let behind = Vec::from_iter(infos().map(|it| !is_dedicated_gateway(it, infos())));
        let destinations = destinations(nodes, &behind);
        if destinations.len() == 1 {
            return tiers;
        }
        let is_only_one = destinations.values().filter(|it| it.contains(&true)).count() == 1;
        for (members, transports) in destinations {
            let share = match is_only_one && transports.contains(&true) {
                true => WHOLE,
                false => share_of_players(nodes, &members, transports),
            };
            let part = |(node, &is_member): (&NodeLoad, &bool)| {
                let mut node = node.clone();
                if !is_member {
                    node.load = Some(Arc::new(Load::default()));
                } else if let Some(load) = node.load.as_mut().filter(|_| share == 0) {
                    Arc::make_mut(load).limits.edge_threads = 0;
                }
                node
            };
            let has_replicas = members == behind;
            if has_replicas || share > 0 {
                let nodes = nodes.iter().zip(&members).map(part).collect();
                tiers.push(Tier { nodes, share, has_replicas });
            }
        }
        tiers
    }

    /// Whether its edges take every new player, whoever has the present ones.
    pub fn takes_all_players(&self) -> bool {
        self.share == WHOLE
    }

    /// The part of a new seat's costs that falls on this tier.
    pub fn part_of(&self, costs: Costs) -> Costs {
        Costs {
            edge: (costs.edge * self.share).div_ceil(WHOLE),
            host: costs.host * u64::from(self.has_replicas),
        }
    }
}

/// The sets of `nodes` that new players go to, with the transports that lead to each. Those `behind` the gateways are
/// always one.
fn destinations(nodes: &[NodeLoad], behind: &[bool]) -> BTreeMap<Vec<bool>, Transports> {
    let mut all = BTreeMap::from([(behind.to_vec(), Transports::default())]);
    let takes_clients =
        |it: &NodeLoad| it.serving && it.load.as_ref().is_some_and(|it| it.limits.clients > 0);
    for transport in 0..EdgeAddress::TRANSPORTS {
        let offers = |node: &NodeLoad| node.info.edge.transports()[transport];
        let gateways = nodes.iter().zip(behind).map(|(node, behind)| !behind && offers(node));
        let serves = |members: &Vec<bool>| {
            nodes.iter().zip(members).any(|(it, &is_in)| is_in && offers(it) && takes_clients(it))
        };
        if let Some(members) = [gateways.collect(), behind.to_vec()].into_iter().find(serves) {
            all.entry(members).or_default()[transport] = true;
        }
    }
    all
}

/// The share of new players who will come to `members` by `transports`, if they choose as those who are connected did.
///
/// A node reports only how many of its clients have sockets. A player whose transport that leaves open is taken to be
/// where it belongs.
fn share_of_players(nodes: &[NodeLoad], members: &[bool], transports: Transports) -> u64 {
    let (mut coming, mut all) = (0, PLAYERS_UNKNOWN);
    for (node, &is_member) in nodes.iter().zip(members) {
        let (Some(load), edge) = (&node.load, &node.info.edge) else { continue };
        let over_udp = load.players.saturating_sub(load.socket_clients);
        let on_sockets = load.socket_clients.saturating_sub(load.spectators).min(load.players);
        for (players, possible) in [
            (over_udp, &EdgeAddress { udp: edge.udp.clone(), ..EdgeAddress::default() }),
            (on_sockets, &EdgeAddress { udp: None, ..edge.clone() }),
            (load.players - over_udp - on_sockets, edge),
        ] {
            let leads_here = || possible.transports().into_iter().zip(transports).filter(|it| it.0);
            if leads_here().any(|it| it.1) && (is_member || leads_here().all(|it| it.1)) {
                coming += players;
            }
        }
        all += load.players;
    }
    (WHOLE * coming).div_ceil(all)
}
