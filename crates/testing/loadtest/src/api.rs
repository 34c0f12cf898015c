//! A blocking client of the cluster's HTTP API.
//!
//! Each call makes one attempt at one host. A host that has failed is asked last until it answers
//! again, so the caller's attempts go round all the others first. The calls that a spectator waits for are hedged:
//! they ask a second host after a short wait, as a real matchmaker would.

use crate::clock;
use ironfield_protocol::api::{
    Cluster, CreateMatch, Created, FeedPage, MatchPage, MatchStatus, NodeStatus, Pass, PassRequest,
    Passes, Problem,
};
use ironfield_protocol::{CellId, MatchId, MatchSpec, Time};
use ironfield_server_net::Trust;
use reqwest::blocking::{Client, RequestBuilder};
use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, mpsc};
use std::time::Duration;

/// The timeout of an ordinary call. It is longer than a failover, which the host may be waiting out
/// before it can answer.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The timeout of a call that uploads or downloads a whole replay.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a hedged call waits for the first host before it asks a second one too.
const HEDGE_AFTER: Duration = Duration::from_millis(200);
/// A create may meet a dead zone and a dead cell, so it asks up to this many more hosts.
const CREATE_HEDGES: usize = 3;
/// How long a host is avoided after it failed to answer, or was slow to.
const AVOID_FOR: Duration = Duration::from_secs(3);

/// The addresses and credentials with which to call a cluster's API.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Access {
    /// The base URL of each host's API.
    pub urls: Vec<String>,
    pub key: String,
    pub trust_pem: String,
}

