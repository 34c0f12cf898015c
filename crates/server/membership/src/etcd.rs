//! The few calls that we make to etcd, through its JSON gateway.
//!
//! The gRPC client would put `protoc` on every build machine for the sake of these few lines.

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use serde::Deserialize;
use serde_json::{Value, json};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::Instant;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// A watch that hangs looks like one with nothing to say. So after about this much silence, etcd is
/// asked apart whether anything has been written.
const WATCH_CHECK_EVERY: Duration = Duration::from_secs(20);

/// No question shows a deleted key, or an etcd that has been restored and has overtaken the watch. So a
/// watch is also made afresh after this much silence, though etcd reports progress every ten minutes.
const WATCH_TIMEOUT: Duration = Duration::from_secs(25 * 60);

/// The longest answer, or line of a watch. Our values are under a kilobyte each.
const LINE_BYTES_MAX: usize = 16 << 20;

/// A client of one etcd cluster, which moves to the next endpoint after a failure.
#[derive(Clone)]
pub struct Etcd {
    http: reqwest::Client,
    endpoints: Vec<String>,
    current: Arc<AtomicUsize>,
}

/// The latest write to one key.
pub(crate) struct Change {
    /// The key without the prefix that was asked for.
    pub name: String,
    /// This is `None` if the key was deleted.
    pub value: Option<Vec<u8>>,
    pub revision: u64,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct ResponseBody {
    header: ResponseHeader,
    kvs: Vec<Pair>,
    events: Vec<Event>,
    canceled: bool,
    succeeded: bool,
}

#[derive(Default, Deserialize)]
struct ResponseHeader {
    /// The gateway writes 64-bit numbers as strings.
    revision: String,
}

#[derive(Deserialize)]
struct Event {
    kv: Pair,
}

#[derive(Deserialize)]
struct Pair {
    key: String,
    /// The gateway leaves out an empty value.
    #[serde(default)]
    value: String,
    /// It is left out for a key that was deleted.
    version: Option<String>,
    mod_revision: String,
}

impl Pair {
    fn into_change(self, prefix: &str) -> Result<Change> {
        let key = String::from_utf8_lossy(&BASE64.decode(self.key)?).into_owned();
        let name = key.strip_prefix(prefix).context("etcd sent a key that was not asked for")?;
        let value = self.version.map(|_| BASE64.decode(self.value)).transpose()?;
        Ok(Change { name: name.into(), value, revision: self.mod_revision.parse()? })
    }
}

impl Etcd {
    /// `endpoints` are the base URLs of the members of one etcd cluster; there must be one or more.
    pub fn new(http: reqwest::Client, endpoints: Vec<String>) -> Etcd {
        assert!(!endpoints.is_empty());
        Etcd { http, endpoints, current: Arc::new(AtomicUsize::new(fastrand::usize(..1024))) }
    }

    pub(crate) fn try_next_endpoint(&self) {
        self.current.fetch_add(1, Ordering::Relaxed);
    }

    async fn post(&self, path: &str, body: Value) -> Result<reqwest::Response> {
        let base = &self.endpoints[self.current.load(Ordering::Relaxed) % self.endpoints.len()];
        let request = self.http.post(format!("{}/v3/{path}", base.trim_end_matches('/')));
        // Without this a member that is cut off from its leader keeps a watch open and says
        // nothing.
        let request = request.header("grpc-metadata-hasleader", "true").json(&body);
        Ok(tokio::time::timeout(REQUEST_TIMEOUT, request.send()).await??.error_for_status()?)
    }

    pub(crate) async fn put(&self, key: &str, value: &[u8]) -> Result<()> {
        let body = json!({ "key": BASE64.encode(key), "value": BASE64.encode(value) });
        self.post("kv/put", body).await.map(drop)
    }

    pub(crate) async fn delete(&self, key: &str) -> Result<()> {
        self.post("kv/deleterange", json!({ "key": BASE64.encode(key) })).await.map(drop)
    }

    async fn call(&self, path: &str, body: Value) -> Result<ResponseBody> {
        let (mut response, mut json) = (self.post(path, body).await?, Vec::new());
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        while let Some(chunk) = tokio::time::timeout_at(deadline, response.chunk()).await?? {
            json.extend_from_slice(&chunk);
            ensure!(json.len() < LINE_BYTES_MAX, "etcd sent an endless answer");
        }
        Ok(serde_json::from_slice(&json)?)
    }

    /// Writes `value` if the key was last written at `revision`, which is 0 if there is no such key.
    /// Returns the change if it did.
    pub(crate) async fn compare_and_put(
        &self,
        prefix: &str,
        name: &str,
        revision: u64,
        value: Vec<u8>,
    ) -> Result<Option<Change>> {
        let key = BASE64.encode(format!("{prefix}{name}"));
        let compare = json!({ "key": key, "target": "MOD", "mod_revision": revision.to_string() });
        let put = json!({ "request_put": { "key": key, "value": BASE64.encode(&value) } });
        let body = self.call("kv/txn", json!({ "compare": [compare], "success": [put] })).await?;
        let revision = body.header.revision.parse()?;
        Ok(body.succeeded.then(|| Change { name: name.into(), value: Some(value), revision }))
    }

