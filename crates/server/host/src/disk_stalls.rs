//! Adds up the time that the log spends in slow writes. A histogram of finished writes would not show one that hangs.

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Only what a write takes beyond this counts.
const PROMPT: Duration = Duration::from_millis(50);

#[derive(Clone, Default)]
pub struct DiskStalls(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    past: Duration,
    writing_since: Option<Instant>,
}

impl State {
    fn total(&self) -> Duration {
        let writing = self.writing_since.map(|since| since.elapsed()).unwrap_or_default();
        self.past + writing.saturating_sub(PROMPT)
    }
}

impl DiskStalls {
    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("no holder panics")
    }

    pub fn time<T>(&self, write: impl FnOnce() -> T) -> T {
        self.state().writing_since = Some(Instant::now());
        let result = write();
        let mut state = self.state();
        *state = State { past: state.total(), writing_since: None };
        result
    }

    pub fn total(&self) -> Duration {
        self.state().total()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slow_write_counts_while_it_hangs_and_the_idle_time_after_it_does_not() {
        let stalls = DiskStalls::default();
        let meanwhile = stalls.time(|| {
            std::thread::sleep(2 * PROMPT);
            stalls.total()
        });
        let afterwards = stalls.total();
        std::thread::sleep(2 * PROMPT);
        assert!(PROMPT <= meanwhile && meanwhile <= afterwards);
        assert_eq!(stalls.total(), afterwards);
    }
}
