//! The routes under `/v1`. `docs/openapi.json` describes them, and a test holds the two together.

use super::Shared;
use super::extract::{self, Id, IdempotencyKey, Json, JsonText, Query};
use crate::admin::Order;
use crate::cluster::Scrape;
use crate::feed::ReadFeed;
use crate::health::{Report, Survey};
use crate::matches::{End, Inspect};
use crate::question::Question;
use crate::recorded::{Recorded, blocking};
use crate::seed::Seed;
use crate::{Error, Node, Result};
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{delete, get, post};
use axum::{Json as Reply, Router};
use ironfield_protocol::api::*;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec};
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId};
use serde::Deserialize;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Past this wait for a share of a budget, a refusal is more use to the caller than more waiting.
const QUEUE_TIME: Duration = Duration::from_secs(20);

pub fn routes() -> Router<Arc<Node>> {
    let on_node = |order: fn(NodeId) -> Order| {
        async move |State(node): Shared, Id(id), Query(scope): Query<InCell>| {
            node.ask_cell(scope.or_own(&node), &order(id)).await.map(Reply)
        }
    };
    Router::new()
        .route("/v1/matches", post(create).get(list))
        .route("/v1/matches/from-replay", post(resume))
        .route("/v1/matches/{id}", get(inspect))
        .route("/v1/matches/{id}/passes", post(passes))
        .route("/v1/matches/{id}/end", post(end))
        .route("/v1/matches/{id}/replay", get(download))
        .route("/v1/feed", get(feed))
        .route("/v1/cluster", get(cluster))
        .route("/v1/node", get(this_node))
        .route("/v1/groups/{id}/accept-damage", post(accept_damage))
        .route("/v1/nodes", post(add_node))
        .route("/v1/nodes/{id}", delete(on_node(Order::Remove)))
        .route("/v1/nodes/{id}/metrics", get(node_metrics))
        .route("/v1/nodes/{id}/drain", post(on_node(Order::Drain)))
        .route("/v1/nodes/{id}/accept-loss", post(on_node(Order::AcceptLoss)))
        .route(
            "/v1/nodes/{id}/give-up",
            post(on_node(|host| Order::GiveUp { host, given_up: true }))
                .delete(on_node(|host| Order::GiveUp { host, given_up: false })),
        )
}

async fn accept_damage(
    State(node): Shared,
    Id(group): Id<GroupId>,
    Query(scope): Query<InCell>,
) -> Result<impl IntoResponse> {
    node.ask_cell(scope.or_own(&node), &Order::AcceptDamage(group)).await.map(Reply)
}

async fn slot_of(budget: &Arc<Semaphore>) -> Result<OwnedSemaphorePermit> {
    let permit = tokio::time::timeout(QUEUE_TIME, budget.clone().acquire_owned()).await;
    permit
        .ok()
        .and_then(Result::ok)
        .ok_or_else(|| Error::overloaded("too many replays are in hand"))
}

async fn create(
    State(node): Shared,
    IdempotencyKey(key): IdempotencyKey,
    body: JsonText,
) -> Result<impl IntoResponse> {
    let (request, seed) = (body.parse()?, Seed::of_request(&body.parse()?));
    let created = node.create(key.as_deref(), request, seed, None).await?;
    Ok((StatusCode::CREATED, Reply(created)))
}

async fn resume(
    State(node): Shared,
    IdempotencyKey(key): IdempotencyKey,
    Query(request): Query<ResumeMatch>,
    body: Body,
) -> Result<impl IntoResponse> {
    let _slot = slot_of(&node.budgets.uploads).await?;
    let file = extract::file(body, BODY_BYTES_MAX, &node.scratch).await?;
    let ResumeMatch { turns, label, cell, ticket_ttl_s } = request;
    let (header, log) = blocking(move || Recorded::check(file, turns)).await?;
    let label = label.unwrap_or(header.label);
    let request = CreateMatch { spec: header.spec, label, cell, ticket_ttl_s };
    Ok((StatusCode::CREATED, Reply(node.create(key.as_deref(), request, Seed::Given, log).await?)))
}

async fn list(State(node): Shared, Query(query): Query<MatchQuery>) -> Result<Reply<MatchPage>> {
    node.list(query).await.map(Reply)
}

async fn inspect(State(node): Shared, Id(id): Id<MatchId>) -> Result<Reply<MatchStatus>> {
    node.ask_cell(id.cell(), &Inspect(id)).await.map(Reply)
}

async fn end(State(node): Shared, Id(id): Id<MatchId>) -> Result<Reply<MatchStatus>> {
    node.ask_cell(id.cell(), &End(id)).await.map(Reply)
}

async fn passes(
    State(node): Shared,
    Id(id): Id<MatchId>,
    Json(request): Json<PassRequest>,
) -> Result<Reply<Passes>> {
    node.passes(id, request).await.map(Reply)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Packing {
    #[serde(default)]
    codec: Codec,
}

async fn download(
    State(node): Shared,
    Id(id): Id<MatchId>,
    Query(packing): Query<Packing>,
) -> Result<impl IntoResponse> {
    let slot = slot_of(&node.budgets.downloads).await?;
    Ok(super::download::respond(node.replay(id, packing.codec).await?, slot))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FeedQuery {
    cell: Option<CellId>,
    #[serde(default)]
    cursor: String,
}

async fn feed(State(node): Shared, Query(query): Query<FeedQuery>) -> Result<impl IntoResponse> {
    let question = ReadFeed::from_cursor(&query.cursor)?;
    let page = node.ask_cell(query.cell.unwrap_or(node.info.cell), &question).await?;
    Ok(([(header::CONTENT_TYPE, "application/json")], page))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct InCell {
    cell: Option<CellId>,
}

impl InCell {
    fn or_own(&self, node: &Node) -> CellId {
        self.cell.unwrap_or(node.info.cell)
    }
}

async fn cluster(State(node): Shared, Query(scope): Query<InCell>) -> Result<Reply<Cluster>> {
    node.ask_cell(scope.or_own(&node), &Survey).await.map(Reply)
}

async fn this_node(State(node): Shared) -> Result<Reply<NodeStatus>> {
    Ok(Reply(Report.answer(&node).await?.status))
}

async fn node_metrics(
    State(node): Shared,
    Id(id): Id<NodeId>,
    Query(scope): Query<InCell>,
) -> Result<String> {
    node.ask_cell(scope.or_own(&node), &Scrape(id)).await
}

async fn add_node(
    State(node): Shared,
    Query(scope): Query<InCell>,
    Json(AddNode { api }): Json<AddNode>,
) -> Result<Reply<Cluster>> {
    node.ask_cell(scope.or_own(&node), &Order::Add { api }).await.map(Reply)
}
