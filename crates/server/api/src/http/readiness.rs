//! The answer to `/readyz`. That route needs no key, and its answer comes from the thread
//! that closes turns. However many requests arrive, that thread is asked only ten times a second.

use crate::Node;
use crate::cell::health::gather;
use crate::cell::health::report::GetReport;
use crate::rpc::Rpc;
use ironfield_protocol::api::NodeState;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::Mutex;

const GOOD_FOR: Duration = Duration::from_millis(100);

/// The gap between two looks at a host that is catching up grows from the first to the second.
const GAP_MIN: Duration = Duration::from_millis(100);
const GAP_MAX: Duration = Duration::from_secs(2);

/// A running host whose API has not answered this long after the start is not waited for.
const PEERS_ANSWER_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Readiness {
    last: Mutex<Option<(Instant, Option<NodeState>)>>,
    has_caught_up: AtomicBool,
}

impl Node {
    pub(super) async fn readiness(&self) -> Option<NodeState> {
        let has_caught_up =
            self.host.is_none() || self.limits.readiness.has_caught_up.load(Ordering::Relaxed);
        self.recent_state().await.filter(|&state| has_caught_up || state != NodeState::Ready)
    }

    async fn recent_state(&self) -> Option<NodeState> {
        let look = async { GetReport.handle(self).await.ok().map(|it| it.status.state) };
        self.limits.readiness.get(look).await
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
        self.limits.readiness.has_caught_up.store(true, Ordering::Relaxed);
    }
}

impl Readiness {
    /// The last answer if it is recent, and otherwise what `look` finds.
    async fn get(&self, look: impl Future<Output = Option<NodeState>>) -> Option<NodeState> {
        let mut last = self.last.lock().await;
        let known = last.and_then(|(_, state)| state);
        if last.is_some_and(|(at, _)| at.elapsed() < GOOD_FOR) {
            return known;
        }
        // The time is noted first. Otherwise a caller who hangs up at once would cancel this
        // future, and could cause any number of looks.
        *last = Some((Instant::now(), known));
        let state = look.await;
        *last = Some((Instant::now(), state));
        state
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_flood_costs_one_look_in_each_interval() {
        let (readiness, began, mut looks) = (Readiness::default(), Instant::now(), 0);
        for _ in 0..1000 {
            let look = async {
                looks += 1;
                Some(NodeState::Ready)
            };
            assert_eq!(readiness.get(look).await, Some(NodeState::Ready));
        }
        assert!(looks <= 1 + began.elapsed().as_millis() / GOOD_FOR.as_millis());
        tokio::time::sleep(GOOD_FOR).await;
        assert_eq!(readiness.get(async { None }).await, None);
    }
}
