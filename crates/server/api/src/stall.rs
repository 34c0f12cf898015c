//! Notices a reader that has stopped taking its answer.

use std::cell::Cell;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// A client that takes no chunk for this long is cut off, so that it cannot keep its slot for ever.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(30);

tokio::task_local! {
    /// Since when this stream's answer has had a chunk ready that its reader has not made room for.
    pub static WAITING_SINCE: Cell<Option<Instant>>;
}

/// Starts or stops the present stream's timer. HTTP/1 has none, since there the socket itself stalls.
pub fn note_waiting_for_reader(is_waiting: bool) {
    WAITING_SINCE.try_with(|since| since.set(is_waiting.then(Instant::now))).ok();
}

pub async fn until_stalled() {
    let waited = || WAITING_SINCE.with(Cell::get).map(|since| since.elapsed()).unwrap_or_default();
    while let Some(left) = STALL_TIMEOUT.checked_sub(waited()) {
        sleep(left).await;
    }
}
