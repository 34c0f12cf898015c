//! Fetches the metrics of one node of this cell, by its id.

use crate::monitor::CellMonitor;
use ironfield_protocol::NodeId;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};

/// One node's Prometheus text, for a caller who can reach only one address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scrape(pub NodeId);

impl Rpc for Scrape {
    const NAME: &str = "scrape";
    type Server = CellMonitor;
    type Response = String;

    async fn handle(self, node: &CellMonitor) -> Result<String> {
        if self.0 == node.info.id {
            return Ok(node.scrape().await);
        }
        node.call_at(&node.target(&node.own_member(self.0)?)?, &self).await
    }
}
