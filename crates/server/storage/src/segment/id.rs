//! A segment's id, which is also the name of its file.

use ironfield_protocol::GroupId;
use serde::{Deserialize, Serialize};
use std::fmt;

/// The name of a segment: its group, the term in which it was closed, and how many came before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SegmentId {
    pub group: GroupId,
    pub term: u64,
    pub count: u64,
}

/// The term of a group's first leader. File names count from it, so that a group's first segment is number 0.
const FIRST_TERM: u64 = 2;

impl SegmentId {
    /// The segment whose file has this name.
    pub fn of_file(name: &str) -> Option<SegmentId> {
        let (group, number) = name.strip_suffix(".seg")?.split_once('-')?;
        let number: u128 = number.parse().ok()?;
        let (term, count) = (((number >> 64) as u64).wrapping_add(FIRST_TERM), number as u64);
        Some(SegmentId { group: group.parse().ok()?, term, count })
    }
}

/// The stem of the file's name: the group, and one number that has both the term and the count.
impl fmt::Display for SegmentId {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let term = u128::from(self.term.wrapping_sub(FIRST_TERM));
        write!(f, "{}-{}", self.group, term << 64 | u128::from(self.count))
    }
}