    pub(crate) async fn get_all(&self, prefix: &str) -> Result<Vec<Change>> {
        let body = self.call("kv/range", range_of(prefix));
        body.await?.kvs.into_iter().map(|pair| pair.into_change(prefix)).collect()
    }

    /// Returns everything under `prefix`, and a watch that starts at the next revision.
    pub(crate) async fn watch(&self, prefix: &str) -> Result<(Vec<Change>, Watch)> {
        let mut range = range_of(prefix);
        let body = self.call("kv/range", range.clone()).await?;
        let revision: u64 = body.header.revision.parse()?;
        range["start_revision"] = revision.saturating_add(1).into();
        range["progress_notify"] = true.into();
        let response = self.post("watch", json!({ "create_request": range })).await?;
        let present = body.kvs.into_iter().map(|pair| pair.into_change(prefix));
        let watch = Watch {
            etcd: self.clone(),
            response,
            prefix: prefix.into(),
            unread: Vec::new(),
            revision,
            heard_at: Instant::now(),
            check_at: next_check(),
            is_behind: false,
        };
        Ok((present.collect::<Result<_>>()?, watch))
    }
}

/// `prefix` ends with `/`, and `0` is the character after it.
fn range_of(prefix: &str) -> Value {
    let end = format!("{}0", prefix.trim_end_matches('/'));
    json!({ "key": BASE64.encode(prefix), "range_end": BASE64.encode(end) })
}

pub(crate) struct Watch {
    etcd: Etcd,
    response: reqwest::Response,
    prefix: String,
    unread: Vec<u8>,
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
        #[derive(Deserialize)]
        struct Line {
            result: ResponseBody,
        }
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                let line: Vec<u8> = self.unread.drain(..=end).collect();
                let Line { result } = serde_json::from_slice(&line).context("the watch failed")?;
                ensure!(!result.canceled, "etcd cancelled the watch");
                let changes = result.events.into_iter().map(|e| e.kv.into_change(&self.prefix));
                let changes = changes.collect::<Result<Vec<_>>>()?;
                self.revision = changes.iter().map(|it| it.revision).fold(self.revision, u64::max);
                (self.heard_at, self.check_at, self.is_behind) =
                    (Instant::now(), next_check(), false);
                return Ok(changes);
            }
            ensure!(self.unread.len() < LINE_BYTES_MAX, "etcd sent an endless line");
            match tokio::time::timeout_at(self.check_at, self.response.chunk()).await {
                Ok(chunk) => self.unread.extend(chunk?.context("etcd closed the watch")?),
                Err(_) => self.check().await?,
            }
        }
    }

    /// Asks for any key that is newer than the watch. If there is one, the watch has a moment more.
    async fn check(&mut self) -> Result<()> {
        let is_dead = self.is_behind || self.heard_at.elapsed() > WATCH_TIMEOUT;
        ensure!(!is_dead, "the watch has stopped reporting changes");
        let mut range = range_of(&self.prefix);
        range["min_mod_revision"] = self.revision.saturating_add(1).into();
        range["keys_only"] = true.into();
        let body = self.etcd.call("kv/range", range).await?;
        ensure!(body.header.revision.parse::<u64>()? >= self.revision, "etcd has lost data");
        self.is_behind = !body.kvs.is_empty();
        self.check_at =
            if self.is_behind { Instant::now() + REQUEST_TIMEOUT } else { next_check() };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};

    /// An etcd whose watches hang, and in which a key has been written at revision 2.
    fn etcd_with_hung_watches() -> Etcd {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let endpoint = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            let mut held = Vec::new();
            for mut socket in listener.incoming().flatten() {
                let (mut request, mut bytes) = (String::new(), [0; 1024]);
                while !request.ends_with('}') {
                    let len = socket.read(&mut bytes).unwrap();
                    request += &String::from_utf8_lossy(&bytes[..len]);
                }
                let is_check = request.contains(r#""min_mod_revision":2"#);
                let kvs =
                    if is_check { json!([{ "key": "", "mod_revision": "2" }]) } else { json!([]) };
                write!(socket, "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n").unwrap();
                match request.contains("/v3/watch") {
                    true => held.push(socket),
                    false => {
                        write!(socket, "{}", json!({ "header": { "revision": "1" }, "kvs": kvs }))
                            .unwrap()
                    }
                }
            }
        });
        // See `ironfield_transport_tls` for why it is ring.
        #[allow(deprecated)]
        let _already_installed = rustls::crypto::ring::default_provider().install_default();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        Etcd::new(http.build().unwrap(), vec![endpoint])
    }

    #[tokio::test]
    async fn a_watch_that_misses_a_change_fails() {
        let (_, mut watch) = etcd_with_hung_watches().watch("/cells/").await.unwrap();
        watch.check_at = Instant::now();
        let next = tokio::time::timeout(4 * REQUEST_TIMEOUT, watch.next()).await;
        assert!(next.unwrap().is_err_and(|error| error.to_string().contains("stopped reporting")));
    }

    #[tokio::test]
    async fn a_watch_that_is_ahead_of_etcd_fails() {
        let (_, mut watch) = etcd_with_hung_watches().watch("/cells/").await.unwrap();
        (watch.revision, watch.check_at) = (7, Instant::now());
        let next = tokio::time::timeout(2 * REQUEST_TIMEOUT, watch.next()).await;
        assert!(next.unwrap().is_err_and(|error| error.to_string().contains("lost data")));
    }
}
