//! The clock of a run, and the window of it that is measured.
//!
//! The clock is the machine's monotonic one, so times can be compared between processes on one
//! machine.

use ironfield_protocol::Time;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

/// Milliseconds since the measured time began. Any earlier moment is 0.
pub type RunMs = u32;

pub fn now() -> Time {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a live `timespec`, and this clock always exists.
    unsafe { libc::clock_gettime(libc::CLOCK_MONOTONIC, &mut time) };
    Time::from_nanos(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

pub fn sleep_until(time: Time) {
    std::thread::sleep(time - now());
}

/// Converts seconds to a duration. It saturates, so an infinite time needs no special case.
pub fn seconds(count: f64) -> Duration {
    Duration::try_from_secs_f64(count.max(0.0)).unwrap_or(Duration::MAX)
}

/// Returns the moment on the monotonic clock at which the wall clock will show `unix_s`.
pub fn from_unix(unix_s: f64) -> Time {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    now() + seconds(unix_s - wall) - seconds(wall - unix_s)
}

/// The measured time of a run. Its start is atomic because it may be decided while bots are already
/// playing.
pub struct MeasuredWindow {
    start_ns: AtomicU64,
    duration: Duration,
}

impl MeasuredWindow {
    pub fn new(duration_s: f64) -> MeasuredWindow {
        MeasuredWindow { start_ns: Time::NEVER.as_nanos().into(), duration: seconds(duration_s) }
    }

    pub fn begin_at(&self, start: Time) {
        self.start_ns.store(start.as_nanos(), Ordering::Relaxed);
    }

    /// Returns when the measured time starts, or `Time::NEVER` if that is not decided yet.
    pub fn start(&self) -> Time {
        Time::from_nanos(self.start_ns.load(Ordering::Relaxed))
    }

    pub fn end(&self) -> Time {
        self.start() + self.duration
    }

    /// A negative `run_s` is before the start.
    pub fn at(&self, run_s: f64) -> Time {
        self.start() + seconds(run_s) - seconds(-run_s)
    }

    pub fn measures(&self, time: Time) -> bool {
        (self.start()..self.end()).contains(&time)
    }

    pub fn run_ms(&self, time: Time) -> RunMs {
        (time - self.start()).as_millis() as RunMs
    }

    /// Blocks until `run_s` into the measured time, however late that time's start is decided.
    pub fn wait_for(&self, run_s: f64) {
        while now() < self.at(run_s) {
            sleep_until(self.at(run_s).min(now() + Duration::from_millis(100)));
        }
    }
}
