//! The HTTP surface: who may ask, how much, and which route means what.

mod connection;
pub mod console;
mod download;
mod extract;
mod guard;
mod public;
mod readiness;

pub use connection::serve;
pub use guard::Budgets;

use crate::archive::peers;
use crate::question::{self, Question};
use crate::transfer::{self, Transfer};
use crate::{Error, Node, health};
use crate::{admin, cluster, create, feed, leader, matches, members, replays};
use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::routing::{get, post};
use bytes::Bytes;
use ironfield_protocol::api::NodeState;
use std::sync::Arc;

/// Far more than any question needs. Files are not sent as questions.
const QUESTION_BYTES_MAX: usize = 16 << 20;

type Shared = State<Arc<Node>>;

fn router(node: Arc<Node>) -> Router {
    let metrics = Router::new().route("/metrics", get(metrics));
    let keyed = public::routes()
        .route_layer(from_fn_with_state(node.clone(), guard::admit))
        .merge(metrics)
        .route_layer(from_fn_with_state(node.clone(), guard::callers_only));
    let internal = internal()
        .layer(DefaultBodyLimit::max(QUESTION_BYTES_MAX))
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

const OPENAPI: &str = include_str!("../../../../../docs/openapi.json");

/// One kind of question that nodes ask each other.
struct Route {
    router: Router<Arc<Node>>,
    /// Whatever is served has its layout checked, so that no question can be forgotten.
    #[cfg(test)]
    add_layout: fn(&mut ironfield_layout_test::Layouts),
}

fn route<Q: Question>() -> Route {
    let serve = async |State(node): Shared, body: Bytes| question::serve::<Q>(&node, body).await;
    Route {
        router: Router::new().route(&question::path::<Q>(), post(serve)),
        #[cfg(test)]
        add_layout: |layouts| {
            if layouts.format() >= Q::SINCE {
                layouts.add::<Q>(&format!("question {}", Q::NAME));
                layouts.add::<crate::Result<Q::Answer>>(&format!("answer to {}", Q::NAME));
            }
        },
    }
}

fn transfer<T: Transfer>() -> Route {
    let serve = async |State(node): Shared, Path(request): Path<String>, body: Body| {
        transfer::serve::<T>(&node, &request, body).await
    };
    Route {
        router: Router::new().route(&(transfer::path::<T>() + "{request}"), post(serve)),
        #[cfg(test)]
        add_layout: |layouts| {
            layouts.add::<T>(&format!("transfer {}", T::NAME));
        },
    }
}

fn internal() -> Router<Arc<Node>> {
    questions().into_iter().map(|route| route.router).fold(Router::new(), Router::merge)
}

fn questions() -> Vec<Route> {
    vec![
        route::<admin::Drain>(),
        route::<admin::Order>(),
        route::<cluster::Scrape>(),
        route::<create::Deliver>(),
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
        route::<peers::ChecksumOf>(),
        route::<peers::Compare>(),
        route::<peers::Probe>(),
        transfer::<peers::Get>(),
        transfer::<peers::Put>(),
        transfer::<replays::Assemble>(),
        transfer::<replays::Download>(),
    ]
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

#[test]
fn layouts_are_as_recorded() {
    ironfield_layout_test::check("api", |layouts| {
        questions().iter().for_each(|route| (route.add_layout)(layouts));
    });
}
