//! The HTTP server's routes, and the keys and limits that guard them.

use crate::node::{Node, Shared};
use crate::scopes::ScopedRoutes;
use crate::{broadcast, console, guard, public};
use axum::Router;
use axum::body::Body;
use axum::extract::{DefaultBodyLimit, Path, State};
use axum::http::{StatusCode, header};
use axum::middleware::{from_fn, from_fn_with_state, map_response_with_state};
use axum::routing::{get, post};
use bytes::Bytes;
use ironfield_protocol::api::NodeState;
use ironfield_server_admin as admin;
use ironfield_server_cell as cell;
use ironfield_server_matches as matches;
use ironfield_server_net::keys::Scope;
use ironfield_server_rpc::transfer::Transfer;
use ironfield_server_rpc::{self as rpc, call, transfer};
use ironfield_server_rpc::{Error, Rpc};
use std::sync::Arc;

/// The limit on the body of an RPC. It is far more than any needs, since files go by transfers.
const RPC_BYTES_MAX: usize = 16 << 20;

pub fn router(node: Arc<Node>) -> Router {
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
    let public_files = console::routes()
        .route("/openapi.json", get(([(header::CONTENT_TYPE, "application/json")], OPENAPI)))
        .route_layer(map_response_with_state(node.clone(), guard::pace_public_file));
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(ready))
        .route(public::BROADCAST_FILE, broadcasts)
        .merge(keyed)
        .merge(internal)
        .with_state(node)
        .merge(public_files)
        .fallback(async || Error::not_found("there is no such route"))
}

pub const OPENAPI: &str = include_str!("../../../../docs/openapi.json");

/// The route of one RPC or transfer between nodes.
struct Route {
    router: Router<Arc<Node>>,
    /// Adds its types to the test of layouts, so that nothing can be served without being checked.
    #[cfg(test)]
    add_layout: fn(&mut ironfield_layout_test::Layouts),
}

fn route<R: Rpc>() -> Route
where
    Node: AsRef<R::Server>,
{
    let serve = async |State(node): Shared, body: Bytes| {
        let served = node.clone();
        let answer = async move { call::serve::<R>((*served).as_ref(), body).await };
        if R::IS_BACKGROUND { node.in_background(answer).await } else { answer.await }
    };
    Route {
        router: Router::new().route(&call::path::<R>(), post(serve)),
        #[cfg(test)]
        add_layout: |layouts| {
            if layouts.format() >= R::SINCE {
                layouts.add::<R>(&format!("question {}", R::NAME));
                layouts.add::<rpc::Result<R::Response>>(&format!("answer to {}", R::NAME));
            }
        },
    }
}

fn transfer<T: Transfer>() -> Route
where
    Node: AsRef<T::Server>,
{
    let serve = async |State(node): Shared, Path(request): Path<String>, body: Body| {
        transfer::serve::<T>((*node).as_ref(), &request, body).await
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
        Router::new().route(&format!("{}{{name}}", call::PATH), post(StatusCode::NOT_FOUND));
    rpcs().into_iter().map(|route| route.router).fold(unknown, Router::merge)
}

/// The records of frozen formats have these in this order.
fn rpcs() -> Vec<Route> {
    vec![
        route::<admin::decommission::ReadProgress>(),
        route::<admin::decommission::Request>(),
        route::<admin::drain::Drain>(),
        route::<admin::drain::MayDrain>(),
        route::<admin::commands::AdminCommand>(),
        route::<cell::admission::Release>(),
        route::<admin::versions::ReadVersion>(),
        route::<cell::admission::Reserve>(),
        route::<cell::admission::Hold>(),
        route::<cell::admission::RenewBlock>(),
        route::<admin::acceptance::AcceptGaps>(),
        route::<admin::acceptance::ListGaps>(),
        route::<admin::acceptance::ReadLoss>(),
        route::<cell::cell_records::HasVersions>(),
        route::<cell::cell_records::ReadRegistry>(),
        route::<cell::cell_records::TakeRecords>(),
        route::<rpc::clocks::ReadClock>(),
        route::<cell::cluster::Scrape>(),
        route::<matches::create::Deliver>(),
        route::<rpc::roll_call::KnownHosts>(),
        route::<matches::results::read::ReadResults>(),
        route::<admin::retirement::ConfirmEmpty>(),
        route::<admin::retirement::CouldInherit>(),
        route::<admin::retirement::SharesStore>(),
        route::<admin::retirement::LastUse>(),
        route::<matches::timeline::ReadTimeline>(),
        route::<cell::health::report::GetReport>(),
        route::<cell::health::CheckHealth>(),
        route::<cell::health::cells::Summarize>(),
        route::<rpc::leader::AtCore>(),
        route::<rpc::leader::AtLeader>(),
        route::<matches::status::End>(),
        route::<matches::status::Inspect>(),
        route::<matches::list::List>(),
        route::<cell::gossip::Greet>(),
        route::<rpc::members::ListMembers>(),
        route::<rpc::members::RunOf>(),
        route::<matches::announcements::Announce>(),
        route::<matches::officials::Officiate>(),
        route::<matches::archive::peers::NewsFor>(),
        route::<matches::archive::peers::HearHead>(),
        route::<matches::archive::peers::ReportHeads>(),
        route::<matches::archive::peers::Locate>(),
        route::<matches::archive::peers::Probe>(),
        route::<admin::removal::Testify>(),
        route::<matches::saves::rpcs::AddFork>(),
        route::<matches::saves::rpcs::EnsureUpgraded>(),
        route::<matches::saves::rpcs::ListForks>(),
        route::<matches::search::rpcs::ArchivedStatus>(),
        route::<matches::search::rpcs::SearchCell>(),
        route::<matches::search::rpcs::SearchReplicas>(),
        route::<matches::search::rpcs::SearchStore>(),
        route::<admin::dead_hosts::Destroyed>(),
        route::<admin::joining::Join>(),
        route::<matches::create::disk_room::FindShortDisk>(),
        transfer::<matches::archive::peers::KeepAside>(),
        transfer::<matches::replays::Assemble>(),
        transfer::<matches::replays::Download>(),
        transfer::<matches::saves::rpcs::AssembleSoFar>(),
        transfer::<matches::saves::rpcs::GetSnapshot>(),
        transfer::<matches::divergences::GetAttachment>(),
        transfer::<matches::saves::rpcs::PutSnapshot>(),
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
