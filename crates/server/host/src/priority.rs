//! Gets the replica and log threads a core promptly on a busy machine.
//!
//! A turn wakes them five times on its way to being saved, and each wait behind another thread adds
//! to every player's delay. Both steps are requests: a host works the same without them.

/// The niceness to ask for, which gives three times an ordinary thread's share of a contended core.
/// It needs root or systemd's `LimitNICE`.
const NICENESS: i32 = -5;

/// Raises the priority of the calling thread, as far as the process is allowed to.
pub fn hasten() {
    ask_for_short_slices();
    if let Err(error) = rustix::process::nice(NICENESS) {
        tracing::debug!(%error, "cannot raise a thread's priority");
    }
}

/// Asks for a short time slice. Since Linux 6.12, a thread that wakes takes the core from one with
/// a longer slice. This needs no privilege, and older kernels ignore it.
#[cfg(target_os = "linux")]
fn ask_for_short_slices() {
    const SLICE_NS: u64 = 300_000;
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: libc::SCHED_OTHER as u32,
        sched_flags: 0,
        sched_nice: rustix::process::getpriority_process(None).unwrap_or(0),
        sched_priority: 0,
        sched_runtime: SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `attributes`, which is as long as it says it is.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
}

#[cfg(not(target_os = "linux"))]
fn ask_for_short_slices() {}
