//! Limits the memory of answers that their callers have yet to take.

use crate::stall;
use axum::body::{Body, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use hyper::body::{Frame, SizeHint};
use ironfield_server_archive::streaming::CHUNK_BYTES;
use ironfield_server_rpc::{Error, Result};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

const UNSENT_BYTES_MAX: usize = 128 << 20;

/// The bytes that wait to be sent to one API key, or to all the viewers of broadcasts.
#[derive(Clone)]
pub struct Unsent(Arc<dyn AsRef<AtomicUsize> + Send + Sync>);

impl Default for Unsent {
    fn default() -> Unsent {
        Unsent::counted_in(Box::new(AtomicUsize::new(0)))
    }
}

impl Unsent {
    pub fn counted_in(count: impl AsRef<AtomicUsize> + Send + Sync + 'static) -> Unsent {
        Unsent(Arc::new(count))
    }

    fn count(&self) -> &AtomicUsize {
        (*self.0).as_ref()
    }

    pub fn ensure_room(&self) -> Result<()> {
        if self.count().load(Relaxed) < UNSENT_BYTES_MAX {
            return Ok(());
        }
        Err(Error::overloaded("too many earlier answers of this node have yet to be read"))
    }

    /// Counts each part of the body for as long as it is in memory.
    pub fn charge(self, response: Response) -> Response {
        response.map(|body| Body::new(Counted { body, rest: Bytes::new(), unsent: self }))
    }
}

/// The HTTP server holds bytes long after it has dropped their body, so they carry their own charge.
struct Charged(Bytes, Unsent);

impl AsRef<[u8]> for Charged {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Charged {
    fn drop(&mut self) {
        self.1.count().fetch_sub(self.0.len(), Relaxed);
    }
}

/// A body that is handed over a chunk at a time, which tells a slow reader from one that has stalled.
struct Counted {
    body: Body,
    rest: Bytes,
    unsent: Unsent,
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.rest.is_empty() {
            stall::note_waiting_for_reader(false);
            let Some(frame) = ready!(Pin::new(&mut self.body).poll_frame(cx)) else {
                return Poll::Ready(None);
            };
            let bytes = frame?.into_data().unwrap_or_default();
            self.unsent.count().fetch_add(bytes.len(), Relaxed);
            self.rest = Bytes::from_owner(Charged(bytes, self.unsent.clone()));
        }
        stall::note_waiting_for_reader(true);
        let len = self.rest.len().min(CHUNK_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.rest.split_to(len)))))
    }

    fn is_end_stream(&self) -> bool {
        self.rest.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        let len = self.body.size_hint().exact().map(|len| len + self.rest.len() as u64);
        len.map(SizeHint::with_exact).unwrap_or_default()
    }
}
