//! Telling a host from its earlier selves, and from a second process with its id.

use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A series of runs of one host, none of which has forgotten anything that the others saved.
///
/// A start that cannot prove this begins a new incarnation. Later incarnations compare as greater,
/// and a host that knows of one ignores the earlier ones, so an incarnation is a fencing token.
/// The default comes before every real one.
#[derive(
    Hash, Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize,
)]
pub struct Incarnation {
    number: u64,
    /// Two copies of a disk choose the same number, and this tells them apart.
    random: u64,
}

impl Incarnation {
    /// A new incarnation that is later than this one.
    pub fn successor(self, random: u64) -> Incarnation {
        Incarnation { number: self.number.saturating_add(1), random }
    }
}

/// The latest known incarnation of each host.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnations(BTreeMap<NodeId, Incarnation>);

impl Incarnations {
    pub fn has(&self, host: NodeId) -> bool {
        self.0.contains_key(&host)
    }

    pub fn of(&self, host: NodeId) -> Incarnation {
        self.0.get(&host).copied().unwrap_or_default()
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        self.0.iter().map(|(&host, &incarnation)| (host, incarnation))
    }

    /// Takes note of these incarnations, and keeps the later one for each host.
    pub fn merge(&mut self, others: impl IntoIterator<Item = (NodeId, Incarnation)>) {
        for (host, incarnation) in others {
            let latest = self.0.entry(host).or_default();
            *latest = incarnation.max(*latest);
        }
    }
}
