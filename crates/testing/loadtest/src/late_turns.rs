//! One player's waits for a turn that were longer than usual, but too short to be stalls.
//!
//! A quick failover causes just such a wait. Each is kept with its time, so that the report can say
//! exactly how long each player waited, wherever in a second the fault fell.

use crate::clock::RunMs;
use serde::{Deserialize, Serialize};

/// A wait of up to one period and this much is on time, and is not kept for each player.
pub const ON_TIME_OVER_PERIOD_MS: u32 = 30;

/// When each wait began and how long it was, in milliseconds, oldest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LateTurns(Vec<(RunMs, u32)>);

impl LateTurns {
    /// Keeps a wait if it was late.
    pub fn record(&mut self, began_ms: RunMs, gap_ms: u32, period_ms: u32) {
        if gap_ms > period_ms + ON_TIME_OVER_PERIOD_MS {
            self.0.push((began_ms, gap_ms));
        }
    }

    pub fn forget_before(&mut self, from_ms: RunMs) {
        self.0.retain(|&(began_ms, _)| began_ms >= from_ms);
    }

    pub fn retain(&mut self, keeps: impl Fn(&(RunMs, u32)) -> bool) {
        self.0.retain(keeps);
    }

    pub fn iter(&self) -> impl Iterator<Item = (RunMs, u32)> {
        self.0.iter().copied()
    }
}
