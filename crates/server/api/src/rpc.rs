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

pub mod background;
pub mod clocks;
pub mod envelope;
pub mod leader;
pub mod members;
mod reach;
pub mod resolver;
pub mod resource;
pub mod roll_call;
pub mod transfer;
pub mod wanted_cells;

use crate::rpc::envelope::Target;
use crate::rpc::members::ListMembers;
use crate::{Error, Node, Result};
use bytes::Bytes;
use futures_util::future::join_all;
use ironfield_protocol::api::ProblemCode;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, Identity, NodeInfo};
use ironfield_server_membership::Liveness;
use ironfield_server_net::Keys;
use serde::Serialize;
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

/// A node offers this ALPN protocol beside `h2`. It is never chosen.
pub const NODE_PROTOCOL: &[u8] = b"ironfield-node";

/// How long a request may wait for a leader. A failover takes at most 2 s, and a second one may
/// follow the first.
pub const FAILOVER_TIMEOUT: Duration = Duration::from_secs(8);

/// A connection with a call outstanding is pinged after this much silence.
const PING_AFTER: Duration = Duration::from_millis(400);
/// A peer that does not answer a ping in this time is taken for dead.
const PING_TIMEOUT: Duration = Duration::from_millis(1100);

/// This is longer than the interval between gossip messages, so only connections to other cells
/// expire.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// The limit on a whole call. Only a peer that answers pings and nothing else reaches it.
const RPC_TIMEOUT: Duration = Duration::from_secs(60);

/// A request that one node can make of another. `http::rpcs` lists those that are served.
pub trait Rpc: Serialize + DeserializeOwned + Clone + Send + Sync + 'static {
    /// The last part of its URL, which must never change.
    const NAME: &str;
    /// The format that added this call. Calling an older node fails with `unavailable`.
    const SINCE: Format = Format::FLOOR;
    /// Whether [`Node::call_cell`] may repeat it at another host, if one does not answer. If not, a
    /// call that was answered, even with a refusal, has no second copy that could arrive later.
    const IS_REPEATABLE: bool = true;
    /// Whether the called node serves it on its [background] thread.
    const IS_BACKGROUND: bool = false;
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
    fn handle(self, node: &Node) -> impl Future<Output = Result<Self::Response>> + Send;

    /// Whether a host that is cut off from its cell would answer so. [`Node::call_cell`] then prefers another.
    fn falls_short(_: &Self::Response) -> bool {
        false
    }
}

/// The start of the path of every RPC.
pub const PATH: &str = "/internal/rpc/";

pub fn path<R: Rpc>() -> String {
    format!("{PATH}{}", R::NAME)
}

impl Target {
    /// One host that does not answer has probably died, and is passed over as soon as if it had
    /// missed a ping. If the next is silent too, the network is more likely to be slow with first
    /// packets. So the time doubles, twice, and the three attempts fit in [`FAILOVER_TIMEOUT`].
    /// After that the cell is probably out of reach, and is given little more time.
    pub fn connect_timeout(&self) -> Duration {
        match self.unanswered {
            1 | 2 => PING_TIMEOUT * (1 << self.unanswered),
            _ => PING_TIMEOUT,
        }
    }
}

/// The pools of connections to other nodes, one for each limit on connecting. A pool is replaced
/// when the keys change.
#[derive(Default)]
pub struct PeerClient {
    pools: Mutex<BTreeMap<Duration, (u64, reqwest::Client)>>,
    resolver: crate::Resolver,
}

impl PeerClient {
    pub fn get(&self, keys: &Keys, connect_timeout: Duration) -> reqwest::Result<reqwest::Client> {
        let (mut made, version) = (self.pools.lock().unwrap(), keys.version());
        if let Some((_, client)) =
            made.get(&connect_timeout).filter(|(made_for, _)| *made_for == version)
        {
            return Ok(client.clone());
        }
        let mut tls = (*keys.api_client_tls()).clone();
        tls.alpn_protocols = vec![b"h2".into(), NODE_PROTOCOL.into()];
        let client = reqwest::Client::builder()
            .tls_backend_preconfigured(tls)
            .no_proxy()
            .dns_resolver(self.resolver.clone())
            .redirect(reqwest::redirect::Policy::none())
            .http2_prior_knowledge()
            .connect_timeout(connect_timeout)
            .http2_keep_alive_interval(PING_AFTER)
            .http2_keep_alive_timeout(PING_TIMEOUT)
            .pool_idle_timeout(IDLE_TIMEOUT)
            .build()?;
        made.insert(connect_timeout, (version, client.clone()));
        Ok(client)
    }
}

