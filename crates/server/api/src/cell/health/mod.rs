//! Whether it is safe to take one more host away from a cell, or a whole zone if it has three or more, and if
//! not, why not.
//!
//! The verdict fails closed. Each request asks every member for a new [`GetReport`], and each check
//! looks in those reports for evidence that its part is sound. Evidence that is missing is a
//! problem like any other, so a host that is silent, or has not yet looked at its own disk, is
//! never taken to be well. `journal/health.md` has the reasoning.

mod archiving;
mod cells;
mod damage;
mod groups;
mod keys;
mod nodes;
pub mod places;
mod play;
mod problem;
mod records;
mod report;
mod storage;
#[cfg(test)]
mod tests;
mod zones;

pub use cells::Summarize;
pub use ironfield_core_host::listed;
pub use problem::{Problem, ProblemName};
pub use report::{GetReport, NodeReport};

use crate::rpc::Rpc;
use crate::rpc::resource::Resource;
use crate::{Node, Result};
use futures_util::future::join_all;
use ironfield_core_host::Overview;
use ironfield_protocol::api::{Cluster, GroupStatus, NodeState};
use ironfield_protocol::{NodeId, NodeInfo};
use problem::texts_and_names;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long to wait for a node's report. A dashboard asks every second, and needs an answer most of
/// all when a host is silent.
const REPORT_TIMEOUT: Duration = Duration::from_millis(900);

/// Problems are shown in this order.
const CHECKS: &[fn(&Evidence) -> Vec<Problem>] = &[
    nodes::nobody_clashes,
    nodes::all_are_ready,
    nodes::hosts_hear_each_other,
    nodes::hosts_can_call_each_other,
    nodes::hosts_are_admitted,
    groups::cell_is_founded,
    nodes::cell_is_listed,
    nodes::certificates_are_valid,
    nodes::clocks_agree,
    keys::all_are_read,
    keys::all_are_the_same,
    records::disks_are_vouched_for,
    damage::nothing_is_lost,
    groups::none_waits_for_a_host,
    groups::all_make_progress,
    groups::all_have_three_current_replicas,
    groups::replicas_are_on_different_machines,
    groups::leaders_last,
    places::cell_has_a_third_machine,
    places::seats_fit_without_any_host,
    places::rooms_fit_without_any_host,
    zones::any_zone_can_go,
    storage::segments_are_sound,
    storage::archive_is_in_order,
    archiving::no_result_is_overdue,
    archiving::ended_matches_leave_room,
];

/// One report for each member of the cell, all gathered for the same request.
pub struct Evidence {
    pub reports: Vec<NodeReport>,
}

impl Evidence {
    pub async fn gather(node: &Node) -> Evidence {
        let members = node.own_members();
        let report = |info: NodeInfo| async move {
            match tokio::time::timeout(REPORT_TIMEOUT, node.call(&info, &GetReport)).await {
                Ok(Ok(report)) => report,
                _ => NodeReport::unanswered(info),
            }
        };
        Evidence { reports: join_all(members.into_iter().map(report)).await }
    }

    /// The hosts whose cores answered, each with what it said.
    pub fn cores(&self) -> impl Iterator<Item = (NodeId, &Overview)> {
        self.reports.iter().filter_map(|it| Some((it.status.info.id, it.core.as_ref()?)))
    }

    /// What node `id` said, if it answered.
    pub fn report_of(&self, id: NodeId) -> Option<&NodeReport> {
        let has_answered = |it: &&NodeReport| it.status.state != NodeState::Unreachable;
        self.reports.iter().filter(has_answered).find(|it| it.status.info.id == id)
    }

    /// The hosts that are receiving the status messages of host `id`.
    pub fn hosts_that_hear(&self, id: NodeId) -> Vec<NodeId> {
        let hears = |core: &Overview| core.hosts.iter().any(|host| host.id == id && host.heard);
        self.cores().filter(|(_, core)| hears(core)).map(|(host, _)| host).collect()
    }

    /// The version of the losses that left no trace, once it is settled. A host notes its own only when its doubt ends.
    pub fn untraced(&self) -> Option<u64> {
        let version = self.cores().next()?.1.untraced;
        self.cores()
            .all(|(_, core)| core.untraced == version && !core.is_in_doubt)
            .then_some(version)
    }

    pub fn groups(&self) -> Vec<GroupStatus> {
        groups::statuses(self)
    }

    /// Runs every check. The list is empty only if it is safe to take one more host away.
    fn problems(&self) -> Vec<Problem> {
        let problems = Vec::from_iter(CHECKS.iter().flat_map(|check| check(self)));
        // A doubt ends by itself once all else is well, so it would only distract from another problem.
        if problems.is_empty() { nodes::none_doubts_its_disk(self) } else { problems }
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
        let evidence = Evidence::gather(node).await;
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
            notices: archiving::notices(&evidence),
            key_digests: node.keys.summary().digests,
            nodes: evidence.reports.into_iter().map(|report| report.status).collect(),
        })
    }
}
