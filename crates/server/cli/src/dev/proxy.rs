//! The one address that `dev` gives out. It forwards the API to a host that is alive, so that the
//! console keeps working when it kills a host. It also adds the routes under `/dev`, which no real
//! server has.

use super::{Client, Dev};
use axum::body::{Bytes, HttpBody};
use axum::extract::{DefaultBodyLimit, Path, Request, State};
use axum::http::{HeaderMap, HeaderName, Method, Uri, header};
use axum::middleware::{Next, from_fn_with_state, map_response_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use axum::{Extension, Json, Router};
use futures_util::stream::FuturesUnordered;
use futures_util::{StreamExt, TryFutureExt};
use hyper_util::service::TowerToHyperService;
use ironfield_protocol::api::{Pass, ProblemCode};
use ironfield_protocol::{MatchId, NodeId};
use ironfield_server_api::Error;
use ironfield_server_listener::{Places, PublicFiles, Standing, Visitor};
use ironfield_server_net::Descriptors;
use ironfield_server_net::keys::Scope;
use serde_json::{Value, json};
use std::future::ready;
use std::sync::Arc;
use tokio::net::TcpListener;
use tower_http::add_extension::AddExtension;

type Shared = State<Arc<Dev>>;

const BODY_BYTES_MAX: usize = 64 << 20;

/// The most matches with bots at a time. Each bot has a thread.
const BOT_MATCHES_MAX: usize = 32;

pub async fn serve(dev: Arc<Dev>, listener: TcpListener) {
    let (router, all) = (router(dev), Descriptors::shares().api);
    let serve = |tcp, visitor: Arc<Visitor>| {
        let service = TowerToHyperService::new(AddExtension::new(router.clone(), visitor.clone()));
        async move { visitor.serve(tcp, true, service).await }
    };
    ironfield_server_listener::accept(listener, Places { all, unkept: all / 2 }, serve).await
}

fn router(dev: Arc<Dev>) -> Router {
    let pace = map_response_with_state(Arc::default(), pace_public_file);
    Router::new()
        .route("/dev", get(hosts))
        .route("/dev/hosts/{id}/kill", post(kill))
        .route("/dev/hosts/{id}/start", post(start))
        .route("/dev/matches", post(take_a_seat))
        .route("/dev/matches/{id}/diverge", post(diverge))
        .route("/v1/{*rest}", any(forward))
        .route_layer(from_fn_with_state(dev.clone(), check_key))
        .route("/v1/broadcasts/{*rest}", get(forward_without_body))
        .route("/trust.pem", get(async |State(dev): Shared| dev.cluster.access().trust_pem.clone()))
        .layer(DefaultBodyLimit::max(BODY_BYTES_MAX))
        .with_state(dev)
        .merge(ironfield_server_api::console::routes().route_layer(pace))
}

async fn pace_public_file(
    State(files): State<Arc<PublicFiles>>,
    Extension(visitor): Extension<Arc<Visitor>>,
    response: Response,
) -> Response {
    files.await_turn(visitor.ip(), response.body().size_hint().lower()).await;
    response
}

async fn check_key(
    State(dev): Shared,
    Extension(visitor): Extension<Arc<Visitor>>,
    request: Request,
    next: Next,
) -> Response {
    let value = request.headers().get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    match value.and_then(|value| dev.keys.identify_api_key(value.strip_prefix("Bearer ")?)) {
        // The hosts check the scope of what is forwarded to them.
        Some(key) if key.scope < Scope::Operator && request.uri().path().starts_with("/dev") => {
            ironfield_server_api::forbidden(key, Scope::Operator)
        }
        Some(key) => {
            visitor.keep_while(move || dev.keys.api_key_names().contains(&key));
            next.run(request).await
        }
        None => {
            Error::new(ProblemCode::Unauthorized, "use the key that `dev` printed").into_response()
        }
    }
}

/// A broadcast's file needs no key, so no memory is spent on its caller's body.
async fn forward_without_body(dev: Shared, method: Method, uri: Uri) -> Result<Response, Error> {
    forward(dev, method, uri, HeaderMap::new(), Bytes::new()).await
}

/// The host sees only the caller's key, and so decides for itself, whichever route the path leads to there.
async fn forward(
    State(dev): Shared,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Result<Response, Error> {
    let path = uri.path_and_query().map_or("/", |path| path.as_str());
    let names = [header::AUTHORIZATION, HeaderName::from_static("idempotency-key")];
    let given = |name: HeaderName| headers.get(&name).cloned().map(|value| (name, value));
    let forwarded: HeaderMap = names.into_iter().filter_map(given).collect();
    let request = answering_host(&dev).await?.request_without_key(method, path);
    let response =
        request.body(body).headers(forwarded).send().await.map_err(Error::unavailable)?;
    Ok(axum::http::Response::from(response).map(axum::body::Body::new))
}

/// The first host to answer a probe. One that is frozen would accept a request, and hold it.
async fn answering_host(dev: &Dev) -> Result<&Client, Error> {
    let probe = |host| Client::request(host, Method::GET, "/healthz").send().map_ok(move |_| host);
    let probes: FuturesUnordered<_> = dev.running_hosts().into_iter().map(probe).collect();
    let first = probes.filter_map(|probed| ready(probed.ok())).next().await;
    first.ok_or_else(|| Error::unavailable("no host is running"))
}

async fn hosts(State(dev): Shared) -> Json<Value> {
    let host = |id| json!({ "id": id, "running": dev.cluster.is_running(id) });
    Json(json!({ "hosts": dev.host_ids().map(host).collect::<Vec<_>>() }))
}

fn host(dev: &Dev, id: NodeId) -> Result<NodeId, Error> {
    dev.host_ids().find(|&host| host == id).ok_or_else(|| Error::not_found("there is no such host"))
}

async fn kill(State(dev): Shared, Path(id): Path<NodeId>) -> Result<Json<Value>, Error> {
    dev.cluster.kill(host(&dev, id)?);
    Ok(hosts(State(dev)).await)
}

async fn start(State(dev): Shared, Path(id): Path<NodeId>) -> Result<Json<Value>, Error> {
    if !dev.cluster.is_running(host(&dev, id)?) {
        dev.cluster.restart(id).map_err(Error::unavailable)?;
    }
    Ok(hosts(State(dev)).await)
}

async fn take_a_seat(State(dev): Shared) -> Result<Json<Pass>, Error> {
    if dev.bot_matches.lock().unwrap().len() >= BOT_MATCHES_MAX {
        return Err(Error::overloaded("end some of the matches against bots first"));
    }
    let mut free = dev.start_bot_match(&super::VISITOR).await.map_err(Error::unavailable)?;
    Ok(Json(free.remove(0)))
}

async fn diverge(State(dev): Shared, Path(id): Path<MatchId>) -> Result<Json<Value>, Error> {
    let bot_matches = dev.bot_matches.lock().unwrap();
    let bot_match = bot_matches.iter().find(|bot_match| bot_match.id == id);
    let bots = &bot_match.ok_or_else(|| Error::not_found("no bot plays in that match"))?.bots;
    let bot = bots.iter().rev().find(|bot| bot.diverge());
    let seat = bot.ok_or_else(|| Error::conflict("all of its bots have diverged already"))?.seat;
    Ok(Json(json!({ "seat": seat })))
}
