//! Connects the node's [`Membership`](ironfield_server_membership::Membership) to the API, which
//! carries its gossip and its lookups of other cells.

use crate::rpc::Rpc;
use crate::{Error, Node, Result};
use futures_util::future::join_all;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{CellId, NodeId, NodeInfo};
use ironfield_server_membership::gossip::{Gossip, GossipReply, LocalNode};
use ironfield_server_membership::{Load, Member, Status};
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use std::time::Duration;

/// The first spectator of another cell's match waits at most this long for a lookup to begin.
const LOOKUP_INTERVAL: Duration = Duration::from_millis(100);

impl Node {
    pub(crate) fn own_members(&self) -> Vec<NodeInfo> {
        self.membership.view().members()
    }

    pub(crate) fn own_hosts(&self) -> Vec<NodeInfo> {
        self.membership.view().hosts(self.info.cell)
    }

    pub(crate) fn own_host(&self, id: NodeId) -> Option<NodeInfo> {
        self.own_hosts().into_iter().find(|host| host.id == id)
    }

    /// The URL of the API of a member of this node's cell.
    pub(crate) fn api_of(&self, id: NodeId) -> Result<String> {
        let member = self.own_members().into_iter().find(|member| member.id == id);
        let unknown = || Error::not_found(format_args!("cell {} has no node {id}", self.info.cell));
        member.and_then(|member| member.api).ok_or_else(unknown)
    }

    /// Fails until this node has a list of cells. Without one it could look for an idempotency key
    /// in the wrong cell, or leave cells out of a listing.
    pub(crate) fn ensure_cells_known(&self) -> Result<()> {
        match self.membership.view().knows_cells() {
            true => Ok(()),
            false => Err(Error::unavailable("this node has yet to hear from etcd")),
        }
    }

    /// Fails unless `cell` is known here. A caller takes "no such cell" as final, and the cell may
    /// have been added while this node was cut off, so that is said only after asking the registry.
    pub(crate) async fn ensure_cell_exists(&self, cell: CellId) -> Result<()> {
        if cell == self.info.cell || self.membership.view().contacts(cell).is_some() {
            return Ok(());
        }
        match self.registry.lists_cell_now(cell).await {
            Ok(false) => Err(Error::not_found(format_args!("there is no cell {cell}"))),
            Ok(true) => Err(Error::unavailable(format_args!("cell {cell} is not yet known here"))),
            Err(error) => {
                Err(Error::caused_by(format_args!("asking etcd about cell {cell}"), error))
            }
        }
    }

    /// The members of any cell, with their statuses as a host of that cell knows them.
    pub(crate) async fn members(&self, cell: CellId) -> Result<Arc<[Member]>> {
        let fetch = self.call_cell(cell, &ListMembers);
        if cell == self.info.cell {
            return Ok(fetch.await?.into());
        }
        self.membership.members_of_other_cell(cell, fetch).await
    }

    /// The members of a match's cell, among which its leader is to be preferred.
    ///
    /// A list from gossip may be seconds old. If it says that the leader is not serving, though
    /// the leader has only just answered for this match, then the leader is asked for its own list.
    pub(crate) async fn members_for_players_of(
        &self,
        status: &MatchStatus,
    ) -> Result<Arc<[Member]>> {
        let members = self.members(status.id.cell()).await?;
        let leader = members.iter().find(|member| Some(member.info.id) == status.leader);
        match leader.filter(|leader| !leader.status.serving) {
            Some(leader) => {
                let first_hand = self.call(&leader.info, &ListMembers).await;
                Ok(first_hand.map_or(members, Arc::from))
            }
            None => Ok(members),
        }
    }

    /// Keeps the members of other cells fresh, for as long as clients here watch their matches.
    pub(crate) async fn keep_looking_up_cells(&self) {
        loop {
            join_all(self.edge.foreign_cells().into_iter().map(|cell| self.members(cell))).await;
            tokio::time::sleep(LOOKUP_INTERVAL).await;
        }
    }
}

impl LocalNode for Node {
    type Error = Error;

    fn status(&self) -> Status {
        Status { serving: self.is_serving(), edge_threads: self.edge.threads() }
    }

    fn load(&self) -> Load {
        self.own_load()
    }

    async fn send(&self, url: &str, gossip: &Gossip) -> Result<GossipReply> {
        self.call_at(url, gossip).await
    }
}

impl Rpc for Gossip {
    const NAME: &str = "greet";
    type Response = GossipReply;

    async fn handle(self, node: &Node) -> Result<GossipReply> {
        let NodeInfo { id, cell, .. } = node.info;
        let wrong_cell = || Error::bad_request(format_args!("node {id} belongs to cell {cell}"));
        node.membership.on_gossip(node, self).ok_or_else(wrong_cell)
    }
}

/// Asks a host for the members of its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListMembers;

impl Rpc for ListMembers {
    const NAME: &str = "members";
    type Response = Vec<Member>;

    async fn handle(self, node: &Node) -> Result<Vec<Member>> {
        Ok(node.membership.members(node.status()))
    }
}
