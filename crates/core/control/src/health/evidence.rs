//! The reports of all of a cell's members, on which every verdict rests.

use crate::health::report::NodeReport;
use ironfield_core_host::Overview;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::NodeState;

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

    /// The version of the losses that left no trace, once it is settled. A host notes its own only when its doubt ends.
    pub fn untraced(&self) -> Option<u64> {
        let version = self.cores().next()?.1.untraced;
        self.cores()
            .all(|(_, core)| core.untraced == version && !core.is_in_doubt)
            .then_some(version)
    }
}
