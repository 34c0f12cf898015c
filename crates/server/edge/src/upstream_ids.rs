//! The ids by which the core knows its connections to hosts.
//!
//! A host's id is unique only within its cell. The core just needs to tell its upstreams apart, so a
//! host of another cell is given a spare id for as long as it is connected.

use ironfield_protocol::NodeId;
use ironfield_server_net::ConnectionId;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct UpstreamIds {
    ids: BTreeMap<ConnectionId, NodeId>,
    connections: BTreeMap<NodeId, ConnectionId>,
}

impl UpstreamIds {
    /// Gives a new connection the id `preferred` if that is free, and otherwise a spare one.
    pub fn add(&mut self, connection: ConnectionId, preferred: Option<NodeId>) -> NodeId {
        let mut candidates = preferred.into_iter().chain((1..=u32::MAX).rev().map(NodeId));
        let id = candidates.find(|id| !self.connections.contains_key(id));
        let id = id.expect("there are more ids than connections");
        self.ids.insert(connection, id);
        self.connections.insert(id, connection);
        id
    }

    pub fn remove(&mut self, connection: ConnectionId) -> NodeId {
        let id =
            self.ids.remove(&connection).expect("a connection goes down once, after it came up");
        self.connections.remove(&id);
        id
    }

    /// The id of a connection that is up.
    pub fn of(&self, connection: ConnectionId) -> NodeId {
        self.ids[&connection]
    }

    pub fn connection(&self, id: NodeId) -> Option<ConnectionId> {
        self.connections.get(&id).copied()
    }
}
