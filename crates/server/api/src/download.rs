//! Sends a replay to a client a chunk at a time.

use crate::stall::STALL_TIMEOUT;
use axum::body::Body;
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use ironfield_protocol::replay::MEDIA_TYPE;
use ironfield_server_archive::streaming::{CHUNK_BYTES, chunks_of};
use ironfield_server_matches::replays::ReplayFile;
use ironfield_server_rpc::key_shares::Slot;
use std::io;
use std::pin::pin;
use tokio::sync::mpsc;

/// Holds `slot` until the file has been sent. A task of its own does the reading, because the HTTP
/// server does not poll a body while its client is stalled, so the body could not time itself out.
pub fn respond(file: ReplayFile, slot: Slot) -> Response {
    // `None` marks the true end of the file.
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let _slot = slot;
        let chunks = chunks_of(file.reader, CHUNK_BYTES);
        let mut chunks = pin!(chunks.map(Some).chain(stream::iter([None])));
        while let Some(chunk) = chunks.next().await
            && sender.send_timeout(chunk, STALL_TIMEOUT).await.is_ok()
        {}
    });
    let body = stream::try_unfold(receiver, async |mut receiver| {
        let chunk = receiver.recv().await.ok_or(io::ErrorKind::TimedOut)?;
        io::Result::Ok(chunk.transpose()?.map(|chunk| (chunk, receiver)))
    });
    let len = file.len.map(|len| [(header::CONTENT_LENGTH, len)]);
    ([(header::CONTENT_TYPE, MEDIA_TYPE)], len, Body::from_stream(body)).into_response()
}
