//! What one node says of itself when it is asked.

use ironfield_core_host::Overview;
use ironfield_core_membership::load::Load;
use ironfield_core_membership::member::KeysSummary;
use ironfield_protocol::api::NodeStatus;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::{CellId, NodeId, NodeInfo};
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
    pub unlisted: Option<String>,
    /// The node's own setting.
    pub region: Option<String>,
    /// The cells that the key group has heard of, and of which this host has no record.
    pub unrecorded_cells: Vec<CellId>,
    /// The hosts whose API did not answer this node's latest call.
    pub unanswering_apis: Vec<NodeId>,
    /// Whether its data directory is known to have evidence of a divergence, which the archive may lack.
    pub has_unarchived_evidence: bool,
    #[serde(default, with = "OptionalSince::<4>")]
    pub archiving: Archiving,
}

impl NodeReport {
    /// Stands in for a node that did not answer.
    pub fn unanswered(info: NodeInfo) -> NodeReport {
        NodeReport { status: NodeStatus { info, ..NodeStatus::default() }, ..NodeReport::default() }
    }
}

/// How one host's writes to the archive are going.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Archiving {
    /// Why its last check of the store failed, if it did.
    pub outage: Option<String>,
    pub results_waiting: u64,
    pub oldest_result_wait_s: u64,
    /// The same among results, snapshots and evidence.
    pub oldest_write_wait_s: u64,
    /// Whether it would refuse a new match because the cell holds too many.
    pub is_cell_full: bool,
}
