//! The process's clock. The system's wall clock is read once, at start, and is then advanced by the
//! monotonic clock. So a jump of one machine's wall clock expires no ticket and no certificate.
//!
//! That reading may have been wrong, as before NTP has run. So it is compared with those of the
//! cell's other machines, and gives way if most of them disagree: see [`reconcile`]. It also gives
//! way if every system's clock has moved to one other time, unless NTP had confirmed it before.

use ironfield_protocol::Time;
use serde::{Deserialize, Serialize};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicI64, Ordering};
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

/// Whether this process's time has agreed with the system's while NTP had that synchronised.
static IS_CONFIRMED: AtomicBool = AtomicBool::new(false);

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

/// One machine's two clocks, in milliseconds.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    /// Its process's [`own_unix`].
    own: i64,
    system: i64,
    /// Whether NTP has confirmed its process's time.
    is_confirmed: bool,
}

impl Reading {
    pub fn now() -> Reading {
        // The kernel is asked first, since NTP may be about to step the clock.
        let is_synchronised = is_synchronised();
        let (own, system) = (own_unix().as_millis() as i64, system_clock().as_millis() as i64);
        IS_CONFIRMED.fetch_or(is_synchronised && is_near(own, system), Ordering::Relaxed);
        Reading { own, system, is_confirmed: IS_CONFIRMED.load(Ordering::Relaxed) }
    }

    /// How far each of its clocks is ahead of this process's own time at present.
    pub fn lead(self) -> Reading {
        let ours = Reading::now().own;
        Reading { own: self.own - ours, system: self.system - ours, ..self }
    }
}

/// Puts this process's clock right, given the [`Reading::lead`] of each other machine. Returns by how
/// many milliseconds [`unix`] has moved.
pub fn reconcile(others: &[Reading]) -> i64 {
    let Some((reread, borrowed)) = corrections(Reading::now().lead(), others) else {
        return 0;
    };
    REREAD_MS.fetch_add(reread, Ordering::Relaxed);
    reread + borrowed - BORROWED_MS.swap(borrowed, Ordering::Relaxed)
}

fn is_near(a: i64, b: i64) -> bool {
    (a - b).abs() <= TOLERANCE_MS
}

/// Whether the kernel has been told, by NTP or the like, that the system's clock is right.
fn is_synchronised() -> bool {
    // SAFETY: zeros are a valid `timex`, and ask for no change. It is valid for the call's one write.
    #[cfg(target_os = "linux")]
    return (0..libc::TIME_ERROR).contains(&unsafe { libc::adjtimex(&mut std::mem::zeroed()) });
    #[cfg(not(target_os = "linux"))]
    false
}

/// How far to move this machine's own time, and how much to borrow on top. It moves to the system's
/// only if other machines bear that out, so one jump changes nothing. It is `None` without a majority.
fn corrections(me: Reading, others: &[Reading]) -> Option<(i64, i64)> {
    let (system, is_any_confirmed) =
        (me.system, others.iter().chain([&me]).any(|it| it.is_confirmed));
    // Most processes may have started wrong, as after a power cut. All systems have since been put
    // right if they agree with each other, and with a process that never saw them jump. If all
    // processes saw it, the systems are believed unless NTP had confirmed the time before.
    if others.len() >= 2
        && others.iter().all(|it| is_near(it.system, system))
        && (others.iter().any(|it| is_near(it.own, system)) || !is_any_confirmed)
    {
        return Some((if is_near(system, 0) { 0 } else { system }, 0));
    }
    let mut leads = Vec::from_iter(others.iter().map(|it| it.own).chain([0]));
    leads.sort_unstable();
    // Of an even number of clocks there are two medians, and they must agree.
    let (low, high) = (leads[(leads.len() - 1) / 2], leads[leads.len() / 2]);
    (!others.is_empty() && is_near(low, high)).then(|| match low {
        median if is_near(median, 0) => (0, 0),
        median if is_near(median, system) => (system, 0),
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
        let given = |system, others: &[(i64, i64)]| {
            let reading = |&(own, system)| Reading { own, system, is_confirmed: true };
            corrections(reading(&(0, system)), &Vec::from_iter(others.iter().map(reading)))
        };
        let (ahead, level, jumped) = ((HOUR, HOUR), (9, 9), (9, HOUR));
        assert_eq!(given(0, &[ahead, ahead]), Some((0, HOUR)));
        assert_eq!(given(HOUR, &[ahead, ahead, (2 * HOUR, 2 * HOUR)]), Some((HOUR, 0)));
        // The system's clock has jumped, alone or with others.
        for others in [&[level][..], &[level, level], &[level, ahead], &[jumped, jumped]] {
            assert_eq!(given(HOUR, others), Some((0, 0)));
        }
        assert_eq!([given(HOUR, &[]), given(0, &[ahead])], [None; 2]);
        // Two of three started wrong, and every system has been put right.
        assert_eq!(given(HOUR, &[jumped, ahead]), Some((HOUR, 0)));
    }

    #[test]
    fn a_time_that_ntp_never_confirmed_gives_way_once_every_system_has_another() {
        let moved = |system, is_confirmed| Reading { own: 0, system, is_confirmed };
        let (still, later, confirmed) =
            (moved(0, false), moved(99_000, false), moved(99_000, true));
        assert_eq!(corrections(later, &[later, later]), Some((99_000, 0)));
        for others in [&[later][..], &[later, still], &[later, confirmed]] {
            assert_eq!(corrections(later, others), Some((0, 0)));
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
