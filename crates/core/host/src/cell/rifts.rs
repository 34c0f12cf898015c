//! Which pairs of hosts have promised to make no match by themselves. This is a part of the cell's register.
//!
//! A host that has no group left with a silent one records that they have parted, so that both can be removed if it dies
//! too. But the two may only be cut off, and may meet where no other host sees them. So parting also opens a *rift*, across
//! which no match is made. While any host is silent, only a third one closes it, and only one that has no rift with one
//! of the two. Silent hosts that all have rifts with each other can therefore close none unseen.

use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How many times the rift between each pair has been opened or closed. The lower id comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rifts(BTreeMap<(NodeId, NodeId), u64>);

fn pair(one: NodeId, other: NodeId) -> (NodeId, NodeId) {
    (one.min(other), one.max(other))
}

impl Rifts {
    pub fn open(&mut self, one: NodeId, other: NodeId) {
        *self.0.entry(pair(one, other)).or_default() |= 1;
    }

    pub(super) fn close(&mut self, one: NodeId, other: NodeId) {
        self.0.entry(pair(one, other)).and_modify(|it| *it = it.saturating_add(*it & 1));
    }

    pub fn is_between(&self, one: NodeId, other: NodeId) -> bool {
        self.0.get(&pair(one, other)).is_some_and(|it| it & 1 == 1)
    }

    pub(super) fn pairs(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.0.iter().filter(|it| it.1 & 1 == 1).map(|it| *it.0)
    }

    pub fn involve(&self, host: NodeId) -> bool {
        self.pairs().any(|(one, other)| one == host || other == host)
    }

    pub fn merge(&mut self, other: Rifts) {
        for (pair, theirs) in other.0 {
            let ours = self.0.entry(pair).or_default();
            *ours = theirs.max(*ours);
        }
    }

    pub fn forget(&mut self, is_gone: impl Fn(NodeId) -> bool) {
        self.0.retain(|&(one, other), _| !is_gone(one) && !is_gone(other));
    }
}
