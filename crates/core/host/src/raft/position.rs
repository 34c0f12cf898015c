//! Places in a log, and the eras into which terms are divided.

use crate::ids::SegmentNumber;
use serde::{Deserialize, Serialize};

/// The highest term or index that is accepted. No real one comes near it, and the `raft` crate adds
/// to them without checking for overflow.
pub const NUMBER_MAX: u64 = u64::MAX / 2;

/// The number of terms in an *era*. A group jumps to a new era when an operator accepts a loss,
/// after which it may write other turns than those on the lost disk. Should that disk come back,
/// its log must count as older than any since, and none of its segments may pass for a new one.
pub const TERMS_PER_ERA: u64 = 1 << 20;

/// The era that a term belongs to.
pub fn era(term: u64) -> u64 {
    term / TERMS_PER_ERA
}

/// The term and index of an entry. Comparing the last positions of two logs tells which is more up
/// to date, in Raft's sense.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub term: u64,
    pub index: u64,
}

impl Position {
    /// Where every group's log begins.
    pub const FOUNDING: Position = Position { term: 1, index: 1 };

    /// The lowest segment number in this position's era. An era has numbers for 15 years of
    /// segments.
    pub fn first_segment_of_era(self) -> SegmentNumber {
        u8::try_from(era(self.term)).map_or(0, |era| SegmentNumber::from(era) << 24)
    }
}