#[derive(Debug, thiserror::Error)]
pub enum ApiError {
    #[error("no answer: {0}")]
    NoAnswer(#[from] reqwest::Error),
    #[error("{0}: {1}")]
    Refused(StatusCode, String),
    #[error("the answer cannot be read: {0}")]
    Unreadable(#[from] serde_json::Error),
}

/// The API client, which is cheap to clone. It calls only the hosts whose indices are in `among`,
/// and prefers the `first` of those.
#[derive(Clone)]
pub struct Api {
    http: Client,
    key: Arc<str>,
    hosts: Arc<[Host]>,
    among: Range<usize>,
    first: usize,
}

struct Host {
    url: String,
    cell: OnceLock<CellId>,
    avoid_until_ns: AtomicU64,
    /// When its last call failed, or zero if that was answered.
    failed_at_ns: AtomicU64,
}

impl Host {
    fn avoid(&self) {
        self.avoid_until_ns.store((clock::now() + AVOID_FOR).as_nanos(), Ordering::Relaxed);
    }
}

impl ApiError {
    /// Whether the cell's admission control refused the request, because the cell is full.
    pub fn is_cell_full(&self) -> bool {
        matches!(self, ApiError::Refused(_, body) if body.contains("has no room for"))
    }

    /// Whether a create has made nothing, because its key needs a cell that is down.
    pub fn needs_a_dead_cell(&self) -> bool {
        let ApiError::Refused(_, body) = self else { return false };
        serde_json::from_str::<Problem>(body).is_ok_and(|it| it.unreachable_cell.is_some())
    }

    /// Whether the request itself is at fault, so that repeating it cannot help.
    pub fn is_final(&self) -> bool {
        matches!(self, ApiError::Refused(status, _) if matches!(status.as_u16(), 400 | 401 | 413))
    }
}

impl Access {
    pub fn trust(&self) -> anyhow::Result<Trust> {
        Ok(Trust::from_pem(self.trust_pem.as_bytes())?)
    }
}

impl Api {
    pub fn new(access: &Access) -> anyhow::Result<Api> {
        anyhow::ensure!(!access.urls.is_empty(), "there is no host to ask");
        let tls = Arc::unwrap_or_clone(access.trust()?.tls());
        let builder = Client::builder().use_preconfigured_tls(tls).no_proxy();
        let http = builder
            .connect_timeout(CALL_TIMEOUT)
            .pool_idle_timeout(Duration::from_secs(4))
            .build()?;
        let host = |url: &String| Host {
            url: url.clone(),
            cell: OnceLock::new(),
            avoid_until_ns: AtomicU64::new(0),
            failed_at_ns: AtomicU64::new(0),
        };
        let hosts: Arc<[Host]> = access.urls.iter().map(host).collect();
        Ok(Api { http, key: access.key.as_str().into(), among: 0..hosts.len(), first: 0, hosts })
    }

    /// Returns a client that calls only the hosts in `among`, which are indices into
    /// `Access::urls`. It prefers the `first` of them.
    pub fn among(&self, among: Range<usize>, first: usize) -> Api {
        Api { first: first % among.len(), among, ..self.clone() }
    }

    pub fn only(&self, host: usize) -> Api {
        self.among(host..host + 1, 0)
    }

    /// Creates a match. The label is also the idempotency key, so all callers with the same label
    /// get the same match.
    pub fn create(&self, label: &str, spec: &MatchSpec) -> Result<Created, ApiError> {
        let (spec, cell) = (spec.clone(), Some(self.cell()?));
        let body = CreateMatch { spec, label: label.into(), cell, ..CreateMatch::default() };
        self.json(Method::POST, "/v1/matches", |it| it.header("Idempotency-Key", label).json(&body))
    }

    /// Creates a match under this idempotency key, in a cell of the cluster's choosing.
    pub fn create_anywhere(&self, key: &str) -> Result<Created, ApiError> {
        self.json(Method::POST, "/v1/matches", |it| {
            it.header("Idempotency-Key", key).json(&CreateMatch::default())
        })
    }

    /// Creates a match, and does not wait long for any one host.
    pub fn create_at_several(&self, key: &str, request: &CreateMatch) -> Result<Created, ApiError> {
        let (key, request) = (key.to_owned(), request.clone());
        self.hedged(CREATE_HEDGES, move |host| {
            let answer = host.json(Method::POST, "/v1/matches", |it| {
                it.header("Idempotency-Key", &key).json(&request)
            });
            // The next key is best sent to this host, which knows by now that the cell is down.
            if answer.as_ref().is_err_and(ApiError::needs_a_dead_cell) {
                let Host { avoid_until_ns, failed_at_ns, .. } = &host.hosts[host.among.start];
                [avoid_until_ns, failed_at_ns].iter().for_each(|it| it.store(0, Ordering::Relaxed));
            }
            answer
        })
    }

    pub fn create_from(&self, label: &str, replay: Vec<u8>) -> Result<Created, ApiError> {
        let path = format!("/v1/matches/from-replay?cell={}", self.cell()?);
        self.json(Method::POST, &path, |it| {
            it.header("Idempotency-Key", label).timeout(TRANSFER_TIMEOUT).body(replay)
        })
    }

    /// Returns the matches of this cell whose labels contain `text`. The text is put into the URL
    /// without escaping.
    pub fn search(&self, text: &str) -> Result<Vec<MatchStatus>, ApiError> {
        let text = text.to_owned();
        self.hedged(1, move |host| {
            let path = format!("/v1/matches?cell={}&search={text}", host.cell()?);
            Ok(host.get::<MatchPage>(&path)?.matches)
        })
    }

    pub fn inspect(&self, id: MatchId) -> Result<MatchStatus, ApiError> {
        self.get(&format!("/v1/matches/{id}"))
    }

    pub fn passes(&self, id: MatchId, request: &PassRequest) -> Result<Vec<Pass>, ApiError> {
        let (path, request) = (format!("/v1/matches/{id}/passes"), request.clone());
        self.hedged(1, move |host| {
            Ok(host.json::<Passes>(Method::POST, &path, |it| it.json(&request))?.passes)
        })
    }

    pub fn end(&self, id: MatchId) -> Result<MatchStatus, ApiError> {
        self.json(Method::POST, &format!("/v1/matches/{id}/end"), |it| it)
    }

    pub fn suspend(&self, id: MatchId) -> Result<MatchStatus, ApiError> {
        self.json(Method::POST, &format!("/v1/matches/{id}/suspend"), |it| {
            it.timeout(TRANSFER_TIMEOUT)
        })
    }

    pub fn fork(&self, id: MatchId, key: &str) -> Result<Created, ApiError> {
        self.json(Method::POST, &format!("/v1/matches/{id}/fork"), |it| {
            it.header("Idempotency-Key", key).timeout(TRANSFER_TIMEOUT)
        })
    }

    /// Forks a match for nobody in particular, as one that was sealed can be.
    pub fn fork_unnamed(&self, id: MatchId, key: &str) -> Result<Created, ApiError> {
        self.json(Method::POST, &format!("/v1/matches/{id}/fork"), |it| {
            let body = serde_json::json!({ "players": [] });
            it.header("Idempotency-Key", key).timeout(TRANSFER_TIMEOUT).json(&body)
        })
    }

    pub fn replay(&self, id: MatchId) -> Result<Vec<u8>, ApiError> {
        self.call(Method::GET, &format!("/v1/matches/{id}/replay"), |it| {
            it.timeout(TRANSFER_TIMEOUT)
        })
    }

    /// Returns the page of this cell's results feed that follows `cursor`.
    pub fn feed(&self, cursor: &str) -> Result<FeedPage, ApiError> {
        let path = format!("/v1/feed?cell={}", self.cell()?);
        self.json(Method::GET, &path, |it| it.query(&[("cursor", cursor)]))
    }

    pub fn cluster(&self) -> Result<Cluster, ApiError> {
        self.get("/v1/cluster")
    }

    pub fn init(&self) -> Result<Cluster, ApiError> {
        self.json(Method::POST, "/v1/cluster/init", |it| it)
    }

    pub fn node(&self) -> Result<NodeStatus, ApiError> {
        self.get("/v1/node")
    }

    pub fn ready(&self) -> Result<(), ApiError> {
        self.call(Method::GET, "/readyz", |it| it).map(drop)
    }

    pub fn metrics(&self) -> Result<String, ApiError> {
        Ok(String::from_utf8_lossy(&self.call(Method::GET, "/metrics", |it| it)?).into())
    }

    fn cell(&self) -> Result<CellId, ApiError> {
        let known = &self.hosts[self.among.start].cell;
        match known.get() {
            Some(cell) => Ok(*cell),
            None => self.node().map(|node| *known.get_or_init(|| node.info.cell)),
        }
    }

    /// Makes `call` at one host, and at up to `hedges` more while all are slow. The first success wins.
    /// The slow call is left to run, because cancelling it would cost a busy host a new handshake.
    fn hedged<T: Send + 'static>(
        &self,
        hedges: usize,
        call: impl Fn(&Api) -> Result<T, ApiError> + Clone + Send + 'static,
    ) -> Result<T, ApiError> {
        let (answer, answers) = mpsc::channel();
        let ask = |host: usize| {
            let (api, call, answer) = (self.only(host), call.clone(), answer.clone());
            std::thread::spawn(move || drop(answer.send(call(&api))));
        };
        let mut asked = vec![self.choose(clock::now())];
        ask(asked[0]);
        for _ in 0..hedges {
            match answers.recv_timeout(HEDGE_AFTER) {
                Ok(outcome) => return outcome,
                Err(_) => asked.iter().for_each(|&host| self.hosts[host].avoid()),
            }
            let next = self.choose(clock::now());
            if !asked.contains(&next) {
                asked.push(next);
                ask(next);
            }
        }
        drop(answer);
        match answers.recv().expect("a panic has been reported already") {
            Err(error) if !error.needs_a_dead_cell() => answers.recv().unwrap_or(Err(error)),
            outcome => outcome,
        }
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, ApiError> {
        self.json(Method::GET, path, |it| it)
    }

    fn json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        fill: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<T, ApiError> {
        Ok(serde_json::from_slice(&self.call(method, path, fill)?)?)
    }

    fn call(
        &self,
        method: Method,
        path: &str,
        fill: impl FnOnce(RequestBuilder) -> RequestBuilder,
    ) -> Result<Vec<u8>, ApiError> {
        let host = &self.hosts[self.choose(clock::now())];
        let request = self.http.request(method, format!("{}{path}", host.url));
        let answer = fill(request.bearer_auth(&self.key).timeout(CALL_TIMEOUT)).send();
        let answer = answer.and_then(|answer| Ok((answer.status(), answer.bytes()?)));
        let is_answered = answer.as_ref().is_ok_and(|(status, _)| !status.is_server_error());
        let failed_at_ns = if is_answered { 0 } else { clock::now().as_nanos() };
        host.failed_at_ns.store(failed_at_ns, Ordering::Relaxed);
        if !is_answered {
            host.avoid();
        }
        match answer? {
            (status, body) if status.is_success() => Ok(body.into()),
            (status, body) => Err(ApiError::Refused(status, String::from_utf8_lossy(&body).into())),
        }
    }

    /// Returns the index of the first host that is not being avoided and has not failed or, if there
    /// is none, of the one that did so longest ago.
    fn choose(&self, now: Time) -> usize {
        let in_order = self.among.clone().cycle().skip(self.first).take(self.among.len());
        let rank = |&host: &usize| {
            let Host { avoid_until_ns, failed_at_ns, .. } = &self.hosts[host];
            let free_at = avoid_until_ns.load(Ordering::Relaxed).max(now.as_nanos());
            (free_at, failed_at_ns.load(Ordering::Relaxed))
        };
        in_order.min_by_key(rank).expect("`among` is never empty")
    }
}

/// Repeats `attempt` until it succeeds, fails in a way that a retry cannot mend, or `timeout` has
/// passed.
pub fn retry_for<T>(
    timeout: Duration,
    mut attempt: impl FnMut() -> Result<T, ApiError>,
) -> Result<T, ApiError> {
    let deadline = clock::now() + timeout;
    loop {
        match attempt() {
            Err(error) if !error.is_final() && clock::now() < deadline => {
                std::thread::sleep(Duration::from_millis(100));
            }
            outcome => return outcome,
        }
    }
}

#[test]
fn a_living_host_is_found_however_long_the_dead_ones_take_to_fail() {
    let keys_dir = tempfile::tempdir().unwrap();
    let keys = ironfield_server_net::Keys::generate(keys_dir.path(), &[]).unwrap();
    let trust_pem = std::fs::read_to_string(keys_dir.path().join("trust.pem")).unwrap();
    // Nothing listens at this port, so every call fails.
    let urls = vec!["https://127.0.0.1:1".to_owned(); 3];
    let api = Api::new(&Access { urls, key: keys.api_key(), trust_pem }).unwrap();
    for next in [1, 2, 0] {
        assert!(api.only((next + 2) % 3).ready().is_err());
        assert_eq!(api.choose(clock::now() + TRANSFER_TIMEOUT), next);
    }
}
