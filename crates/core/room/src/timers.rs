//! The saved starts of a match's absences, by a clock that every leader shares.
//!
//! That clock is the match's turns, and its saved time in a lobby or a pause. So it stands still while no leader can save.

use ironfield_protocol::{MatchSpec, Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timers {
    /// All the time that has gone by without turns.
    pub idled_ms: u64,
    /// When each seat that has no connection was last heard.
    pub away_since_ms: BTreeMap<Seat, u64>,
    /// No earlier absence counts towards abandoning the match.
    pub deserted_from_ms: Option<u64>,
}

impl Timers {
    pub fn clock(&self, spec: &MatchSpec, turns: TurnNumber) -> Duration {
        spec.period() * turns + Duration::from_millis(self.idled_ms)
    }
}
