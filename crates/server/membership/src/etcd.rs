//! The few calls that we make to etcd.
//!
//! They use gRPC, since etcd's JSON gateway may be off, and cannot tell a user by its certificate. The usual
//! client would put `protoc` on every build machine.

mod grpc;
mod messages;

use anyhow::{Context, Result, ensure};
use grpc::{Refused, Replies};
use messages::*;
use prost::Message;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::{Instant, timeout, timeout_at};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// By default etcd takes this many operations in a transaction and those that it is nested in, together.
const OPERATIONS_MAX: usize = 128;
const BRANCHES_MAX: usize = OPERATIONS_MAX / 2 - 1;
/// The most writes that [`Etcd::compare_and_put`] takes.
pub(crate) const WRITES_MAX: usize = BRANCHES_MAX * BRANCHES_MAX;

/// A watch that hangs looks like one with nothing to say. So after about this much silence, etcd is
/// asked apart whether anything has been written.
const WATCH_CHECK_EVERY: Duration = Duration::from_secs(20);

/// No question shows a deleted key, or an etcd that has been restored and has overtaken the watch. So a
/// watch is also made afresh after this much silence, though etcd reports progress every ten minutes.
const WATCH_TIMEOUT: Duration = Duration::from_secs(25 * 60);

/// A client of one etcd cluster, which moves to the next endpoint after a failure.
#[derive(Clone)]
pub struct Etcd {
    http: reqwest::Client,
    endpoints: Vec<String>,
    current: Arc<AtomicUsize>,
    credentials: Option<Credentials>,
    token: Arc<Mutex<Option<String>>>,
}

/// The latest write to one key.
pub(crate) struct Change {
    /// The key without the prefix that was asked for.
    pub name: String,
    /// This is `None` if the key was deleted.
    pub value: Option<Vec<u8>>,
    pub revision: u64,
}

fn changes(pairs: impl IntoIterator<Item = Pair>, prefix: &str) -> Result<Vec<Change>> {
    let change = |Pair { key, mod_revision, version, value }| {
        let key = String::from_utf8_lossy(&key);
        let name = key.strip_prefix(prefix).context("etcd sent a key that was not asked for")?;
        Ok(Change {
            name: name.into(),
            value: (version > 0).then_some(value),
            revision: mod_revision,
        })
    };
    pairs.into_iter().map(change).collect()
}

impl Etcd {
    /// `http` must speak HTTP/2. `endpoints` are the base URLs of the members of one etcd cluster; there must
    /// be one or more. `login` is a user's name and password.
    pub fn new(
        http: reqwest::Client,
        endpoints: Vec<String>,
        login: Option<(String, String)>,
    ) -> Etcd {
        assert!(!endpoints.is_empty());
        let current = Arc::new(AtomicUsize::new(fastrand::usize(..1024)));
        let credentials = login.map(|(name, password)| Credentials { name, password });
        Etcd { http, endpoints, current, credentials, token: Arc::default() }
    }

    pub(crate) fn try_next_endpoint(&self) {
        self.current.fetch_add(1, Ordering::Relaxed);
    }

