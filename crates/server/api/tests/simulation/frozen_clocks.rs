//! Stops the system's clocks for this program, so that only the runtime's time passes.
//!
//! The feed's batches and the store's objects are dated by those clocks, and hosts compare the dates. So what a seed
//! does would otherwise depend on when it is played, and how fast.

use std::cell::Cell;

thread_local!(static NANOSECONDS: Cell<Option<i64>> = const { Cell::new(None) });

/// Has each reading of this thread be a microsecond later meanwhile, for code that spins until time has passed.
pub fn while_ticking<T>(work: impl FnOnce() -> T) -> T {
    NANOSECONDS.set(Some(0));
    let result = work();
    NANOSECONDS.set(None);
    result
}

/// Takes the place of the C library's function. The kernel's monotonic clock never gets this far, so no wait of a real
/// thread times out.
///
/// # Safety
///
/// `time` must be valid for a write.
#[cfg(target_os = "linux")]
#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(_: libc::clockid_t, time: *mut libc::timespec) -> libc::c_int {
    NANOSECONDS.set(NANOSECONDS.get().map(|it| it + 1000));
    let ticked = NANOSECONDS.get().unwrap_or(0);
    let (tv_sec, tv_nsec) = (1_800_000_000 + ticked / 1_000_000_000, ticked % 1_000_000_000);
    // SAFETY: the caller vouches for `time`.
    unsafe { time.write(libc::timespec { tv_sec, tv_nsec }) };
    0
}

#[cfg(target_os = "linux")]
#[test]
fn no_real_time_passes() {
    let read = || (std::time::Instant::now(), std::time::SystemTime::now());
    let before = read();
    std::thread::sleep(std::time::Duration::from_millis(2));
    assert_eq!(read(), before);
}
