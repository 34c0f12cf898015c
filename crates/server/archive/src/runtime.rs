//! Decides which thread does a piece of work.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use tokio::runtime::Handle;
use tokio::task::JoinError;

thread_local! {
    static MAY_BLOCK: Cell<bool> = const { Cell::new(false) };
}

/// Runs work that may take long, or wait for a disk, on a thread where that is allowed.
pub async fn on_blocking_thread<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JoinError> {
    if MAY_BLOCK.get() { Ok(work()) } else { tokio::task::spawn_blocking(work).await }
}

/// Has the calling thread do such work itself. A simulation does that, so that no other thread's timing affects it.
pub fn allow_blocking() {
    MAY_BLOCK.set(true);
}

pub(crate) fn may_block() -> bool {
    MAY_BLOCK.get()
}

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
