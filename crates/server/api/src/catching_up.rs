//! Decides whether this node is ready, which after a start waits for its groups.

use crate::node::Node;
use ironfield_protocol::api::NodeState;
use ironfield_server_cell::health::gather;
use ironfield_server_cell::health::report::GetReport;
use ironfield_server_rpc::Rpc;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// The gap between two looks at a host that is catching up grows from the first to the second.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(2);

/// A running host whose API has not answered this long after the start is not waited for.
const PEERS_ANSWER_WITHIN: Duration = Duration::from_secs(10);

impl Node {
    pub(crate) async fn readiness(&self) -> Option<NodeState> {
        let has_caught_up =
            self.host.is_none() || self.readiness.has_caught_up.load(Ordering::Relaxed);
        self.recent_state().await.filter(|&state| has_caught_up || state != NodeState::Ready)
    }

    async fn recent_state(&self) -> Option<NodeState> {
        let look = async { GetReport.handle(self).await.ok().map(|it| it.status.state) };
        self.readiness.get(look).await
    }

    /// A rollout stops the next host as soon as this one is ready. So after a start it is not, until each of its
    /// groups counts it as current. Only their leaders can say that, and it may not yet know all its groups.
    pub(crate) async fn await_catching_up(&self) {
        let is_current = async || {
            let evidence = gather(self).await;
            let is_untold =
                |id| evidence.report_of(id).is_none() && !evidence.hosts_that_hear(id).is_empty();
            let mut hosts = evidence.cores().flat_map(|(_, core)| &core.hosts);
            let is_too_soon =
                self.started.elapsed() < PEERS_ANSWER_WITHIN && hosts.any(|it| is_untold(it.id));
            !is_too_soon
                && evidence.groups().iter().all(|group| !group.behind.contains(&self.info.id))
        };
        while self.recent_state().await != Some(NodeState::Ready) || !is_current().await {
            tokio::time::sleep((self.started.elapsed() / 10).clamp(GAP_MIN, GAP_MAX)).await;
        }
        self.readiness.has_caught_up.store(true, Ordering::Relaxed);
    }
}
