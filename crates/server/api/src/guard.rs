//! Authenticates requests, before a byte of their bodies is read.

use crate::caller::Caller;
use crate::node::Shared;
use axum::Extension;
use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, Version, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures_util::stream::poll_fn;
use futures_util::{StreamExt, TryStreamExt};
use ironfield_protocol::api::ProblemCode;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result};
use std::sync::{Arc, Mutex};
use std::task::Context;
use std::time::Duration;
use tokio::time::Instant;

/// An answer waits this long for an unread body of up to this length, so that the connection can be kept.
const SHORT_BODY_BYTES: u64 = 256;
const SHORT_BODY_WITHIN: Duration = Duration::from_secs(1);

/// Has `identify` look up the request's bearer token, and fails with a 401 if it finds nothing.
fn authenticate<T>(request: &Request, identify: impl Fn(&str) -> Option<T>) -> Result<T> {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let parts = value.and_then(|value| value.split_once(' '));
    let bearer = parts.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"));
    bearer.and_then(|(_, token)| identify(token)).ok_or_else(|| {
        Error::new(ProblemCode::Unauthorized, "send `Authorization: Bearer <API key>`")
    })
}

/// Lets through a request with an API key of any scope, and attaches that key's name to it. A
/// connection beyond the key's share is served while there are places for it, but is not kept open.
pub async fn require_api_key(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    mut request: Request,
    next: Next,
) -> Result<Response> {
    let key = authenticate(&request, |key| node.keys.identify_api_key(key))?;
    request.extensions_mut().insert(key);
    let _in_progress = caller.begin_request();
    let is_kept = caller.keep(key, || node.limits.shares.try_take(key, Resource::Connection));
    caller.read_at(node.limits.shares.reading_pace(key));
    let is_http_1 = request.version() < Version::HTTP_2;
    let place = (is_http_1 && !is_kept).then(|| node.unkept_requests.try_acquire());
    let (mut response, is_received) = if place.as_ref().is_some_and(|it| it.is_err()) {
        let why = "this API key has too many connections to this node; reuse them, or use HTTP/2";
        (Error::overloaded(why).into_response(), false)
    } else {
        serve_and_drain(request, next).await
    };
    // A cache that was put in front of the broadcasts must keep nothing else.
    response.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    // A refusal may leave the rest of a body unread. That ends the connection, so the caller is told.
    if is_http_1 && (!is_kept || !is_received && !response.status().is_success()) {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    Ok(response)
}

/// Serves a request, and then reads what is left of its body if that is short. Returns whether none is left.
async fn serve_and_drain(request: Request, next: Next) -> (Response, bool) {
    let len = request.body().size_hint().upper().unwrap_or(u64::MAX);
    if !(1..=SHORT_BODY_BYTES).contains(&len) {
        return (next.run(request).await, len == 0);
    }
    let (head, body) = request.into_parts();
    let pieces = Arc::new(Mutex::new(body.into_data_stream().fuse()));
    let read = move |cx: &mut Context| pieces.lock().unwrap().poll_next_unpin(cx);
    let response =
        next.run(Request::from_parts(head, Body::from_stream(poll_fn(read.clone())))).await;
    let rest = poll_fn(read).try_for_each(async |_| Ok(()));
    (response, matches!(tokio::time::timeout(SHORT_BODY_WITHIN, rest).await, Ok(Ok(()))))
}

/// Lets through only the requests of other nodes that are meant for this one.
pub async fn require_peer(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Result<Response> {
    if !node.tls {
        authenticate(&request, |key| node.keys.accepts_peer_key(key).then_some(()))?;
        caller.note_peer();
    } else if !caller.is_peer() {
        return Err(Error::new(ProblemCode::Unauthorized, "this needs a node's certificate"));
    }
    caller.until_connected(&node.faults).await;
    ironfield_server_rpc::envelope::receive(&node, request, next).await
}

/// Withholds a broadcast's file while viewers have left too many unread. A refusal counts for nothing, so
/// a caller with no ticket cannot bring that about.
pub async fn limit_unsent_files(State(node): Shared, response: Response) -> Result<Response> {
    if !response.status().is_success() {
        return Ok(response);
    }
    let unsent = node.unsent_files.clone();
    unsent.ensure_room().map(|()| unsent.charge(response))
}

/// Holds back a large answer that needs no key until it has its turn.
pub async fn pace_public_file(
    State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    response: Response,
) -> Response {
    node.public_files.await_turn(caller.ip, response.body().size_hint().lower()).await;
    response
}

/// Records the metrics of a request.
pub async fn measure(request: Request, next: Next) -> Response {
    let started = Instant::now();
    let may_wait =
        request.uri().query().is_some_and(|all| all.split('&').any(|it| it.starts_with("wait=")));
    let response = next.run(request).await;
    let status = response.status().as_str().to_owned();
    metrics::counter!("ironfield_api_requests_total", "status" => status).increment(1);
    if !may_wait {
        metrics::histogram!("ironfield_api_request_seconds").record(started.elapsed());
    }
    response
}
