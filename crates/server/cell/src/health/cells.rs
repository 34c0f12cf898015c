//! The health and room of every cell, in one answer.

use crate::health::gather;
use crate::monitor::CellMonitor;
use futures_util::future::{join_all, try_join};
use ironfield_core_control::health::keys;
use ironfield_core_control::health::problem::{Problem, ProblemName, texts_and_names};
use ironfield_protocol::CellId;
use ironfield_protocol::api::{CellSummary, Cells};
use ironfield_server_membership::Stage;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// This is enough to pass over a dead host, and for another to wait for that one's report.
const SUMMARY_TIMEOUT: Duration = Duration::from_secs(3);

impl CellMonitor {
    /// Asks all cells at once.
    pub async fn cells(&self) -> Result<Cells> {
        self.ensure_cells_known()?;
        let is_confirmed = self.confirm_cells().await;
        let cells = self.membership.view().cells().into_iter();
        let mut cells = join_all(cells.map(|cell| self.summary_of(cell))).await;
        if !is_confirmed && let Some(own) = cells.iter_mut().find(|it| it.cell == self.info.cell) {
            let problem = ProblemName::CellsUnconfirmed.says(format!(
                "Other cells may be missing from this list: node {} cannot read etcd, or its cell is new and no older one has answered it.",
                self.info.id
            ));
            problem.add_to(&mut own.problems, &mut own.problem_names);
        }
        let own_keys = self.keys.summary().digests;
        for other in cells.iter_mut().filter(|it| it.cell != self.info.cell) {
            for problem in keys::unlike_those_of(self.info.cell, &own_keys, &other.key_digests) {
                problem.add_to(&mut other.problems, &mut other.problem_names);
            }
        }
        Ok(Cells { cells })
    }

    async fn summary_of(&self, cell: CellId) -> CellSummary {
        let asking = try_join(self.reach(cell), self.call_cell(cell, &Summarize));
        let without = |why: &str| {
            let problem = ProblemName::CellSilent.says(format!("The cell gave no report: {why}."));
            let (problems, problem_names) = texts_and_names([problem]);
            let reachable = !self.is_unreachable(&self.membership.view(), cell);
            CellSummary { reachable, problems, problem_names, ..CellSummary::default() }
        };
        let summary = match tokio::time::timeout(SUMMARY_TIMEOUT, asking).await {
            Ok(Ok(((), summary))) => summary,
            Ok(Err(why)) => without(&why.to_string()),
            Err(_) => without("it took too long"),
        };
        let view = self.membership.view();
        let (region, closed) =
            (view.region(cell).map(String::from), *view.stage(cell) != Stage::Open);
        CellSummary { cell, region, closed, ..summary }
    }
}

/// Asks a host for what only its cell knows of itself.
#[derive(Clone, Serialize, Deserialize)]
pub struct Summarize;

impl Rpc for Summarize {
    const NAME: &str = "summarize";
    type Server = CellMonitor;
    type Response = CellSummary;

    async fn handle(self, node: &CellMonitor) -> Result<CellSummary> {
        let _slot = node.limits.take(Resource::Survey).await?;
        let (evidence, view) = (gather(node).await, node.membership.view());
        // The cell's own `health` leaves this out, or it would fail half-way through a change of region.
        let misplaced =
            evidence.reports.iter().filter_map(|report| {
                let (id, own) = (report.status.info.id, report.region.as_deref()?);
                let cells = view.region(node.info.cell).filter(|&it| it != own)?;
                Some(ProblemName::RegionDiffers.says(format!(
                    "Node {id} has the `region` {own:?}, but the cell is in {cells:?}."
                )))
            });
        let is_untraced = evidence.cores().any(|(_, core)| core.untraced != 0);
        let untraced =
            is_untraced.then(|| ProblemName::GroupsUntraced.says(Problem::UNTRACED_LOSS));
        let (problems, problem_names) =
            texts_and_names(evidence.problems().into_iter().chain(misplaced).chain(untraced));
        let hosts = node.own_hosts().len();
        Ok(CellSummary {
            reachable: true,
            problems,
            problem_names,
            hosts,
            gateways: evidence.reports.len().saturating_sub(hosts),
            load: node.cell_load(),
            key_digests: node.keys.summary().digests,
            ..CellSummary::default()
        })
    }
}
