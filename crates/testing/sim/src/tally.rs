//! Counts of what a run exercised. A check that was never put to the test proves nothing, so tests
//! look at these counts as well as at violations.

use std::collections::BTreeMap;
use std::fmt;

pub const CALLS_FOR_AN_OPERATOR: &str = "calls for an operator";
pub const CALLS_FOR_INIT: &str = "calls for init";
pub const GROUPS_STOPPED: &str = "groups that stopped for accept-damage";
pub const OVERDUE_ACCEPTED: &str = "overdue records accepted";
pub const HOLDS: &str = "holds";
pub const GROUPS_ROLLED_BACK: &str = "groups that went on from unnoticed backups";
pub const UNNOTICEABLE: &str = "runs that ended at backups that no player could notice";
pub const RESUMED: &str = "matches resumed under a new id";
pub const OLD_BUILDS_REFUSED: &str = "old builds refused";
pub const FORMATS_ADOPTED: &str = "adoptions of a newer format";
pub const FORMATS_ACTIVATED: &str = "formats activated";
pub const LOSS_REPORTED: &str = "runs that ended with a loss reported";
pub const LATE_IN_A_DRAIN: &str = "ms late at most, in a drain";
pub const LATE_WITH_NO_FAULT: &str = "ms late at most, with no fault";
pub const LATE_IN_A_FAILOVER: &str = "ms late at most, in a failover";
pub const LATE_IN_A_RETURN: &str = "ms late at most, in a failover and a return";

/// The keys that are recorded only when something unusual happens, and so are zero if they are missing.
const ZERO_UNLESS_RECORDED: [&str; 16] = [
    OVERDUE_ACCEPTED,
    GROUPS_STOPPED,
    HOLDS,
    GROUPS_ROLLED_BACK,
    UNNOTICEABLE,
    RESUMED,
    CALLS_FOR_INIT,
    CALLS_FOR_AN_OPERATOR,
    OLD_BUILDS_REFUSED,
    FORMATS_ADOPTED,
    FORMATS_ACTIVATED,
    LOSS_REPORTED,
    LATE_IN_A_DRAIN,
    LATE_WITH_NO_FAULT,
    LATE_IN_A_FAILOVER,
    LATE_IN_A_RETURN,
];

/// What the simulator has seen of the moves that even out the load.
#[derive(Default)]
pub struct Moves {
    /// Each machine's counts of moves, which begin again when it restarts.
    pub counts: BTreeMap<usize, [u64; 3]>,
    /// Each edge's count of its players' turns, from when the cell had to be even.
    pub turns: BTreeMap<usize, u64>,
}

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

    /// Panics if the key is unknown, so that renaming one cannot silence a test's upper bound.
    #[track_caller]
    pub fn get(&self, what: &str) -> u64 {
        match self.counts.get(what).or(self.peaks.get(what)) {
            Some(&value) => value,
            None if ZERO_UNLESS_RECORDED.contains(&what) => 0,
            None => panic!("nothing was recorded as \"{what}\":\n{self}"),
        }
    }

    /// The number of runs that were added up in this tally.
    pub fn runs(&self) -> u64 {
        self.counts.get("seeds").copied().unwrap_or(0)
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

#[cfg(test)]
mod tests {
    #[test]
    #[should_panic = "nothing was recorded"]
    fn an_unknown_key_is_not_zero() {
        super::Tally::default().get("electons");
    }
}