/// The receiving half of [`Node::call_at`].
pub async fn serve<R: Rpc>(node: &Node, body: Bytes) -> Vec<u8> {
    let newest = node.membership.versions().newest();
    let read = newest.max(Format::NEWEST).read_tagged::<R>(&body).and_then(|(format, request)| {
        node.newest_format_for(&request).can_read(format).map(|()| (format, request))
    });
    let (format, answer) = match read {
        Ok((format, request)) => match format.check_floor() {
            Ok(()) => (format, request.handle(node).await),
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

impl Node {
    fn newest_format_for(&self, request: &impl Rpc) -> Format {
        let allowed = self.membership.versions().newest();
        if request.is_shown() { allowed.max(Format::NEWEST) } else { allowed }
    }

    /// Calls one node, which may be this one.
    pub(crate) async fn call<R: Rpc>(&self, to: &NodeInfo, request: &R) -> Result<R::Response> {
        if self.is_me(to) {
            return request.clone().handle(self).await;
        }
        self.call_at(&self.target(to)?, request).await
    }

    /// Calls the node at `to`, in the newest format that both ends speak.
    pub(crate) async fn call_at<R: Rpc>(&self, to: &Target, request: &R) -> Result<R::Response> {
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

    /// Calls all of `nodes` at once, and returns their responses in the same order.
    pub(crate) async fn call_each<R: Rpc>(
        &self,
        nodes: &[NodeInfo],
        request: &R,
    ) -> Vec<Result<R::Response>> {
        join_all(nodes.iter().map(|node| self.call(node, request))).await
    }

    /// Calls any host of `cell` that answers. If this node is such a host, it answers itself.
    pub(crate) async fn call_cell<R: Rpc>(&self, cell: CellId, request: &R) -> Result<R::Response> {
        if self.is_host_of(cell) {
            return request.clone().handle(self).await;
        }
        if !R::IS_REPEATABLE {
            let probe = |to| async move { self.call_at(&to, &ListMembers).await.map(|_| to) };
            return self.call_at(&self.at_any_host_of(cell, probe).await?, request).await;
        }
        let call = |to: Target| async move {
            let response = self.call_at(&to, request).await?;
            if R::falls_short(&response) {
                self.membership.liveness().on_fell_short(&to.url);
            }
            Ok(response)
        };
        self.at_any_host_of(cell, call).await
    }

    pub(crate) fn is_host_of(&self, cell: CellId) -> bool {
        cell == self.info.cell && self.host.is_some()
    }

    /// Makes `call` to one host of `cell` after another, until one of them answers.
    pub(crate) async fn at_any_host_of<T, F: Future<Output = Result<T>>>(
        &self,
        cell: CellId,
        call: impl Fn(Target) -> F,
    ) -> Result<T> {
        self.ensure_cell_exists(cell)?;
        let meant = self.membership.view().identity_of(cell, None);
        let liveness = self.membership.liveness();
        let urls = self.entry_points_of(cell);
        let head_start = self.head_start(&urls);
        // A call may rightly take long. Its host is passed over only if another answers a later probe first.
        let overtaken = async {
            tokio::time::sleep(head_start).await;
            let urls = self.entry_points_of(cell);
            match self.probe(cell, &urls).await {
                Some(at @ 1..) => (urls, at),
                _ => std::future::pending().await,
            }
        };
        let (mut urls, at) = tokio::select! {
            biased;
            answer = call_in_turn(urls, meant, liveness, &call) => return answer,
            first = overtaken => first,
        };
        liveness.on_call(&urls[0], false);
        urls.rotate_left(at);
        call_in_turn(urls, meant, liveness, &call).await
    }

    /// The URLs of the hosts of `cell`, in the order in which to try them. Each node has a stable
    /// order of its own, so it needs only one connection to a cell, and the callers spread over
    /// that cell's hosts.
    pub(crate) fn entry_points_of(&self, cell: CellId) -> Vec<String> {
        let view = self.membership.view();
        let mut urls: Vec<_> = view.hosts(cell).into_iter().filter_map(|h| h.api).collect();
        urls.extend(view.record(cell).into_iter().flat_map(|record| record.contacts.clone()));
        urls.sort_by_cached_key(|url| rendezvous(&self.info.id.0.to_be_bytes(), url.as_bytes()));
        urls.dedup();
        self.membership.liveness().put_failed_last(&mut urls);
        urls
    }
}

/// Makes `call` to each of one cell's `urls` in turn, until one of them is available.
async fn call_in_turn<T, F: Future<Output = Result<T>>>(
    urls: Vec<String>,
    meant: Identity,
    liveness: &Liveness,
    call: impl Fn(Target) -> F,
) -> Result<T> {
    let (deadline, mut unanswered) = (Instant::now() + FAILOVER_TIMEOUT, 0);
    let mut last = Error::unavailable(format_args!("no host of cell {} is known here", meant.cell));
    for url in urls {
        match call(Target { url: url.clone(), meant, unanswered }).await {
            Err(error) if error.code() == ProblemCode::Unavailable => last = error,
            answer => return answer,
        }
        match liveness.suspects_url(&url) {
            true => unanswered += 1,
            false => liveness.on_fell_short(&url),
        }
        if Instant::now() > deadline {
            break;
        }
    }
    Err(last)
}

/// Rendezvous hashing. Sorting candidates by this gives each subject an order of its own, which
/// stays the same when other candidates come and go.
pub fn rendezvous(subject: &[u8], candidate: &[u8]) -> [u8; 32] {
    blake3::Hasher::new().update(subject).update(candidate).finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_time_to_connect_grows_only_with_hosts_that_do_not_answer() {
        let (liveness, allowed_ms) = (&Liveness::default(), &Mutex::new(Vec::new()));
        let call = |to: Target| async move {
            allowed_ms.lock().unwrap().push(to.connect_timeout().as_millis());
            let is_reached = to.url == "busy" || to.connect_timeout() > Duration::from_secs(3);
            liveness.on_call(&to.url, is_reached);
            (is_reached && to.url != "busy").then_some(()).ok_or(Error::unavailable("no answer"))
        };
        let urls = ["busy", "slow 1", "slow 2", "slow 3"].map(String::from).into();
        assert!(call_in_turn(urls, Identity::default(), liveness, call).await.is_ok());
        assert_eq!(*allowed_ms.lock().unwrap(), [1100, 1100, 2200, 4400]);
    }

    #[tokio::test]
    async fn a_host_that_answers_but_cannot_serve_is_tried_last_and_not_taken_for_dead() {
        let (liveness, mut urls) = (&Liveness::default(), ["cut off", "sound"].map(String::from));
        let call = |to: Target| async move {
            liveness.on_call(&to.url, true);
            (to.url == "sound").then_some(()).ok_or(Error::unavailable("no leader"))
        };
        call_in_turn(urls.to_vec(), Identity::default(), liveness, call).await.unwrap();
        assert!(!liveness.suspects_url("cut off"));
        // It still answers probes.
        liveness.on_call("cut off", true);
        liveness.put_failed_last(&mut urls);
        assert_eq!(urls, ["sound", "cut off"]);
    }

    #[tokio::test]
    async fn each_call_gets_its_own_time_to_connect() {
        let dir = tempfile::tempdir().unwrap();
        let (keys, pools) = (Keys::generate(dir.path(), &[]).unwrap(), PeerClient::default());
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}", silent.local_addr().unwrap());
        for allowed in [50, 1500].map(Duration::from_millis) {
            let (client, began) = (pools.get(&keys, allowed).unwrap(), Instant::now());
            assert!(client.get(&url).send().await.unwrap_err().is_timeout());
            assert!(began.elapsed() >= allowed);
        }
    }
}
