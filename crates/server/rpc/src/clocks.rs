//! Keeps this node's clock with its cell's, even if the system's was wrong when the process started.

use crate::call::Rpc;
use crate::error::Result;
use crate::peers::Peers;
use futures_util::future::join_all;
use ironfield_protocol::NodeInfo;
use ironfield_server_membership::machines::apart_in_a_trial;
use ironfield_server_net::clock::{self, Reading};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// The pause between comparisons doubles from the first of these to the second, since a wrong clock
/// is most likely just after a start.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_MAX: Duration = Duration::from_secs(10);

impl Peers {
    pub(crate) async fn keep_clock_right(&self) {
        let mut pause = PAUSE_MIN;
        loop {
            tokio::time::sleep(pause).await;
            pause = PAUSE_MAX.min(pause * 2);
            let by_ms = clock::reconcile(&self.leads_of_other_machines().await);
            if by_ms.abs() > clock::TOLERANCE_MS {
                tracing::warn!(
                    by_ms,
                    "this node has moved its clock to agree with most of its cell"
                );
            }
        }
    }

    /// How far each other machine with a host is ahead of this one.
    async fn leads_of_other_machines(&self) -> Vec<Reading> {
        let read = async |host: NodeInfo| {
            let answer = tokio::time::timeout(ANSWER_WITHIN, self.call(&host, &ReadClock)).await;
            Some((host.machine, answer.ok()?.ok()?.lead()))
        };
        let nodes = apart_in_a_trial(self.own_members());
        let own = nodes.iter().find(|node| node.id == self.info.id).map(|me| &me.machine);
        let others = nodes
            .iter()
            .filter(|it| it.peer_address.is_some() && Some(&it.machine) != own)
            .cloned();
        let leads = BTreeMap::from_iter(join_all(others.map(read)).await.into_iter().flatten());
        leads.into_values().collect()
    }
}

/// Asks a node for its own machine's clocks.
#[derive(Clone, Serialize, Deserialize)]
pub struct ReadClock;

impl Rpc for ReadClock {
    const NAME: &str = "clock";
    type Server = Peers;
    type Response = Reading;

    async fn handle(self, _: &Peers) -> Result<Reading> {
        Ok(Reading::now())
    }
}
