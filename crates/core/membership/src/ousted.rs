//! The reasons for which a process loses its place in the cluster.

use ironfield_protocol::{CellId, Mismatch, NodeId};

/// Why this process has no place in the cluster, and must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Ousted {
    #[error("another process, at {place}, is running as node {id}; an id may have only one")]
    IdTaken { id: NodeId, place: String },
    #[error("this process did not answer, and one at {place} has replaced it as node {id}")]
    Replaced { id: NodeId, place: String },
    #[error(
        "the hosts that this node was told to join are in {0}; start it with its own data \
         directory, or with an empty one"
    )]
    OtherCell(Mismatch),
    #[error(
        "node {0} is a host, whose disk may have data that no other has; give this gateway an id \
         of its own, or first run `ironfield admin remove {0}`"
    )]
    IdOfAHost(NodeId),
    #[error("{0}")]
    NumberTaken(String),
    #[error("cell {0} has been retired, and its number cannot be used again")]
    Retired(CellId),
    #[error(
        "host {0} has been removed from its cell, and its data directory is of no more use; to \
         join again, start it on an empty one"
    )]
    Removed(NodeId),
}
