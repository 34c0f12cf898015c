//! One player's commands, second by second.
//!
//! Only the report knows whom a fault hit, so the shard's totals cannot give the latency of the others.
//! Keeping every command would make the tallies of a thousand shards too large. A player therefore
//! counts its prompt commands, and keeps only the slow ones.

use crate::clock::RunMs;
use crate::histogram::Histogram;
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// A command that waited up to one period and this much is prompt. The unit is a tenth of a millisecond,
/// as for every wait here.
const PROMPT_OVER_PERIOD: u32 = 150;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CommandWaits {
    /// The second of the first count in `prompt`.
    first_second: u32,
    /// How many prompt commands were intended to be sent in each second.
    prompt: Vec<u8>,
    /// The second and the wait of each other command.
    slow: Vec<(u32, u32)>,
}

impl CommandWaits {
    pub fn record(&mut self, at_ms: RunMs, wait: u32, period: u32) {
        let second = at_ms / 1000;
        if self.prompt.is_empty() {
            self.first_second = second;
        }
        if wait <= period + PROMPT_OVER_PERIOD
            && let Some(index) = second.checked_sub(self.first_second).map(|it| it as usize)
        {
            self.prompt.resize(self.prompt.len().max(index + 1), 0);
            if let Some(count) = self.prompt[index].checked_add(1) {
                return self.prompt[index] = count;
            }
        }
        self.slow.push((second, wait));
    }

    pub fn forget_before(&mut self, from_ms: RunMs) {
        let from = from_ms / 1000;
        let gone = from.saturating_sub(self.first_second) as usize;
        self.prompt.iter_mut().take(gone).for_each(|count| *count = 0);
        self.slow.retain(|&(second, _)| second >= from);
    }

    pub fn forget(&mut self, is_forgotten: impl Fn(u32) -> bool) {
        let counts = (self.first_second..).zip(&mut self.prompt);
        counts.filter(|(second, _)| is_forgotten(*second)).for_each(|(_, count)| *count = 0);
        self.slow.retain(|&(second, _)| !is_forgotten(second));
    }

    /// Returns each second, wait and number of commands. A prompt command has the longest wait that it can have had.
    pub fn iter(&self, period: u32) -> impl Iterator<Item = (u32, u32, u8)> {
        let counts = (self.first_second..).zip(&self.prompt).filter(|(_, count)| **count > 0);
        let prompt =
            counts.map(move |(second, &count)| (second, period + PROMPT_OVER_PERIOD, count));
        prompt.chain(self.slow.iter().map(|&(second, wait)| (second, wait, 1)))
    }
}

/// The commands of a set of players, in each second of a span.
pub struct CommandSeconds {
    first_second: u32,
    waits: Vec<Histogram>,
}

impl CommandSeconds {
    pub fn new(seconds: Range<u32>) -> CommandSeconds {
        CommandSeconds {
            first_second: seconds.start,
            waits: vec![Histogram::default(); seconds.len()],
        }
    }

    pub fn add(&mut self, player: &CommandWaits, period: u32) {
        if self.waits.is_empty() {
            return;
        }
        for (second, wait, count) in player.iter(period) {
            let index = second.checked_sub(self.first_second);
            if let Some(waits) = index.and_then(|it| self.waits.get_mut(it as usize)) {
                waits.record_many(wait, count.into());
            }
        }
    }

    /// Returns the 99th percentile of all the seconds together, in milliseconds.
    pub fn p99_ms(&self) -> Option<f64> {
        let mut all = Histogram::default();
        self.waits.iter().for_each(|waits| all.add(waits));
        all.quantile_ms(0.99)
    }

    /// Returns each second that had a command, with its 99th percentile in milliseconds.
    pub fn p99s_ms(&self) -> Vec<(u32, f64)> {
        let seconds = (self.first_second..).zip(&self.waits);
        seconds.filter_map(|(second, waits)| Some((second, waits.quantile_ms(0.99)?))).collect()
    }
}
