//! Keeps the reason why a store could not be used, for `health` and the log.

use crate::bucket::cause_of;
use anyhow::{Result, anyhow};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

pub const STORE_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Failures(Mutex<Latest>);

#[derive(Default)]
struct Latest {
    error: Option<String>,
    logged_at: Option<Instant>,
}

impl Failures {
    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.0.lock().expect("no holder panics")
    }

    pub fn take(&self) -> Option<String> {
        self.latest().error.take()
    }

    /// Makes one of the requests by which the store is judged, and keeps its error.
    pub async fn attempt<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        let error = match tokio::time::timeout(STORE_TIMEOUT, request).await {
            Ok(Ok(value)) => return Some(value),
            Ok(Err(error)) => cause_of(&error),
            Err(_) => cause_of(&anyhow!("no answer came in {STORE_TIMEOUT:?}")),
        };
        let mut latest = self.latest();
        if latest.logged_at.is_none_or(|at| at.elapsed() >= LOG_EVERY) {
            tracing::warn!(error, "a request to the archive failed");
            latest.logged_at = Some(Instant::now());
        }
        latest.error = Some(error);
        None
    }
}
