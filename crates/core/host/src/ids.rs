//! The numbers by which a host and its driver name things.

use ironfield_protocol::GroupId;
use serde::{Deserialize, Serialize};

/// The driver's name for one upstream connection from an edge. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId(pub u64);

/// A batch's position in the write-ahead log. It starts from 1 again at every start.
pub type BatchNumber = u64;

/// A segment's place among those of its group. Every replica writes the same segments under the same
/// numbers.
///
/// After a loss, a group may go on from a deposed leader's log, and come to a count that the lost history
/// had used too. But a term has only one log, so no file of that history can pass for one of this.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SegmentNumber {
    /// The term of the `Compact` entry that closed the segment.
    pub term: u64,
    /// How many such entries came before that one.
    pub count: u64,
}

impl SegmentNumber {
    pub const MIN: SegmentNumber = SegmentNumber { term: 0, count: 0 };
    pub const MAX: SegmentNumber = SegmentNumber { term: u64::MAX, count: u64::MAX };
}

/// The name of a segment: a file with about half a minute of turns of every room of one group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub group: GroupId,
    pub number: SegmentNumber,
}
