//! Authenticates requests, and limits how many a node handles at once. Both happen before a byte of
//! a request's body is read.

use super::Shared;
use super::connection::Caller;
use super::readiness::Readiness;
use crate::{Error, Result};
use axum::Extension;
use axum::extract::{Request, State};
use axum::http::header;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use ironfield_protocol::api::ProblemCode;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

/// The most requests under `/v1` in progress. Each may have a call waiting at a core, and a core
/// takes 2,048 of those from this node and its peers together.
const REQUESTS_MAX: usize = 1024;

/// The most replays being received, checked or loaded. Each takes about 4 MiB of memory, and as
/// much disk as its size. One that was compressed with a larger Zstandard window needs that much
/// memory too, up to 128 MiB.
const UPLOADS_MAX: usize = 4;

/// The most replays being fetched or sent. Each takes about 4 MiB of memory, and at most as much
/// disk as its size.
const DOWNLOADS_MAX: usize = 16;

/// The least time between two answers to `/readyz`.
const PROBE_GAP: Duration = Duration::from_millis(5);

/// The slots that requests must hold while they run.
pub struct Limits {
    requests: Semaphore,
    probes: Semaphore,
    pub(super) uploads: Arc<Semaphore>,
    pub(super) downloads: Arc<Semaphore>,
    pub(super) readiness: Readiness,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            requests: Semaphore::new(REQUESTS_MAX),
            probes: Semaphore::new(1),
            uploads: Arc::new(Semaphore::new(UPLOADS_MAX)),
            downloads: Arc::new(Semaphore::new(DOWNLOADS_MAX)),
            readiness: Readiness::default(),
        }
    }
}

impl Limits {
    pub(super) async fn pace_probe(&self) {
        let _turn = self.probes.acquire().await;
        tokio::time::sleep(PROBE_GAP).await;
    }
}

/// Has `identify` look up the request's bearer token, and fails with a 401 if it finds nothing.
fn authenticate<T>(request: &Request, identify: impl Fn(&str) -> Option<T>) -> Result<T> {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let parts = value.and_then(|value| value.split_once(' '));
    let bearer = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.and_then(|(_, token)| identify(token)).ok_or_else(|| {
        Error::new(ProblemCode::Unauthorized, "send `Authorization: Bearer <API key>`")
    })
}

/// Lets through a request with an API key of any scope, and attaches that key's name to it.
pub async fn require_api_key(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let key = authenticate(&request, |key| node.keys.identify_api_key(key))?;
    request.extensions_mut().insert(key);
    caller.note_key();
    Ok(next.run(request).await)
}

/// Lets through only the requests of other nodes that are meant for this one.
pub async fn require_peer_key(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    authenticate(&request, |key| node.keys.accepts_peer_key(key).then_some(()))?;
    caller.note_peer();
    caller.until_connected(&node.faults).await;
    crate::envelope::receive(&node, request, next).await
}

/// Refuses a request if too many are in progress, and records the metrics of requests.
pub async fn limit_requests(State(node): Shared, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let response = match node.limits.requests.try_acquire() {
        Ok(_slot) => next.run(request).await,
        Err(_) => Error::overloaded("this node has too many requests in hand").into_response(),
    };
    let status = response.status().as_str().to_owned();
    metrics::counter!("ironfield_api_requests_total", "status" => status).increment(1);
    metrics::histogram!("ironfield_api_request_seconds").record(started.elapsed());
    response
}
