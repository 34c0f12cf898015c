//! A shared value that is read without a lock.
//!
//! Threads that carry turns read what the API's background thread reads too. That thread has the lowest priority, so if
//! it were preempted with a lock, turns would wait until it ran again.

use arc_swap::ArcSwap;
use std::sync::{Arc, Mutex, PoisonError};

#[derive(Default)]
pub struct Snapshots<T> {
    latest: ArcSwap<T>,
    writing: Mutex<()>,
}

impl<T: Clone> Snapshots<T> {
    pub fn read(&self) -> Arc<T> {
        self.latest.load_full()
    }

    /// Changes a copy of the value, which then replaces it.
    pub fn change<R>(&self, change: impl FnOnce(&mut T) -> R) -> R {
        let _writing = self.writing.lock().unwrap_or_else(PoisonError::into_inner);
        let mut value = T::clone(&self.read());
        let outcome = change(&mut value);
        self.latest.store(Arc::new(value));
        outcome
    }
}

#[test]
fn a_reader_waits_for_no_writer_and_holds_up_none() {
    let number = Snapshots::<u32>::default();
    let before = number.read();
    number.change(|it| *it = *number.read() + 1);
    assert_eq!([*before, *number.read()], [0, 1]);
}
