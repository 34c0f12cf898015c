//! Which hosts have been let into the cell. This is a part of the cell's register.
//!
//! To say that no host has a match, one must know of every host, even while one disk has forgotten all
//! or one machine is silent. So a new host takes no replica and no archived match until two hosts that
//! were enrolled before it have its name on their disks. Whoever knows the founders, and asks each host
//! that it hears of, then hears of all. Hosts that are lost or removed are not waited for, so one that
//! comes back must be enrolled again. It keeps its part in the groups that it is a member of meanwhile.

use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// How many times a host's enrolment has been revoked.
type Life = u64;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename = "Admissions")] // As `formats/` records it.
pub struct Enrolments {
    /// Each host's latest life, and whether it has been enrolled in that one. The greater pair is the newer.
    pub(super) lives: BTreeMap<NodeId, (Life, bool)>,
    /// Each host that waits, and its life, with each enrolled one that has saved its name.
    pub(super) witnessed: BTreeSet<(NodeId, Life, NodeId)>,
}

impl Enrolments {
    pub fn has(&self, host: NodeId) -> bool {
        self.of(host).1
    }

    /// Whether that host is enrolled, or has been.
    pub fn has_had(&self, host: NodeId) -> bool {
        self.lives.contains_key(&host)
    }

    pub(super) fn of(&self, host: NodeId) -> (Life, bool) {
        self.lives.get(&host).copied().unwrap_or_default()
    }

    /// The hosts that are enrolled, or have a witness.
    pub(super) fn claimants(&self) -> impl Iterator<Item = NodeId> {
        self.enrolled().chain(self.witnessed.iter().map(|it| it.0))
    }

    pub(super) fn enrolled(&self) -> impl Iterator<Item = NodeId> {
        self.lives.keys().copied().filter(|&host| self.has(host))
    }

    /// Enrols the founders of a cell. They need no witness, since they are named in every copy of its register.
    pub fn found(&mut self, founders: impl Iterator<Item = NodeId>) {
        if self.lives.is_empty() {
            self.lives.extend(founders.map(|host| (host, (0, true))));
        }
    }

    pub fn merge(&mut self, other: Enrolments) {
        self.witnessed.extend(other.witnessed);
        self.advance(other.lives);
    }

    pub(super) fn advance(&mut self, lives: impl IntoIterator<Item = (NodeId, (Life, bool))>) {
        for (host, theirs) in lives {
            self.lives.insert(host, theirs.max(self.of(host)));
        }
        let of = |host| self.lives.get(&host).copied().unwrap_or_default();
        self.witnessed.retain(|&(host, life, _)| of(host) == (life, false));
    }
}
