//! Tells an outage from a bottleneck, in one direction.
//!
//! A bottleneck keeps passing some clients' packets. In an outage nobody's get through, so what is
//! lost then says nothing about capacity, and the runs of packets that span it are left out.
//!
//! Clients report only their newest packet, and some report much later than others. So most gaps
//! are merely not yet reported, and cease to be outages when the later reports fill them.

use crate::loss::Loss;
use ironfield_protocol::Time;
use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

/// A gap between packets that got through is an outage if it is this long, and this many times the
/// usual gap. Otherwise the pauses between one big match's turns would hide a bottleneck for ever.
const GAP_MIN: Duration = Duration::from_millis(50);
const TIMES_USUAL: f64 = 1.5;

/// The usual gap is the mean over about this much time, in which one gap counts as at most this long.
const USUAL_OVER: Duration = Duration::from_secs(4);
const GAP_COUNTED_MAX: Duration = Duration::from_secs(1);

/// This many outages are kept, so that a gap which is then filled does not displace a real one.
const OUTAGES_KEPT: usize = 8;

/// When one connection's packets, or anybody's, last got through.
#[derive(Default)]
pub struct LastPassed(Time);

#[derive(Default)]
pub struct Outages {
    anybody: LastPassed,
    /// The usual gap, in seconds.
    usual_gap: f64,
    /// The latest outages, oldest first.
    latest: VecDeque<Range<Time>>,
}

impl Outages {
    /// Notes a connection's next run of packets, and returns it unless it began before the end of
    /// the last outage.
    pub fn sift(&mut self, connection: &mut LastPassed, run: Loss) -> Option<Loss> {
        let began = connection.0;
        if run.packets > 0 {
            connection.0 = run.passed_at;
            self.note_passage(run.passed_at);
        }
        self.latest.back().is_none_or(|outage| began >= outage.end).then_some(run)
    }

    /// Notes that the server itself sends nothing until `end`, which is no outage.
    pub fn note_pause(&mut self, end: Time) {
        self.anybody.0 = self.anybody.0.max(end);
    }

    fn note_passage(&mut self, at: Time) {
        if at <= self.anybody.0 {
            return self.fill(at);
        }
        let gap = std::mem::replace(&mut self.anybody.0, at)..at;
        let counted = (gap.end - gap.start).min(GAP_COUNTED_MAX).as_secs_f64();
        if self.is_outage(&gap) {
            self.latest.drain(..self.latest.len().saturating_sub(OUTAGES_KEPT - 1));
            self.latest.push_back(gap);
        }
        self.usual_gap += (counted - self.usual_gap) * counted / USUAL_OVER.as_secs_f64();
    }

    /// Leaves only the longer side of an outage in which a packet turns out to have got through.
    fn fill(&mut self, at: Time) {
        let Some(index) = self.latest.iter().position(|gap| gap.contains(&at)) else { return };
        let Range { start, end } = self.latest[index];
        self.latest[index] = if at - start > end - at { start..at } else { at..end };
        if !self.is_outage(&self.latest[index]) {
            self.latest.remove(index);
        }
    }

    fn is_outage(&self, gap: &Range<Time>) -> bool {
        let length = gap.end - gap.start;
        length >= GAP_MIN && length.as_secs_f64() > TIMES_USUAL * self.usual_gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn regular_pauses_are_not_outages_but_a_longer_one_is() {
        let (mut outages, mut connection) = (Outages::default(), LastPassed::default());
        let mut counts = |at_ms| {
            let passed_at = Time::ZERO + Duration::from_millis(at_ms);
            outages
                .sift(&mut connection, Loss { passed_at, packets: 1, ..Loss::default() })
                .is_some()
        };
        let left_out: Vec<u64> = (1..=100).filter(|turn| !counts(100 * turn)).collect();
        assert!(left_out.iter().all(|&turn| turn < 50), "{left_out:?}");
        assert!(!counts(10_300) && counts(10_400));
    }

    #[test]
    fn later_reports_undo_a_gap_that_they_fill_but_not_the_outage_before_it() {
        let mut outages = Outages::default();
        let at = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut counts = |from, to| {
            let run = Loss { passed_at: at(to), packets: 1, ..Loss::default() };
            outages.sift(&mut LastPassed(at(from)), run).is_some()
        };
        assert!(!counts(0, 300) && !counts(300, 380), "both gaps are still empty");
        assert!(counts(300, 340) && counts(300, 390), "the second has been filled");
        assert!(!counts(0, 290) && !counts(0, 400), "the first is only shorter");
    }
}
