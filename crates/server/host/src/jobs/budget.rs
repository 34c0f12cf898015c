//! Limits on what a class of jobs may use: a share of the processor, and a rate of bytes.

use std::io;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

/// A class that has been idle may use this much time's worth of its rate at once.
const BURST: Duration = Duration::from_millis(250);

/// A kind of background work, with its thread's name and limits.
#[derive(Clone, Copy)]
pub struct Class {
    pub name: &'static str,
    /// The thread's niceness. On a contended core, each step up gives it a fifth less time.
    pub nice: i32,
    /// The rate of bytes, or `None` for no limit. Bytes stand for the cost of disk, decompression
    /// and bandwidth alike.
    pub bytes_per_second: Option<u64>,
}

/// A rate limiter for the bytes of one class. Clones share it.
#[derive(Clone)]
pub struct Budget {
    bytes_per_second: Option<u64>,
    /// The time at which the rate will have paid for all the bytes spent so far.
    paid_at: Arc<Mutex<Instant>>,
}

impl Class {
    /// Removes this class's limits unless `budgets` is set. That is only for measuring what they
    /// are worth.
    pub fn unless_off(self, budgets: bool) -> Class {
        if budgets { self } else { Class { nice: 0, bytes_per_second: None, ..self } }
    }

    /// Starts the thread of this class.
    pub fn spawn(self, work: impl FnOnce(Budget) + Send + 'static) -> io::Result<JoinHandle<()>> {
        thread::Builder::new().name(self.name.into()).spawn(move || {
            // On Linux this changes the priority of the calling thread only.
            if let Err(error) = rustix::process::nice(self.nice) {
                tracing::warn!(thread = self.name, %error, "cannot lower a thread's priority");
            }
            work(Budget {
                bytes_per_second: self.bytes_per_second,
                paid_at: Arc::new(Instant::now().into()),
            });
        })
    }
}

impl Budget {
    /// Sleeps until the rate allows `bytes` more.
    pub fn spend(&mut self, bytes: usize) {
        thread::sleep(self.charge(Instant::now(), bytes));
    }

    fn charge(&mut self, now: Instant, bytes: usize) -> Duration {
        let Some(rate) = self.bytes_per_second else {
            return Duration::ZERO;
        };
        let mut paid_at = self.paid_at.lock().expect("no holder panics");
        *paid_at = now.max(*paid_at) + Duration::from_secs_f64(bytes as f64 / rate as f64);
        paid_at.saturating_duration_since(now + BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn idleness_earns_one_burst_and_no_more() {
        let start = Instant::now();
        let mut budget = Budget { bytes_per_second: Some(1000), paid_at: Arc::new(start.into()) };
        let later = start + Duration::from_secs(3600);
        assert_eq!(budget.charge(later, 250), Duration::ZERO);
        assert_eq!(budget.charge(later, 2000), Duration::from_secs(2));
    }
}
