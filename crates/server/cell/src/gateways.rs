//! A gateway leaves its cell when it stops, and the hosts remove one that has died.
//!
//! A gateway holds nothing, and one that was only cut off makes itself a member again. So a mistake costs little.

use crate::monitor::CellMonitor;
use ironfield_protocol::NodeId;
use ironfield_server_membership::{Member, RunId};
use ironfield_server_rpc::members::ListMembers;
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::Instant;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl CellMonitor {
    /// Tells the cell that this node is no member any more, if it is a gateway. Its process must then stop.
    pub async fn leave_if_gateway(&self) {
        if self.host.is_none() {
            self.membership.leave(self).await;
        }
    }

    /// Removes each gateway that has been silent for `patience`. Never returns.
    pub(crate) async fn keep_removing_dead_gateways(&self, patience: Duration) {
        let mut silent_since = BTreeMap::new();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let since = |it| (it, silent_since.get(&it).copied().unwrap_or_else(Instant::now));
            silent_since = self.silent_gateways().into_iter().map(since).collect();
            for (&(id, run), _) in silent_since.iter().filter(|(_, it)| it.elapsed() >= patience) {
                if self.serves_no_host(id).await && self.silent_gateways().contains(&(id, run)) {
                    tracing::warn!(gateway = %id, "removing a gateway that has stayed silent");
                    self.membership.update(|view| view.remove(id));
                }
            }
        }
    }

    fn silent_gateways(&self) -> Vec<(NodeId, RunId)> {
        let view = self.membership.view();
        let silent = view.members().into_iter().filter(|it| {
            it.peer_address.is_none()
                && !view.is_connected(it.id)
                && self.membership.liveness().suspects(it)
        });
        silent.filter_map(|it| Some((it.id, view.entry(it.id)?.run))).collect()
    }

    /// Whether most hosts answer, and none finds that gateway serving. Otherwise this host may be the one that is cut off.
    async fn serves_no_host(&self, gateway: NodeId) -> bool {
        let hosts = self.own_hosts();
        let lists =
            Vec::from_iter(self.call_each(&hosts, &ListMembers).await.into_iter().flatten());
        let serves = |it: &Member| it.info.id == gateway && it.status.serving;
        2 * lists.len() > hosts.len() && !lists.iter().flatten().any(serves)
    }
}