    /// Makes one call, and returns its first reply and the rest.
    async fn attempt<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
        token: Option<String>,
    ) -> Result<(T, Replies)> {
        let base = &self.endpoints[self.current.load(Ordering::Relaxed) % self.endpoints.len()];
        let to = self.http.post(format!("{}/etcdserverpb.{method}", base.trim_end_matches('/')));
        // Without this a member that is cut off from its leader keeps a watch open and says nothing.
        let to =
            token.into_iter().fold(to.header("hasleader", "true"), |to, it| to.header("token", it));
        let call = async {
            let mut replies = grpc::call(to, request).await?;
            Ok((replies.next().await?, replies))
        };
        timeout(REQUEST_TIMEOUT, call).await.with_context(|| format!("{base} does not answer"))?
    }

    /// The same, but it logs in if etcd refuses. A token expires, and dies with the member that issued it.
    async fn open<T: Message + Default>(
        &self,
        method: &str,
        request: &impl Message,
    ) -> Result<(T, Replies)> {
        let token = crate::lock(&self.token).clone();
        let refusal = match self.attempt(method, request, token).await {
            Err(error) => {
                // A restored etcd does not refuse a token from its future, but waits to get there.
                *crate::lock(&self.token) = None;
                error.downcast::<Refused>()?
            }
            answer => return answer,
        };
        let Some(credentials) = &self.credentials else {
            ensure!(
                !refusal.0.contains("user name is empty"),
                "etcd wants a login: set `etcd_user` and IRONFIELD_ETCD_PASSWORD, or `etcd_identity`"
            );
            return Err(refusal.into());
        };
        let login = self.attempt("Auth/Authenticate", credentials, None).await;
        let (Authenticated { token }, _) = login
            .with_context(|| format!("cannot log in as {} (after: {refusal})", credentials.name))?;
        *crate::lock(&self.token) = Some(token.clone());
        self.attempt(method, request, Some(token)).await
    }

    async fn call<T: Message + Default>(&self, method: &str, request: &impl Message) -> Result<T> {
        Ok(self.open(method, request).await?.0)
    }

    pub(crate) async fn put(&self, key: &str, value: &[u8]) -> Result<()> {
        let put = Put { key: key.into(), value: value.into() };
        self.call("KV/Put", &put).await.with_context(|| format!("cannot write {key}"))
    }

    pub(crate) async fn delete(&self, key: &str) -> Result<()> {
        self.call("KV/DeleteRange", &Range { key: key.into(), ..Range::default() }).await
    }

    /// Writes all the values if each key was last written at its revision, which is 0 if there is no such key.
    /// Returns whether it did. Of more than etcd takes in one list, only the first is such a condition, and any
    /// other whose key has been written since is left out.
    pub(crate) async fn compare_and_put(&self, writes: Vec<Write>) -> Result<bool> {
        let Transacted { succeeded, .. } = self.call("KV/Txn", &transaction(&writes)).await?;
        Ok(succeeded)
    }

    async fn read(&self, range: &Range) -> Result<Found> {
        self.call("KV/Range", range).await.with_context(|| format!("cannot read {}", range.key))
    }

    pub(crate) async fn get_all(&self, prefix: &str) -> Result<Vec<Change>> {
        changes(self.read(&range_of(prefix)).await?.kvs, prefix)
    }

    /// Returns everything under `prefix`, and a watch that starts at the next revision.
    pub(crate) async fn watch(&self, prefix: &str) -> Result<(Vec<Change>, Watch)> {
        let range = range_of(prefix);
        let Found { header: Header { revision }, kvs } = self.read(&range).await?;
        let (Range { key, range_end, .. }, start_revision) = (range, revision.saturating_add(1));
        let create = CreateWatch { key, range_end, start_revision, progress_notify: true };
        let (created, replies) = self.open("Watch/Watch", &WatchRequest { create }).await?;
        let mut watch = Watch {
            etcd: self.clone(),
            replies,
            prefix: prefix.into(),
            revision,
            heard_at: Instant::now(),
            check_at: next_check(),
            is_behind: false,
        };
        let mut present = changes(kvs, prefix)?;
        present.extend(watch.take(created)?);
        Ok((present, watch))
    }
}

/// A key, the revision at which it was last written, and its new value.
pub(crate) type Write = (String, u64, Vec<u8>);

fn transaction(writes: &[Write]) -> Txn {
    if writes.len() <= OPERATIONS_MAX {
        let step = |(key, mod_revision, value): Write| {
            let compare = Compare { target: MOD_REVISION, key: key.clone(), mod_revision };
            (compare, Operation { put: Some(Put { key, value }), nested: None })
        };
        let (compare, success) = writes.iter().cloned().map(step).unzip();
        return Txn { compare, success };
    }
    let nest = |txn| Operation { put: None, nested: Some(txn) };
    let branch = |some: &[Write]| {
        nest(Txn {
            compare: Vec::new(),
            success: some.chunks(1).map(transaction).map(nest).collect(),
        })
    };
    let mut root = transaction(&writes[..1]);
    root.success.extend(writes[1..].chunks(BRANCHES_MAX).map(branch));
    root
}

/// `prefix` ends with `/`, and `0` is the character after it.
fn range_of(prefix: &str) -> Range {
    let range_end = format!("{}0", prefix.trim_end_matches('/'));
    Range { key: prefix.into(), range_end, ..Range::default() }
}

pub(crate) struct Watch {
    etcd: Etcd,
    replies: Replies,
    prefix: String,
    /// Every change up to this revision has been returned.
    revision: u64,
    heard_at: Instant,
    check_at: Instant,
    /// Whether the last check found a change that has not come yet.
    is_behind: bool,
}

fn next_check() -> Instant {
    Instant::now() + WATCH_CHECK_EVERY.mul_f64(0.75 + fastrand::f64() / 2.0)
}

