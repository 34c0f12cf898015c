//! Which hosts have been let into the cell. This is a part of the cell's register.
//!
//! To say that no host has a match, one must know of every host, even while one disk has forgotten all
//! or one machine is silent. So a new host takes no replica and no archived match until two hosts that
//! were admitted before it have its name on their disks. Whoever knows the founders, and asks each host
//! that it hears of, then hears of all. Hosts that are lost or removed are not waited for.

use crate::cell::Cell;
use crate::raft::members::REPLICAS;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

const WITNESSES_NEEDED: usize = 2;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admissions {
    admitted: BTreeSet<NodeId>,
    /// Each host that waits, paired with each admitted one that has saved its name.
    witnessed: BTreeSet<(NodeId, NodeId)>,
}

impl Admissions {
    pub fn has(&self, host: NodeId) -> bool {
        self.admitted.contains(&host)
    }

    /// Admits the founders of a cell. They need no witness, since they are named in every copy of its register.
    pub fn found(&mut self, founders: impl Iterator<Item = NodeId>) {
        if self.admitted.is_empty() {
            self.admitted.extend(founders);
        }
    }

    pub fn merge(&mut self, other: Admissions) {
        self.witnessed.extend(other.witnessed);
        self.admit(other.admitted);
    }

    fn admit(&mut self, hosts: impl IntoIterator<Item = NodeId>) {
        self.admitted.extend(hosts);
        self.witnessed.retain(|(host, _)| !self.admitted.contains(host));
    }
}

impl Cell {
    /// Whether that host waits to be admitted. None does until the cell is founded.
    pub fn awaits_admission(&self, host: NodeId) -> bool {
        let admissions = &self.register.admissions;
        !admissions.has(host) && !admissions.admitted.is_empty()
    }

    /// Bears witness to each waiting host that `is_saved` on this one's disk, and admits those that have
    /// enough witnesses.
    pub fn admit_hosts(&mut self, is_saved: impl Fn(&Cell, NodeId) -> bool) {
        let recorded = self.register.incarnations.iter().map(|(host, _)| host);
        for host in Vec::from_iter(recorded.filter(|&host| self.awaits_admission(host))) {
            if self.register.admissions.has(self.me) && is_saved(self, host) {
                self.register.admissions.witnessed.insert((host, self.me));
            }
            if self.awaited_witnesses(host).is_empty() {
                self.register.admissions.admit([host]);
            }
        }
    }

    /// The hosts that could still record `host`, if it needs more of them.
    pub fn awaited_witnesses(&self, host: NodeId) -> Vec<NodeId> {
        let Admissions { admitted, witnessed } = &self.register.admissions;
        let mut able = Vec::from_iter(admitted.iter().copied());
        able.retain(|it| !self.is_lost(*it) && !self.removed.contains(it));
        let (witnesses, others): (Vec<_>, Vec<_>) =
            able.iter().partition(|&&it| witnessed.contains(&(host, it)));
        let machines = |hosts: &[NodeId]| {
            let machine = |&host| self.get(host).map(|peer| &peer.member.machine);
            BTreeSet::from_iter(hosts.iter().map(machine)).len()
        };
        // As with replicas, hosts may share a machine only in a cell that has too few.
        let count = if machines(&able) < REPLICAS { witnesses.len() } else { machines(&witnesses) };
        if admitted.contains(&host) || count >= WITNESSES_NEEDED { Vec::new() } else { others }
    }
}
