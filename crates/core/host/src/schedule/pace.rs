//! When a leader closes turns.
//!
//! Turns close on a *grid*, a series of instants one period apart. A turn that closes late moves
//! the whole grid later, because P9 (never faster) forbids making up for lost time. That must hold
//! across leaders too, so every replica notes when the group's turns reached it.

use crate::group::state::Hosted;
use ironfield_protocol::Time;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// How late a turn may close without moving the grid. The next turn then follows it that much
/// sooner than a period, and P9 allows 5 ms of that.
const SLACK: Duration = Duration::from_millis(4);

/// Each period is longer by one part in this many: 0.9 s an hour. Clocks differ in rate by tens of
/// parts in a million, so an exact period on a fast one would use up the 5 ms within minutes.
const SLOWER_BY_ONE_IN: u32 = 4000;

/// A replica that has just started gets the entries that it lacks within about this time.
const CATCHES_UP_WITHIN: Duration = Duration::from_secs(2);

/// The grid shared by those rooms of a group that have one rate.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    period: Duration,
    was_due: Time,
    due: Time,
}

impl Pace {
    /// A grid for rooms whose last turn closed no later than `last_close`, on any leader.
    pub fn after(last_close: Time, now: Time, period: Duration) -> Pace {
        let period = period + period / SLOWER_BY_ONE_IN;
        Pace { period, was_due: last_close, due: now.max(last_close + period) }
    }

    pub fn due(&self) -> Time {
        self.due
    }

    /// When the last turn was due.
    pub fn was_due(&self) -> Time {
        self.was_due
    }

    /// The time from one turn to the next, when neither is late.
    pub fn period(&self) -> Duration {
        self.period
    }

    /// Records that a turn closed at `now`, and returns by how much that moved the grid. The clock
    /// must have been read after the turn's last input arrived.
    pub fn closed(&mut self, now: Time) -> Duration {
        assert!(now >= self.due, "a turn closed early");
        let lost = (now - self.due).saturating_sub(SLACK);
        self.was_due = self.due;
        self.due += lost + self.period;
        lost
    }

    /// Moves the grid later, to `until`. Only moving it earlier could break P9.
    pub fn put_off(&mut self, until: Time) {
        self.due = self.due.max(until);
    }
}

/// When each entry that is not yet applied reached this replica. Its turns closed before that.
pub struct Arrivals {
    /// When the entries before the first run in `later` arrived.
    current: Time,
    /// The first index of each later run of entries, and when that run arrived.
    later: VecDeque<(u64, Time)>,
}

impl Arrivals {
    pub fn new(now: Time) -> Arrivals {
        Arrivals { current: now, later: VecDeque::new() }
    }

    /// Records that the log was written from index `first` on, replacing whatever was there.
    pub fn note(&mut self, first: u64, now: Time) {
        while self.later.pop_back_if(|run| run.0 >= first).is_some() {}
        self.later.push_back((first, now));
    }

    /// When the entry at `index` arrived. Entries must be taken in order.
    pub fn take(&mut self, index: u64) -> Time {
        while let Some((_, time)) = self.later.pop_front_if(|run| run.0 <= index) {
            self.current = time;
        }
        self.current
    }
}

/// For each rate, a time by which the group's newest turn at that rate had closed. A new leader
/// goes on from there, so that a slow match does not wait a period after every call or faster turn.
pub struct Closings {
    started: Time,
    by_rate: BTreeMap<u32, Time>,
}

impl Closings {
    pub fn new(now: Time) -> Closings {
        Closings { started: now, by_rate: BTreeMap::new() }
    }

    /// Records that turns had closed by that time. Bit `n` of `rates` stands for `n` turns a
    /// second.
    pub fn note(&mut self, mut rates: u64, by: Time) {
        while rates != 0 {
            self.by_rate.insert(rates.trailing_zeros(), by);
            rates &= rates - 1;
        }
    }

    /// When turns of any rate last closed.
    pub fn newest(&self) -> Time {
        self.by_rate.values().copied().max().unwrap_or(self.started)
    }

    /// When the last turn of a match that waits for another closed, by the log, unless this replica knows better. It does
    /// not if it has read that turn at its start, or if the match is held while others go on. The log's date is by
    /// another host's clock, so it is used only then.
    pub fn unseen_close_ms(&self, hosted: &Hosted) -> Option<u64> {
        let is_unseen = self.last(hosted.room.spec().turn_hz) - self.started < CATCHES_UP_WITHIN
            || hosted.held.is_some();
        Some(hosted.closed_ms).filter(|&ms| ms > 0 && is_unseen && hosted.expects_turns())
    }

    pub fn last(&self, turn_hz: u8) -> Time {
        self.by_rate.get(&turn_hz.into()).copied().unwrap_or(self.started)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    #[test]
    fn no_run_of_turns_is_fast_however_late_each_one_is() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut pace = Pace::after(Time::ZERO, Time::ZERO, PERIOD);
        let closes: Vec<Time> = (0..500)
            .map(|_| {
                let worst_us = if rng.u8(..) < 16 { 700_000 } else { 6_000 };
                let now = pace.due() + Duration::from_micros(rng.u64(..worst_us));
                pace.closed(now);
                now
            })
            .collect();
        for (n, &first) in closes.iter().enumerate() {
            for (k, &later) in (0..).zip(&closes[n..]) {
                assert!(later - first + SLACK >= PERIOD * k);
            }
        }
    }

    #[test]
    fn jitter_within_the_slack_costs_no_time() {
        let mut pace = Pace::after(Time::ZERO, Time::ZERO, PERIOD);
        for _ in 0..100 {
            assert_eq!(pace.closed(pace.due() + SLACK), Duration::ZERO);
        }
        assert_eq!(pace.due(), Time::ZERO + (PERIOD + PERIOD / SLOWER_BY_ONE_IN) * 101);
    }

    #[test]
    fn a_clock_that_gains_200_parts_in_a_million_closes_no_turn_early_in_two_hours() {
        let mut pace = Pace::after(Time::ZERO, Time::ZERO, PERIOD);
        for _ in 1..72_000 {
            pace.closed(pace.due());
        }
        assert!((pace.due() - Time::ZERO).div_f64(1.0002) >= PERIOD * 72_000);
    }
}
