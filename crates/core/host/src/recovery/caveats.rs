//! What a group's replicas remember of the recoveries that no majority could vouch for.
//!
//! Each replica saves its own copy. Answers to surveys and the votes of elections carry it, and copies
//! merge in any order. Every election has a voter that knows, so every later leader knows.

use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caveats {
    /// A leader must log a `Hold` first, unless the log has one of this term or a later one. It is 0 if
    /// the group never had to hold.
    pub hold_from: u64,
    /// The lost hosts that the group has recovered without, each with the `hold_from` of the last such
    /// recovery. A replica's entry for its own host says that it has rejoined since.
    pub passed_over: BTreeMap<NodeId, u64>,
}

impl Caveats {
    pub fn merge(&mut self, other: &Caveats) {
        self.hold_from = self.hold_from.max(other.hold_from);
        for (&host, &term) in &other.passed_over {
            self.passed_over.insert(host, term.max(self.passed_over_in(host)));
        }
    }

    /// What the replica on `host` may take from these while it keeps its own log.
    pub fn except_of(mut self, host: NodeId) -> Caveats {
        self.passed_over.remove(&host);
        self
    }

    /// The term in which the group last recovered without that host, or 0.
    pub fn passed_over_in(&self, host: NodeId) -> u64 {
        self.passed_over.get(&host).copied().unwrap_or(0)
    }
}
