//! Fetches the metrics of one node of this cell, by its id.

use crate::rpc::Rpc;
use crate::{Node, Result};
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// One node's Prometheus text, for a caller who can reach only one address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scrape(pub NodeId);

impl Rpc for Scrape {
    const NAME: &str = "scrape";
    type Response = String;

    async fn handle(self, node: &Node) -> Result<String> {
        if self.0 == node.info.id {
            return Ok(node.scrape().await);
        }
        node.call_at(&node.target(&node.own_member(self.0)?)?, &self).await
    }
}
