//! The cell's other edges, to which this one may send its clients.

use crate::ConnId;
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{EdgeAddress, NodeId, Time};
use std::collections::BTreeMap;

/// Clients are told only once this many other edges serve, so that one is left whichever node fails.
/// An edge that is back at another address is reason enough by itself.
const SERVING_MIN: usize = 2;

/// The most edges that a `Move` lists. The SDKs keep no more.
const LISTED_MAX: usize = 16;

/// Another node of the cell that takes clients.
#[derive(Clone, Debug)]
pub struct OtherEdge {
    pub address: EdgeAddress,
    pub is_serving: bool,
    pub is_gateway: bool,
}

#[derive(Default)]
pub struct Alternatives {
    /// All the other edges, whether or not they are known to serve.
    pub members: Vec<OtherEdge>,
    /// When each other edge last served, unless it has gone.
    pub(super) served_at: BTreeMap<NodeId, Time>,
    /// Where each other edge last served, or else where it was first listed.
    pub(super) addresses: BTreeMap<NodeId, EdgeAddress>,
    /// The addresses that have gone out of use since clients were last told.
    pub(super) gone: BTreeMap<NodeId, EdgeAddress>,
    /// The other edges that serve. The list is rotated for each client, which spreads them.
    pub(super) serving: Vec<OtherEdge>,
    /// The clients that have yet to be told, each with the serial number of its claim.
    pub(super) untold: Vec<(ConnId, u64)>,
}

impl Alternatives {
    /// The other edges that do not serve, or have lately been removed.
    pub fn down(&self) -> impl Iterator<Item = NodeId> {
        let idle = self.members.iter().filter(|edge| !edge.is_serving);
        let removed = self.gone.keys().copied().filter(|&node| !self.serves(node));
        idle.map(|edge| edge.address.node).chain(removed)
    }

    fn serves(&self, node: NodeId) -> bool {
        self.serving.iter().any(|edge| edge.address.node == node)
    }

    /// Whether the clients of some transport may know too few addresses that still work.
    pub(super) fn are_clients_out_of_date(&self) -> bool {
        let has_moved = self.gone.keys().any(|&node| self.serves(node));
        let is_depleted = |offers: fn(&EdgeAddress) -> bool| {
            let serving = self.serving.iter().filter(|edge| offers(&edge.address)).count();
            let gone = self.gone.values().filter(|address| offers(address)).count();
            serving >= if has_moved { 1 } else { SERVING_MIN }
                && gone >= (serving.min(LISTED_MAX) / 3).max(1)
        };
        is_depleted(|_| true)
            || is_depleted(|it| it.tcp.is_some())
            || is_depleted(|it| it.tls.is_some())
            || is_depleted(|it| it.websocket.is_some())
            || is_depleted(|it| it.udp.is_some())
    }
}

/// Makes a `Move` that lists `edges` in a circle, from the one at `first` on.
pub fn move_to(edges: &[OtherEdge], first: usize) -> ServerMessage<'static> {
    let (before, rest) = edges.split_at(first % edges.len());
    let mut best: Vec<_> = rest.iter().chain(before).collect();
    // As in a pass, gateways come first.
    best.sort_by_key(|edge| !edge.is_gateway);
    let edges = best.iter().take(LISTED_MAX).map(|it| it.address.clone()).collect();
    ServerMessage::Move { edges }
}
