//! Keys and budgets. Both are checked before a byte of a request's body is read.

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

/// Each may hold a call at a core, which takes 2,048 from this node and its peers together.
const REQUESTS_MAX: usize = 1024;

/// Replays being received, checked or loaded. Each takes about 4 MiB of memory, and its own size of
/// disk. One that was packed with a larger Zstandard window takes that too, up to 128 MiB.
const UPLOADS_MAX: usize = 4;

/// Replays being fetched or sent. Each takes about 4 MiB of memory, and at most its own size of disk.
const DOWNLOADS_MAX: usize = 16;

const PROBE_GAP: Duration = Duration::from_millis(5);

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

fn check(request: &Request, accepts: impl Fn(&str) -> bool) -> Result<()> {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| value.split_once(' ')) {
        Some((scheme, key)) if scheme.eq_ignore_ascii_case("bearer") && accepts(key) => Ok(()),
        _ => Err(Error::new(ProblemCode::Unauthorized, "send `Authorization: Bearer <API key>`")),
    }
}

pub async fn require_api_key(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    check(&request, |key| node.keys.accepts_api_key(key))?;
    caller.note_key();
    Ok(next.run(request).await)
}

pub async fn require_peer_key(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    check(&request, |key| node.keys.accepts_peer_key(key))?;
    caller.note_peer();
    caller.until_connected(&node.faults).await;
    Ok(next.run(request).await)
}

pub async fn admit(State(node): Shared, request: Request, next: Next) -> Response {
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
