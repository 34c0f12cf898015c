//! Tells an outage from a bottleneck, in one direction.
//!
//! A bottleneck keeps passing some clients' packets. In an outage nobody's get through, so what is
//! lost then says nothing about capacity, and the runs of packets that span it are left out.

use crate::loss::Loss;
use ironfield_protocol::Time;
use std::time::Duration;

/// A gap between packets that got through is an outage if it is this long, and this many times the
/// usual gap. Otherwise the pauses between one big match's turns would hide a bottleneck for ever.
const GAP_MIN: Duration = Duration::from_millis(50);
const TIMES_USUAL: f64 = 1.5;

/// The usual gap is the mean over about this much time, in which one gap counts as at most this long.
const USUAL_OVER: Duration = Duration::from_secs(4);
const GAP_COUNTED_MAX: Duration = Duration::from_secs(1);

/// When one connection's packets, or anybody's, last got through.
#[derive(Default)]
pub struct LastPassed(Time);

#[derive(Default)]
pub struct Outages {
    anybody: LastPassed,
    /// The usual gap, in seconds.
    usual_gap: f64,
    last_ended_at: Time,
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
        (began >= self.last_ended_at).then_some(run)
    }

    /// Notes that the server itself sends nothing until `end`, which is no outage.
    pub fn note_pause(&mut self, end: Time) {
        self.anybody.0 = self.anybody.0.max(end);
    }

    fn note_passage(&mut self, at: Time) {
        if at <= self.anybody.0 {
            return;
        }
        let gap = at - std::mem::replace(&mut self.anybody.0, at);
        if gap >= GAP_MIN && gap.as_secs_f64() > TIMES_USUAL * self.usual_gap {
            self.last_ended_at = at;
        }
        let counted = gap.min(GAP_COUNTED_MAX).as_secs_f64();
        self.usual_gap += (counted - self.usual_gap) * counted / USUAL_OVER.as_secs_f64();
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
}
