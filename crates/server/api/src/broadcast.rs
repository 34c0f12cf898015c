//! The route of broadcasts' files. It takes a ticket in its path, and no API key.

use crate::caller::Caller;
use crate::node::Shared;
use axum::Extension;
use axum::http::{StatusCode, Uri, header};
use axum::response::IntoResponse;
use ironfield_core_origin::{Answer, Request};
use ironfield_server_net::clock;
use metrics::counter;
use std::sync::Arc;

pub async fn file(
    axum::extract::State(node): Shared,
    Extension(caller): Extension<Arc<Caller>>,
    uri: Uri,
) -> impl IntoResponse {
    // All broadcasts together get as much of this thread as one API key does.
    caller.read_at(node.broadcasts.clone());
    node.broadcasts.await_turn(1).await;
    let target = uri.path_and_query().map_or("", |it| it.as_str());
    let Answer { status, cache_control, body } =
        match Request::check(target, &node.keys.tickets(), clock::unix_s()) {
            Ok(request) => {
                // A cache may send any number of requests on one connection, which still makes way for a key's.
                drop(caller.begin_request());
                node.matches.broadcast_file(request).await
            }
            Err(refusal) => refusal.into(),
        };
    counter!("ironfield_broadcast_requests_total", "status" => status.to_string()).increment(1);
    counter!("ironfield_broadcast_bytes_total").increment(body.len() as u64);
    let content_type = if status == 200 { "application/octet-stream" } else { "text/plain" };
    (
        StatusCode::from_u16(status).expect("the core gives only valid ones"),
        [(header::CONTENT_TYPE, content_type), (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*")],
        [(header::CACHE_CONTROL, cache_control)],
        body,
    )
}
