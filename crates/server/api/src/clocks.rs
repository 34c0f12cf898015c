//! Puts this node's clock right, if the system's was wrong when the process started.

use crate::rpc::Rpc;
use crate::{Node, Result};
use futures_util::future::join_all;
use ironfield_protocol::NodeInfo;
use ironfield_server_net::clock;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

const CHECK_EVERY: Duration = Duration::from_secs(1);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

impl Node {
    /// Asks the cell's hosts for the time whenever the system's clock and the process's disagree.
    pub(crate) async fn keep_clock_right(&self) {
        loop {
            tokio::time::sleep(CHECK_EVERY).await;
            if clock::skew_s().abs() * 1000.0 > clock::TOLERANCE_MS as f64
                && let Some(by_ms) = clock::reconcile(self.clocks_of_other_machines().await)
            {
                tracing::warn!(
                    by_ms,
                    "this process had the wrong time, and has taken the system's"
                );
            }
        }
    }

    async fn clocks_of_other_machines(&self) -> Vec<u64> {
        let read = async |host: NodeInfo| {
            let answer = tokio::time::timeout(ANSWER_WITHIN, self.call(&host, &ReadClock)).await;
            Some((host.machine, (answer.ok()?.ok()?, Instant::now())))
        };
        let others = self.own_hosts().into_iter().filter(|host| host.machine != self.info.machine);
        let readings = BTreeMap::from_iter(join_all(others.map(read)).await.into_iter().flatten());
        readings
            .into_values()
            .map(|(unix_ms, at)| unix_ms + at.elapsed().as_millis() as u64)
            .collect()
    }
}

/// Asks a node for its time, in milliseconds since 1970.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadClock;

impl Rpc for ReadClock {
    const NAME: &str = "clock";
    type Response = u64;

    async fn handle(self, _: &Node) -> Result<u64> {
        Ok(clock::unix_ms())
    }
}
