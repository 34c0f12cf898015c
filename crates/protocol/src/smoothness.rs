//! What smooth play is. The SDK, the servers and the load tester all count by these rules.
//!
//! A *stall* is a wait for a turn that a player notices. A *player-minute* is *rough* if a stall touches
//! it, and otherwise *smooth*. A minute that has begun counts as a whole one.

use crate::TurnNumber;
use crate::client::Stall;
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

/// The newest turn that was due when this stall ended. Trouble with a later one had no part in it.
pub fn last_turn_of(stall: Stall, period: Duration) -> TurnNumber {
    let turns = Duration::from_millis(stall.wait_ms.into()).div_duration_f64(period);
    stall.turn.saturating_add(turns as TurnNumber)
}

/// The latest run of turns with which an edge had trouble.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spell {
    first: TurnNumber,
    /// One past the last, so it is 0 if there has been no trouble.
    end: TurnNumber,
}

impl Spell {
    /// Trouble after more sound turns than this begins a new spell.
    const GAP_MAX: TurnNumber = 32;

    /// Notes trouble with this turn, and returns whether that is news.
    pub fn note(&mut self, turn: TurnNumber) -> bool {
        let is_new = self.end == 0 || turn > self.end.saturating_add(Spell::GAP_MAX);
        self.first = if is_new { turn } else { self.first.min(turn) };
        let end = turn.saturating_add(1);
        std::mem::replace(&mut self.end, end) != end
    }

    /// Whether it overlaps the turns from `from` to `until`, both included.
    pub fn touches(&self, from: TurnNumber, until: TurnNumber) -> bool {
        from < self.end && self.first <= until
    }
}
