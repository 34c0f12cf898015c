//! Lets a request through to its route if its key has the scope and a free slot, and audits it.

use crate::audit::Line;
use crate::caller::Caller;
use crate::node::Node;
use crate::unsent::Unsent;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use axum::{Extension, Router};
use ironfield_protocol::api::ProblemCode;
use ironfield_server_net::keys::{KeyName, Scope};
use ironfield_server_rpc::Error;
use ironfield_server_rpc::lane::Lane;
use ironfield_server_rpc::resource::Resource;
use std::sync::Arc;

/// Routes that need an API key. There is no way to add one without a scope, a limit and the audit.
pub struct ScopedRoutes {
    node: Arc<Node>,
    router: Router<Arc<Node>>,
}

impl ScopedRoutes {
    pub fn new(node: &Arc<Node>) -> ScopedRoutes {
        ScopedRoutes { node: node.clone(), router: Router::new() }
    }

    /// Serves `handler` at `path`, to keys whose scope is `needed` or wider.
    pub fn add(self, needed: Scope, path: &str, handler: MethodRouter<Arc<Node>>) -> ScopedRoutes {
        self.add_in(Lane::Main, needed, path, handler)
    }

    /// The same, on the thread of `lane`.
    pub fn add_in(
        self,
        lane: Lane,
        needed: Scope,
        path: &str,
        handler: MethodRouter<Arc<Node>>,
    ) -> ScopedRoutes {
        let handler =
            handler.route_layer(from_fn_with_state((self.node.clone(), lane, needed), admit));
        ScopedRoutes { router: self.router.route(path, handler), ..self }
    }

    /// The routes expect `guard::require_api_key` to have identified the key.
    pub fn into_router(self) -> Router<Arc<Node>> {
        self.router
    }
}

async fn admit(
    State((node, lane, needed)): State<(Arc<Node>, Lane, Scope)>,
    Extension(key): Extension<KeyName>,
    Extension(caller): Extension<Arc<Caller>>,
    request: Request,
    next: Next,
) -> Response {
    let (line, shares) = (Line::of(&request, key, caller.ip), &node.limits.shares);
    let (unsent, only_reads) =
        (Unsent::counted_in(shares.unsent_bytes(key)), request.method().is_safe());
    let refusal = if key.scope < needed {
        forbidden(key, needed)
    } else if let Err(no_room) = unsent.ensure_room() {
        no_room.into_response()
    } else if let Some(_slot) = shares.try_take_in(lane, key, Resource::Request) {
        let served = node.clone();
        let work = async move {
            let work = served.limits.serve(key, next.run(request));
            match line {
                Some(line) => served.audit.carry_out(line, work).await.into_response(),
                None => work.await,
            }
        };
        let response = match lane {
            Lane::Main => work.await,
            Lane::Background => node.in_background(work).await,
        };
        // Many requests may have begun while there was room. An order that was carried out must say so.
        return match unsent.ensure_room() {
            Err(no_room) if only_reads => no_room.into_response(),
            _ => unsent.charge(response),
        };
    } else {
        Error::overloaded("this key has too many requests in hand at this node").into_response()
    };
    if let Some(line) = line
        && let Some(slot) = shares.try_take(key, Resource::RefusalLine)
    {
        node.audit.refused(line, &refusal, slot);
    }
    refusal
}

/// The answer to a valid key whose scope is too narrow. It has the code `unauthorized`, which
/// clients from before there were scopes can parse, and the status 403.
pub fn forbidden(key: KeyName, needed: Scope) -> Response {
    let message = format!("this needs the scope {needed}, and the key {key} does not have it");
    (StatusCode::FORBIDDEN, Error::new(ProblemCode::Unauthorized, message)).into_response()
}
