//! What the members of a cell have just said of themselves.

use ironfield_core_host::Overview;
use ironfield_core_membership::{KeysSummary, Load};
use ironfield_protocol::api::{NodeState, NodeStatus};
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{NodeId, NodeInfo};
use serde::{Deserialize, Serialize};

/// One node's report. The default value of every field must mean "not shown to be sound".
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeReport {
    pub status: NodeStatus,
    /// `None` for a gateway, and for a host whose core did not answer.
    pub core: Option<Overview>,
    /// Whether the host has verified every segment on its disk since it started.
    pub segments_verified: bool,
    /// Why `status.repairing_archive` is set, as the end of a sentence about the host.
    pub archive_problem: Option<String>,
    /// The claims on this cell's ids, or on its number, that the node is rejecting.
    pub clashes: Vec<String>,
    /// Whether the node has a public certificate that has expired. A node that does not answer
    /// leaves this unset, and is a problem already.
    pub has_expired_certificate: bool,
    /// Whether the node is draining, or is asking whether it may.
    pub is_leaving: bool,
    /// What the node carries, and what it can.
    pub load: Load,
    /// This is empty for a node that does not answer.
    pub keys: KeysSummary,
    /// The time by the node's own clock, if it answered.
    pub unix_s: Option<i64>,
    /// Why etcd does not list the cell, if this is a host of a founded cell, or one that etcd fails.
    #[serde(default, with = "OptionalSince::<2>")]
    pub unlisted: Option<String>,
    /// The node's own setting.
    #[serde(default, with = "OptionalSince::<2>")]
    pub region: Option<String>,
}

impl NodeReport {
    /// Stands in for a node that did not answer.
    pub fn unanswered(info: NodeInfo) -> NodeReport {
        NodeReport { status: NodeStatus { info, ..NodeStatus::default() }, ..NodeReport::default() }
    }
}

/// The state that a node reports. A host is ready only if its `core` says so too.
pub fn node_state(
    is_host: bool,
    core: Option<&Overview>,
    is_draining: bool,
    is_serving: bool,
) -> NodeState {
    let is_sound = !is_host || core.is_some_and(|core| core.ready);
    match (is_draining, is_sound && is_serving) {
        (true, _) => NodeState::Draining,
        (false, true) => NodeState::Ready,
        (false, false) => NodeState::Unready,
    }
}

/// One report for each member of the cell, all gathered for the same request.
pub struct Evidence {
    pub reports: Vec<NodeReport>,
}

impl Evidence {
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

    /// A node counts as stopped when its API does not answer and no host hears it either.
    pub fn check_stopped(&self, id: NodeId) -> Result<(), String> {
        let hearers = self.hosts_that_hear(id);
        let since = match self.report_of(id) {
            Some(_) => String::new(),
            None if hearers.is_empty() => return Ok(()),
            None => format!(", since host(s) {} hear it", listed(&hearers)),
        };
        Err(format!("node {id} is still running{since}; stop it first"))
    }

    /// The version that a command about host `id` must name, so that a copy which is held up cannot undo a later one.
    pub fn version_of(&self, id: NodeId) -> u64 {
        let versions = self.cores().flat_map(|(_, core)| &core.versions);
        versions.filter(|it| it.0 == id).map(|it| it.1).max().unwrap_or(0)
    }
}

/// Writes ids as "1, 2, 3".
pub fn listed(ids: &[NodeId]) -> String {
    ids.iter().map(NodeId::to_string).collect::<Vec<_>>().join(", ")
}
