//! Accepts HTTP connections, and keeps any caller from using them all up.
//!
//! A connection is *kept* if it is another node's, or has a slot in an API key's share. Any other
//! lasts for only a few seconds, and makes way for newer ones.

use super::key_shares::Slot;
use super::streams::Streams;
use super::unkept::Unkept;
use crate::Node;
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use ironfield_server_net::{Faults, Traffic};
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{Sleep, sleep};
use tower_http::add_extension::AddExtension;

/// How long a connection may stay without being kept.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);

const IDLE_TIMEOUT: Duration = Duration::from_secs(120);

/// How long a connection that this side has closed goes on discarding what the client still sends.
const LINGER_TIME: Duration = Duration::from_secs(10);

const STREAMS_MAX: u32 = 1024;

/// The most that is read from a connection that is not kept, before the others have their turn.
/// Decoding that many bytes of headers costs about as much as a handshake.
const UNKEPT_READ_MAX: usize = 4096;
const UNKEPT_REST: Duration = Duration::from_millis(1);

/// A connection that sends this much and shows no key is closed. HTTP/2 would hold a megabyte for it.
const READ_WITHOUT_KEY_MAX: usize = 128 << 10;

/// How often a connection that a fault test has cut checks whether it has been healed.
const HEAL_CHECK: Duration = Duration::from_millis(50);

/// Where a connection comes from, and which kind of key it has presented so far.
pub struct Caller {
    pub ip: IpAddr,
    /// Its slot in the share of the first key that had one for it.
    slot: OnceLock<Slot>,
    is_peer: AtomicBool,
    /// Each request in progress that has shown an API key holds a clone of this.
    requests: Arc<()>,
    /// How many bytes have been read since a request with a key was last in progress.
    read_without_key: AtomicUsize,
}

impl Caller {
    pub(super) fn new(ip: IpAddr) -> Caller {
        Caller {
            ip,
            slot: OnceLock::new(),
            is_peer: false.into(),
            requests: Arc::default(),
            read_without_key: 0.into(),
        }
    }

    /// The connection counts as being served until the returned value is dropped.
    pub(super) fn begin_request(&self) -> Arc<()> {
        self.read_without_key.store(0, Relaxed);
        self.requests.clone()
    }

    pub(super) fn is_being_served(&self) -> bool {
        Arc::strong_count(&self.requests) > 1
    }

    /// Keeps the connection if `take_slot` finds it a slot, and returns whether it is kept.
    pub fn keep(&self, take_slot: impl FnOnce() -> Option<Slot>) -> bool {
        self.is_kept() || take_slot().is_some_and(|slot| self.slot.set(slot).is_ok())
    }

    pub(super) fn is_kept(&self) -> bool {
        self.slot.get().is_some() || self.is_peer.load(Relaxed)
    }

    pub fn note_peer(&self) {
        self.is_peer.store(true, Relaxed);
    }

    pub fn is_peer(&self) -> bool {
        self.is_peer.load(Relaxed)
    }

    fn traffic(&self) -> Traffic {
        if self.is_peer.load(Relaxed) { Traffic::Peer } else { Traffic::Client }
    }

    pub async fn until_connected(&self, faults: &Faults) {
        while !faults.can_receive(self.traffic()) {
            sleep(HEAL_CHECK).await;
        }
    }
}

pub async fn serve(node: Arc<Node>, listener: TcpListener, tls: bool) {
    let router = super::router(node.clone());
    let connections_max = ironfield_server_net::Descriptors::shares().api;
    let slots = Arc::new(Semaphore::new(connections_max));
    let mut unkept = Unkept::new(connections_max / 2);
    while let Ok(slot) = slots.clone().acquire_owned().await {
        let Ok((tcp, from)) = listener.accept().await else {
            // The process is most likely out of descriptors, and spinning would not bring any back.
            sleep(Duration::from_millis(100)).await;
            continue;
        };
        let caller = Arc::new(Caller::new(from.ip().to_canonical()));
        let connection = connect(node.clone(), router.clone(), caller.clone(), tcp, tls);
        let task = tokio::spawn(async move {
            let _slot = slot;
            connection.await
        });
        if let Some(victim) = unkept.add(&caller, task.abort_handle()) {
            victim.abort();
        }
        // Accepting is quicker than serving. Without this a crowd's newcomers would push each other
        // out before any had been read.
        tokio::task::yield_now().await;
    }
}

