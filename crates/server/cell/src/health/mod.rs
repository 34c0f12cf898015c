//! Gathers the reports from which [`ironfield_core_control::health`] judges a cell.

pub mod cells;
pub mod report;
mod store_keys;

use crate::health::report::GetReport;
use crate::monitor::CellMonitor;
use futures_util::future::join_all;
use ironfield_core_control::health::evidence::Evidence;
use ironfield_core_control::health::problem::texts_and_names;
use ironfield_core_control::health::report::NodeReport;
use ironfield_core_control::health::{archiving, nodes, play};
use ironfield_protocol::NodeInfo;
use ironfield_protocol::api::Cluster;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long to wait for a node's report. A dashboard asks every second, and needs an answer most of
/// all when a host is silent.
const REPORT_TIMEOUT: Duration = Duration::from_millis(900);

/// Asks every member of this node's cell for its report.
pub async fn gather(node: &CellMonitor) -> Evidence {
    let members = node.own_members();
    let report = |info: NodeInfo| async move {
        match tokio::time::timeout(REPORT_TIMEOUT, node.call(&info, &GetReport)).await {
            Ok(Ok(report)) => report,
            _ => NodeReport::unanswered(info),
        }
    };
    Evidence { reports: join_all(members.into_iter().map(report)).await }
}

/// Asks a host for its cell's nodes, groups and problems.
#[derive(Clone, Serialize, Deserialize)]
pub struct CheckHealth;

impl Rpc for CheckHealth {
    const NAME: &str = "survey";
    type Server = CellMonitor;
    type Response = Cluster;

    async fn handle(self, node: &CellMonitor) -> Result<Cluster> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let evidence = gather(node).await;
        let (problems, problem_names) = texts_and_names(evidence.problems());
        let untraced_loss = evidence.cores().any(|(_, core)| core.untraced != 0);
        Ok(Cluster {
            cell: node.info.cell,
            cells: node.membership.view().cells(),
            groups: evidence.groups(),
            problems,
            problem_names,
            play: Some(play::of(&evidence, node.busy_ratio())),
            untraced_loss,
            notices: [archiving::notices(&evidence), nodes::notices(&evidence)].concat(),
            key_digests: node.keys.summary().digests,
            nodes: evidence.reports.into_iter().map(|report| report.status).collect(),
        })
    }
}
