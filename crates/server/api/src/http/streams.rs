//! Runs the requests of one HTTP/2 connection.
//!
//! A caller can open a thousand streams with a few kilobytes. If each became a task and waited for
//! its turn, a node would hold the requests of every connection at once, before it had looked at
//! any key. So a request is run at once as far as it goes, which is all the way for one that is
//! refused, and a connection that is not kept may have only a few that wait.

use super::caller::Caller;
use futures_util::FutureExt;
use hyper::rt::Executor;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The most requests that may be waiting on a connection that is not kept. Further ones are reset
/// unread.
const UNKEPT_WAITING_MAX: usize = 64;

#[derive(Clone)]
pub struct Streams {
    caller: Arc<Caller>,
    places: Arc<Semaphore>,
}

impl Streams {
    pub fn of(caller: Arc<Caller>) -> Streams {
        Streams { caller, places: Arc::new(Semaphore::new(UNKEPT_WAITING_MAX)) }
    }
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Streams {
    fn execute(&self, request: F) {
        let place = self.places.clone().try_acquire_owned();
        if place.is_err() && !self.caller.is_kept() {
            return;
        }
        let mut request = Box::pin(request);
        if (&mut request).now_or_never().is_none() {
            tokio::spawn(async move {
                let _place = place;
                request.await
            });
        }
    }
}