async fn connect(
    node: Arc<Node>,
    router: Router,
    caller: Arc<Caller>,
    tcp: TcpStream,
    tls: bool,
) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    let socket = FaultySocket {
        tcp,
        faults: node.faults.clone(),
        caller: caller.clone(),
        cut: None,
        linger: None,
        ration: UNKEPT_READ_MAX,
        rest: None,
    };
    if !tls {
        return serve_http(socket, router, caller).await;
    }
    let local = socket.tcp.local_addr()?.ip();
    let handshake = super::tls::accept(&node.keys, socket, local);
    let (stream, certificate) = tokio::time::timeout(AUTHENTICATION_TIMEOUT, handshake).await??;
    let Some(certificate) = certificate else { return serve_http(stream, router, caller).await };
    caller.note_peer();
    tokio::select! {
        biased;
        error = super::tls::until_retired(&node.keys, &certificate) => Err(error),
        served = serve_http(stream, router, caller) => served,
    }
}

async fn serve_http(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    caller: Arc<Caller>,
) -> io::Result<()> {
    let mut builder = auto::Builder::new(Streams::of(caller.clone()));
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(64 << 10);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
    builder.http2().max_concurrent_streams(STREAMS_MAX);
    let service = TowerToHyperService::new(AddExtension::new(router, caller.clone()));
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    if let Ok(result) = tokio::time::timeout(AUTHENTICATION_TIMEOUT, &mut connection).await {
        return result.map_err(io::Error::other);
    }
    if caller.is_kept() {
        return connection.await.map_err(io::Error::other);
    }
    connection.as_mut().graceful_shutdown();
    tokio::time::timeout(AUTHENTICATION_TIMEOUT, connection).await?.map_err(io::Error::other)
}

/// A socket that obeys the fault switches. While it is cut off it stalls, with no error and no
/// reset.
struct FaultySocket {
    tcp: TcpStream,
    faults: Faults,
    caller: Arc<Caller>,
    cut: Option<Pin<Box<Sleep>>>,
    /// Set once the sending half is closed.
    linger: Option<Pin<Box<Sleep>>>,
    /// How much more may be read before the next `rest`, while the connection is not kept.
    ration: usize,
    rest: Option<Pin<Box<Sleep>>>,
}

impl FaultySocket {
    fn open(
        &mut self,
        cx: &mut Context,
        can: fn(&Faults, Traffic) -> bool,
    ) -> Poll<Pin<&mut TcpStream>> {
        while !can(&self.faults, self.caller.traffic()) {
            ready!(self.cut.get_or_insert_with(|| Box::pin(sleep(HEAL_CHECK))).as_mut().poll(cx));
            self.cut = None;
        }
        Poll::Ready(Pin::new(&mut self.tcp))
    }
}

impl AsyncRead for FaultySocket {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        buf: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.caller.is_kept() {
            return ready!(socket.open(cx, Faults::can_receive)).poll_read(cx, buf);
        }
        if socket.ration == 0 {
            ready!(
                socket.rest.get_or_insert_with(|| Box::pin(sleep(UNKEPT_REST))).as_mut().poll(cx)
            );
            (socket.ration, socket.rest) = (UNKEPT_READ_MAX, None);
        }
        let mut part = ReadBuf::new(buf.initialize_unfilled_to(buf.remaining().min(socket.ration)));
        ready!(ready!(socket.open(cx, Faults::can_receive)).poll_read(cx, &mut part))?;
        let len = part.filled().len();
        buf.advance(len);
        socket.ration -= len;
        let caller = &socket.caller;
        if !caller.is_being_served()
            && caller.read_without_key.fetch_add(len, Relaxed) > READ_WITHOUT_KEY_MAX
        {
            return Poll::Ready(Err(io::Error::other("it has sent too much without a key")));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FaultySocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        ready!(self.get_mut().open(cx, Faults::can_send)).poll_write(cx, buf)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    /// A lingering close. Closing a socket with unread bytes resets the connection, and a client
    /// that was still sending its body would lose the answer that refused it.
    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let socket = self.get_mut();
        if socket.linger.is_none() {
            ready!(ready!(socket.open(cx, Faults::can_send)).poll_shutdown(cx))?;
        }
        let linger = socket.linger.get_or_insert_with(|| Box::pin(sleep(LINGER_TIME)));
        let mut discarded = [0; 16 << 10];
        while linger.as_mut().poll(cx).is_pending() {
            let mut unread = ReadBuf::new(&mut discarded);
            ready!(Pin::new(&mut socket.tcp).poll_read(cx, &mut unread))?;
            if unread.filled().is_empty() {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }
}
