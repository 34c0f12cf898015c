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
    /// When a loss was last accepted, by the wall clock. It dates the eras that follow.
    last_loss_unix_s: u64,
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
    }

    pub fn version(&self, host: NodeId) -> u64 {
        self.hosts.get(&host).map_or(0, |&(version, _)| version)
    }

    pub fn versions(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.hosts.iter().map(|(&host, &(version, _))| (host, version))
    }

    pub fn date_loss(&mut self, unix_s: u64) {
        self.last_loss_unix_s = self.last_loss_unix_s.max(unix_s);
    }

    pub fn last_loss_unix_s(&self) -> u64 {
        self.last_loss_unix_s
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
        self.date_loss(other.last_loss_unix_s);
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
