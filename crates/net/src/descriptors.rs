//! Who may hold how many of the process's file descriptors.
//!
//! Each listener stays within its share, so that no crowd of callers, on whatever ports, can leave
//! a host unable to open the next file of its log.

use std::sync::LazyLock;

/// More than a process takes clients by default, in 2 MB of the kernel's memory.
const TABLE_MAX: u64 = 1 << 18;

#[derive(Clone, Copy, Debug)]
pub struct Descriptors {
    /// Connections to the HTTP API.
    pub api: usize,
    /// Callers on the trunk port that have not yet said who they are.
    pub trunk_strangers: usize,
    /// Sockets of players and spectators.
    pub clients: usize,
}

impl Descriptors {
    /// The first call raises the process's limit as far as it may go, and makes room for that many.
    pub fn shares() -> Descriptors {
        static SHARES: LazyLock<Descriptors> = LazyLock::new(|| {
            let limit = rlimit::increase_nofile_limit(u64::MAX).unwrap_or_else(|error| {
                tracing::warn!(%error, "cannot raise the limit on descriptors; assuming 1,024");
                1024
            });
            grow_table(limit.min(TABLE_MAX));
            Descriptors::out_of(usize::try_from(limit).unwrap_or(usize::MAX))
        });
        *SHARES
    }

    /// A limit of 20,000 gives 625, 156 and 18,707.
    fn out_of(limit: usize) -> Descriptors {
        let api = (limit / 32).clamp(32, 2048);
        let trunk_strangers = (limit / 128).clamp(24, 512);
        // For files, trunks, pollers, and requests to other servers.
        let own = (limit / 4).min(512);
        let clients = limit.saturating_sub(api + trunk_strangers + own);
        Descriptors { api, trunk_strangers, clients }
    }
}

/// Linux doubles a process's table of descriptors when it is full. In a process with threads that
/// waits until every core has been seen outside the kernel, and so does each thread that opens or
/// accepts anything meanwhile. That could hold turns up just as a crowd arrives, though we never caught
/// it doing so. One high descriptor is opened and closed at the start: the table never shrinks.
#[cfg(target_os = "linux")]
fn grow_table(size: u64) {
    use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
    let Ok(any) = std::fs::File::open("/") else { return };
    // SAFETY: no pointer is passed, and a new descriptor has no other owner.
    unsafe {
        let highest = size.saturating_sub(1) as libc::c_int;
        if let copy @ 0.. = libc::fcntl(any.as_raw_fd(), libc::F_DUPFD_CLOEXEC, highest) {
            drop(OwnedFd::from_raw_fd(copy));
        }
    }
}

#[cfg(not(target_os = "linux"))]
fn grow_table(_: u64) {}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_table_has_room_for_every_client_before_the_first_calls() {
        let clients = Descriptors::shares().clients.min(TABLE_MAX as usize);
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<usize>().unwrap() >= clients, "{size}");
    }
}
