//! Keeps pooled connections on one runtime, whichever thread has opened them.

use std::future::poll_fn;
use std::pin::pin;
use tokio::runtime::Handle;

/// Runs the future that `start` makes on the calling thread, but has `runtime` drive its sockets and tasks. A connection
/// that a thread of low priority opens would otherwise hold up every later request that shares it.
pub async fn on_runtime<F: Future>(runtime: &Handle, start: impl FnOnce() -> F) -> F::Output {
    let mut future = pin!(async { start().await });
    poll_fn(|cx| {
        let _context = runtime.enter();
        future.as_mut().poll(cx)
    })
    .await
}
