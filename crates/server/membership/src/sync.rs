//! The clock and the locks with which this crate drives its core.

use ironfield_protocol::Time;
use std::sync::{Mutex, MutexGuard, PoisonError};
use tokio::time::Instant;

/// A part of the core that threads share, with the clock by which it is told the time.
pub(crate) struct Timed<T> {
    /// Tokio's clock, which a test can pause.
    started: Instant,
    part: Mutex<T>,
}

impl<T: Default> Default for Timed<T> {
    fn default() -> Timed<T> {
        Timed { started: Instant::now(), part: Mutex::default() }
    }
}

impl<T> Timed<T> {
    pub fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    pub fn with<R>(&self, call: impl FnOnce(&mut T, Time) -> R) -> R {
        call(&mut lock(&self.part), self.now())
    }
}

/// Nothing that this crate keeps under a lock is left half changed by a panic.
pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
