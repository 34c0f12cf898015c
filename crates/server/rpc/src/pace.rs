//! Keeps one key's crowd of requests out of the queue of the API's one thread.
//!
//! That thread runs its tasks in rounds, and each step of a request, or of a call between nodes, waits
//! for one round. With hundreds of a key's requests in each, a round takes seconds on a busy machine.
//! So once a key has had its slice of a round, its further requests wait here. So do its
//! connections, whose headers cost time before there is any request.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// How long a key's requests may run in one round before its new ones wait.
const SLICE_US: u64 = 2000;

/// How many of those that wait are started in each round.
const STARTS_PER_ROUND: usize = 4;

pub struct Pace {
    spent_us: AtomicU64,
    starts: Semaphore,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { spent_us: AtomicU64::new(0), starts: Semaphore::new(STARTS_PER_ROUND) }
    }
}

impl Pace {
    pub async fn run<T>(&self, request: impl Future<Output = T>) -> T {
        self.await_turn(1).await;
        let mut request = pin!(request);
        poll_fn(|cx| self.charge(|| request.as_mut().poll(cx))).await
    }

    /// Waits in line, and then a round for each slice that has been spent, up to `rounds_max`.
    pub async fn await_turn(&self, rounds_max: u64) {
        if self.spent_us.load(Relaxed) >= SLICE_US {
            let _start = self.starts.acquire().await;
            for _ in 0..(self.spent_us.load(Relaxed) / SLICE_US).clamp(1, rounds_max) {
                tokio::task::yield_now().await;
            }
            self.spent_us.store(0, Relaxed);
        }
    }

    /// Counts the time of `work` against the slice.
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        self.spent_us.fetch_add(began.elapsed().as_micros() as u64, Relaxed);
        outcome
    }
}

#[tokio::test]
async fn a_crowd_of_one_key_leaves_short_rounds_for_the_others() {
    use std::sync::Arc;
    const CROWD: u64 = 200;
    let (pace, served) = (Arc::new(Pace::default()), Arc::new(AtomicU64::new(0)));
    for _ in 0..CROWD {
        let (pace, served) = (pace.clone(), served.clone());
        let request = async move {
            std::thread::sleep(std::time::Duration::from_micros(SLICE_US));
            served.fetch_add(1, Relaxed);
        };
        tokio::spawn(async move { pace.run(request).await });
    }
    let other = async move {
        while let before @ ..CROWD = served.load(Relaxed) {
            tokio::task::yield_now().await;
            let ahead = served.load(Relaxed) - before;
            assert!(ahead <= 4 * STARTS_PER_ROUND as u64, "a step waited for {ahead} of the crowd");
        }
    };
    tokio::spawn(other).await.unwrap();
}
