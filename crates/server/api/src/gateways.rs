//! A gateway leaves its cell when it stops, and the hosts remove one that has died.

use crate::node::Node;
use crate::rpc::ListMembers;
use ironfield_core_control::gateways::{self, Gateway, Silences};
use ironfield_protocol::NodeId;
use ironfield_server_net::clock;
use std::time::Duration;

const LOOK_EVERY: Duration = Duration::from_secs(1);

impl Node {
    /// Tells the cell that this node is no member any more, if it is a gateway. Its process must then stop.
    pub async fn leave_if_gateway(&self) {
        if self.host.is_none() {
            self.membership.leave(self).await;
        }
    }

    /// Removes each gateway that has been silent for `patience`. Never returns.
    pub(crate) async fn keep_removing_dead_gateways(&self, patience: Duration) {
        let mut silences = Silences::default();
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            for (id, run) in silences.overdue(clock::now(), self.silent_gateways(), patience) {
                if self.serves_no_host(id).await && self.silent_gateways().contains(&(id, run)) {
                    tracing::warn!(gateway = %id, "removing a gateway that has stayed silent");
                    self.membership.update(|view| view.remove(id));
                }
            }
        }
    }

    fn silent_gateways(&self) -> Vec<Gateway> {
        gateways::silent(&self.membership.view(), |it| self.membership.liveness().suspects(it))
    }

    async fn serves_no_host(&self, gateway: NodeId) -> bool {
        let hosts = self.own_hosts();
        let lists =
            Vec::from_iter(self.call_each(&hosts, &ListMembers).await.into_iter().flatten());
        gateways::serves_no_host(gateway, hosts.len(), &lists)
    }
}
