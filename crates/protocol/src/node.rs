//! How to reach a node.

use crate::NodeId;
use serde::{Deserialize, Serialize};

/// The addresses of a host or a gateway, and the machine and zone that it would fail with.
#[cfg(feature = "internal")]
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct NodeInfo {
    /// The node's id.
    pub id: NodeId,
    /// The cell that the node belongs to.
    pub cell: crate::CellId,
    /// The node's machine. No two replicas of a group share one.
    pub machine: String,
    /// The node's zone, or empty. No two replicas of a group share one if there are enough zones.
    pub zone: String,
    /// The `host:port` at which other nodes connect to it. A gateway has none.
    pub peer_address: Option<String>,
    /// The base URL of the node's HTTP API.
    pub api: Option<String>,
    /// Where clients reach the node.
    pub edge: EdgeAddress,
}

#[cfg(feature = "internal")]
impl NodeInfo {
    /// The node's zone and its machine.
    pub fn place(&self) -> [&str; 2] {
        [&self.zone, &self.machine]
    }
}

/// Where clients reach one edge. An address is `None` if the edge does not offer that transport.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct EdgeAddress {
    /// The node that the edge runs on.
    pub node: NodeId,
    /// The `host:port` for unencrypted TCP.
    pub tcp: Option<String>,
    /// The `host:port` for TLS.
    pub tls: Option<String>,
    /// The `ws://` or `wss://` URL for WebSocket.
    pub websocket: Option<String>,
    /// The `host:port` for the encrypted UDP transport.
    pub udp: Option<String>,
}

impl EdgeAddress {
    /// How many transports there are.
    pub const TRANSPORTS: usize = 4;

    /// Whether the node listens for clients at all. A host need not.
    pub fn takes_clients(&self) -> bool {
        self.transports().contains(&true)
    }

    /// Whether it offers TCP, TLS, WebSocket and UDP.
    pub fn transports(&self) -> [bool; Self::TRANSPORTS] {
        [&self.tcp, &self.tls, &self.websocket, &self.udp].map(Option::is_some)
    }

    /// A filter that shortens a list of edges, and leaves no client without one. It passes the first `max`, and
    /// the first `max` of each transport.
    pub fn first_of_each_transport(max: usize) -> impl FnMut(&EdgeAddress) -> bool {
        let (mut seen, mut counts) = (0, [0; Self::TRANSPORTS]);
        move |edge| {
            seen += 1;
            let mut passes = seen <= max;
            for (count, is_offered) in counts.iter_mut().zip(edge.transports()) {
                *count += usize::from(is_offered);
                passes |= is_offered && *count <= max;
            }
            passes
        }
    }
}
