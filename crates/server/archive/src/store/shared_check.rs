//! Lets callers share one check of the store, so that a burst of them makes few requests.

use std::time::Duration;
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

/// A caller makes a check of its own after this long. Otherwise one request that is never answered would hold up all
/// of a host's results until it timed out.
const AWAITED_FOR: Duration = Duration::from_secs(3);

/// The last check's outcome, and when it began.
pub struct SharedCheck<T>(Mutex<Option<(Instant, T)>>);

impl<T> Default for SharedCheck<T> {
    fn default() -> Self {
        SharedCheck(Mutex::new(None))
    }
}

impl<T: Clone> SharedCheck<T> {
    /// The outcome of a check that began after this call.
    pub async fn run(&self, check: impl Future<Output = T>) -> T {
        let asked_at = Instant::now();
        let Ok(mut last) = timeout(AWAITED_FOR, self.0.lock()).await else { return check.await };
        match &*last {
            Some((began, outcome)) if *began > asked_at => outcome.clone(),
            _ => last.insert((Instant::now(), check.await)).1.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::future::join_all;
    use tokio::time::sleep;

    #[tokio::test(start_paused = true)]
    async fn callers_share_the_next_check_and_do_not_wait_long_for_one_that_hangs() {
        let shared = SharedCheck::default();
        let call = async |(number, takes_ms)| {
            let began = Instant::now();
            let check = async {
                sleep(Duration::from_millis(takes_ms)).await;
                number
            };
            (shared.run(check).await, began.elapsed().as_millis())
        };
        assert_eq!(
            join_all([(0, 10), (1, 10), (2, 10)].map(call)).await,
            [(0, 10), (1, 20), (1, 20)]
        );
        assert_eq!(join_all([(0, 20_000), (1, 10)].map(call)).await, [(0, 20_000), (1, 3010)]);
    }
}
