//! The routes under `/v1`. `docs/openapi.json` describes them, and a test holds the two together.

use crate::caller::Caller;
use crate::extract::{Id, IdempotencyKey, Json, JsonText, Nothing, Query, SeatOfMatch};
use crate::node::{Node, Shared};
use crate::scopes::ScopedRoutes;
use crate::{divergences, extract};
use axum::body::Body;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{delete, get, post};
use axum::{Extension, Json as Reply};
use ironfield_protocol::api::*;
use ironfield_protocol::replay::{BODY_BYTES_MAX, Codec};
use ironfield_protocol::{CellId, GroupId, MatchId, MatchSpec, NodeId};
use ironfield_server_admin::acceptance::ReadLoss;
use ironfield_server_admin::commands::AdminCommand;
use ironfield_server_admin::decommission::ReadProgress;
use ironfield_server_admin::joining::Join;
use ironfield_server_admin::versions::ReadVersion;
use ironfield_server_cell::cluster::Scrape;
use ironfield_server_cell::health::CheckHealth;
use ironfield_server_cell::health::report::GetReport;
use ironfield_server_matches::passes::BroadcastRequest;
use ironfield_server_matches::recorded::{Recorded, blocking};
use ironfield_server_matches::results::request::FeedQuery;
use ironfield_server_matches::saves::request::ForkRequest;
use ironfield_server_matches::search::query::SearchQuery;
use ironfield_server_matches::seed::Seed;
use ironfield_server_matches::status::Inspect;
use ironfield_server_membership::RunId;
use ironfield_server_net::keys::{KeyName, Scope};
use ironfield_server_rpc::lane::Lane::Background;
use ironfield_server_rpc::members::RunOf;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result, Rpc};
use serde::Deserialize;
use std::sync::Arc;

/// The one route that takes no API key.
pub const BROADCAST_FILE: &str = "/v1/broadcasts/{id}/{ticket}/{file}";

