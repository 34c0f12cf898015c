//! Runs the requests of one HTTP/2 connection.
//!
//! A caller can open a thousand streams with a few kilobytes. If each became a task and waited for
//! its turn, a node would hold the requests of every connection at once, before it had looked at
//! any key. So a request is run at once as far as it goes, which is all the way for one that is
//! refused, and a connection that is not kept may have only a few that wait.
//!
//! A caller can also stall one answer while its socket is well, by giving that stream no window. Such a
//! stream is reset.

use crate::caller::Caller;
use crate::node::Node;
use crate::stall::{WAITING_SINCE, until_stalled};
use futures_util::FutureExt;
use hyper::rt::Executor;
use ironfield_server_rpc::resource::Resource;
use std::cell::Cell;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// The requests that may be waiting on any connection. Further ones need a slot of the key that keeps
/// it, or are reset unread.
const OWN_PLACES: usize = 64;

#[derive(Clone)]
pub struct Streams {
    node: Arc<Node>,
    caller: Arc<Caller>,
    places: Arc<Semaphore>,
}

impl Streams {
    pub fn of(node: Arc<Node>, caller: Arc<Caller>) -> Streams {
        Streams { node, caller, places: Arc::new(Semaphore::new(OWN_PLACES)) }
    }
}

impl<F: Future<Output = ()> + Send + 'static> Executor<F> for Streams {
    fn execute(&self, request: F) {
        let place = self.places.clone().try_acquire_owned();
        let key = self.caller.keeper().filter(|_| place.is_err());
        let slot = key.and_then(|key| self.node.limits.shares.try_take(key, Resource::Stream));
        if place.is_err() && slot.is_none() && !self.caller.is_peer() {
            return;
        }
        let mut request = Box::pin(WAITING_SINCE.scope(Cell::default(), async move {
            let _held = (place, slot);
            tokio::select! {
                biased;
                () = request => {}
                () = until_stalled() => {}
            }
        }));
        if (&mut request).now_or_never().is_none() {
            tokio::spawn(request);
        }
    }
}
