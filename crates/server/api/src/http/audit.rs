//! Logs one line, with the name of its key, for each request that may change something.

use super::connection::Caller;
use axum::Extension;
use axum::extract::Request;
use axum::http::{Method, Uri, header};
use axum::middleware::Next;
use axum::response::Response;
use ironfield_server_net::keys::KeyName;
use std::net::IpAddr;
use std::sync::Arc;

/// The `tracing` target of audit lines, by which a log's filter or its reader can pick them out.
pub const AUDIT_TARGET: &str = "audit";

/// The line is written when this is dropped. A caller that hangs up cancels its request's future,
/// perhaps after the change was made, and must not be able to avoid the audit that way.
struct AuditLine {
    key: KeyName,
    from: IpAddr,
    method: Method,
    uri: Uri,
    /// This stays `None` if the caller hangs up before the answer.
    status: Option<u16>,
    /// The path of the match that the request created.
    created: Option<String>,
}

impl Drop for AuditLine {
    fn drop(&mut self) {
        let AuditLine { key, from, method, uri, status, created } = self;
        let path = uri.path_and_query().map_or("", |path| path.as_str());
        let outcome = if status.is_some() { "answered" } else { "abandoned by its caller" };
        tracing::info!(
            target: AUDIT_TARGET, %key, %from, %method, path, status, created, "a request was {outcome}"
        );
    }
}

pub async fn record(
    Extension(key): Extension<KeyName>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Response {
    if request.method().is_safe() {
        return next.run(request).await;
    }
    let (method, uri) = (request.method().clone(), request.uri().clone());
    let mut line = AuditLine { key, from: caller.ip, method, uri, status: None, created: None };
    let response = next.run(request).await;
    let location = response.headers().get(header::LOCATION);
    line.created = location.and_then(|path| path.to_str().ok()).map(String::from);
    line.status = Some(response.status().as_u16());
    response
}
