//! Gathers the reports on which a cell's [`health`] is judged.

pub mod cells;
mod report;

pub use report::GetReport;

use crate::error::Result;
use crate::limits::Resource;
use crate::node::Node;
use crate::rpc::Rpc;
use futures_util::future::join_all;
use ironfield_core_control::health::{self, texts_and_names};
use ironfield_core_control::{Evidence, NodeReport};
use ironfield_protocol::NodeInfo;
use ironfield_protocol::api::Cluster;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long to wait for a node's report. A dashboard asks every second, and needs an answer most of
/// all when a host is silent.
const REPORT_TIMEOUT: Duration = Duration::from_millis(900);

impl Node {
    /// Asks every member of this cell for its report.
    pub(crate) async fn gather_evidence(&self) -> Evidence {
        let report = |info: NodeInfo| async move {
            match tokio::time::timeout(REPORT_TIMEOUT, self.call(&info, &GetReport)).await {
                Ok(Ok(report)) => report,
                _ => NodeReport::unanswered(info),
            }
        };
        Evidence { reports: join_all(self.own_members().into_iter().map(report)).await }
    }
}

/// Asks a host for its cell's nodes, groups and problems.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckHealth;

impl Rpc for CheckHealth {
    const NAME: &str = "survey";
    type Response = Cluster;

    async fn handle(self, node: &Node) -> Result<Cluster> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let evidence = node.gather_evidence().await;
        let (problems, problem_names) = texts_and_names(evidence.problems());
        Ok(Cluster {
            cell: node.info.cell,
            cells: node.membership.view().cells(),
            groups: evidence.groups(),
            problems,
            problem_names,
            play: Some(health::play(&evidence, node.busy_ratio())),
            key_digests: node.keys.summary().digests,
            nodes: evidence.reports.into_iter().map(|report| report.status).collect(),
        })
    }
}
