//! The HTTP server: its routes, and the keys and limits that guard them.

mod audit;
mod broadcast;
mod connection;
pub mod console;
mod divergences;
mod download;
mod extract;
mod guard;
mod key_shares;
mod pace;
mod public;
mod readiness;
#[cfg(test)]
mod schemas;
mod scopes;
mod streams;
mod tls;
mod unkept;
mod unsent;

pub use audit::{AUDIT_TARGET, Audit, AuditWriter};
pub use connection::serve;
pub use guard::Limits;
pub use scopes::forbidden;

use crate::admin::removal;
use crate::cell::health;
use crate::matches::archive::peers;
use crate::matches::saves::rpcs as saves;
use crate::matches::search::rpcs as search;
use crate::rpc::transfer::Transfer;
use crate::rpc::{Rpc, transfer};
use crate::{Error, Node, rpc};
use crate::{
    admin, admin::drain, cell::admission, cell::cluster, matches, matches::create,
    matches::officials, matches::replays, matches::results, rpc::leader, rpc::members,
};
use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::routing::{get, post};
use bytes::Bytes;
use ironfield_protocol::api::NodeState;
use ironfield_server_membership::gossip::Gossip;
use ironfield_server_net::keys::Scope;
use scopes::ScopedRoutes;
use std::sync::Arc;

/// The limit on the body of an RPC. It is far more than any needs, since files go by transfers.
const RPC_BYTES_MAX: usize = 16 << 20;

type Shared = State<Arc<Node>>;

fn router(node: Arc<Node>) -> Router {
    let metrics = ScopedRoutes::new(&node).add(Scope::ReadOnly, "/metrics", get(metrics));
    let keyed = public::routes(&node)
        .into_router()
        .route_layer(from_fn(guard::measure))
        .merge(metrics.into_router())
        .route_layer(from_fn_with_state(node.clone(), guard::require_api_key));
    let internal = internal()
        .layer(DefaultBodyLimit::max(RPC_BYTES_MAX))
        .route_layer(from_fn_with_state(node.clone(), guard::require_peer));
    let broadcasts = get(broadcast::file)
        .route_layer(map_response_with_state(node.clone(), guard::limit_unsent_files));
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .route(public::BROADCAST_FILE, broadcasts)
        .merge(keyed)
        .merge(internal)
        .with_state(node)
        .merge(console::routes())
        .fallback(async || Error::not_found("there is no such route"))
}

const OPENAPI: &str = include_str!("../../../../../docs/openapi.json");

/// The route of one RPC or transfer between nodes.
struct Route {
    router: Router<Arc<Node>>,
    /// Adds its types to the test of layouts, so that nothing can be served without being checked.
    #[cfg(test)]
    add_layout: fn(&mut ironfield_layout_test::Layouts),
}

fn route<R: Rpc>() -> Route {
    let serve = async |State(node): Shared, body: Bytes| {
        let served = node.clone();
        let answer = async move { rpc::serve::<R>(&served, body).await };
        if R::IS_BACKGROUND { node.in_background(answer).await } else { answer.await }
    };
    Route {
        router: Router::new().route(&rpc::path::<R>(), post(serve)),
        #[cfg(test)]
        add_layout: |layouts| {
            if layouts.format() >= R::SINCE {
                layouts.add::<R>(&format!("question {}", R::NAME));
                layouts.add::<crate::Result<R::Response>>(&format!("answer to {}", R::NAME));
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
            if layouts.format() >= T::SINCE {
                layouts.add::<T>(&format!("transfer {}", T::NAME));
            }
        },
    }
}

fn internal() -> Router<Arc<Node>> {
    // A call that this build does not know must be answered in its name too.
    let unknown =
        Router::new().route(&format!("{}{{name}}", rpc::PATH), post(StatusCode::NOT_FOUND));
    rpcs().into_iter().map(|route| route.router).fold(unknown, Router::merge)
}

fn rpcs() -> Vec<Route> {
    vec![
        route::<crate::admin::decommission::ReadProgress>(),
        route::<crate::admin::decommission::Request>(),
        route::<drain::Drain>(),
        route::<drain::MayDrain>(),
        route::<admin::AdminCommand>(),
        route::<admission::Release>(),
        route::<admin::ReadVersion>(),
        route::<admission::Reserve>(),
        route::<admission::RenewBlock>(),
        route::<crate::admin::acceptance::AcceptGaps>(),
        route::<crate::admin::acceptance::ListGaps>(),
        route::<crate::admin::acceptance::ReadLoss>(),
        route::<crate::cell::cell_records::HasVersions>(),
        route::<crate::cell::cell_records::ReadRegistry>(),
        route::<crate::cell::cell_records::TakeRecords>(),
        route::<crate::rpc::clocks::ReadClock>(),
        route::<cluster::Scrape>(),
        route::<create::Deliver>(),
        route::<crate::rpc::roll_call::KnownHosts>(),
        route::<results::ReadResults>(),
        route::<crate::admin::retirement::ConfirmEmpty>(),
        route::<crate::admin::retirement::CouldInherit>(),
        route::<crate::matches::timeline::ReadTimeline>(),
        route::<health::report::GetReport>(),
        route::<health::CheckHealth>(),
        route::<health::cells::Summarize>(),
        route::<leader::AtCore>(),
        route::<leader::AtLeader>(),
        route::<matches::End>(),
        route::<matches::Inspect>(),
        route::<matches::List>(),
        route::<Gossip>(),
        route::<members::ListMembers>(),
        route::<members::RunOf>(),
        route::<crate::matches::announcements::Announce>(),
        route::<officials::Officiate>(),
        route::<peers::NewsFor>(),
        route::<peers::HearHead>(),
        route::<peers::ReportHeads>(),
        route::<peers::Locate>(),
        route::<peers::Probe>(),
        route::<removal::Testify>(),
        route::<saves::AddFork>(),
        route::<saves::EnsureUpgraded>(),
        route::<saves::ListForks>(),
        route::<search::ArchivedStatus>(),
        route::<search::SearchCell>(),
        route::<search::SearchReplicas>(),
        route::<search::SearchStore>(),
        transfer::<peers::KeepAside>(),
        transfer::<replays::Assemble>(),
        transfer::<replays::Download>(),
        transfer::<saves::AssembleSoFar>(),
        transfer::<saves::GetSnapshot>(),
        transfer::<crate::matches::divergences::GetAttachment>(),
        transfer::<saves::PutSnapshot>(),
    ]
}

/// Answers `/readyz`. It needs no key and costs the replica thread a little, so its answer is
/// cached.
async fn ready(State(node): Shared) -> (StatusCode, &'static str) {
    match node.readiness().await {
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
    ironfield_layout_test::check_sent("api", |layouts| {
        rpcs().iter().for_each(|route| (route.add_layout)(layouts));
        // Hosts of format 3 make these calls only if their archive is in folders.
        let calls = ["checksum", "compare", "cut-offs", "date-of-cut-offs", "forks", "versions"];
        for name in calls.map(|it| format!("archive-{it}")).into_iter().chain(["batches".into()]) {
            layouts.retire(&format!("question {name}")).retire(&format!("answer to {name}"));
        }
        layouts.retire("transfer archive-get").retire("transfer archive-put");
    });
}
