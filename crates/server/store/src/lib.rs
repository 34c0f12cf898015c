//! `ironfield store`: an S3 server that keeps its objects in one directory.
//!
//! It answers the calls that hosts make, so a cluster with no cloud account uses the same code as one with a
//! bucket. It has one copy of each object.

#![forbid(unsafe_code)]

mod calls;
mod directory;
mod uploads;

pub use directory::Directory;

use hyper_util::rt::{TokioIo, TokioTimer};
use ironfield_server_net::Keys;
use ironfield_server_net::keys::StoreKey;
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{S3Result, s3_error};
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection is closed after this long without a request. Hosts close theirs after 90 s.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

const ACCEPT_RETRY_AFTER: Duration = Duration::from_millis(100);

/// Who may use the store, and how they reach it.
#[derive(Clone)]
pub struct Access {
    /// The cluster's keys, which give the store its certificate and the hosts their access key.
    pub keys: Keys,
    /// A further access key, for a client that cannot read the keys folder.
    pub extra_key: Option<StoreKey>,
    pub tls: bool,
}

#[async_trait::async_trait]
impl S3Auth for Access {
    async fn get_secret_key(&self, id: &str) -> S3Result<SecretKey> {
        let mut accepted = self.keys.store_keys().into_iter().chain(self.extra_key.clone());
        let key = accepted.find(|key| key.id == id).map(|key| key.secret.into());
        key.ok_or_else(|| s3_error!(InvalidAccessKeyId, "the store does not have this access key"))
    }
}

/// Serves the directory until the future is dropped.
pub async fn serve(directory: Directory, listener: TcpListener, access: Access) {
    let mut config = S3Config::default();
    if access.tls {
        // A request's date limits how long an eavesdropper can repeat it. TLS prevents that, so a wrong
        // clock need not lock a host out.
        config.presigned_url_max_skew_time_secs = u32::MAX;
    }
    let mut service = S3ServiceBuilder::new(calls::Calls::new(directory));
    service.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    service.set_auth(access.clone());
    let service = service.build();
    loop {
        match listener.accept().await {
            Ok((socket, _)) => drop(tokio::spawn(accept(socket, service.clone(), access.clone()))),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY_AFTER).await;
            }
        }
    }
}

async fn accept(socket: TcpStream, service: S3Service, access: Access) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    if !access.tls {
        return answer(socket, service).await;
    }
    let acceptor = TlsAcceptor::from(Arc::new(access.keys.api_tls(socket.local_addr()?.ip())));
    answer(tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??, service).await
}

async fn answer(
    stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
    service: S3Service,
) -> std::io::Result<()> {
    let mut http = hyper::server::conn::http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
    http.serve_connection(TokioIo::new(stream), service).await.map_err(std::io::Error::other)
}
