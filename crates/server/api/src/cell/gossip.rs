//! Carries the gossip of the node's [`Membership`](ironfield_server_membership::Membership).

use crate::rpc::Rpc;
use crate::rpc::envelope::Target;
use crate::{Error, Node, Result};
use ironfield_protocol::Identity;
use ironfield_server_membership::gossip::{Gossip, GossipReply, LocalNode};
use ironfield_server_membership::{Load, Status};

impl LocalNode for Node {
    type Error = Error;

    fn status(&self) -> Status {
        Status { serving: self.is_serving(), edge_threads: self.edge.threads() }
    }

    fn load(&self) -> Load {
        self.own_load()
    }

    async fn send(&self, url: &str, meant: Identity, gossip: &Gossip) -> Result<GossipReply> {
        self.call_at(&Target::new(url.into(), meant), gossip).await
    }
}

impl Rpc for Gossip {
    const NAME: &str = "greet";
    type Response = GossipReply;

    /// A cell's record is passed on, so it must arrive whole.
    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &Node) -> Result<GossipReply> {
        Ok(node.membership.on_gossip(node, self))
    }
}
