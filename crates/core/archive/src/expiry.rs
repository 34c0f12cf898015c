//! Dates objects and lets them expire, by a time that no single host's clock decides.
//!
//! A wrong clock could destroy replays in two ways: a fast one makes every object look old, and a
//! slow one dates a new object in the past. So both use the median of the machines' clocks. Where
//! there are two medians, each takes the one that keeps the object longer.

use ironfield_protocol::Time;
use std::time::Duration;

/// How long the results feed is kept, which is how long a studio's backend may be down without
/// missing a result.
pub const FEED_RETENTION: Duration = Duration::from_secs(14 * 24 * 3600);

/// For this long after the cell's time has jumped, the old time may still be the true one. All machines may
/// have taken the new one from a server that is wrong.
const JUMP_DOUBTED_FOR: Duration = Duration::from_secs(24 * 3600);

/// A smaller change is only a slow probe, and must not start that time early.
const JUMP_MIN_S: u64 = 60;

/// The feed expires in steps of this length, since each step is saved.
const FEED_STEP_S: u64 = 3600;

/// The cell's time, in seconds since 1970. The true time is within it if at most one clock is
/// wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Bounds {
    earliest: u64,
    latest: u64,
}

impl Bounds {
    /// Takes the medians of the machines' clocks. A single clock gives `None`, because nothing
    /// would show that it is wrong.
    fn of(mut clocks: Vec<u64>) -> Option<Bounds> {
        clocks.sort_unstable();
        let count = clocks.len();
        (count >= 2)
            .then(|| Bounds { earliest: clocks[(count - 1) / 2], latest: clocks[count / 2] })
    }
}

/// One reading of the cell's time, which is carried forward on the monotonic clock.
#[derive(Clone, Copy)]
struct Reading(u64, Time);

impl Reading {
    fn at(self, now: Time) -> u64 {
        self.0 + (now - self.1).as_secs()
    }
}

/// The earliest and the latest time that the cell's clocks have lately given.
#[derive(Default)]
pub struct CellClock(Option<[Reading; 2]>);

impl CellClock {
    /// Takes one reading from each machine that answered.
    pub(crate) fn set(&mut self, now: Time, clocks: Vec<u64>) {
        let Some(new) = Bounds::of(clocks) else { return };
        let [earliest, latest] = self.0.map_or([None; 2], |both| {
            both.map(|old| (now - old.1 < JUMP_DOUBTED_FOR).then_some(old))
        });
        self.0 = Some([
            earliest
                .filter(|old| old.at(now) + JUMP_MIN_S < new.earliest)
                .unwrap_or(Reading(new.earliest, now)),
            latest
                .filter(|old| old.at(now) > new.latest + JUMP_MIN_S)
                .unwrap_or(Reading(new.latest, now)),
        ]);
    }

    fn at(&self, now: Time) -> Option<Bounds> {
        let [earliest, latest] = self.0?.map(|it| it.at(now));
        Some(Bounds { earliest, latest })
    }

    /// A time that is not before the true one, once the cell's clocks have been compared.
    pub fn latest_unix_s(&self, now: Time) -> Option<u64> {
        Some(self.at(now)?.latest)
    }

    /// What is kept for this long has expired if it was stored before the cutoff.
    pub(crate) fn cutoff(&self, now: Time, retention: Duration) -> Option<u64> {
        Some(self.at(now)?.earliest.saturating_sub(retention.as_secs()))
    }

    /// How far the feed may be swept.
    pub(crate) fn feed_cutoff(&self, now: Time) -> Option<u64> {
        Some(self.cutoff(now, FEED_RETENTION)? / FEED_STEP_S * FEED_STEP_S)
    }

    /// How far it may have been. The cell's time may have been behind since, so this goes by how far the feed has
    /// `ever` expired, unless no recent time bears that out.
    pub(crate) fn feed_swept_before(&self, now: Time, ever: u64) -> u64 {
        let Some(now) = self.at(now) else { return 0 };
        let [surely, perhaps] =
            [now.earliest, now.latest].map(|it| it.saturating_sub(FEED_RETENTION.as_secs()));
        ever.min(perhaps).max(surely)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn second(count: u64) -> Time {
        Time::ZERO + Duration::from_secs(count)
    }

    #[test]
    fn a_jump_of_every_clock_shortens_no_objects_life_for_a_day() {
        let (start, day) = (1_000_000_000, JUMP_DOUBTED_FOR.as_secs());
        for jumped in [start - 30 * day, start + 30 * day] {
            let mut clock = CellClock::default();
            [start, jumped].into_iter().for_each(|time| clock.set(second(0), vec![time; 3]));
            let (earliest, latest) = (start.min(jumped), start.max(jumped));
            assert_eq!(clock.at(second(0)).unwrap(), Bounds { earliest, latest });
            clock.set(second(day), vec![jumped + day; 3]);
            assert_eq!(clock.at(second(day)), Bounds::of(vec![jumped + day; 3]));
        }
    }

    #[test]
    fn that_day_begins_with_the_jump_though_an_earlier_reading_was_a_little_low() {
        let (mut clock, day) = (CellClock::default(), JUMP_DOUBTED_FOR.as_secs());
        clock.set(second(0), vec![0; 3]);
        clock.set(second(day - 10), vec![day - 9; 3]);
        clock.set(second(day + 10), vec![30 * day; 3]);
        assert_eq!(clock.at(second(day + 10)).unwrap().earliest, day + 11);
    }

    #[test]
    fn one_wrong_clock_never_shortens_an_objects_life() {
        let bounds = |clocks: &[u64]| Bounds::of(clocks.into()).map(|it| (it.earliest, it.latest));
        assert_eq!(bounds(&[9999]), None);
        assert_eq!(bounds(&[9999, 500]), Some((500, 9999)));
        assert_eq!(bounds(&[500, 1]), Some((1, 500)));
        assert_eq!(bounds(&[9999, 500, 501]), Some((501, 501)));
        assert_eq!(bounds(&[500, 1, 501, 502]), Some((500, 501)));
    }
}
