//! The process's clock. The system's wall clock is read once, at start, and is then advanced by the
//! monotonic clock. So a later jump of the wall clock expires no ticket and no certificate.

use ironfield_protocol::Time;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

struct Anchor {
    instant: Instant,
    unix: Duration,
}

static ANCHOR: LazyLock<Anchor> =
    LazyLock::new(|| Anchor { instant: Instant::now(), unix: system_clock() });

/// What the `clock_jump` fault switch has added to the system's wall clock.
static JUMPED_S: AtomicI64 = AtomicI64::new(0);

/// The monotonic time since the process started.
pub fn now() -> Time {
    Time::ZERO + ANCHOR.instant.elapsed()
}

/// How long to sleep until `deadline`. It is at most a minute, so that `Time::NEVER` overflows
/// nothing.
pub fn until(deadline: Time) -> Duration {
    (deadline - now()).min(Duration::from_secs(60))
}

/// The processor time that the calling thread has used.
pub fn thread_processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the one write that the call makes.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// The time since the Unix epoch, by this process's clock.
pub fn unix() -> Duration {
    ANCHOR.unix + ANCHOR.instant.elapsed()
}

pub fn unix_s() -> u64 {
    unix().as_secs()
}

pub fn unix_ms() -> u64 {
    unix().as_millis() as u64
}

/// How far the system's wall clock has moved away from ours. If the system's is the right one, the
/// process was started with a wrong clock and should be restarted.
pub fn skew_s() -> f64 {
    system_clock().as_secs_f64() - unix().as_secs_f64()
}

#[cfg(feature = "fault-switches")]
pub(crate) fn jump(seconds: i64) {
    LazyLock::force(&ANCHOR);
    JUMPED_S.fetch_add(seconds, Ordering::Relaxed);
}

fn system_clock() -> Duration {
    let real = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let seconds = real.as_secs().saturating_add_signed(JUMPED_S.load(Ordering::Relaxed));
    Duration::new(seconds, real.subsec_nanos())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_of_the_system_clock_shows_only_as_skew() {
        let before = unix_s();
        jump(3600);
        assert!(unix_s() - before < 1800);
        assert!(skew_s() > 1800.0);
    }
}
