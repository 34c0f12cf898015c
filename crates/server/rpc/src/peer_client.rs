//! The HTTP/2 connections to other nodes.

use crate::resolver::Resolver;
use crate::surroundings::Network;
use axum::http::Request;
use futures_util::future::BoxFuture;
use ironfield_protocol::Identity;
use ironfield_server_archive::on_runtime;
use ironfield_server_net::Keys;
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use tokio::runtime::Handle;

/// A node offers this ALPN protocol beside `h2`. It is never chosen.
pub const NODE_PROTOCOL: &[u8] = b"ironfield-node";

/// A connection with a call outstanding is pinged after this much silence.
const PING_AFTER: Duration = Duration::from_millis(400);
/// A peer that does not answer a ping in this time is taken for dead.
const PING_TIMEOUT: Duration = Duration::from_millis(1100);

/// This is longer than the interval between gossip messages, so only connections to other cells
/// expire.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);

/// Where a call goes, and who must be there.
#[derive(Clone, Debug)]
pub struct Target {
    /// The base URL of an API.
    pub url: String,
    pub meant: Identity,
    /// How many other hosts have just failed to answer the same call. The time allowed for
    /// connecting grows with it.
    pub unanswered: u32,
}

impl Target {
    pub fn new(url: String, meant: Identity) -> Target {
        Target { url, meant, unanswered: 0 }
    }

    /// One host that does not answer has probably died, and is passed over as soon as if it had
    /// missed a ping. If the next is silent too, the network is more likely to be slow with first
    /// packets. So the time doubles, twice, and the three attempts fit in `FAILOVER_TIMEOUT`.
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
pub struct PeerClient {
    keys: Keys,
    /// The runtime that owns the connections.
    runtime: Handle,
    pools: Mutex<BTreeMap<Duration, (u64, reqwest::Client)>>,
    resolver: Resolver,
}

impl PeerClient {
    /// Call it on the API's main runtime.
    pub fn new(keys: Keys) -> PeerClient {
        PeerClient {
            keys,
            runtime: Handle::current(),
            pools: Mutex::default(),
            resolver: Resolver::default(),
        }
    }

    fn get(&self, connect_timeout: Duration) -> reqwest::Result<reqwest::Client> {
        let keys = &self.keys;
        let (mut made, version) = (self.pools.lock().unwrap(), keys.version());
        if let Some((_, client)) =
            made.get(&connect_timeout).filter(|(made_for, _)| *made_for == version)
        {
            return Ok(client.clone());
        }
        let client = keys
            .http_client(&[b"h2", NODE_PROTOCOL])
            .dns_resolver(self.resolver.clone())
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

impl Network for PeerClient {
    fn send(
        &self,
        request: Request<reqwest::Body>,
        connect_timeout: Duration,
        timeout: Duration,
    ) -> BoxFuture<'_, anyhow::Result<reqwest::Response>> {
        Box::pin(async move {
            let (client, mut request) =
                (self.get(connect_timeout)?, reqwest::Request::try_from(request)?);
            *request.timeout_mut() = Some(timeout);
            Ok(on_runtime(&self.runtime, || client.execute(request)).await?)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Instant;

    #[tokio::test]
    async fn each_call_gets_its_own_time_to_connect() {
        let dir = tempfile::tempdir().unwrap();
        let pools = PeerClient::new(Keys::generate(dir.path(), &[]).unwrap());
        let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("https://{}", silent.local_addr().unwrap());
        for allowed in [50, 1500].map(Duration::from_millis) {
            let (client, began) = (pools.get(allowed).unwrap(), Instant::now());
            assert!(client.get(&url).send().await.unwrap_err().is_timeout());
            assert!(began.elapsed() >= allowed);
        }
    }
}
