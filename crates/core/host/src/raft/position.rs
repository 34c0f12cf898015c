//! Places in a log.

use serde::{Deserialize, Serialize};

/// The highest term or index that is accepted. No real one comes near it, and the `raft` crate adds
/// to them without checking for overflow.
pub const NUMBER_MAX: u64 = u64::MAX / 2;

/// The term and index of an entry. Comparing the last positions of two logs tells which is more up
/// to date, in Raft's sense.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where every group's log begins.
    pub const BOOTSTRAP: Position = Position { term: 1, index: 1 };
}
