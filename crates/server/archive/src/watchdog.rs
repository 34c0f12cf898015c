//! Runs calls to a disk that may hang, so that nobody waits for it for long.
//!
//! A call that hangs cannot be cancelled, and keeps its thread. So a disk gets only a share of the
//! threads, and while any call is overdue, every call fails at once.

use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A call is overdue after this long, and the time that its bytes take at the slowest rate.
const PATIENCE: Duration = Duration::from_secs(5);
const BYTES_PER_S_MIN: f64 = 4e6;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// When each running call is due. The number tells apart two that are due together.
type Deadline = (Instant, u64);

#[derive(Clone)]
pub struct Watchdog {
    threads: Arc<Semaphore>,
    deadlines: Arc<Mutex<BTreeSet<Deadline>>>,
}

/// A call that is running, whether or not anyone still waits for it.
struct Running(Watchdog, Deadline, #[expect(dead_code)] OwnedSemaphorePermit);

impl Drop for Running {
    fn drop(&mut self) {
        self.0.deadlines().remove(&self.1);
    }
}

impl Watchdog {
    pub fn new(threads: usize) -> Watchdog {
        Watchdog { threads: Arc::new(Semaphore::new(threads)), deadlines: Arc::default() }
    }

    fn deadlines(&self) -> MutexGuard<'_, BTreeSet<Deadline>> {
        self.deadlines.lock().expect("no holder panics")
    }

    /// Runs `work`, which reads or writes about this many bytes, on a thread where it may block.
    pub async fn run<T: Send + 'static>(
        &self,
        bytes: u64,
        work: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (watchdog, allowed) =
            (self.clone(), PATIENCE + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S_MIN));
        let call = async {
            let thread = self.threads.clone().acquire_owned().await.expect("it is never closed");
            crate::blocking(move || {
                let deadline = (Instant::now() + allowed, fastrand::u64(..));
                watchdog.deadlines().insert(deadline);
                let _running = Running(watchdog, deadline, thread);
                work()
            })
            .await
        };
        let overdue = async {
            while self.deadlines().first().is_none_or(|&(due, _)| Instant::now() < due) {
                tokio::time::sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = overdue => Err(io::Error::new(io::ErrorKind::TimedOut, "the disk does not answer")),
            result = call => result,
        }
    }
}
