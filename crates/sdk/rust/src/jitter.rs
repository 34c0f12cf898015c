//! A jitter buffer, which evens out the times at which turns reach the game.
//!
//! After a late turn, the following turns are delayed by the same amount, so that the next late one
//! causes no stutter. The delay then shrinks back to zero. A stall that is too long to hide, such
//! as a lost TCP packet causes, adds no delay. Only the client's own clock is used.

use ironfield_protocol::Time;
use std::time::Duration;

/// The longest delay that the buffer adds. With a period of 100 ms, a command still takes less than
/// the 250 ms that players notice.
const DELAY_MAX: Duration = Duration::from_millis(120);

/// The delay shrinks by the period divided by this on every turn, which is too little to see.
const DRAIN: u32 = 64;

#[derive(Default)]
pub(crate) struct Jitter {
    last_arrival: Option<Time>,
    last_release: Time,
    /// Whether the turns that are now arriving were held up by a stall.
    stalled: bool,
    /// The mean difference between the period and the actual gap between two turns.
    pub mean: Duration,
}

impl Jitter {
    /// Returns the time at which to play the live turn that has just arrived.
    pub fn release(&mut self, now: Time, period: Duration) -> Time {
        let Some(last_arrival) = self.last_arrival.replace(now) else {
            self.last_release = now;
            return now;
        };
        let deviation = (now - last_arrival).abs_diff(period).min(DELAY_MAX);
        self.mean = (self.mean * 15 + deviation) / 16;
        let on_pace = self.last_release + (period - period / DRAIN);
        let in_burst = self.stalled && now - last_arrival < period * 3 / 4;
        self.stalled = in_burst || now > on_pace + DELAY_MAX;
        self.last_release = if self.stalled { now } else { on_pace.clamp(now, now + DELAY_MAX) };
        self.last_release
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(100);

    /// The arrival and the release of each turn.
    fn run(lateness_ms: impl Iterator<Item = u64>) -> Vec<(Time, Time)> {
        let mut jitter = Jitter::default();
        let arrivals = lateness_ms.zip(0..).map(|(late, n)| (n * 100 + late) * 1_000_000);
        arrivals.map(Time::from_nanos).map(|at| (at, jitter.release(at, PERIOD))).collect()
    }

    #[test]
    fn a_rough_link_is_smoothed() {
        let turns = run([0, 60, 10, 0, 55, 5].into_iter().cycle().take(100));
        for pair in turns[1..].windows(2) {
            assert!((pair[1].1 - pair[0].1).abs_diff(PERIOD) < Duration::from_millis(10));
        }
    }

    #[test]
    fn a_long_stall_leaves_no_delay_behind() {
        let turns = run([0, 0, 280, 180, 80, 0, 0, 0].into_iter());
        assert!(turns.iter().all(|(arrival, release)| arrival == release));
    }

    #[test]
    fn the_delay_drains_once_the_link_is_steady() {
        let turns = run([0, 90].into_iter().chain([0; 70]));
        assert!(turns[2].1 > turns[2].0);
        assert_eq!(turns[71].1, turns[71].0);
    }
}
