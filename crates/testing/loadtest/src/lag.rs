//! How late the bots themselves were.
//!
//! A bot cannot tell a turn that came late from one that it read late. These figures bound the
//! second, so that a slow load tester is never taken for a slow server.

use crate::clock::RunMs;
use crate::histogram::{Histogram, tenths_of_ms};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// Every wait here is in tenths of a millisecond.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lag {
    /// How long a packet for a playing bot can have gone unread. Each wait is weighted by its
    /// length, which is how likely a packet is to arrive in it.
    pub playing: Histogram,
    /// The longest such wait that ended in each second.
    playing_max: Vec<u32>,
    /// The longest that a bot which was reconnecting waited for its thread.
    pub reconnecting_max: u32,
    /// The same for a bot which was replaying old turns.
    pub replaying_max: u32,
}

impl Lag {
    pub fn record_playing(&mut self, ended_ms: RunMs, wait: Duration) {
        let wait = tenths_of_ms(wait);
        self.playing.record_many(wait, wait.into());
        self.raise(ended_ms as usize / 1000, wait);
    }

    /// Returns the longest wait of a playing bot in these seconds.
    pub fn playing_max(&self, seconds: Range<usize>) -> Option<u32> {
        self.playing_max.iter().take(seconds.end).skip(seconds.start).max().copied()
    }

    pub fn add(&mut self, other: &Lag) {
        self.playing.add(&other.playing);
        other.playing_max.iter().enumerate().for_each(|(second, &wait)| self.raise(second, wait));
        self.reconnecting_max = self.reconnecting_max.max(other.reconnecting_max);
        self.replaying_max = self.replaying_max.max(other.replaying_max);
    }

    fn raise(&mut self, second: usize, wait: u32) {
        self.playing_max.resize(self.playing_max.len().max(second + 1), 0);
        self.playing_max[second] = self.playing_max[second].max(wait);
    }
}
