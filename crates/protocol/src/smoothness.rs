//! What smooth play is. The SDK, the servers and the load tester all count by these rules.
//!
//! A *stall* is a wait for a turn that a player notices. A *player-minute* is *rough* if a stall touches
//! it, and otherwise *smooth*. A minute that has begun counts as a whole one.

use std::ops::RangeInclusive;
use std::time::Duration;

/// A wait for a turn is a stall if it exceeds the match's period by more than this.
pub const STALL_OVER_PERIOD: Duration = Duration::from_millis(150);

/// Whether this wait between two turns is a stall. It always is if the player lost its connection meanwhile.
#[inline]
pub fn is_stall(wait: Duration, period: Duration, was_interrupted: bool) -> bool {
    was_interrupted || wait > period + STALL_OVER_PERIOD
}

/// The minutes that these milliseconds touch. Both count from the start of play.
pub fn minutes_of(from_ms: u64, through_ms: u64) -> RangeInclusive<u64> {
    from_ms / 60_000..=through_ms / 60_000
}

/// The share of these player-minutes that were smooth, if there were any.
pub fn smooth_share(minutes: u64, rough: u64) -> Option<f64> {
    (minutes > 0).then(|| 1.0 - rough.min(minutes) as f64 / minutes as f64)
}
