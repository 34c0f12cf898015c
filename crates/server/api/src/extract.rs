//! Reads the parts of a request within limits of size and time, and turns every failure into the
//! API's own kind of error.

use axum::body::Body;
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::{MatchId, Seat};
use ironfield_server_archive::{Blob, streaming};
use ironfield_server_rpc::{Error, Result};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use std::fmt::Display;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

/// The limit on a JSON body. With every byte escaped, the longest setup is 25 KiB and the most players'
/// ids are 95 KiB.
const JSON_BYTES_MAX: usize = 128 << 10;
const JSON_TIMEOUT: Duration = Duration::from_secs(60);
pub const FILE_TIMEOUT: Duration = Duration::from_secs(300);
const IDEMPOTENCY_KEY_BYTES_MAX: usize = 256;

/// The body's chunks, or an error once they come to more than `bytes_max`.
fn bounded(body: Body, bytes_max: usize) -> impl Stream<Item = Result<Bytes>> {
    let mut total = 0;
    body.into_data_stream().map(move |chunk| {
        let chunk = chunk.map_err(Error::bad_request)?;
        total += chunk.len();
        if total > bytes_max {
            let message = format!("the body is over {bytes_max} bytes");
            return Err(Error::new(ProblemCode::TooLarge, message));
        }
        Ok(chunk)
    })
}

async fn within<T>(limit: Duration, read: impl Future<Output = Result<T>>) -> Result<T> {
    let late = |_| Error::bad_request("the body took too long to arrive");
    tokio::time::timeout(limit, read).await.map_err(late)?
}

/// Reads a body that may be too large for memory. A large one goes to a file in `scratch`.
pub async fn file(body: Body, bytes_max: usize, scratch: &Path, keep_free: u64) -> Result<Blob> {
    within(FILE_TIMEOUT, streaming::spool(bounded(body, bytes_max), scratch, keep_free)).await
}

/// A body that is taken for JSON, whatever the content type says. An empty body, or `null`, stands for `{}`.
pub struct JsonText(Vec<u8>);

impl JsonText {
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        let is_empty = matches!(self.0.trim_ascii(), b"" | b"null");
        ironfield_json::from_slice(if is_empty { b"{}" } else { &self.0 })
            .map_err(Error::bad_request)
    }
}

impl<S: Sync> FromRequest<S> for JsonText {
    type Rejection = Error;

    async fn from_request(request: Request, _: &S) -> Result<Self> {
        let bytes = bounded(request.into_body(), JSON_BYTES_MAX).map_ok(Vec::from).try_concat();
        within(JSON_TIMEOUT, bytes).await.map(JsonText)
    }
}

/// A [`JsonText`], parsed.
pub struct Json<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequest<S> for Json<T> {
    type Rejection = Error;

    async fn from_request(request: Request, state: &S) -> Result<Self> {
        JsonText::from_request(request, state).await?.parse().map(Json)
    }
}

pub struct Query<T>(pub T);

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        query.map(|query| Query(query.0)).map_err(|error| Error::bad_request(error.body_text()))
    }
}

/// The query or the body of a route that takes none. A setting that was put there by mistake is
/// refused, and not ignored.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Nothing {}

/// The `{id}` of a route.
pub struct Id<T>(pub T);

impl<S: Send + Sync, T: FromStr<Err: Display>> FromRequestParts<S> for Id<T> {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        let text = axum::extract::Path::<String>::from_request_parts(parts, state).await;
        let text = text.map_err(|error| Error::bad_request(error.body_text()))?.0;
        text.parse().map(Id).map_err(|why| Error::bad_request(format_args!("not an id: {why}")))
    }
}

/// The `{id}` and `{seat}` of a route.
pub struct SeatOfMatch(pub MatchId, pub Seat);

impl<S: Send + Sync> FromRequestParts<S> for SeatOfMatch {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self> {
        /// An error names the field.
        #[derive(serde::Deserialize)]
        struct Fields {
            id: MatchId,
            seat: u8,
        }
        let path = axum::extract::Path::<Fields>::from_request_parts(parts, state).await;
        let Fields { id, seat } = path.map_err(|error| Error::bad_request(error.body_text()))?.0;
        Ok(SeatOfMatch(id, Seat(seat)))
    }
}

pub struct IdempotencyKey(pub Option<Vec<u8>>);

impl<S: Sync> FromRequestParts<S> for IdempotencyKey {
    type Rejection = Error;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self> {
        match parts.headers.get("idempotency-key") {
            Some(key) if !(1..=IDEMPOTENCY_KEY_BYTES_MAX).contains(&key.len()) => {
                let most = IDEMPOTENCY_KEY_BYTES_MAX;
                Err(Error::bad_request(format_args!("an idempotency key has 1 to {most} bytes")))
            }
            key => Ok(IdempotencyKey(key.map(|key| key.as_bytes().into()))),
        }
    }
}
