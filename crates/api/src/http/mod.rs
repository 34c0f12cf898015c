//! The HTTP surface: who may ask, how much, and which route means what.

mod connection;
pub mod console;
mod extract;
mod guard;
mod public;
mod readiness;

pub use connection::serve;
pub use guard::Budgets;

use crate::question::{self, Question};
use crate::{Error, Node, health};
use crate::{admin, cluster, copies, create, feed, leader, matches, members, repair, replays};
use axum::Router;
use axum::extract::{DefaultBodyLimit, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use bytes::Bytes;
use ironfield_protocol::api::NodeState;
use ironfield_protocol::replay::BODY_BYTES_MAX;
use std::sync::Arc;

type Shared = State<Arc<Node>>;

fn router(node: Arc<Node>) -> Router {
    let metrics = Router::new().route("/metrics", get(metrics));
    let keyed = public::routes()
        .route_layer(from_fn_with_state(node.clone(), guard::admit))
        .merge(metrics)
        .route_layer(from_fn_with_state(node.clone(), guard::callers_only));
    let internal = internal()
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .route_layer(from_fn_with_state(node.clone(), guard::peers_only));
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .merge(keyed)
        .merge(internal)
        .with_state(node)
        .merge(console::routes())
        .fallback(async || Error::not_found("there is no such route"))
}

const OPENAPI: &str = include_str!("../../../../docs/openapi.json");

fn internal() -> Router<Arc<Node>> {
    fn route<Q: Question>() -> Router<Arc<Node>> {
        let serve =
            async |State(node): Shared, body: Bytes| question::serve::<Q>(&node, body).await;
        Router::new().route(&question::path::<Q>(), post(serve))
    }
    let routes = [
        route::<admin::Drain>(),
        route::<admin::Order>(),
        route::<cluster::Scrape>(),
        route::<copies::Fetch>(),
        route::<copies::Has>(),
        route::<copies::Keep>(),
        route::<create::Allocate>(),
        route::<feed::ListBatches>(),
        route::<feed::ReadFeed>(),
        route::<health::Report>(),
        route::<health::Survey>(),
        route::<leader::AtCore>(),
        route::<leader::AtLeader>(),
        route::<matches::End>(),
        route::<matches::Inspect>(),
        route::<matches::List>(),
        route::<members::Greet>(),
        route::<members::ListMembers>(),
        route::<repair::Holds>(),
        route::<repair::Mark>(),
        route::<replays::Assemble>(),
        route::<replays::Download>(),
    ];
    routes.into_iter().fold(Router::new(), Router::merge)
}

/// It needs no key and costs the replica thread a little, so only so many get their turn a second.
async fn ready(State(node): Shared) -> (StatusCode, &'static str) {
    node.budgets.pace_probe().await;
    let look = async { health::Report.answer(&node).await.ok().map(|it| it.status.state) };
    match node.budgets.readiness.get(look).await {
        Some(NodeState::Ready) => (StatusCode::OK, "ready\n"),
        Some(NodeState::Draining) => (StatusCode::SERVICE_UNAVAILABLE, "draining\n"),
        _ => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    }
}

async fn metrics(State(node): Shared) -> String {
    node.scrape().await
}
