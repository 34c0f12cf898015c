//! The process's clock. The system's wall clock is read once, at start, and is then advanced by the
//! monotonic clock. So a later jump of the wall clock expires no ticket and no certificate.
//!
//! That reading may have been wrong, as before NTP has run. So it is compared with those of the
//! cell's other machines, and gives way if most of them disagree: see [`reconcile`].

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

/// What has been added to the anchor, by reading the system's clock again.
static REREAD_MS: AtomicI64 = AtomicI64::new(0);

/// What is added on top of that while this machine's time is far from the cell's.
static BORROWED_MS: AtomicI64 = AtomicI64::new(0);

/// A smaller difference between two clocks is not worth correcting.
pub const TOLERANCE_MS: i64 = 5000;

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
    shifted(own_unix(), &BORROWED_MS)
}

/// The same by this machine alone. This is its vote on the cell's time, which would be worth nothing
/// if it were borrowed from the others.
pub fn own_unix() -> Duration {
    shifted(ANCHOR.unix + ANCHOR.instant.elapsed(), &REREAD_MS)
}

fn shifted(time: Duration, by_ms: &AtomicI64) -> Duration {
    let ms = by_ms.load(Ordering::Relaxed);
    let shift = Duration::from_millis(ms.unsigned_abs());
    if ms < 0 { time.saturating_sub(shift) } else { time + shift }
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

/// Puts this process's clock right. `leads_ms` says for each other machine how far its
/// [`own_unix`] is ahead of ours. Returns by how many milliseconds [`unix`] has moved.
pub fn reconcile(leads_ms: Vec<i64>) -> i64 {
    let system_ms = system_clock().as_millis() as i64 - own_unix().as_millis() as i64;
    let Some((reread, borrowed)) = corrections(system_ms, leads_ms) else { return 0 };
    REREAD_MS.fetch_add(reread, Ordering::Relaxed);
    reread + borrowed - BORROWED_MS.swap(borrowed, Ordering::Relaxed)
}

/// How far to move this machine's own time, and how much to borrow on top. It moves to the system's
/// only if most machines bear that out, so one jump changes nothing. It is `None` without a majority.
fn corrections(system_ms: i64, mut leads_ms: Vec<i64>) -> Option<(i64, i64)> {
    leads_ms.push(0);
    leads_ms.sort_unstable();
    let count = leads_ms.len();
    // Of an even number of clocks there are two medians, and they must agree.
    let (low, high) = (leads_ms[(count - 1) / 2], leads_ms[count / 2]);
    let is_near = |a: i64, b: i64| (a - b).abs() <= TOLERANCE_MS;
    (count >= 2 && is_near(low, high)).then(|| match low {
        median if is_near(median, 0) => (0, 0),
        median if is_near(median, system_ms) => (system_ms, 0),
        median => (0, median),
    })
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
    fn a_clock_gives_way_only_to_most_machines() {
        const HOUR: i64 = 3_600_000;
        assert_eq!(corrections(0, vec![HOUR, HOUR]), Some((0, HOUR)));
        assert_eq!(corrections(HOUR + 9, vec![HOUR, HOUR, 2 * HOUR]), Some((HOUR + 9, 0)));
        // The system's clock has jumped, and perhaps another machine started with the same error.
        for others in [vec![9], vec![9, -9], vec![9, HOUR]] {
            assert_eq!(corrections(HOUR, others), Some((0, 0)));
        }
        assert_eq!([vec![], vec![HOUR]].map(|others| corrections(HOUR, others)), [None; 2]);
    }

    #[test]
    fn a_jump_of_the_system_clock_shows_only_as_skew() {
        let before = unix_s();
        jump(3600);
        assert!(unix_s() - before < 1800);
        assert!(skew_s() > 1800.0);
    }
}