/// Every other route, with the narrowest scope of key that may call it.
pub fn routes(node: &Arc<Node>) -> ScopedRoutes {
    use Scope::{Matchmaker, Operator, ReadOnly};
    let on_process = |command: fn(NodeId, RunId) -> AdminCommand| {
        async move |State(node): Shared, Id(id), Query(cell): Query<InCell>| {
            let cell = cell.or_own(&node);
            let run = node.call_cell(cell, &RunOf(id)).await?;
            node.call_cell(cell, &command(id, run)).await.map(Reply)
        }
    };
    let on_host = |command: fn(NodeId, u64) -> AdminCommand| {
        async move |State(node): Shared, Id(id), Query(cell): Query<InCell>| {
            let cell = cell.or_own(&node);
            let as_of = node.call_cell(cell, &ReadVersion::Host(id)).await?;
            node.call_cell(cell, &command(id, as_of)).await.map(Reply)
        }
    };
    let give_up = |host, as_of| AdminCommand::GiveUp { host, given_up: true, as_of };
    let take_back = |host, as_of| AdminCommand::GiveUp { host, given_up: false, as_of };
    let accept_loss = |host, as_of| AdminCommand::AcceptLoss { host, as_of };
    ScopedRoutes::new(node)
        .add(ReadOnly, "/v1/matches", get(list))
        .add(ReadOnly, "/v1/matches/{id}", get(inspect))
        .add(ReadOnly, "/v1/matches/{id}/replay", get(download))
        .add(ReadOnly, "/v1/matches/{id}/forks", get(forks))
        .add(ReadOnly, "/v1/matches/{id}/timeline", get(timeline))
        .add_in(Background, ReadOnly, "/v1/search", get(search))
        .add(ReadOnly, "/v1/feed", get(results))
        .add(ReadOnly, "/v1/cells", get(cells))
        .add(ReadOnly, "/v1/cluster", get(cluster))
        .add(ReadOnly, "/v1/node", get(this_node))
        .add(ReadOnly, "/v1/nodes/{id}/metrics", get(node_metrics))
        .add(ReadOnly, "/v1/nodes/{id}/decommission", get(decommission_progress))
        .add(ReadOnly, "/v1/key", get(this_key))
        .add(Matchmaker, "/v1/matches/{id}/divergences/{turn}", get(divergences::report))
        .add(
            Matchmaker,
            "/v1/matches/{id}/divergences/{turn}/states/{hash}",
            get(divergences::state),
        )
        .add(Matchmaker, "/v1/matches", post(create))
        .add(Matchmaker, "/v1/matches/from-replay", post(resume))
        .add_in(Background, Matchmaker, "/v1/matches/{id}/passes", post(passes))
        .add(Matchmaker, "/v1/matches/{id}/broadcast", post(broadcast))
        .add(Matchmaker, "/v1/matches/{id}/end", post(end))
        .add(Matchmaker, "/v1/matches/{id}/suspend", post(suspend))
        .add(Matchmaker, "/v1/matches/{id}/save", post(save))
        .add(Matchmaker, "/v1/matches/{id}/fork", post(fork))
        .add(Matchmaker, "/v1/matches/{id}/pause", post(pause))
        .add(Matchmaker, "/v1/matches/{id}/resume", post(end_pause))
        .add(Matchmaker, "/v1/matches/{id}/seats/{seat}/remove", post(remove))
        .add(Matchmaker, "/v1/matches/{id}/seats/{seat}/reissue", post(reissue))
        .add(Matchmaker, "/v1/matches/{id}/seats/{seat}/assign", post(assign))
        .add(Matchmaker, "/v1/matches/{id}/start", post(start))
        .add(Matchmaker, "/v1/matches/{id}/inputs", post(add_input))
        .add(Operator, "/v1/cluster/init", post(init))
        .add(Operator, "/v1/cluster/accept-archive", post(accept_archive))
        .add(Operator, "/v1/cluster/accept-damage", post(accept_untraced))
        .add(Operator, "/v1/groups/{id}/accept-damage", post(accept_damage))
        .add(Operator, "/v1/cells/{id}/close", post(close_cell))
        .add(Operator, "/v1/cells/{id}/close", delete(reopen_cell))
        .add(Operator, "/v1/cells/{id}/retire", post(retire_cell))
        .add(Operator, "/v1/nodes", post(add_node))
        .add(Operator, "/v1/nodes/join", post(join))
        .add(Operator, "/v1/nodes/{id}/destroyed", post(destroyed))
        .add(Operator, "/v1/nodes/{id}", delete(on_process(AdminCommand::Remove)))
        .add(Operator, "/v1/nodes/{id}/decommission", post(decommission))
        .add(Operator, "/v1/nodes/{id}/drain", post(on_process(AdminCommand::Drain)))
        .add(Operator, "/v1/nodes/{id}/accept-loss", post(on_host(accept_loss)))
        .add(Operator, "/v1/nodes/{id}/give-up", post(on_host(give_up)))
        .add(Operator, "/v1/nodes/{id}/give-up", delete(on_host(take_back)))
}

async fn init(State(node): Shared, Query(cell): Query<InCell>) -> Result<impl IntoResponse> {
    let cell = cell.or_own(&node);
    let as_of = node.call_cell(cell, &ReadVersion::LostKeyGroup).await?;
    node.call_cell(cell, &AdminCommand::Init { as_of }).await.map(Reply)
}

async fn accept_archive(
    State(node): Shared,
    Query(cell): Query<InCell>,
) -> Result<impl IntoResponse> {
    let cell = cell.or_own(&node);
    let loss = node.call_cell(cell, &ReadLoss).await?;
    node.call_cell(cell, &AdminCommand::AcceptArchive(loss)).await.map(Reply)
}

async fn accept_untraced(
    State(node): Shared,
    Query(cell): Query<InCell>,
) -> Result<impl IntoResponse> {
    let cell = cell.or_own(&node);
    let as_of = node.call_cell(cell, &ReadVersion::Untraced).await?;
    node.call_cell(cell, &AdminCommand::AcceptUntraced { as_of }).await.map(Reply)
}

