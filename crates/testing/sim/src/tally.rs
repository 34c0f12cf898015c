//! Counts of what a run exercised. A check that was never put to the test proves nothing, so tests
//! look at these counts as well as at violations.

use std::collections::BTreeMap;
use std::fmt;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    counts: BTreeMap<&'static str, u64>,
    peaks: BTreeMap<&'static str, u64>,
}

impl Tally {
    pub fn add(&mut self, what: &'static str, count: u64) {
        *self.counts.entry(what).or_default() += count;
    }

    pub fn peak(&mut self, what: &'static str, value: u64) {
        let peak = self.peaks.entry(what).or_default();
        *peak = value.max(*peak);
    }

    pub fn get(&self, what: &str) -> u64 {
        self.counts.get(what).or(self.peaks.get(what)).copied().unwrap_or(0)
    }

    pub fn merge(&mut self, other: &Tally) {
        other.counts.iter().for_each(|(what, &count)| self.add(what, count));
        other.peaks.iter().for_each(|(what, &value)| self.peak(what, value));
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.counts
            .iter()
            .chain(&self.peaks)
            .try_for_each(|(what, n)| writeln!(f, "{n:>12} {what}"))
    }
}
