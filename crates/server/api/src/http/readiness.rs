//! The answer to `/readyz`. That route needs no key, and its answer comes from the thread
//! that closes turns. However many requests arrive, that thread is asked only ten times a second.

use crate::health::GetReport;
use crate::node::Node;
use crate::rpc::Rpc;
use ironfield_protocol::api::NodeState;
use std::time::Duration;

/// The gap between two looks at a host that is catching up grows from the first to the second.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn readiness(&self) -> Option<NodeState> {
        let has_caught_up = self.host.is_none() || self.lifecycle.has_caught_up();
        self.recent_state().await.filter(|&state| has_caught_up || state != NodeState::Ready)
    }

    async fn recent_state(&self) -> Option<NodeState> {
        let look = async { GetReport.handle(self).await.ok().map(|it| it.status.state) };
        self.lifecycle.readiness.get(look).await
    }

    /// A rollout stops the next host as soon as this one is ready. So after a start it is not, until each of its
    /// groups counts it as current.
    pub(crate) async fn await_catching_up(&self) {
        let is_current = async || {
            self.gather_evidence().await.has_caught_up(self.info.id, self.lifecycle.uptime())
        };
        while self.recent_state().await != Some(NodeState::Ready) || !is_current().await {
            tokio::time::sleep((self.lifecycle.uptime() / 10).clamp(GAP_MIN, GAP_MAX)).await;
        }
        self.lifecycle.note_caught_up();
    }
}
