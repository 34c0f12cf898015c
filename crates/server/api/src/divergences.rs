//! The routes that show where a match's states diverged.

use crate::extract::{Nothing, Query};
use crate::node::Shared;
use axum::extract::rejection::PathRejection;
use axum::extract::{Path, State};
use axum::http::header;
use axum::response::IntoResponse;
use axum::{Extension, Json};
use ironfield_protocol::api::DivergenceReport;
use ironfield_protocol::{MatchId, TurnNumber};
use ironfield_server_matches::replays::ReplayFile;
use ironfield_server_net::keys::KeyName;
use ironfield_server_rpc::resource::Resource;
use ironfield_server_rpc::{Error, Result};
use serde::Deserialize;
use std::io::Cursor;

#[derive(Deserialize)]
pub struct Fields {
    id: MatchId,
    turn: TurnNumber,
    #[serde(default)]
    hash: String,
}

type MaybeFields = std::result::Result<Path<Fields>, PathRejection>;

fn checked(path: MaybeFields) -> Result<Fields> {
    path.map(|it| it.0).map_err(|error| Error::bad_request(error.body_text()))
}

pub async fn report(
    State(node): Shared,
    _: Query<Nothing>,
    path: MaybeFields,
) -> Result<Json<DivergenceReport>> {
    let Fields { id, turn, .. } = checked(path)?;
    node.divergence(id, turn).await.map(Json)
}

pub async fn state(
    State(node): Shared,
    _: Query<Nothing>,
    Extension(api_key): Extension<KeyName>,
    path: MaybeFields,
) -> Result<impl IntoResponse> {
    let Fields { id, turn, hash } = checked(path)?;
    let hash = hash.parse().map_err(|_| Error::bad_request("a hash has 16 hexadecimal digits"))?;
    // A state is unpacked in memory, so it takes one of the scarcer slots.
    let slot = node.limits.shares.take(api_key, Resource::Upload).await?;
    let state = node.diverged_state(id, turn, hash).await?;
    let file = ReplayFile { len: Some(state.len() as u64), reader: Box::new(Cursor::new(state)) };
    // A player chose these bytes, so no browser may take them for a page.
    let headers = [
        (header::CONTENT_TYPE, "application/octet-stream"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ];
    Ok((headers, super::download::respond(file, slot)))
}
