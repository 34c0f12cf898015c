//! The process's clock. The system's wall clock is read once, at start, and is then advanced by the
//! monotonic clock. So a later jump of the wall clock expires no ticket and no certificate.
//!
//! That reading may have been wrong, as before NTP has run. So the process takes the system's time
//! again if the other machines bear it out: see [`reconcile`].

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

/// What has been added to the anchor's time since the start.
static CORRECTED_MS: AtomicI64 = AtomicI64::new(0);

/// A smaller difference between two clocks is not worth correcting.
pub const TOLERANCE_MS: u64 = 2000;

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
    let (anchored, ms) =
        (ANCHOR.unix + ANCHOR.instant.elapsed(), CORRECTED_MS.load(Ordering::Relaxed));
    let correction = Duration::from_millis(ms.unsigned_abs());
    if ms < 0 { anchored.saturating_sub(correction) } else { anchored + correction }
}

pub fn unix_s() -> u64 {
    unix().as_secs()
}

pub fn unix_ms() -> u64 {
    unix().as_millis() as u64
}

/// How far the system's wall clock has moved away from ours.
pub fn skew_s() -> f64 {
    system_clock().as_secs_f64() - unix().as_secs_f64()
}

/// Takes the system's time if that is nearer than ours to the median of all clocks, ours included.
/// `others_ms` has one for each other machine. Returns by how many milliseconds our clock moved.
pub fn reconcile(others_ms: Vec<u64>) -> Option<i64> {
    let (ours, system) = (unix_ms(), system_clock().as_millis() as u64);
    let by_ms = system.cast_signed() - ours.cast_signed();
    is_borne_out(system, ours, others_ms).then(|| {
        CORRECTED_MS.fetch_add(by_ms, Ordering::Relaxed);
        by_ms
    })
}

/// Of an even number of clocks there are two medians, and both must agree.
fn is_borne_out(system: u64, ours: u64, mut clocks: Vec<u64>) -> bool {
    clocks.push(ours);
    clocks.sort_unstable();
    let medians = [clocks[(clocks.len() - 1) / 2], clocks[clocks.len() / 2]];
    medians.iter().all(|median| median.abs_diff(system) + TOLERANCE_MS / 2 < median.abs_diff(ours))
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
    fn the_systems_time_is_taken_only_if_most_machines_bear_it_out() {
        let (right, wrong) = (90_000, 10_000);
        assert!(is_borne_out(right, wrong, vec![right, right]));
        assert!(is_borne_out(right, wrong, vec![right, right, 500_000]));
        for others in [vec![], vec![wrong], vec![right, right], vec![right, wrong]] {
            assert!(!is_borne_out(wrong, right, others), "a jump was followed");
        }
    }

    #[test]
    fn a_jump_of_the_system_clock_shows_only_as_skew() {
        let before = unix_s();
        jump(3600);
        assert!(unix_s() - before < 1800);
        assert!(skew_s() > 1800.0);
    }
}
