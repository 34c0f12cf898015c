//! Calls between nodes that carry a file in one direction or the other.
//!
//! An [`Rpc`](crate::call::Rpc) is held in memory whole, so it cannot carry a replay. A transfer
//! puts its request in the URL, and streams the file as the HTTP body. The receiver spools that to
//! disk at once, so a slow client at the far end never stalls the connection between nodes.

use crate::error::{Error, Result};
use crate::peer_client::Target;
use crate::peers::Peers;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD as BASE64;
use futures_util::TryStreamExt;
use ironfield_protocol::format::Format;
use ironfield_server_archive::{Blob, streaming};
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::io;
use std::time::Duration;

/// This is enough for the largest replay at 1 MB a second. Pings reveal a dead peer much sooner.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(600);

/// A request that sends a file, gets one back, or both. Every transfer is safe to repeat.
pub trait Transfer: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// Its name in the URL. A request is sent in the oldest running format that can say it, whatever the other
    /// node speaks. So it may gain a variant, but needs a new name for any other change.
    const NAME: &str;
    /// The format that added this transfer. The test of layouts leaves it out of earlier ones.
    const SINCE: Format = Format::FLOOR;
    /// The layer that serves it.
    type Server: AsRef<Peers> + Send + Sync + 'static;

    /// Takes the file that was sent, if any, and returns the file to send back, if any.
    fn handle(
        self,
        node: &Self::Server,
        sent: Option<Blob>,
    ) -> impl Future<Output = Result<Option<Blob>>> + Send;
}

/// The start of the URL of a transfer. The encoded request follows it.
pub fn path<T: Transfer>() -> String {
    format!("/internal/{}/", T::NAME)
}

/// The receiving half of [`Peers::transfer_at`].
pub async fn serve<T: Transfer>(server: &T::Server, request: &str, body: Body) -> Result<Response> {
    let node = server.as_ref();
    let request = BASE64.decode(request).map_err(Error::bad_request)?;
    let request = node.membership.versions().newest().read_tagged::<T>(&request);
    let (_, request) = request.map_err(|why| Error::caused_by("the request", why))?;
    // What is sent is for the archive, which may use the reserve since it frees more.
    let sent =
        streaming::spool(body.into_data_stream().map_err(io::Error::other), &node.scratch, 0);
    let sent = sent.await.map_err(|error| Error::caused_by("receiving a file", error))?;
    Ok(match request.handle(server, unless_empty(sent)).await? {
        Some(blob) => Body::from_stream(streaming::chunks(blob)).into_response(),
        None => ().into_response(),
    })
}

/// No file is empty, so an empty body stands for none.
fn unless_empty(blob: Blob) -> Option<Blob> {
    (blob.size() > 0).then_some(blob)
}

impl Peers {
    /// The free space that a replay on its way to or from a client must leave.
    pub fn reserve_bytes(&self) -> u64 {
        self.host.as_ref().map_or(0, |host| host.archive.store().reserve_bytes)
    }

    pub async fn transfer_at<T: Transfer>(
        &self,
        to: &Target,
        request: &T,
        sent: Option<Blob>,
    ) -> Result<Option<Blob>> {
        let url = &to.url;
        let encoded = Format::runnable().find_map(|format| format.try_tagged(request).ok());
        let path = path::<T>() + &BASE64.encode(encoded.expect("the newest format says anything"));
        let stream = |blob| reqwest::Body::wrap_stream(streaming::chunks(blob));
        let exchange = async {
            let body = sent.map(stream).unwrap_or_default();
            let response = self.post(to, &path, body, TRANSFER_TIMEOUT).await?;
            if !response.status().is_success() {
                return Ok(Err(Error(response.json().await?)));
            }
            let chunks = response.bytes_stream().err_into::<anyhow::Error>();
            let keep_free = self.reserve_bytes();
            let file = match streaming::spool(chunks, &self.scratch, keep_free).await {
                // A failure of this node's own disk says nothing about the peer.
                Err(error) if error.is::<io::Error>() => {
                    return Ok(Err(Error::caused_by("this node's disk", error)));
                }
                file => file?,
            };
            anyhow::Ok(Ok(unless_empty(file)))
        };
        let answer = exchange.await;
        self.membership.liveness().on_call(url, answer.is_ok());
        answer.map_err(|error| {
            Error::caused_by(format_args!("the node at {url} does not answer"), error)
        })?
    }
}
