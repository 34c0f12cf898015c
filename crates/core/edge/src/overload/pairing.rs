//! A thread that cannot keep up with its turns writes them in pairs for a while, which halves their cost.
//!
//! Turns that queue for long enough share a write by themselves. But that saves only as much as the
//! thread lacks, so it stays full, and any hiccup then comes on top of a long wait. Holding every other
//! turn on purpose makes it wait no longer than that, and leaves time to spare.
//!
//! But it delays half of all commands by a period, which is far worse than a short queue. So a thread that is
//! only busy for a moment, as in a failover, works its queue off instead (`journal/traced-bursts.md`).

use crate::Edge;
use crate::feed::FeedKey;
use crate::overload::scheduler::{Class, Scheduler, TURN_WAIT_MAX};
use crate::sweep::SWEEP;
use ironfield_protocol::Time;
use std::ops::Range;
use std::time::Duration;

/// A thread is behind once a turn has been in its queue for this long, which is about what pairs cost on average.
const WAIT_MAX: Duration = Duration::from_millis(60);

/// It is behind too once every time slice has left turns unwritten for this long, however few.
const FULL_FOR_MAX: Duration = Duration::from_millis(1000);

/// The same while a crowd of clients that are connecting is overdue. They have no turns at all, and get the time that pairs save.
const CROWDED_FOR_MAX: Duration = Duration::from_millis(20);

/// Fewer callers than this are no crowd. Their handshakes take about 20 ms together, which is less than pairs would cost.
const CROWD_MIN: usize = 100;

/// The most that one slice counts for. A thread that was stopped in it may have had time to spare.
const SLICE_MAX: Duration = Duration::from_millis(20);

/// How long it goes on writing pairs after it was last behind. That doubles each time that it falls behind again
/// within the longest of these.
const PAIRS_FOR: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(2);

#[derive(Default)]
pub struct Pairing {
    backlog: Option<Backlog>,
    lasts: Duration,
    until: Time,
}

/// An unbroken run of time slices that have left turns unwritten.
struct Backlog {
    noted_at: Time,
    age: Duration,
    /// A place in the queue whose wait is being timed, and the age at which that began.
    timed: (i64, Duration),
}

impl Pairing {
    pub fn note_slice(&mut self, now: Time, scheduler: &Scheduler, callers: usize) {
        let queued = scheduler.queued_turns();
        if queued.is_empty() {
            return self.backlog = None;
        }
        let age = Duration::ZERO;
        let backlog =
            self.backlog.get_or_insert(Backlog { noted_at: now, age, timed: (queued.end, age) });
        backlog.age += (now - std::mem::replace(&mut backlog.noted_at, now)).min(SLICE_MAX);
        if queued.start >= backlog.timed.0 {
            backlog.timed = (queued.end, backlog.age);
        }
        let is_crowded = callers >= CROWD_MIN && scheduler.is_overdue(now, Class::Resume);
        let age_max = if is_crowded { CROWDED_FOR_MAX } else { FULL_FOR_MAX };
        if backlog.age >= age_max.min(backlog.timed.1 + WAIT_MAX) {
            self.fall_behind(now);
        }
    }

    fn fall_behind(&mut self, now: Time) {
        if now >= self.until {
            let is_relapse = now - self.until < PAIRS_FOR.end;
            let lasts = if is_relapse { 2 * self.lasts } else { Duration::ZERO };
            self.lasts = lasts.clamp(PAIRS_FOR.start, PAIRS_FOR.end);
        }
        self.until = now + self.lasts;
    }
}

impl Edge {
    /// Whether a feed's newest turn should wait for the next. One that came late goes at once.
    pub(crate) fn holds_for_a_pair(&self, now: Time, key: FeedKey) -> bool {
        let feed = &self.feeds[key];
        now < self.pairing.until
            // Half of the feeds write in each period.
            && (feed.head as usize + key.0).is_multiple_of(2)
            && feed.period() <= TURN_WAIT_MAX
            && feed.lateness < SWEEP
            && feed.next_turn_due().is_some()
    }

    /// Lets a held turn go if the next has not come in time. The sweep calls this.
    pub(crate) fn release_held_turn(&mut self, now: Time, key: FeedKey) {
        if self.feeds[key].held_since.is_some_and(|since| now - since >= TURN_WAIT_MAX) {
            self.pass_on_newest_turn(now, key);
        }
    }
}

#[test]
fn a_thread_is_behind_once_its_queue_is_long_and_not_while_it_is_short() {
    use crate::overload::scheduler::Work;
    for (queued_slices, is_behind) in [(5, false), (12, true)] {
        let (mut pairing, mut scheduler) = (Pairing::default(), Scheduler::new(true));
        for slice in 0..50 {
            let now = Time::ZERO + Duration::from_millis(6 * slice as u64);
            scheduler.push(
                Class::Turn,
                Work::FanOut(FeedKey(slice), ironfield_protocol::Seat(0)),
                now,
            );
            if slice >= queued_slices {
                scheduler.pop_fan_out();
            }
            pairing.note_slice(now, &scheduler, 0);
        }
        assert_eq!(pairing.until > Time::ZERO, is_behind);
    }
}
