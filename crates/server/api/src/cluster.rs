//! Reaching one node of this cell by its id.

use crate::rpc::Rpc;
use crate::{Error, Node, Result};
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
        node.call_at(&node.api_of(self.0)?, &self).await
    }
}

impl Node {
    pub(crate) fn api_of(&self, id: NodeId) -> Result<String> {
        let member = self.own_members().into_iter().find(|member| member.id == id);
        let unknown = || Error::not_found(format_args!("cell {} has no node {id}", self.info.cell));
        member.and_then(|member| member.api).ok_or_else(unknown)
    }
}
