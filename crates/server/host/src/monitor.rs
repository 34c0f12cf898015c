//! Watches the disk's free space on a thread of its own, because even that call can block.

use crate::mailbox::{Alarm, DiskError, Mailbox};
use crate::tuning::Tuning;
use crossbeam_channel::{RecvTimeoutError, Sender};
use std::io;
use std::path::{Path, PathBuf};
use std::thread::{self, JoinHandle};
use std::time::Duration;

const EVERY: Duration = Duration::from_millis(500);

/// Turns stop at half the reserve, or at this if it is less. Archiving a match and releasing it take
/// room before they free any, so a disk that filled completely would stay full.
const FLOOR_BYTES_MAX: u64 = 128 << 20;

/// A handle to the monitor's thread.
pub struct Monitor {
    running: Sender<()>,
    thread: JoinHandle<()>,
}

impl Monitor {
    /// Tells the thread to stop, and returns it to be joined.
    pub fn stop(self) -> JoinHandle<()> {
        drop(self.running);
        self.thread
    }
}

pub fn spawn(root: PathBuf, tuning: &Tuning, mailbox: &Mailbox) -> io::Result<Monitor> {
    let (reserve, free_gauge) =
        (tuning.disk_reserve_bytes, metrics::gauge!("ironfield_disk_free_bytes"));
    let mut limits = [
        (DiskError::NearlyFull, reserve),
        (DiskError::OutOfRoom, FLOOR_BYTES_MAX.min(reserve / 2)),
    ]
    .map(|(error, limit)| (Alarm::new(error, mailbox.clone()), limit));
    let (running, stopped) = crossbeam_channel::bounded(0);
    let thread = thread::Builder::new().name("monitor".into()).spawn(move || {
        loop {
            if let Some(free) = free_bytes(&root) {
                free_gauge.set(free as f64);
                for (alarm, limit) in &mut limits {
                    if free < *limit {
                        alarm.raise(format_args!("{free} bytes are free, and {limit} should be"));
                    } else if free - *limit >= *limit / 8 {
                        alarm.clear();
                    }
                }
            }
            if stopped.recv_timeout(EVERY) == Err(RecvTimeoutError::Disconnected) {
                return;
            }
        }
    })?;
    Ok(Monitor { running, thread })
}

pub fn free_bytes(root: &Path) -> Option<u64> {
    rustix::fs::statvfs(root).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}
