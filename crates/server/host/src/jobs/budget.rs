//! What a class of jobs may take: a share of the processor, and a rate of bytes.

use std::io;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// A class that has been idle may spend this much of its rate at once.
const BURST: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
pub struct Class {
    pub name: &'static str,
    /// When a core is contended, each step of this gives a fifth less of it.
    pub nice: i32,
    /// Bytes stand for disk, decompression and bandwidth alike. `None` for no limit.
    pub bytes_per_second: Option<u64>,
}

pub struct Budget {
    bytes_per_second: Option<u64>,
    /// When all that has been spent will have been earned.
    paid_at: Instant,
}

impl Class {
    /// The same thread with no limits, to measure what they are worth.
    pub fn unless_off(self, budgets: bool) -> Class {
        if budgets { self } else { Class { nice: 0, bytes_per_second: None, ..self } }
    }

    pub fn spawn(self, work: impl FnOnce(Budget) + Send + 'static) -> io::Result<JoinHandle<()>> {
        thread::Builder::new().name(self.name.into()).spawn(move || {
            // On Linux this is the calling thread's own.
            if let Err(error) = rustix::process::nice(self.nice) {
                tracing::warn!(thread = self.name, %error, "cannot lower a thread's priority");
            }
            work(Budget { bytes_per_second: self.bytes_per_second, paid_at: Instant::now() });
        })
    }
}

impl Budget {
    /// Sleeps for as long as it takes to afford `bytes`.
    pub fn spend(&mut self, bytes: usize) {
        thread::sleep(self.charge(Instant::now(), bytes));
    }

    fn charge(&mut self, now: Instant, bytes: usize) -> Duration {
        let Some(rate) = self.bytes_per_second else {
            return Duration::ZERO;
        };
        self.paid_at = self.paid_at.max(now) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        self.paid_at.saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idleness_earns_one_burst_and_no_more() {
        let start = Instant::now();
        let mut budget = Budget { bytes_per_second: Some(1000), paid_at: start };
        let later = start + Duration::from_secs(3600);
        assert_eq!(budget.charge(later, 250), Duration::ZERO);
        assert_eq!(budget.charge(later, 2000), Duration::from_secs(2));
    }
}
