//! How a thread that carries turns finds out that it is being kept from running.
//!
//! A *beat* is due every 10 ms, and is late if the thread does not get to look at the clock within 2 ms.
//! Sleep that the thread asked for does not count, and nor does a queue of tasks. What is left is
//! time that a hypervisor, a quota or a neighbour has taken. Each thread reports its late beats to the hosts
//! of its cell, which compare the nodes.
//!
//! A beat is timed on one clock and crosses no network, so neither a bad link nor a clock's drift can make it late.

use crate::Time;
use serde::{Deserialize, Serialize};
use std::time::Duration;

const EVERY: Duration = Duration::from_millis(10);
const LATE_AFTER: Duration = Duration::from_millis(2);

/// A node is slow from this lateness on, which one that loses a third of its time reaches in about a second.
/// Once it is shunned, half as much will do.
pub const SLOW_FROM: u32 = 24;

/// One stall, or one step of the clock, makes no more beats late than this.
const LATE_AT_ONCE_MAX: u32 = 4;

/// No beat is late for this long after a thread's first, since a start has long tasks of its own.
const STARTS_WITHIN: Duration = Duration::from_secs(2);

/// A rise in lateness by this much is reported at once, if it has reached twice as much.
const NEWS: u8 = 4;

/// The span over which a thread's busy time is summed.
const BUSY_SPAN: Duration = Duration::from_millis(500);

/// What one thread reports of its latest beats.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Beats {
    /// How many of the last 128 were late. The last 32 alone count one and a half times, if that is more.
    pub lateness: u8,
    /// How much of its time the thread was awake, in percent. It is at least [`Beats::FULL`] while it is short of packets.
    pub busy: u8,
}

impl Beats {
    /// A thread that is this busy can take no more work. Only one that is busier has too much.
    pub const FULL: u8 = 95;
}

/// How a node's processors have lately been used, in percent. Beats alone cannot tell a node that is kept from
/// running from one that runs all it can, nor show how much more a machine could take.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProcessorUse {
    /// The share of its cores that the node itself has used, or of one core that its busiest thread has, if that is more.
    pub own: u8,
    /// The share of its cores that was not idle, whoever had it.
    pub all: u8,
}

/// Times one thread's beats. It never wakes the thread: a beat that falls into a sleep is due at its end.
#[derive(Default)]
pub struct BeatTimer {
    due: Time,
    counts_from: Time,
    /// One bit for each of the last beats, the newest lowest. It is set if that one was late.
    late: u128,
    /// The sleep that the thread has begun, and when it is to end at the latest.
    sleep: Option<(Time, Time)>,
    /// When the present span began, and for how much of it the thread has slept.
    span: (Time, Duration),
    busy: u8,
    /// The least lateness since the last news.
    least: u8,
}

impl BeatTimer {
    /// Notes that the thread has nothing to do before `until`, unless something arrives.
    pub fn sleep(&mut self, now: Time, until: Time) {
        self.awake(now);
        self.sleep = (now < until).then_some((now, until));
    }

    /// Notes that the thread is running. Call it whenever the clock has been read.
    #[inline]
    pub fn awake(&mut self, now: Time) {
        let mut wanted_from = self.due;
        if let Some((from, until)) = self.sleep.take() {
            self.span.1 += now.min(until) - from;
            wanted_from = wanted_from.max(until);
        }
        if now >= self.due {
            self.beat(now, now - wanted_from);
        }
    }

    /// Notes that the thread has ended a task that may be long by itself. A beat that fell into it is on time.
    #[inline]
    pub fn excuse(&mut self, now: Time) {
        if now >= self.due {
            self.beat(now, Duration::ZERO);
        }
    }

    fn beat(&mut self, now: Time, late_by: Duration) {
        if self.due == Time::ZERO {
            (self.span, self.counts_from) = ((now, Duration::ZERO), now + STARTS_WITHIN);
        } else if late_by < LATE_AFTER || now < self.counts_from {
            self.late <<= 1;
        } else {
            let missed = (late_by - LATE_AFTER).div_duration_f32(EVERY) as u32;
            self.late = !(!self.late << missed.saturating_add(1).min(LATE_AT_ONCE_MAX));
        }
        let every = EVERY.as_nanos() as u64;
        self.due = Time::from_nanos(now.as_nanos() / every * every) + EVERY;
        if now - self.span.0 >= BUSY_SPAN {
            let (began, slept) = std::mem::replace(&mut self.span, (now, Duration::ZERO));
            let busy = 100.0 * (1.0 - slept.div_duration_f32(now - began));
            self.busy = self.busy.midpoint(busy as u8);
        }
    }

    fn lateness(&self) -> u8 {
        self.late.count_ones().max((self.late as u32).count_ones() * 3 / 2) as u8
    }

    /// Whether the thread has become so much later, since this last said so, that a report should not wait.
    pub fn take_news(&mut self) -> bool {
        let lateness = self.lateness();
        let is_news = lateness >= self.least.max(NEWS) + NEWS;
        self.least = if is_news { lateness } else { self.least.min(lateness) };
        is_news
    }

    /// Returns what the thread should report now.
    pub fn latest(&self) -> Beats {
        Beats { lateness: self.lateness(), busy: self.busy }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A thread works for `work_ms` in short tasks, asks to sleep for `sleep_ms`, and wakes `late_ms` late.
    fn report(work_ms: u64, sleep_ms: u64, late_ms: impl Fn(u64) -> u64) -> Beats {
        let (mut timer, mut now) = (BeatTimer::default(), Time::ZERO + ms(5000));
        for round in 0..400 {
            for _ in 0..work_ms {
                now += ms(1);
                timer.awake(now);
            }
            timer.sleep(now, now + ms(sleep_ms));
            now += ms(sleep_ms + late_ms(round));
            timer.awake(now);
        }
        timer.latest()
    }

    #[test]
    fn neither_work_nor_sleep_makes_a_beat_late() {
        assert_eq!(report(50, 0, |_| 0), Beats { lateness: 0, busy: 99 });
        assert_eq!(report(0, 50, |_| 0), Beats { lateness: 0, busy: 0 });
        let half = report(10, 10, |_| 0);
        assert!(half.lateness == 0 && (45..55).contains(&half.busy), "{half:?}");
    }

    #[test]
    fn lost_time_does_whether_the_thread_slept_or_not() {
        assert!(report(0, 5, |round| 10 * (round % 2)).lateness > 32);
        assert!(report(10, 0, |_| 15).lateness > 32);
    }

    #[test]
    fn a_slow_start_is_not_held_against_a_thread() {
        let mut timer = BeatTimer::default();
        (1..100).for_each(|step| timer.awake(Time::ZERO + ms(20 * step)));
        assert_eq!(timer.latest().lateness, 0);
    }

    #[test]
    fn one_stall_counts_for_little_however_long() {
        assert_eq!(report(5, 5, |round| if round == 390 { 3_600_000 } else { 0 }).lateness, 6);
    }
}
