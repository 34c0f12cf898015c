use crate::{CellId, NodeId};
use serde::{Deserialize, Serialize};

/// How to reach a host or a gateway, and what fails together with it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub id: NodeId,
    pub cell: CellId,
    /// No two replicas of a group share a machine.
    pub machine: String,
    /// Nor a zone, where there are enough of them. Empty if there are none.
    pub zone: String,
    /// `host:port` for peer connections. A gateway has none.
    #[serde(rename = "trunk")]
    pub peer_address: Option<String>,
    /// The base URL of its HTTP API.
    pub api: Option<String>,
    pub edge: EdgeAddress,
}

/// Where clients reach one edge. Each is `host:port`, except for `websocket`, which is a URL.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeAddress {
    pub node: NodeId,
    pub tcp: Option<String>,
    pub tls: Option<String>,
    pub websocket: Option<String>,
    pub udp: Option<String>,
}
