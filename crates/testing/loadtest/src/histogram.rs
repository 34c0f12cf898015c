//! A histogram that stores only the buckets in use, and can be summed across shards.
//!
//! Every thread keeps one for each population and each second of a run, and most have only a few
//! buckets. HdrHistogram would allocate its whole range of buckets for each, so it is not used.

use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// How many leading bits of a value are kept. Values are rounded up, by less than 1 part in 256, so
/// a reported latency is never better than the true one.
const SIGNIFICANT_BITS: u32 = 9;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram(BTreeMap<u32, u64>);

/// Converts a wait to tenths of a millisecond, the unit in which waits are recorded.
pub fn tenths_of_ms(wait: Duration) -> u32 {
    u32::try_from(wait.as_micros().div_ceil(100)).unwrap_or(u32::MAX)
}

impl Histogram {
    pub fn record(&mut self, value: u32) {
        self.record_many(value, 1);
    }

    pub fn record_many(&mut self, value: u32, count: u64) {
        let step = 1 << (u32::BITS - value.leading_zeros()).saturating_sub(SIGNIFICANT_BITS);
        *self.0.entry(value.checked_next_multiple_of(step).unwrap_or(value)).or_default() += count;
    }

    pub fn add(&mut self, other: &Histogram) {
        other.0.iter().for_each(|(&value, &count)| *self.0.entry(value).or_default() += count);
    }

    /// Takes out samples that were recorded in both.
    pub fn subtract(&mut self, part: &Histogram) {
        self.0.retain(|value, count| {
            *count = count.saturating_sub(part.0.get(value).copied().unwrap_or(0));
            *count > 0
        });
    }

    pub fn count(&self) -> u64 {
        self.0.values().sum()
    }

    pub fn count_below(&self, value: u32) -> u64 {
        self.0.range(..value).map(|(_, count)| count).sum()
    }

    /// Returns the least value that at least `share` of the samples do not exceed.
    pub fn quantile(&self, share: f64) -> Option<f64> {
        let (wanted, mut seen) = ((self.count() as f64 * share).ceil() as u64, 0);
        let reached = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen >= wanted
        });
        reached.map(|(&value, _)| value.into())
    }

    /// Returns a quantile in milliseconds. The samples must be in tenths of a millisecond.
    pub fn quantile_ms(&self, share: f64) -> Option<f64> {
        self.quantile(share).map(|tenths| tenths / 10.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quantile_is_never_below_the_truth() {
        let (mut odd, mut even) = (Histogram::default(), Histogram::default());
        assert_eq!(odd.quantile(0.5), None);
        (1..=10_000).for_each(|n| if n % 2 == 1 { odd.record(n) } else { even.record(n) });
        odd.add(&even);
        for (share, truth) in [(0.01, 100.0), (0.99, 9900.0), (1.0, 10_000.0)] {
            assert!((truth..truth * 1.004).contains(&odd.quantile(share).unwrap()));
        }
    }
}
