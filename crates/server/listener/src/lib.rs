//! Accepts HTTP connections, and keeps callers with no key from using up a process. The API, `ironfield store` and
//! `ironfield dev` share it.
//!
//! A connection is *kept* once its server knows the caller. Any other lasts for only a few seconds, and makes way for newer ones.

#![forbid(unsafe_code)]

mod public_files;
mod standing;
mod unkept;
mod visitor;

pub use public_files::PublicFiles;
pub use standing::{AUTHENTICATION_TIMEOUT, HEAD_BYTES_MAX, IDLE_TIMEOUT, Standing};
pub use visitor::Visitor;

use std::sync::Arc;
use std::time::Duration;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use unkept::Unkept;

/// How many connections a port may have at a time.
#[derive(Clone, Copy)]
pub struct Places {
    pub all: usize,
    pub unkept: usize,
}

impl Places {
    /// If more connections that are not kept are being served, a newcomer may end one of them with no answer.
    pub fn unkept_served(self) -> usize {
        self.unkept.min(self.all / 2) * 3 / 4
    }
}

/// Takes connections for ever, and runs `serve` for each in a task of its own.
pub async fn accept<C: Standing, F: Future<Output: Send> + Send + 'static>(
    listener: TcpListener,
    places: Places,
    serve: impl Fn(TcpStream, Arc<C>) -> F,
) {
    let (slots, mut unkept) = (Arc::new(Semaphore::new(places.all)), Unkept::new(places.unkept));
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let Ok((tcp, from)) = listener.accept().await else {
            // The process is most likely out of descriptors, and spinning would not bring any back.
            tokio::time::sleep(Duration::from_millis(100)).await;
            continue;
        };
        let caller = Arc::new(C::unknown(from.ip().to_canonical()));
        let connection = serve(tcp, caller.clone());
        let task = tokio::spawn(async move {
            let _slot = slot;
            connection.await;
        });
        let is_full = slots.available_permits() == 0;
        if let Some(victim) = unkept.add(&caller, task.abort_handle(), is_full) {
            victim.abort();
        }
        // Accepting is quicker than serving. Without this a crowd's newcomers would push each other
        // out before any had been read.
        tokio::task::yield_now().await;
    }
}
