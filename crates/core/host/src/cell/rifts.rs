//! Which pairs of hosts have promised to make no match by themselves. This is a part of the cell's register.
//!
//! A host that has no group left with a silent one records that they have parted, so that both can be removed if it dies
//! too. But the two may only be cut off, and may meet where no other host sees them. So parting also opens a *rift*, across
//! which no match is made. While any host is silent, only a third one closes it, and only one that has no rift with one
//! of the two. Silent hosts that all have rifts with each other can therefore close none unseen.

use crate::cell::{Cell, SETTLED_AFTER};
use ironfield_protocol::{NodeId, Time};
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

    fn close(&mut self, one: NodeId, other: NodeId) {
        self.0.entry(pair(one, other)).and_modify(|it| *it = it.saturating_add(*it & 1));
    }

    pub fn is_between(&self, one: NodeId, other: NodeId) -> bool {
        self.0.get(&pair(one, other)).is_some_and(|it| it & 1 == 1)
    }

    fn pairs(&self) -> impl Iterator<Item = (NodeId, NodeId)> {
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

impl Cell {
    pub fn has_rift_with(&self, host: NodeId) -> bool {
        self.register.rifts.is_between(self.me, host)
    }

    /// Whether this host hears other members, and has a rift with each of those.
    pub fn hears_only_across_rifts(&self, now: Time) -> bool {
        let is_heard = |&it: &NodeId| !self.is_silent(now, it) && !self.awaits_admission(it);
        let mut heard = self.others().filter(is_heard).peekable();
        heard.peek().is_some() && heard.all(|it| self.has_rift_with(it))
    }

    /// Closes each rift between two hosts that this one hears, unless it has one with both. If it has heard every
    /// host for a while, no part of the cell is left to mislead, and it closes its own too.
    pub fn close_rifts(&mut self, now: Time) {
        let is_heard = |host| !self.is_silent(now, host);
        let is_steady =
            |host| self.get(host).is_some_and(|it| now - it.last_silent >= SETTLED_AFTER);
        let hears_all = self.hosts_not_lost().all(|it| is_heard(it) && is_steady(it));
        let may_close = |&(one, other): &(NodeId, NodeId)| {
            let is_apart = |host| host == self.me || self.has_rift_with(host);
            let is_witness = !self.awaits_admission(self.me) && !(is_apart(one) && is_apart(other));
            is_heard(one) && is_heard(other) && (is_witness || hears_all)
        };
        for (one, other) in Vec::from_iter(self.register.rifts.pairs().filter(may_close)) {
            cov_mark::hit!(rift_closed);
            self.register.rifts.close(one, other);
        }
    }
}
