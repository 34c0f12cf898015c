//! The run's time: the machine's monotonic clock, which all its processes share, and the measured
//! span on it.

use ironfield_protocol::Time;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

/// Milliseconds since the measured time began; 0 for anything earlier.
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

/// Saturates, so that "for ever" needs no special case.
pub fn seconds(count: f64) -> Duration {
    Duration::try_from_secs_f64(count.max(0.0)).unwrap_or(Duration::MAX)
}

/// The moment on the monotonic clock at which the wall clock will show `unix_s`.
pub fn from_unix(unix_s: f64) -> Time {
    let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
    now() + seconds(unix_s - wall) - seconds(wall - unix_s)
}

/// The measured span. Its start may be decided while bots are already playing.
pub struct Timetable {
    start_ns: AtomicU64,
    duration: Duration,
}

impl Timetable {
    pub fn new(duration_s: f64) -> Timetable {
        Timetable { start_ns: Time::NEVER.as_nanos().into(), duration: seconds(duration_s) }
    }

    pub fn begin_at(&self, start: Time) {
        self.start_ns.store(start.as_nanos(), Ordering::Relaxed);
    }

    /// `Time::NEVER` until it is decided.
    pub fn start(&self) -> Time {
        Time::from_nanos(self.start_ns.load(Ordering::Relaxed))
    }

    pub fn end(&self) -> Time {
        self.start() + self.duration
    }

    pub fn at(&self, run_s: f64) -> Time {
        self.start() + seconds(run_s)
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
