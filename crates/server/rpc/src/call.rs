//! Remote procedure calls between nodes: one type for each call, encoded with postcard, over
//! HTTP/2.
//!
//! Each pair of nodes shares one connection. A dead machine sends no reset, so the connection is
//! pinged while a call is outstanding. A call can then wait out a failover without its peer looking
//! dead.
//!
//! A caller that gives up on a silent node asks another, and the first copy of its call may still
//! arrive, at any later time. So a call that changes something must either be harmless then, or name
//! the state that it is meant for.
//!
//! A request is tagged with the newest format that the caller speaks, and is answered in that
//! format. An older node refuses it in its own newest format, and is then called again in that one.
//! If the request cannot be said in that one, the node's cell cannot carry it out either, so it is refused for good.

use crate::error::{Error, Result};
use crate::peer_client::Target;
use crate::peers::Peers;
use bytes::Bytes;
use ironfield_protocol::format::Format;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::time::Duration;
use tokio::time::Instant;

/// How long a request may wait for a leader. A failover takes at most 2 s, and a second one may
/// follow the first.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_secs(8);

/// The limit on a whole call. Only a peer that answers pings and nothing else reaches it.
const RPC_TIMEOUT: Duration = Duration::from_secs(60);

/// A request that one node can make of another. The API's `routes` list those that are served.
pub trait Rpc: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// The last part of its URL, which must never change.
    const NAME: &str;
    /// The format that added this call. Calling an older node fails with `unavailable`.
    const SINCE: Format = Format::FLOOR;
    /// Whether [`Peers::call_cell`] may repeat it at another host, if one does not answer. If not, a
    /// call that was answered, even with a refusal, has no second copy that could arrive later.
    const IS_REPEATABLE: bool = true;
    /// Whether the called node serves it on its [background](crate::background) thread.
    const IS_BACKGROUND: bool = false;
    /// The layer that serves it.
    type Server: AsRef<Peers> + Send + Sync + 'static;
    type Response: Serialize + DeserializeOwned + Send;

    /// Whether its answer is shown to the API's caller, who must not get defaults for what an older format leaves out.
    /// Both ends then speak their build's newest format, whatever `format_max` says. What is stored stays in the cell's.
    fn is_shown(&self) -> bool {
        false
    }

    /// The format that every node of the called cell must speak for this request. If either end is older, that is a
    /// `conflict`, and no other host is tried.
    fn needs(&self) -> Format {
        Format::FLOOR
    }

    /// Runs on the node that is called.
    fn handle(self, node: &Self::Server) -> impl Future<Output = Result<Self::Response>> + Send;

    /// Whether a host that is cut off from its cell would answer so. [`Peers::call_cell`] then prefers another.
    fn falls_short(_: &Self::Response) -> bool {
        false
    }
}

/// The start of the path of every RPC.
pub const PATH: &str = "/internal/rpc/";

pub fn path<R: Rpc>() -> String {
    format!("{PATH}{}", R::NAME)
}

/// The receiving half of [`Peers::call_at`].
pub async fn serve<R: Rpc>(server: &R::Server, body: Bytes) -> Vec<u8> {
    let node = server.as_ref();
    let newest = node.membership.versions().newest();
    let read = newest.max(Format::NEWEST).read_tagged::<R>(&body).and_then(|(format, request)| {
        node.newest_format_for(&request).can_read(format).map(|()| (format, request))
    });
    let (format, answer) = match read {
        Ok((format, request)) => match format.check_floor() {
            Ok(()) => (format, request.handle(server).await),
            Err(why) => (format, Err(Error::caused_by("the calling node is too old", why))),
        },
        Err(why) => {
            let format = body.first().map_or(newest, |&asked_in| newest.min(Format(asked_in)));
            (format, Err(Error::caused_by("the RPC request", why)))
        }
    };
    let refusal = |why| format.tagged(&Err::<(), _>(Error::unavailable(why)));
    format.try_tagged(&answer).unwrap_or_else(refusal)
}

impl Peers {
    fn newest_format_for(&self, request: &impl Rpc) -> Format {
        let allowed = self.membership.versions().newest();
        if request.is_shown() { allowed.max(Format::NEWEST) } else { allowed }
    }

    /// Calls the node at `to`, in the newest format that both ends speak.
    pub async fn call_at<R: Rpc>(&self, to: &Target, request: &R) -> Result<R::Response> {
        let url = &to.url;
        let mut format = self.newest_format_for(request);
        let too_old = || match request.needs() {
            Format::FLOOR => Err(Error::unavailable(format_args!(
                "{url} is too old; finish upgrading the cluster first"
            ))),
            needed => Err(Error::conflict(format_args!(
                "that was not passed on to {url}, and cannot be done until every node is upgraded and speaks format {needed}"
            ))),
        };
        loop {
            if format < R::SINCE.max(request.needs()) {
                return too_old();
            }
            let encoded = format.try_tagged(request).map_err(Error::conflict)?;
            let began = Instant::now();
            let sent = self.exchange(to, &path::<R>(), encoded).await;
            if sent.is_ok() {
                self.membership.liveness().on_answer_after(url, began.elapsed());
            }
            self.membership.liveness().on_call(url, sent.is_ok());
            let body = sent.map_err(|error| {
                Error::caused_by(format_args!("the node at {url} does not answer"), error)
            })?;
            // A node that is older than this call has no route for it.
            let Some(body) = body else { return too_old() };
            match format
                .read_tagged::<Result<_>>(&body)
                .map_err(|error| Error::caused_by(url, error))?
            {
                (theirs, _) if theirs < format => {
                    theirs.check_floor().map_err(|why| Error::caused_by(url, why))?;
                    format = theirs;
                }
                (_, answer) => return answer,
            }
        }
    }

    /// Returns the body of the response, or `None` if the node has no such route.
    async fn exchange(
        &self,
        to: &Target,
        path: &str,
        body: Vec<u8>,
    ) -> anyhow::Result<Option<Bytes>> {
        let response = self.post(to, path, body.into(), RPC_TIMEOUT).await?;
        if response.status() == reqwest::StatusCode::NOT_FOUND {
            return Ok(None);
        }
        Ok(Some(response.error_for_status()?.bytes().await?))
    }
}
