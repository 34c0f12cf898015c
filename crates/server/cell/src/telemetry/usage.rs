//! What the whole process has used of its machine.

use std::time::Duration;

pub(crate) struct Usage {
    pub cpu: Duration,
    pub rss_bytes: u64,
}

impl Usage {
    pub fn now() -> Usage {
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let rss = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
        let rss_kib = rss.and_then(|rest| rest.split_whitespace().next()?.parse::<u64>().ok());
        Usage { cpu: processor_time(), rss_bytes: rss_kib.unwrap_or(0) << 10 }
    }
}

/// The processor time of all the process's threads.
pub(crate) fn processor_time() -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: `time` is valid for the one write that the call makes.
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}
