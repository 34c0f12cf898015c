//! Keeps the reason why a store could not be used, for `health` and the log.

use super::MARK_TIMEOUT;
use crate::bucket::cause_of;
use crate::{Archive, Result};
use anyhow::anyhow;
use std::time::Duration;
use tokio::time::Instant;

const LOG_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Failures {
    /// The latest since the last verdict.
    latest: Option<String>,
    /// The one that went with the last verdict.
    pub cause: Option<String>,
    logged_at: Option<Instant>,
}

impl Failures {
    pub fn on_verdict(&mut self) {
        self.cause = self.latest.take();
    }
}

impl Archive {
    /// Makes one of the requests by which the store is judged, and keeps its error.
    pub(super) async fn attempt<T>(&self, request: impl Future<Output = Result<T>>) -> Option<T> {
        let timed = async {
            let answer = tokio::time::timeout(MARK_TIMEOUT, request).await;
            answer.unwrap_or_else(|_| Err(anyhow!("no answer came in {MARK_TIMEOUT:?}")))
        };
        self.attempt_all(timed).await
    }

    /// The same for several requests in a row. Each has the client's own time limit, and together they have none, or
    /// they would never finish beside a slow store.
    pub(super) async fn attempt_all<T>(
        &self,
        requests: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let error = match requests.await {
            Ok(value) => return Some(value),
            Err(error) => cause_of(&error),
        };
        let failures = &mut self.identity.state().failures;
        if failures.logged_at.is_none_or(|at| at.elapsed() >= LOG_EVERY) {
            tracing::warn!(error, "a request to the archive failed");
            failures.logged_at = Some(Instant::now());
        }
        failures.latest = Some(error);
        None
    }
}
