//! Converts between the core's id of a segment and the storage's.

use ironfield_core_host::{SegmentId, SegmentNumber};
use ironfield_server_storage::segment;

/// Converts the core's name for a segment into the storage crate's. The core does not depend on
/// that crate, so each has its own type.
pub(crate) fn on_disk(SegmentId { group, number }: SegmentId) -> segment::SegmentId {
    segment::SegmentId { group, term: number.term, count: number.count }
}

/// Converts the storage crate's name for a segment into the core's.
pub fn in_core(segment::SegmentId { group, term, count }: segment::SegmentId) -> SegmentId {
    SegmentId { group, number: SegmentNumber { term, count } }
}
