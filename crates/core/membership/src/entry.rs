//! A node's description of itself. It heads every connection and call that the node makes, and it
//! is what gossip and etcd spread.

use ironfield_protocol::{ClusterId, FoundingId, Identity, NodeInfo};
use serde::{Deserialize, Serialize};

/// The version of a process that has just started. Every process that its cell has accepted has a
/// higher one, so a newcomer never displaces another by merely appearing.
pub const NEWCOMER: u64 = 1;

/// Names one process, from its start to its end. It is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u64);

/// What the nodes of a cell tell each other about one member.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub info: NodeInfo,
    pub cluster: ClusterId,
    pub founding: Option<FoundingId>,
    /// The process that holds the node's id.
    pub run: RunId,
    /// The process from which it took the id, because that one did not answer.
    pub replaces: Option<RunId>,
    /// Whether the id has been taken over from another address, so that `--peer` flags may be out of date.
    #[serde(default)]
    pub has_moved: bool,
    /// Whether this is a gateway with the id of a removed host. Its entry is then that host's tombstone too.
    #[serde(default)]
    pub was_host: bool,
    /// Whether the process follows etcd, so that its cluster may have other cells.
    #[serde(default)]
    pub has_registry: bool,
    /// It is 0 for a node that is known only from a `--peer` flag.
    pub version: u64,
    /// A removed node's entry is kept as a tombstone, so that an old list cannot bring it back.
    pub removed: bool,
}

impl Entry {
    pub fn identity(&self) -> Identity {
        let (cell, node) = (self.info.cell, Some(self.info.id));
        Identity { cluster: self.cluster, cell, founding: self.founding, node }
    }

    /// Whether the description came from the node itself, and not from a `--peer` flag.
    pub fn is_described(&self) -> bool {
        self.version > 0
    }

    /// Whether the process has been accepted by its cell.
    pub fn is_established(&self) -> bool {
        self.version > NEWCOMER
    }

    pub fn is_host(&self) -> bool {
        self.info.peer_address.is_some()
    }

    /// Whether a node with this id has been removed, and no host has taken the id since.
    pub fn is_tombstone(&self) -> bool {
        self.removed || self.was_host
    }

    /// Whether the cell's register may name this id as a host's.
    pub fn is_or_was_host(&self) -> bool {
        self.is_host() || self.was_host
    }

    /// The order of the entries for one id. It is total between processes, so all nodes come to
    /// agree on the holder of an id, in whatever order they hear of them.
    pub fn outranks(&self, other: &Entry) -> bool {
        let rank = |it: &Entry| (it.version, it.run, it.removed, it.founding);
        rank(self) > rank(other)
    }

    /// Where the process is, for a message to an operator.
    pub fn place(&self) -> &str {
        self.info.api.as_deref().unwrap_or("an unknown address")
    }
}