async fn accept_damage(
    State(node): Shared,
    Id(group): Id<GroupId>,
    Query(cell): Query<InCell>,
) -> Result<impl IntoResponse> {
    let cell = cell.or_own(&node);
    let as_of = node.call_cell(cell, &ReadVersion::Group(group)).await?;
    node.call_cell(cell, &AdminCommand::AcceptDamage { group, as_of }).await.map(Reply)
}

#[derive(Deserialize)]
struct Closing {
    #[serde(default)]
    forget_keys: bool,
}

async fn close_cell(
    State(node): Shared,
    Id(cell): Id<CellId>,
    Query(query): Query<Closing>,
) -> Result<impl IntoResponse> {
    let as_of = node.call_cell(cell, &ReadVersion::Cell(cell)).await?;
    let command = AdminCommand::CloseCell { as_of, forgets_keys: query.forget_keys };
    node.call_cell(cell, &command).await.map(Reply)
}

async fn reopen_cell(State(node): Shared, Id(cell): Id<CellId>) -> Result<impl IntoResponse> {
    let as_of = node.call_cell(cell, &ReadVersion::Cell(cell)).await?;
    node.call_cell(cell, &AdminCommand::ReopenCell { as_of }).await.map(Reply)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Retirement {
    /// The cell that becomes the heir.
    cell: Option<CellId>,
    #[serde(default)]
    accept_loss: bool,
}

async fn retire_cell(
    State(node): Shared,
    Id(cell): Id<CellId>,
    Query(query): Query<Retirement>,
) -> Result<impl IntoResponse> {
    let heir = query.cell.unwrap_or(node.info.cell);
    let as_of = node.call_cell(heir, &ReadVersion::Cell(cell)).await?;
    let command = AdminCommand::RetireCell { cell, accepts_loss: query.accept_loss, as_of };
    node.call_cell(heir, &command).await.map(Reply)
}

/// The answer to a create. The audit line takes the new match's id from its `Location`.
fn created(body: Created) -> impl IntoResponse {
    let id = body.status.id;
    (StatusCode::CREATED, [(header::LOCATION, format!("/v1/matches/{id}"))], Reply(body))
}

async fn create(
    State(node): Shared,
    _: Query<Nothing>,
    IdempotencyKey(key): IdempotencyKey,
    body: JsonText,
) -> Result<impl IntoResponse> {
    let (mut request, json): (CreateMatch, serde_json::Value) = (body.parse()?, body.parse()?);
    let seed = Seed::of_request(&json)?;
    if json.pointer("/spec/seat_bytes_per_s").is_none() {
        request.spec.seat_bytes_per_s = MatchSpec::with_seats(request.spec.seats).seat_bytes_per_s;
    }
    node.create(key.as_deref(), request, seed, None).await.map(created)
}

async fn resume(
    State(node): Shared,
    Extension(api_key): Extension<KeyName>,
    Extension(caller): Extension<Arc<Caller>>,
    IdempotencyKey(key): IdempotencyKey,
    Query(request): Query<ResumeMatch>,
    body: Body,
) -> Result<impl IntoResponse> {
    let slot = node.limits.shares.take(api_key, Resource::Upload).await?;
    let _upload = caller.begin_upload();
    let file = extract::file(body, BODY_BYTES_MAX, &node.scratch, node.reserve_bytes()).await?;
    let policy = request.policy();
    let ResumeMatch { turns, label, start_timeout_s, cell, region, ticket_ttl_s, .. } = request;
    // The check goes on if the caller hangs up, so it takes the slot with it.
    let (log, _slot) = blocking(move || Ok((Recorded::check(file, turns, None)?, slot))).await?;
    let players = log.players()?;
    let mut header = log.header.clone();
    header.spec.start_timeout_s = start_timeout_s.unwrap_or(header.spec.start_timeout_s);
    let label = label.unwrap_or(header.label);
    let request =
        CreateMatch { spec: header.spec, label, players, policy, cell, region, ticket_ttl_s };
    node.create(key.as_deref(), request, Seed::Given, Some(&log)).await.map(created)
}

async fn fork(
    State(node): Shared,
    _: Query<Nothing>,
    Extension(api_key): Extension<KeyName>,
    Id(id): Id<MatchId>,
    IdempotencyKey(key): IdempotencyKey,
    body: JsonText,
) -> Result<impl IntoResponse> {
    let request = body.parse::<ForkRequest>()?.with_body(body.parse()?)?;
    let slot = node.limits.shares.take(api_key, Resource::Fork).await?;
    // It goes on if the caller hangs up, and keeps its slot, so that no fork is left half loaded.
    let fork = tokio::spawn(async move { (node.fork(id, key.as_deref(), request).await, slot).0 });
    fork.await.map_err(Error::unavailable)?.map(created)
}

async fn timeline(State(node): Shared, Id(id): Id<MatchId>) -> Result<impl IntoResponse> {
    Ok(([(header::CONTENT_TYPE, "application/json")], node.timeline(id).await?))
}

async fn forks(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
) -> Result<Reply<Forks>> {
    node.forks(id).await.map(Reply)
}

async fn suspend(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    _: Json<Nothing>,
) -> Result<Reply<MatchStatus>> {
    node.suspend(id).await.map(Reply)
}

async fn save(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    _: Json<Nothing>,
) -> Result<Reply<MatchStatus>> {
    node.save(id).await.map(Reply)
}

async fn list(State(node): Shared, Query(query): Query<MatchQuery>) -> Result<Reply<MatchPage>> {
    node.list(query).await.map(Reply)
}

async fn inspect(State(node): Shared, Id(id): Id<MatchId>) -> Result<Reply<MatchStatus>> {
    node.call_cell(node.cell_to_read(id), &Inspect(id)).await.map(Reply)
}

async fn end(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    _: Json<Nothing>,
) -> Result<Reply<MatchStatus>> {
    node.end(id).await.map(Reply)
}

async fn pause(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    Json(request): Json<PauseRequest>,
) -> Result<Reply<MatchStatus>> {
    node.pause(id, request).await.map(Reply)
}

async fn end_pause(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    Json(request): Json<EndPauseRequest>,
) -> Result<Reply<MatchStatus>> {
    node.end_pause(id, request).await.map(Reply)
}

async fn remove(
    State(node): Shared,
    _: Query<Nothing>,
    SeatOfMatch(id, seat): SeatOfMatch,
    Json(request): Json<RemoveRequest>,
) -> Result<Reply<MatchStatus>> {
    node.remove_seat(id, seat, request).await.map(Reply)
}

async fn reissue(
    State(node): Shared,
    _: Query<Nothing>,
    SeatOfMatch(id, seat): SeatOfMatch,
    IdempotencyKey(key): IdempotencyKey,
    Json(request): Json<ReissueRequest>,
) -> Result<Reply<Reissued>> {
    node.reissue(id, seat, key.as_deref(), request).await.map(Reply)
}

async fn assign(
    State(node): Shared,
    _: Query<Nothing>,
    SeatOfMatch(id, seat): SeatOfMatch,
    IdempotencyKey(key): IdempotencyKey,
    Json(request): Json<AssignRequest>,
) -> Result<Reply<Assigned>> {
    node.assign(id, seat, key.as_deref(), request).await.map(Reply)
}

async fn start(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    _: Json<Nothing>,
) -> Result<Reply<MatchStatus>> {
    node.start_now(id).await.map(Reply)
}

async fn add_input(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    IdempotencyKey(key): IdempotencyKey,
    Json(request): Json<InputRequest>,
) -> Result<Reply<InputSaved>> {
    node.add_input(id, key.as_deref(), request).await.map(Reply)
}

async fn passes(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    Json(request): Json<PassRequest>,
) -> Result<Reply<Passes>> {
    node.passes(id, request).await.map(Reply)
}

async fn broadcast(
    State(node): Shared,
    _: Query<Nothing>,
    Id(id): Id<MatchId>,
    Json(request): Json<BroadcastRequest>,
) -> Result<Reply<Pass>> {
    node.broadcast_pass(id, request).await.map(Reply)
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Packing {
    #[serde(default)]
    codec: Codec,
    /// Version 2 has the match's result. The default is 1, which every reader knows.
    version: Option<u8>,
}

async fn download(
    State(node): Shared,
    Extension(api_key): Extension<KeyName>,
    Id(id): Id<MatchId>,
    Query(packing): Query<Packing>,
) -> Result<impl IntoResponse> {
    let with_result = match packing.version {
        None | Some(1) => false,
        Some(2) => true,
        Some(_) => return Err(Error::bad_request("`version` must be 1 or 2")),
    };
    let slot = node.limits.shares.take(api_key, Resource::Download).await?;
    if api_key.scope == Scope::ReadOnly {
        node.ensure_ancestors_over(id).await?;
    }
    Ok(super::download::respond(node.replay(id, packing.codec, with_result).await?, slot))
}

async fn search(
    State(node): Shared,
    Query(query): Query<SearchQuery>,
) -> Result<impl IntoResponse> {
    node.search(query).await.map(Reply)
}

async fn results(
    State(node): Shared,
    Extension(key): Extension<KeyName>,
    Query(query): Query<FeedQuery>,
) -> Result<impl IntoResponse> {
    let page = node.read_feed(query, key.to_string()).await?;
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

async fn cells(State(node): Shared, _: Query<Nothing>) -> Result<Reply<Cells>> {
    node.cells().await.map(Reply)
}

async fn cluster(State(node): Shared, Query(cell): Query<InCell>) -> Result<Reply<Cluster>> {
    node.call_cell(cell.or_own(&node), &CheckHealth).await.map(Reply)
}

/// The answer to `GET /v1/key`.
#[derive(serde::Serialize, schemars::JsonSchema)]
pub(crate) struct Key {
    /// How audit lines name the key. It is no secret.
    name: String,
    /// What the key may do.
    #[schemars(extend("enum" = Scope::ALL.map(|scope| scope.to_string())))]
    scope: String,
}

async fn this_key(Extension(key): Extension<KeyName>) -> Reply<Key> {
    Reply(Key { name: key.to_string(), scope: key.scope.to_string() })
}

async fn this_node(State(node): Shared) -> Result<Reply<NodeStatus>> {
    Ok(Reply(GetReport.handle(&node).await?.status))
}

async fn node_metrics(
    State(node): Shared,
    Id(id): Id<NodeId>,
    Query(cell): Query<InCell>,
) -> Result<String> {
    node.call_cell(cell.or_own(&node), &Scrape(id)).await
}

async fn decommission(
    State(node): Shared,
    Id(id): Id<NodeId>,
    Query(cell): Query<InCell>,
) -> Result<Reply<Decommission>> {
    node.decommission(cell.or_own(&node), id).await.map(Reply)
}

async fn decommission_progress(
    State(node): Shared,
    Id(id): Id<NodeId>,
    Query(cell): Query<InCell>,
) -> Result<Reply<Decommission>> {
    node.call_cell(cell.or_own(&node), &ReadProgress(id)).await.map(Reply)
}

async fn destroyed(
    State(node): Shared,
    Id(id): Id<NodeId>,
    Query(cell): Query<InCell>,
) -> Result<Reply<Decommission>> {
    node.note_destroyed(cell.or_own(&node), id).await.map(Reply)
}

async fn join(
    State(node): Shared,
    Query(cell): Query<InCell>,
    Json(JoinRequest { is_host }): Json<JoinRequest>,
) -> Result<Reply<Joined>> {
    node.call_cell(cell.or_own(&node), &Join { is_host }).await.map(Reply)
}

async fn add_node(
    State(node): Shared,
    Query(cell): Query<InCell>,
    Json(AddNode { api }): Json<AddNode>,
) -> Result<Reply<Cluster>> {
    node.call_cell(cell.or_own(&node), &AdminCommand::Add { api }).await.map(Reply)
}
