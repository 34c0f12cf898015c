//! The numbers by which a host and its driver name things.

use ironfield_protocol::GroupId;

/// The driver's name for one upstream connection from an edge. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId(pub u64);

/// A batch's position in the write-ahead log. It starts from 1 again at every start.
pub type BatchNumber = u64;

/// A segment's position among those of its group. Every replica writes the same segments under the
/// same numbers.
pub type SegmentNumber = u64;

/// The name of a segment: a file with about half a minute of turns of every room of one group.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct SegmentId {
    pub group: GroupId,
    pub number: SegmentNumber,
}
