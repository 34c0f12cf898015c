//! The eras that a log has been through, which tell an earlier state of a group from a rival one.
//!
//! Two parts of a cell may each have the other accepted as lost, and go on. The later order is meant to
//! prevail, and only wall clocks can say which that was. So the higher era replaces a rival by itself
//! only if the clocks give no sign of being wrong. Otherwise an operator must choose.

use crate::raft::position::{Position, date_of_era, era};
use serde::{Deserialize, Serialize};

/// How many eras are remembered. A log from before all of them is taken for an earlier state.
const ERAS_KEPT: usize = 64;

/// How far apart sound clocks may be.
const CLOCKS_AGREE_WITHIN_S: u64 = 5;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The eras after the first in which the log has entries, in order, each with the position that it follows.
    eras: Vec<(u64, Position)>,
    last: Position,
    /// The latest era in which it is known to have a committed entry.
    committed: u64,
    /// The date of the latest accepted loss that it has committed an entry for.
    ordered_at: u64,
    /// The last such entry.
    order: Position,
    /// The era of its checkpoint, and when that was proposed by the leader's wall clock.
    checkpoint: (u64, u64),
    /// Set for good once its dates have gone backwards, or it has gone on after a dispute. Later dates
    /// may come from the same wrong clock, so they prove nothing.
    is_misdated: bool,
    /// Set once it has stood still for a rival, so that the stop does not end when a wrong date comes.
    pub is_disputed: bool,
}

impl Lineage {
    /// Adds the log's next entry.
    pub fn extend(&mut self, at: Position, is_committed: bool) {
        let era = era(at.term);
        if era > self.newest() {
            // An era with the date of the last order follows from that order, however late it begins.
            if date_of_era(era) > self.last_order() + 1 {
                self.is_misdated |= is_well_before(date_of_era(era), self.checkpoint.1);
            }
            self.eras.push((era, self.last));
            self.eras.drain(..self.eras.len().saturating_sub(ERAS_KEPT));
        }
        if is_committed {
            self.committed = era;
        }
        self.last = at;
    }

    /// Notes that the last entry is committed, and holds an accepted loss of this date.
    pub fn note_order(&mut self, unix_s: u64) {
        (self.order, self.ordered_at) = (self.last, self.ordered_at.max(unix_s));
    }

    /// The date of the last order that this log has followed.
    pub fn last_order(&self) -> u64 {
        self.ordered_at.max(date_of_era(self.newest()))
    }

    /// The lineage of a checkpoint that was proposed at this time, and ends this log.
    pub fn checkpointed(self, unix_s: u64) -> Lineage {
        let latest = self.checkpoint.1.max(self.last_order());
        let is_misdated = self.is_misdated || self.is_disputed || is_well_before(unix_s, latest);
        Lineage { checkpoint: (self.newest(), unix_s), is_misdated, is_disputed: false, ..self }
    }

    fn newest(&self) -> u64 {
        self.eras.last().map_or(0, |it| it.0)
    }

    /// Whether this log has gone on to a later era, without an entry in that one.
    pub fn has_bypassed(&self, era: u64) -> bool {
        let is_forgotten = self.eras.len() >= ERAS_KEPT && era < self.eras[0].0;
        (1..self.newest()).contains(&era) && self.eras.iter().all(|it| it.0 != era) && !is_forgotten
    }

    /// Whether this log went on after an order of its own, which may have come later than that of the
    /// `higher` log. That is so if the other's date has yet to come, if this log was in use after it, or if
    /// the dates of either cannot be right. It is also so if the other has only taken up this one's last order.
    /// And the other's order may be about any host, so it counts only if this log's host was accepted as lost, at
    /// `lost_unix_s`, after this log's last order.
    pub fn is_rival_of(&self, higher: &Lineage, now_unix_s: u64, lost_unix_s: u64) -> bool {
        let (ordered_at, (era, in_use_at)) = (date_of_era(higher.newest()), self.checkpoint);
        let is_doubtful = |own_order: u64, theirs: u64| {
            [self, higher].iter().any(|it| it.is_disputed || it.is_misdated)
                || is_well_before(now_unix_s, theirs)
                || own_order.saturating_add(1) >= theirs
                || lost_unix_s <= self.last_order()
        };
        self.has_an_order_beyond(higher) && is_doubtful(self.ordered_at, higher.last_order())
            || higher.has_bypassed(self.committed)
                && (is_doubtful(date_of_era(self.committed), ordered_at)
                    || higher.has_bypassed(era) && in_use_at > ordered_at)
    }

