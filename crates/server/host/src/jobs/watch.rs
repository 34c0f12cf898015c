//! Notices a read or write of a file that does not return. Such a disk gives no error.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A call takes milliseconds. This leaves room for a thread of low priority on a busy machine.
const OVERDUE_AFTER: Duration = Duration::from_secs(10);

/// A scan's flag may be due in 667 ms, and a false alarm costs only a scan on each follower.
const STALLED_AFTER: Duration = Duration::from_millis(100);

/// When each call that is running began.
#[derive(Clone, Default)]
pub struct Watch(Arc<Mutex<Vec<Instant>>>);

impl Watch {
    fn running(&self) -> MutexGuard<'_, Vec<Instant>> {
        self.0.lock().expect("no holder panics")
    }

    pub fn during<T>(&self, call: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.running().push(start);
        let result = call();
        let mut running = self.running();
        let at = running.iter().position(|&it| it == start).expect("it was noted");
        running.swap_remove(at);
        result
    }

    /// It never waits, since a thread of low priority may hold the lock. `None` means to ask again.
    pub fn is_overdue(&self) -> Option<bool> {
        self.has_lasted(OVERDUE_AFTER)
    }

    /// The same, but far sooner.
    pub fn is_stalled(&self) -> Option<bool> {
        self.has_lasted(STALLED_AFTER)
    }

    fn has_lasted(&self, span: Duration) -> Option<bool> {
        let running = self.0.try_lock().ok()?;
        Some(running.iter().any(|began| began.elapsed() >= span))
    }
}
