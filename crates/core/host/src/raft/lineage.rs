//! The eras and orders that a log has been through, which tell an earlier state of a group from a rival one.
//!
//! Two parts of a cell may each have the other accepted as lost, and go on. That their logs have parted shows
//! without any clock, and an operator must then choose between them. There is one exception, which the two
//! logs alone decide: see [`Lineage::gives_way_to`].

use crate::cell::decisions::Losses;
use crate::raft::position::{Position, date_of_era, era};
use ironfield_protocol::NodeId;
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
    /// The accepted losses that it has committed an entry for, whether or not they still stand.
    losses: Losses,
    /// The last entry that added to them.
    order: Position,
    /// When its checkpoint was proposed, by the leader's wall clock.
    checkpoint_unix_s: u64,
    /// When a leader last logged the time. After an order, each does that before any turn of a new second.
    led_unix_s: u64,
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
                self.is_misdated |= is_well_before(date_of_era(era), self.checkpoint_unix_s);
            }
            self.eras.push((era, self.last));
            self.eras.drain(..self.eras.len().saturating_sub(ERAS_KEPT));
        }
        if is_committed {
            self.committed = era;
        }
        self.last = at;
    }

    /// Notes that the last entry is committed, and holds these accepted losses. Each leader logs those that
    /// stand, and a repetition is no new order.
    pub fn note_order(&mut self, losses: &Losses) {
        for (&host, &unix_s) in losses {
            if self.losses.insert(host, unix_s) != Some(unix_s) {
                self.order = self.last;
            }
        }
    }

    /// Notes that a leader proposed the last entry at this time.
    pub fn note_leader(&mut self, unix_s: u64) {
        self.led_unix_s = self.led_unix_s.max(unix_s);
    }

    /// The date of the last order that this log has followed.
    pub fn last_order(&self) -> u64 {
        self.losses.values().copied().fold(date_of_era(self.newest()), u64::max)
    }

    /// The lineage of a checkpoint that was proposed at this time, and ends this log.
    pub fn checkpointed(self, unix_s: u64) -> Lineage {
        let latest = self.checkpoint_unix_s.max(self.last_order());
        let is_misdated = self.is_misdated || self.is_disputed || is_well_before(unix_s, latest);
        Lineage { checkpoint_unix_s: unix_s, is_misdated, is_disputed: false, ..self }
    }

    fn newest(&self) -> u64 {
        self.eras.last().map_or(0, |it| it.0)
    }

    /// Whether this log has gone on to a later era, without an entry in that one.
    pub fn has_bypassed(&self, era: u64) -> bool {
        let is_forgotten = self.eras.len() >= ERAS_KEPT && era < self.eras[0].0;
        (1..self.newest()).contains(&era) && self.eras.iter().all(|it| it.0 != era) && !is_forgotten
    }

    /// Whether an operator must choose between this log, on `host`, and the `higher` one. That is so if this
    /// went on after an order which the other never followed, unless it gives way.
    pub fn is_rival_of(&self, higher: &Lineage, host: NodeId, now_unix_s: u64) -> bool {
        (self.has_an_order_beyond(higher) || higher.has_bypassed(self.committed))
            && !self.gives_way_to(higher, host, now_unix_s)
    }

    /// Whether the `other` log holds an order that gave up this one's `host`, and all that this log has done.
    /// The order must be plainly later than any that this log has followed, no earlier than its
    /// checkpoint, and of a later second than its last turn. And the clocks must give no sign of being wrong.
    pub fn gives_way_to(&self, other: &Lineage, host: NodeId, now_unix_s: u64) -> bool {
        other.losses.get(&host).is_some_and(|&lost_at| {
            is_well_before(self.last_order(), lost_at)
                && self.checkpoint_unix_s <= lost_at
                && self.led_unix_s < lost_at
                && !is_well_before(now_unix_s, other.last_order())
                && [self, other].iter().all(|it| !it.is_disputed && !it.is_misdated)
        })
    }

    /// Whether it has committed an order that the `higher` log lacked when that left for a later era.
    pub fn has_an_order_beyond(&self, higher: &Lineage) -> bool {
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

    const LOWER: NodeId = NodeId(1);
    const SPARE: NodeId = NodeId(5);

    /// A log with a committed entry in the era of an order at each of these times.
    fn after(orders: impl IntoIterator<Item = u64>) -> Lineage {
        let mut lineage = Lineage::default();
        for unix_s in orders {
            lineage.extend(Position { term: new_era(0, unix_s, 0), index: 1 }, true);
        }
        lineage
    }

    /// The log has gone on to commit the loss of that host, which was accepted at this time.
    fn without(host: NodeId, unix_s: u64, mut lineage: Lineage) -> Lineage {
        lineage.extend(Position { index: lineage.last.index + 1, ..lineage.last }, true);
        lineage.note_order(&[(host, unix_s)].into());
        lineage
    }

    #[test]
    fn an_earlier_state_of_a_log_is_no_rival_whatever_the_clocks_say() {
        for higher in [after([100, 200]), after(100..200)] {
            assert!(!after([]).checkpointed(900).is_rival_of(&higher, LOWER, 0));
            assert!(!after([100]).checkpointed(900).is_rival_of(&higher, LOWER, 0));
        }
    }

    /// The higher log has heard of the lower's order, and has since begun an era with its date.
    #[test]
    fn a_log_does_not_replace_another_by_that_ones_own_order() {
        let mut higher = without(SPARE, 200, without(LOWER, 100, after([100])));
        higher.extend(Position { term: new_era(0, 200, 9), index: 1 }, true);
        for lower in [after([]), after([200])].map(|it| without(SPARE, 200, it)) {
            assert!(lower.is_rival_of(&higher, LOWER, 300));
            assert!(!higher.gives_way_to(&lower, SPARE, 300));
            assert!(!lower.is_rival_of(&without(LOWER, 210, after([100, 210])), LOWER, 300));
        }
    }

    #[test]
    fn a_log_that_has_an_order_without_knowing_it_committed_is_no_rival_of_its_past() {
        let (past, mut higher) = (without(SPARE, 200, after([])), after([]));
        higher.extend(past.last, false);
        higher.extend(Position { term: new_era(0, 100, 0), index: 1 }, false);
        assert!(!past.is_rival_of(&higher, LOWER, 300) && !past.has_an_order_beyond(&higher));
    }

    #[test]
    fn an_order_that_both_logs_have_does_not_part_them_by_being_logged_again() {
        let mut higher = without(SPARE, 100, after([]));
        let lower = without(SPARE, 100, higher.clone());
        higher.extend(Position { term: new_era(0, 200, 0), index: 2 }, true);
        assert!(!lower.is_rival_of(&higher, LOWER, 0));
    }

    #[test]
    fn a_sign_of_a_wrong_clock_outlasts_later_orders_and_checkpoints() {
        let disputed = Lineage { is_disputed: true, ..after([]) };
        let higher = without(LOWER, 200, after([200]));
        for earlier in [after([]).checkpointed(90), disputed] {
            let mut log = earlier.checkpointed(50);
            log.extend(Position { term: new_era(0, 100, 0), index: 1 }, true);
            assert!(log.checkpointed(110).is_rival_of(&higher, LOWER, 200));
        }
    }

    #[test]
    fn a_log_that_was_bypassed_is_a_rival_unless_it_was_idle_since_a_date_that_has_come() {
        let higher = without(LOWER, 200, after([100, 200]));
        assert!(!after([100, 150]).checkpointed(200).is_rival_of(&higher, LOWER, 200));
        assert!(after([100, 150]).checkpointed(200).is_rival_of(&higher, SPARE, 200));
        assert!(after([100, 150]).checkpointed(201).is_rival_of(&higher, LOWER, 300));
        assert!(after([100, 150]).checkpointed(160).is_rival_of(&higher, LOWER, 170));
    }
}
