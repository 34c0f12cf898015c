//! Carries the gossip of the node's [`Membership`](ironfield_server_membership::Membership).

use crate::monitor::CellMonitor;
use ironfield_protocol::Identity;
use ironfield_server_membership::gossip::{Gossip, GossipReply, LocalNode};
use ironfield_server_membership::{Load, Status};
use ironfield_server_rpc::peer_client::Target;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::{Deserialize, Serialize};

impl LocalNode for CellMonitor {
    type Error = Error;

    fn status(&self) -> Status {
        self.own_status()
    }

    fn load(&self) -> Load {
        self.own_load()
    }

    async fn send(&self, url: &str, meant: Identity, gossip: &Gossip) -> Result<GossipReply> {
        self.call_at(&Target::new(url.into(), meant), &Greet(gossip.clone())).await
    }
}

/// Gives a node the caller's gossip.
#[derive(Clone, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Greet(Gossip);

impl Rpc for Greet {
    const NAME: &str = "greet";
    type Server = CellMonitor;
    type Response = GossipReply;

    /// A cell's record is passed on, so it must arrive whole.
    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &CellMonitor) -> Result<GossipReply> {
        Ok(node.membership.on_gossip(node, self.0))
    }
}
