//! The connections of a server that keeps every caller who has a key. The API also gives each key a share of them.

use crate::standing::{AUTHENTICATION_TIMEOUT, HEAD_BYTES_MAX, IDLE_TIMEOUT, Standing};
use hyper::body::{Body, Incoming};
use hyper::service::Service;
use hyper::{Request, Response};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use std::error::Error;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

/// The requests that an HTTP/2 connection may have in progress. Its client holds further ones back.
const STREAMS_MAX: u32 = 64;

type AnyError = Box<dyn Error + Send + Sync>;
type KeyCheck = Box<dyn Fn() -> bool + Send>;

/// The other end of one connection.
pub struct Visitor {
    ip: IpAddr,
    /// Says whether the last key that it showed is still accepted.
    key: Mutex<Option<KeyCheck>>,
}

impl Standing for Visitor {
    fn unknown(ip: IpAddr) -> Visitor {
        Visitor { ip, key: Mutex::default() }
    }

    fn ip(&self) -> IpAddr {
        self.ip
    }

    fn is_kept(&self) -> bool {
        self.key.lock().unwrap().as_ref().is_some_and(|is_accepted| is_accepted())
    }

    fn is_being_served(&self) -> bool {
        self.is_kept()
    }
}

impl Visitor {
    /// Keeps the connection, which has just shown a key, for as long as that key `is_accepted`.
    pub fn keep_while(&self, is_accepted: impl Fn() -> bool + Send + 'static) {
        *self.key.lock().unwrap() = Some(Box::new(is_accepted));
    }

    /// Answers requests until the caller hangs up, or has gone too long without an accepted key.
    pub async fn serve<S, B>(
        &self,
        socket: impl AsyncRead + AsyncWrite + Unpin + 'static,
        takes_http_2: bool,
        service: S,
    ) -> io::Result<()>
    where
        S: Service<Request<Incoming>, Response = Response<B>>,
        S::Error: Into<AnyError>,
        S::Future: Send + 'static,
        B: Body<Data: Send, Error: Into<AnyError>> + Send + 'static,
    {
        let mut builder = Builder::new(TokioExecutor::new());
        builder.http1().timer(TokioTimer::new()).header_read_timeout(IDLE_TIMEOUT);
        builder.http1().max_buf_size(HEAD_BYTES_MAX as usize);
        builder.http2().max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEAD_BYTES_MAX);
        builder.http2().initial_connection_window_size(HEAD_BYTES_MAX);
        let builder = if takes_http_2 { builder } else { builder.http1_only() };
        let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
        let mut is_closing = false;
        loop {
            match timeout(AUTHENTICATION_TIMEOUT, &mut connection).await {
                Ok(outcome) => return outcome.map_err(io::Error::other),
                Err(_) if self.is_kept() => {}
                Err(late) if is_closing => return Err(late.into()),
                Err(_) => {
                    connection.as_mut().graceful_shutdown();
                    is_closing = true;
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_connection_lasts_only_as_long_as_its_key() {
    use std::sync::Arc;
    let (visitor, key) = (Visitor::unknown([10, 0, 0, 1].into()), Arc::new(()));
    let shown = Arc::downgrade(&key);
    visitor.keep_while(move || shown.strong_count() > 0);
    let (mut client, socket) = tokio::io::duplex(1000);
    tokio::io::AsyncWriteExt::write_all(&mut client, b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    let never = |_| std::future::pending::<io::Result<Response<String>>>();
    let mut connection = pin!(visitor.serve(socket, false, hyper::service::service_fn(never)));
    assert!(timeout(10 * IDLE_TIMEOUT, &mut connection).await.is_err());
    drop(key);
    assert!(timeout(3 * AUTHENTICATION_TIMEOUT, connection).await.is_ok());
}
