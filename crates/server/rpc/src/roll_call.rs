//! Finds the hosts that a question to "every host" has left out.
//!
//! This node's list of members comes from flags, a cache and gossip, and may be short. So before it says
//! that no host has something, each host that it asked names those that it knows to have run in the cell.
//! One that was not asked counts as silent. The core does the same when it looks for a group.

use crate::call::Rpc;
use crate::error::{Error, Result};
use crate::peers::Peers;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Asks a host which hosts it knows to have run in its cell.
#[derive(Clone, Serialize, Deserialize)]
pub struct KnownHosts;

impl Rpc for KnownHosts {
    const NAME: &str = "known-hosts";
    type Server = Peers;
    type Response = Vec<NodeId>;

    async fn handle(self, node: &Peers) -> Result<Vec<NodeId>> {
        let recorded = node.host()?.core.recorded_hosts();
        let mut hosts = recorded.ok_or_else(|| Error::unavailable("this host is starting"))?;
        // The core's list may be a moment old.
        let view = node.membership.view();
        let has_joined = |id: &NodeId| view.entry(*id).is_some_and(|it| it.founding.is_some());
        hosts.extend(view.hosts(node.info.cell).iter().map(|host| host.id).filter(has_joined));
        Ok(hosts)
    }
}

impl Peers {
    /// Those of the `named` hosts that were not `asked`, unless they have been removed or accepted as lost.
    pub async fn left_out(
        &self,
        asked: &[NodeId],
        named: impl IntoIterator<Item = NodeId>,
    ) -> Vec<NodeId> {
        let mut hosts = BTreeSet::from_iter(named);
        hosts.retain(|host| !asked.contains(host));
        if hosts.is_empty() {
            return Vec::new();
        }
        let lost = self.lost_hosts().await.unwrap_or_default();
        let view = self.membership.view();
        // A gateway may have taken the id of a host that was removed.
        let has_left =
            |host| view.entry(host).is_some_and(|it| it.removed || it.info.peer_address.is_none());
        hosts.into_iter().filter(|&host| !lost.contains(&host) && !has_left(host)).collect()
    }
}
