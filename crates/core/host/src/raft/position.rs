//! Places in a log, and the eras into which terms are divided.

use serde::{Deserialize, Serialize};

/// The highest term or index that is accepted. No real one comes near it, and the `raft` crate adds
/// to them without checking for overflow.
pub const NUMBER_MAX: u64 = u64::MAX / 2;

/// The number of terms in an *era*. A group jumps to a new era when an operator accepts a loss,
/// after which it may write other turns than those on the lost disk. Should that disk come back,
/// its log must count as older than any since.
pub const TERMS_PER_ERA: u64 = 1 << 20;

pub const ERAS_PER_SECOND: u64 = 1 << 10;

/// The era that a term belongs to.
pub fn era(term: u64) -> u64 {
    term / TERMS_PER_ERA
}

/// The time of the order that began this era, by the wall clock. It is too late if an earlier era's was.
pub fn date_of_era(era: u64) -> u64 {
    era / ERAS_PER_SECOND
}

/// The first term of an era that is later than that of `term`, for a loss that was accepted at this
/// time of the wall clock.
///
/// Two sets of hosts may each take the other for lost, and share nothing by which to count. So the
/// date makes the later order's era the higher, and chance keeps apart those of one date.
pub fn new_era(term: u64, ordered_at_unix_s: u64, chance: u8) -> u64 {
    // Even the latest date leaves half of the eras unused.
    let date = ordered_at_unix_s.min(era(NUMBER_MAX) / ERAS_PER_SECOND / 2);
    (era(term).max(date * ERAS_PER_SECOND) + 1 + u64::from(chance)) * TERMS_PER_ERA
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
}
