//! Notices that no edge can reach this host, though they reach others.
//!
//! Such a host goes on leading, since its peers hear it, while its matches stand still for every
//! client. So each host tells the others which edges ping it. An edge pings again only once it has been
//! answered, so a ping shows that the path works both ways.
//!
//! A host also tells an edge whose pings are late whether those of the other edges are too.

use crate::ids::EdgeId;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{NodeId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A ping, or a peer's word of one, counts for this long. Both come every 150 ms or sooner.
const FRESH_FOR: Duration = Duration::from_millis(400);

/// How long after that a host stays out of reach before it acts. Followers relay turns through a
/// shorter stall.
const UNREACHED_FOR: Duration = Duration::from_millis(1100);

/// An edge's word that its pings are late counts for this long, which outlasts the latest ping.
const LATE_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Reach {
    /// The connections of this cell's own edges.
    nodes: BTreeMap<EdgeId, NodeId>,
    pinged: BTreeMap<NodeId, Time>,
    said_late: BTreeMap<NodeId, Time>,
    /// The nodes that are known to take clients. An edge may be given none, so it counts only once it
    /// has had players.
    take_clients: BTreeSet<NodeId>,
    /// When a peer last said that each edge which takes clients reaches it.
    reach_a_peer: BTreeMap<NodeId, Time>,
    unreached_since: Option<Time>,
}

impl Reach {
    pub fn on_edge_opened(&mut self, edge: EdgeId, node: NodeId) {
        self.nodes.insert(edge, node);
    }

    pub fn on_edge_closed(&mut self, edge: EdgeId) {
        self.nodes.remove(&edge);
    }

    pub fn on_ping(&mut self, edge: EdgeId, now: Time) {
        self.pinged.extend(self.nodes.get(&edge).map(|&node| (node, now)));
    }

    /// Notes that an edge's pings are late, and returns the answer.
    pub fn on_late(&mut self, edge: EdgeId, now: Time) -> ToEdge<'static> {
        self.said_late.extend(self.nodes.get(&edge).map(|&node| (node, now)));
        self.said_late.retain(|_, at| now - *at <= LATE_FOR);
        let pinging = self.pinged.iter().filter(|&(_, &at)| now - at <= FRESH_FOR);
        let prompt = pinging.map(|(&node, _)| node).filter(|it| !self.said_late.contains_key(it));
        ToEdge::Paths { prompt: prompt.collect(), late: self.said_late.keys().copied().collect() }
    }

    pub fn on_players(&mut self, edge: EdgeId) {
        self.take_clients.extend(self.nodes.get(&edge));
    }

    pub fn on_peers_edges(&mut self, nodes: Vec<NodeId>, now: Time) {
        self.take_clients.extend(&nodes);
        self.reach_a_peer.extend(nodes.into_iter().map(|node| (node, now)));
    }

    /// The nodes that take clients, and whose edges reach this host.
    pub fn edges(&mut self, now: Time) -> Vec<NodeId> {
        self.pinged.retain(|_, at| now - *at <= FRESH_FOR);
        let takes_clients = |node: &NodeId| self.take_clients.contains(node);
        self.pinged.keys().copied().filter(takes_clients).collect()
    }

    /// Whether this host has been out of reach for too long, given its own [`edges`](Self::edges).
    pub fn is_unreached(&mut self, now: Time, edges: &[NodeId]) -> bool {
        self.reach_a_peer.retain(|_, at| now - *at <= FRESH_FOR);
        let is_unreached = edges.is_empty() && !self.reach_a_peer.is_empty();
        self.unreached_since = self.unreached_since.or(Some(now)).filter(|_| is_unreached);
        self.unreached_since.is_some_and(|since| now - since >= UNREACHED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a host that has just started finds itself out of reach, in an idle cell where the edge of
    /// host 2 once had players.
    fn is_unreached(is_pinged: bool) -> bool {
        let (mut reach, edge, node) = (Reach::default(), EdgeId(1), NodeId(2));
        reach.on_edge_opened(edge, node);
        (0..30).map(|step| Time::ZERO + step * Duration::from_millis(100)).any(|now| {
            if is_pinged {
                reach.on_ping(edge, now);
            }
            reach.on_peers_edges(vec![node], now);
            let edges = reach.edges(now);
            reach.is_unreached(now, &edges)
        })
    }

    #[test]
    fn a_host_is_reached_by_an_edge_whose_players_only_its_peers_have_seen() {
        assert!(!is_unreached(true) && is_unreached(false));
    }
}
