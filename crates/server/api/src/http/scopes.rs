//! Checks that a request's key has the scope that its route needs.

use super::audit;
use crate::{Error, Node};
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use axum::{Extension, Router};
use ironfield_protocol::api::ProblemCode;
use ironfield_server_net::keys::{KeyName, Scope};
use std::sync::Arc;

/// Routes that need an API key. There is no way to add one without a scope, or without the audit.
#[derive(Default)]
pub struct ScopedRoutes(Router<Arc<Node>>);

impl ScopedRoutes {
    /// Serves `handler` at `path`, to keys whose scope is `needed` or wider.
    pub fn add(self, needed: Scope, path: &str, handler: MethodRouter<Arc<Node>>) -> ScopedRoutes {
        let handler = handler.route_layer(from_fn_with_state(needed, require_scope));
        ScopedRoutes(self.0.route(path, handler.route_layer(from_fn(audit::record))))
    }

    /// The routes expect `guard::require_api_key` to have identified the key.
    pub fn into_router(self) -> Router<Arc<Node>> {
        self.0
    }
}

async fn require_scope(
    State(needed): State<Scope>,
    Extension(key): Extension<KeyName>,
    request: Request,
    next: Next,
) -> Response {
    if key.scope >= needed { next.run(request).await } else { forbidden(key, needed) }
}

/// The answer to a valid key whose scope is too narrow. It has the code `unauthorized`, which
/// clients from before there were scopes can parse, and the status 403.
pub fn forbidden(key: KeyName, needed: Scope) -> Response {
    let message = format!("this needs the scope {needed}, and the key {key} does not have it");
    (StatusCode::FORBIDDEN, Error::new(ProblemCode::Unauthorized, message)).into_response()
}