    /// Whether this log replaces that of a higher era, because its order came later and the clocks give no
    /// sign of being wrong.
    pub fn prevails_over(&self, higher: &Lineage, now_unix_s: u64) -> bool {
        self.has_an_order_beyond(higher)
            && is_well_before(higher.last_order(), self.ordered_at)
            && [self, higher].iter().all(|it| !it.is_disputed && !it.is_misdated)
            && !is_well_before(now_unix_s, self.ordered_at)
            && higher.checkpoint.1 <= self.ordered_at
    }

    /// Whether it has committed an order that the `higher` log lacked when that left for a later era.
    fn has_an_order_beyond(&self, higher: &Lineage) -> bool {
        let mut later = higher.eras.iter().filter(|it| it.0 > self.newest());
        later.next().is_some_and(|&(_, left_at)| left_at < self.order)
    }
}

fn is_well_before(one_unix_s: u64, other_unix_s: u64) -> bool {
    one_unix_s.saturating_add(CLOCKS_AGREE_WITHIN_S) < other_unix_s
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::raft::position::new_era;

    /// The lower log's host was accepted as lost after every order.
    const LOST_SINCE: u64 = u64::MAX;

    /// A log with a committed entry in the era of an order at each of these times.
    fn after(orders: impl IntoIterator<Item = u64>) -> Lineage {
        let mut lineage = Lineage::default();
        for unix_s in orders {
            lineage.extend(Position { term: new_era(0, unix_s, 0), index: 1 }, true);
        }
        lineage
    }

    #[test]
    fn an_earlier_state_of_a_log_is_no_rival_whatever_the_clocks_say() {
        for higher in [after([100, 200]), after(100..200)] {
            assert!(!after([]).checkpointed(900).is_rival_of(&higher, 0, LOST_SINCE));
            assert!(!after([100]).checkpointed(900).is_rival_of(&higher, 0, LOST_SINCE));
        }
    }

    /// The higher log has heard of the lower's order, and has since begun an era with its date.
    #[test]
    fn a_log_does_not_replace_another_by_that_ones_own_order() {
        let mut logged = after([]);
        logged.extend(Position { term: 2, index: 9 }, true);
        logged.note_order(200);
        let mut higher = after([100]);
        higher.note_order(200);
        higher.extend(Position { term: new_era(0, 200, 9), index: 1 }, true);
        for lower in [logged, after([200])] {
            assert!(
                lower.is_rival_of(&higher, 300, LOST_SINCE) && !lower.prevails_over(&higher, 300)
            );
            assert!(!lower.is_rival_of(&after([100, 210]), 300, LOST_SINCE));
        }
    }

    #[test]
    fn a_log_that_has_an_order_without_knowing_it_committed_is_no_rival_of_its_past() {
        let (mut past, mut higher) = (after([]), after([]));
        past.extend(Position { term: 2, index: 9 }, true);
        past.note_order(200);
        higher.extend(Position { term: 2, index: 9 }, false);
        higher.extend(Position { term: new_era(0, 100, 0), index: 1 }, false);
        assert!(!past.is_rival_of(&higher, 300, LOST_SINCE) && !past.prevails_over(&higher, 300));
    }

    #[test]
    fn a_sign_of_a_wrong_clock_outlasts_later_orders_and_checkpoints() {
        let disputed = Lineage { is_disputed: true, ..after([]) };
        for earlier in [after([]).checkpointed(90), disputed] {
            let mut log = earlier.checkpointed(50);
            log.extend(Position { term: new_era(0, 100, 0), index: 1 }, true);
            assert!(log.checkpointed(110).is_rival_of(&after([200]), 200, LOST_SINCE));
        }
    }

    #[test]
    fn a_log_that_was_bypassed_is_a_rival_unless_it_was_idle_since_a_date_that_has_come() {
        let higher = after([100, 200]);
        assert!(!after([100, 150]).checkpointed(200).is_rival_of(&higher, 200, LOST_SINCE));
        assert!(after([100, 150]).checkpointed(201).is_rival_of(&higher, 300, LOST_SINCE));
        assert!(after([100, 150]).checkpointed(160).is_rival_of(&higher, 170, LOST_SINCE));
    }
}
