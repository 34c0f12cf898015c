//! Notices that no edge can reach this host, though they reach others.
//!
//! Such a host goes on leading, since its peers hear it, while its matches stand still for every
//! client. So each host tells the others which edges ping it. An edge pings again only once it has been
//! answered, so a ping shows that the path works both ways. The same news keeps a leader from handing
//! a group to a host that one of its own edges cannot hear.
//!
//! A host also tells an edge whose pings are late whether those of the other edges are too.

use crate::ids::EdgeId;
use ironfield_protocol::upstream::ToEdge;
use ironfield_protocol::{NodeId, Time};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A ping, or a peer's word of one, counts for this long. Both come every 150 ms or sooner.
const FRESH_FOR: Duration = Duration::from_millis(400);

/// A handover goes by pings and words of this age, so that it seldom follows a cut that is not yet known.
const VERY_FRESH_FOR: Duration = Duration::from_millis(200);

/// How long a host stays out of reach before it acts. Followers relay turns through a shorter stall.
const UNREACHED_FOR: Duration = Duration::from_millis(1100);

/// An edge's word that its pings are late counts for this long, which outlasts the latest ping.
const LATE_FOR: Duration = Duration::from_secs(4);

/// The nodes whose edges reach a host.
#[derive(Debug, Serialize, Deserialize)]
pub struct Edges {
    /// Those that take clients.
    pub with_players: Vec<NodeId>,
    /// Those of any kind that have pinged it a moment ago.
    pub just_heard: Vec<NodeId>,
}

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
    /// The nodes that have opened a feed here, perhaps only for spectators.
    watchers: BTreeSet<NodeId>,
    /// The nodes that each peer had just heard, and when it said so.
    heard_by: BTreeMap<NodeId, (Vec<NodeId>, Time)>,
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

    /// Notes that an edge's pings are late, and returns the answer. One that is to keep its clients is told of no prompt edge.
    pub fn on_late(&mut self, edge: EdgeId, now: Time, keep_clients: &[NodeId]) -> ToEdge<'static> {
        self.said_late.extend(self.nodes.get(&edge).map(|&node| (node, now)));
        self.said_late.retain(|_, at| now - *at <= LATE_FOR);
        let may_move = self.nodes.get(&edge).is_none_or(|node| !keep_clients.contains(node));
        let pinging = self.pinged.iter().filter(|&(_, &at)| may_move && now - at <= FRESH_FOR);
        let prompt = pinging.map(|(&node, _)| node).filter(|it| !self.said_late.contains_key(it));
        ToEdge::Paths { prompt: prompt.collect(), late: self.said_late.keys().copied().collect() }
    }

    pub fn on_players(&mut self, edge: EdgeId) {
        self.take_clients.extend(self.nodes.get(&edge));
    }

    pub fn on_feed_opened(&mut self, edge: EdgeId) {
        self.watchers.extend(self.nodes.get(&edge));
    }

    pub fn on_peers_edges(&mut self, peer: NodeId, edges: Edges, now: Time) {
        self.take_clients.extend(&edges.with_players);
        self.reach_a_peer.extend(edges.with_players.into_iter().map(|node| (node, now)));
        self.heard_by.insert(peer, (edges.just_heard, now));
    }

    /// The nodes whose edges reach this host.
    pub fn edges(&mut self, now: Time) -> Edges {
        self.pinged.retain(|_, at| now - *at <= FRESH_FOR);
        self.heard_by.retain(|_, (_, at)| now - *at <= VERY_FRESH_FOR);
        let nodes = || self.pinged.keys().copied();
        Edges {
            with_players: nodes().filter(|node| self.take_clients.contains(node)).collect(),
            just_heard: nodes().filter(|node| now - self.pinged[node] <= VERY_FRESH_FOR).collect(),
        }
    }

    /// Whether some edge that has had clients reaches this host, and is not known to reach `peer`.
    pub fn would_lose_an_edge(&self, peer: NodeId) -> bool {
        let heard = self.heard_by.get(&peer).map_or(&[][..], |(nodes, _)| nodes);
        let has_clients = |node| self.take_clients.contains(node) || self.watchers.contains(node);
        self.pinged.keys().any(|node| has_clients(node) && !heard.contains(node))
    }

    /// Whether this host has been out of reach for too long, given its own [`edges`](Self::edges).
    pub fn is_unreached(&mut self, now: Time, edges: &Edges) -> bool {
        self.reach_a_peer.retain(|_, at| now - *at <= FRESH_FOR);
        let is_unreached = edges.with_players.is_empty() && !self.reach_a_peer.is_empty();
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
            reach.on_peers_edges(
                node,
                Edges { with_players: vec![node], just_heard: vec![node] },
                now,
            );
            let edges = reach.edges(now);
            reach.is_unreached(now, &edges)
        })
    }

    #[test]
    fn a_host_is_reached_by_an_edge_whose_players_only_its_peers_have_seen() {
        assert!(!is_unreached(true) && is_unreached(false));
    }
}
