//! Which hosts an operator has given up or declared lost. This is a part of the cell's register.

use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What an operator has decided about a host. If two verdicts have the same version, the one
/// declared later in this enum wins, so that a conflict never ends in accepting a loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    /// The host's disk is gone for good, so no group waits for it. It counts as given up too.
    Lost,
    /// The host's replicas are rebuilt elsewhere, and it gets no new ones.
    GivenUp,
    InService,
}

/// One host's copy of the cell's decisions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Decisions {
    /// The verdict on each host, with its version.
    hosts: BTreeMap<NodeId, (u64, Verdict)>,
    /// The hosts whose loss has ever been accepted. Only builds of format 1 read the numbers.
    loss_dates: BTreeMap<NodeId, (u64, u64)>,
}

impl Decisions {
    pub fn verdict(&self, host: NodeId) -> Verdict {
        self.hosts.get(&host).map_or(Verdict::InService, |&(_, verdict)| verdict)
    }

    /// Records a new verdict on `host`, which overrides every one that this host knows of.
    pub fn decide(&mut self, host: NodeId, verdict: Verdict) {
        self.decide_after(self.version(host), host, verdict);
    }

    /// Records the verdict on `host` that follows the one with this version.
    pub fn decide_after(&mut self, version: u64, host: NodeId, verdict: Verdict) {
        self.hosts.insert(host, (version.saturating_add(1), verdict));
        if verdict == Verdict::Lost {
            self.loss_dates.entry(host).or_default();
        }
    }

    pub fn version(&self, host: NodeId) -> u64 {
        self.hosts.get(&host).map_or(0, |&(version, _)| version)
    }

    pub fn versions(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.hosts.iter().map(|(&host, &(version, _))| (host, version))
    }

    /// Whether that host's loss has been accepted, even if that has been withdrawn.
    pub fn has_ever_lost(&self, host: NodeId) -> bool {
        self.loss_dates.contains_key(&host)
    }

    pub fn ever_lost(&self) -> impl Iterator<Item = NodeId> {
        self.loss_dates.keys().copied()
    }

    /// Withdraws an accepted loss when the host is heard again. The host may save turns again, so
    /// groups must wait for it like any other. It stays given up.
    pub fn on_heard(&mut self, host: NodeId) {
        if self.verdict(host) == Verdict::Lost {
            self.decide(host, Verdict::GivenUp);
        }
    }

    /// How many decisions have been made, as far as this copy knows.
    pub fn count(&self) -> u64 {
        self.hosts.values().fold(0, |count, &(version, _)| count.saturating_add(version))
    }

    pub fn is_any_host_lost(&self) -> bool {
        self.hosts.values().any(|&(_, verdict)| verdict == Verdict::Lost)
    }

    /// Adds a peer's decisions to these, keeping the newer verdict on each host.
    pub fn merge(&mut self, other: Decisions) {
        for (host, theirs) in other.loss_dates {
            let ours = self.loss_dates.entry(host).or_insert(theirs);
            *ours = theirs.max(*ours);
        }
        for (host, theirs) in other.hosts {
            let ours = self.hosts.entry(host).or_insert(theirs);
            *ours = theirs.max(*ours);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: NodeId = NodeId(3);

    #[test]
    fn an_old_copy_does_not_bring_back_a_loss_that_was_withdrawn() {
        let mut new = Decisions::default();
        new.decide(HOST, Verdict::Lost);
        let mut old = new.clone();
        new.on_heard(HOST);
        new.merge(old.clone());
        old.merge(new.clone());
        assert_eq!([old.verdict(HOST), new.verdict(HOST)], [Verdict::GivenUp; 2]);
    }
}