impl Watch {
    /// Waits for the next changes. Nothing is lost if the future is dropped.
    pub(crate) async fn next(&mut self) -> Result<Vec<Change>> {
        loop {
            match timeout_at(self.check_at, self.replies.next()).await {
                Ok(reply) => return self.take(reply.context("the watch failed")?),
                Err(_) => self.check().await?,
            }
        }
    }

    fn take(&mut self, reply: Watched) -> Result<Vec<Change>> {
        ensure!(!reply.canceled, "etcd cancelled the watch: {}", reply.cancel_reason);
        let changes = changes(reply.events.into_iter().map(|event| event.kv), &self.prefix)?;
        self.revision = changes.iter().map(|it| it.revision).fold(self.revision, u64::max);
        (self.heard_at, self.check_at, self.is_behind) = (Instant::now(), next_check(), false);
        Ok(changes)
    }

    /// Asks for any key that is newer than the watch. If there is one, the watch has a moment more.
    async fn check(&mut self) -> Result<()> {
        let is_dead = self.is_behind || self.heard_at.elapsed() > WATCH_TIMEOUT;
        ensure!(!is_dead, "the watch has stopped reporting changes");
        let min_mod_revision = self.revision.saturating_add(1);
        let range = Range { min_mod_revision, keys_only: true, ..range_of(&self.prefix) };
        let found = self.etcd.read(&range).await?;
        ensure!(found.header.revision >= self.revision, "etcd has lost data");
        self.is_behind = !found.kvs.is_empty();
        self.check_at =
            if self.is_behind { Instant::now() + REQUEST_TIMEOUT } else { next_check() };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Answers as an etcd whose watches hang, and in which a key has been written at revision 2.
    async fn answer(
        request: http::Request<h2::RecvStream>,
        mut respond: h2::server::SendResponse<prost::bytes::Bytes>,
    ) {
        // A restored etcd waits until it has caught up with a token.
        if request.headers().contains_key("token") {
            return std::future::pending().await;
        }
        let is_watch = request.uri().path().ends_with("Watch");
        let question = request.into_body().data().await.unwrap().unwrap();
        let mut body = respond.send_response(http::Response::new(()), false).unwrap();
        if is_watch {
            body.send_data(grpc::frame(&Watched::default()).into(), false).unwrap();
            return std::future::pending().await;
        }
        let is_check = Range::decode(&question[5..]).unwrap().min_mod_revision == 2;
        let found = Found {
            header: Header { revision: 1 },
            kvs: Vec::from_iter(is_check.then(Pair::default)),
        };
        body.send_data(grpc::frame(&found).into(), true).unwrap();
    }

    async fn etcd_with_hung_watches() -> Etcd {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(async move {
                    let mut connection = h2::server::handshake(socket).await.unwrap();
                    while let Some(Ok((request, respond))) = connection.accept().await {
                        tokio::spawn(answer(request, respond));
                    }
                });
            }
        });
        // See `ironfield_transport_tls` for why it is ring.
        #[allow(deprecated)]
        let _already_installed = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
        Etcd::new(http.build().unwrap(), vec![endpoint], None)
    }

    #[tokio::test]
    async fn a_token_that_got_no_answer_is_not_sent_again() {
        let etcd = etcd_with_hung_watches().await;
        *crate::lock(&etcd.token) = Some("from before the restore".into());
        assert!(etcd.get_all("/cells/").await.is_err());
        assert!(etcd.get_all("/cells/").await.is_ok());
    }

    #[tokio::test]
    async fn a_watch_that_misses_a_change_fails() {
        let (_, mut watch) = etcd_with_hung_watches().await.watch("/cells/").await.unwrap();
        watch.check_at = Instant::now();
        let next = tokio::time::timeout(4 * REQUEST_TIMEOUT, watch.next()).await;
        assert!(next.unwrap().is_err_and(|error| error.to_string().contains("stopped reporting")));
    }

    #[tokio::test]
    async fn a_watch_that_is_ahead_of_etcd_fails() {
        let (_, mut watch) = etcd_with_hung_watches().await.watch("/cells/").await.unwrap();
        (watch.revision, watch.check_at) = (7, Instant::now());
        let next = tokio::time::timeout(2 * REQUEST_TIMEOUT, watch.next()).await;
        assert!(next.unwrap().is_err_and(|error| error.to_string().contains("lost data")));
    }
}
