//! What a member tells the others about its present state.

use ironfield_protocol::NodeInfo;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// What a node says about itself in each gossip message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it takes clients: it answers, it reaches its cell's hosts, and it is not draining.
    pub serving: bool,
    /// Clients are shared out between a cell's edges in proportion to this.
    pub edge_threads: usize,
    /// Whether its cell's hosts find it slow, and do without it.
    #[serde(default, with = "OptionalSince::<4>")]
    pub shunned: bool,
}

impl Status {
    /// Whether the cell counts on it for clients and matches.
    pub fn is_fit(self) -> bool {
        self.serving && !self.shunned
    }
}

/// A host or a gateway, with its latest status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub info: NodeInfo,
    pub status: Status,
}

/// The keys that a node has loaded, in a form that gives none of them away.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysSummary {
    /// For each kind of key, a digest of those that are accepted and of which one is in use.
    pub digests: BTreeMap<String, String>,
    /// Why the directory, which has changed since, cannot be read.
    pub failure: Option<String>,
}
