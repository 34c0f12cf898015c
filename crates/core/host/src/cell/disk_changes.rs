//! Which disks may have forgotten something that only a silent host still has. This is a part of the cell's register.
//!
//! Everything that is saved is on two disks. But two hosts that are cut off together can save it where no other host
//! sees it, and to the others that looks like two dead hosts. So a silent host has the last copy of nothing only if
//! every disk that it may have met is still there. One may not be if its host has rebooted, or has been declared lost.
//! Such a change is *settled* once every host that is not lost has been heard since, with a leader for each of its replicas.

use crate::cell::incarnation::Incarnation;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The incarnation that followed each host's latest change, and whether that is settled. The greater pair is the newer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskChanges(BTreeMap<NodeId, (Incarnation, bool)>);

impl DiskChanges {
    /// Notes that what `host` saved before this incarnation may be gone.
    pub fn note(&mut self, host: NodeId, incarnation: Incarnation) {
        self.advance(host, (incarnation, false));
    }

    pub fn settle(&mut self, host: NodeId, incarnation: Incarnation) {
        self.advance(host, (incarnation, true));
    }

    pub fn unsettled(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        let unsettled = self.0.iter().filter(|(_, (_, is_settled))| !is_settled);
        unsettled.map(|(&host, &(incarnation, _))| (host, incarnation))
    }

    /// The hosts whose disks have ever changed.
    pub fn hosts(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    pub fn merge(&mut self, other: DiskChanges) {
        other.0.into_iter().for_each(|(host, change)| self.advance(host, change));
    }

    fn advance(&mut self, host: NodeId, change: (Incarnation, bool)) {
        let latest = self.0.entry(host).or_insert(change);
        *latest = change.max(*latest);
    }
}
