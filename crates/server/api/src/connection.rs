//! Accepts HTTP connections, and keeps any caller from using them all up.
//!
//! A connection is *kept* if it is another node's, or has a slot in an API key's share. Any other
//! lasts for only a few seconds or until a key's request is answered, and makes way for newer ones.

use crate::caller::{Caller, HEAL_CHECK};
use crate::extract::FILE_TIMEOUT;
use crate::node::Node;
use crate::stall::STALL_TIMEOUT;
use crate::streams::Streams;
use axum::Router;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use ironfield_server_listener::{
    AUTHENTICATION_TIMEOUT, HEAD_BYTES_MAX, IDLE_TIMEOUT, Places, Standing,
};
use ironfield_server_net::{Faults, Traffic};
use ironfield_server_rpc::lane::Lane;
use ironfield_server_rpc::resource::Resource;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, ready};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{Sleep, sleep};
use tower_http::add_extension::AddExtension;

/// How long a connection that this side has closed goes on discarding what the client still sends.
const LINGER_TIME: Duration = Duration::from_secs(10);

const STREAMS_MAX: u32 = 1024;

/// With megabytes in the kernel, a slow reader would show no progress for so long as to count as stalled.
#[cfg(target_os = "linux")]
const UNSENT_BYTES_MAX: u32 = 128 << 10;

/// The most that is read from a caller that is not a node, before the others have their turn.
/// Decoding that many bytes of headers costs about as much as a handshake.
const RATION: usize = 4096;
/// A connection that is not kept also rests after each ration.
const UNKEPT_REST: Duration = Duration::from_millis(1);

/// A connection that sends this much and shows no key is closed. HTTP/2 would hold a megabyte for it.
const READ_WITHOUT_KEY_MAX: usize = 128 << 10;

/// Where descriptors allow, a key can open a connection for each request of its quota before it sends the first.
pub fn places() -> Places {
    let all = ironfield_server_net::Descriptors::shares().api;
    let quota = Resource::Request.max_for_one_key(Lane::Main);
    Places { all, unkept: quota.clamp(all / 2, all * 7 / 8) }
}

pub async fn serve(node: Arc<Node>, listener: TcpListener, tls: bool) {
    let router = crate::routes::router(node.clone());
    let serve = |tcp, caller: Arc<Caller>| {
        let connection = connect(node.clone(), router.clone(), caller.clone(), tcp, tls);
        async move { caller.take_turns(connection).await }
    };
    ironfield_server_listener::accept(listener, places(), serve).await
}

async fn connect(
    node: Arc<Node>,
    router: Router,
    caller: Arc<Caller>,
    tcp: TcpStream,
    tls: bool,
) -> io::Result<()> {
    tcp.set_nodelay(true)?;
    let socket = FaultySocket::new(tcp, node.faults.clone(), caller.clone());
    if !tls {
        return serve_http(socket, router, caller, &node).await;
    }
    let local = socket.tcp.local_addr()?.ip();
    let handshake = crate::tls::accept(&node.keys, socket, local);
    let (stream, certificate) = tokio::time::timeout(AUTHENTICATION_TIMEOUT, handshake).await??;
    let Some(certificate) = certificate else {
        return serve_http(stream, router, caller, &node).await;
    };
    caller.note_peer();
    tokio::select! {
        biased;
        error = crate::tls::until_retired(&node.keys, &certificate) => Err(error),
        served = serve_http(stream, router, caller, &node) => served,
    }
}

async fn serve_http(
    socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    caller: Arc<Caller>,
    node: &Arc<Node>,
) -> io::Result<()> {
    let mut builder = auto::Builder::new(Streams::of(node.clone(), caller.clone()));
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(HEAD_BYTES_MAX as usize);
    builder.http2().timer(TokioTimer::new()).keep_alive_interval(IDLE_TIMEOUT);
    builder.http2().max_concurrent_streams(STREAMS_MAX).max_header_list_size(HEAD_BYTES_MAX);
    // A node cancels the calls of every request whose caller hangs up, and that must not close the link.
    // Without TLS, a node is not yet known for one.
    if caller.is_peer() || !node.tls {
        builder.http2().max_pending_accept_reset_streams(usize::MAX);
    }
    let service = TowerToHyperService::new(AddExtension::new(router, caller.clone()));
    let mut connection = pin!(builder.serve_connection(TokioIo::new(socket), service));
    loop {
        if let Ok(result) = tokio::time::timeout(AUTHENTICATION_TIMEOUT, &mut connection).await {
            return result.map_err(io::Error::other);
        }
        caller.release_if_retired(&node.keys);
        if !caller.is_kept() {
            break;
        }
    }
    connection.as_mut().graceful_shutdown();
    // A request beyond its key's share is still answered, and may be an upload.
    let deadline = tokio::time::Instant::now() + FILE_TIMEOUT;
    loop {
        let outcome = tokio::time::timeout(AUTHENTICATION_TIMEOUT, &mut connection).await;
        let may_go_on =
            caller.has_shown_a_current_key(&node.keys) && tokio::time::Instant::now() < deadline;
        if outcome.is_ok() || !may_go_on {
            return outcome?.map_err(io::Error::other);
        }
    }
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
    /// How much more may be read before the others have their turn.
    ration: usize,
    rest: Option<Pin<Box<Sleep>>>,
    /// Set while the client takes none of what is written.
    stall: Option<Pin<Box<Sleep>>>,
}

impl FaultySocket {
    fn new(tcp: TcpStream, faults: Faults, caller: Arc<Caller>) -> FaultySocket {
        #[cfg(target_os = "linux")]
        socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(UNSENT_BYTES_MAX).ok();
        FaultySocket {
            tcp,
            faults,
            caller,
            cut: None,
            linger: None,
            ration: RATION,
            rest: None,
            stall: None,
        }
    }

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
        if socket.caller.is_peer() {
            return ready!(socket.open(cx, Faults::can_receive)).poll_read(cx, buf);
        }
        let is_kept = socket.caller.is_kept();
        if socket.ration == 0 && socket.rest.is_none() {
            socket.caller.has_had_ration.store(true, Relaxed);
        }
        if socket.ration == 0 && is_kept {
            socket.ration = socket.caller.kept_ration();
            cx.waker().wake_by_ref();
            return Poll::Pending;
        }
        if socket.ration == 0 {
            ready!(
                socket.rest.get_or_insert_with(|| Box::pin(sleep(UNKEPT_REST))).as_mut().poll(cx)
            );
            (socket.ration, socket.rest) = (RATION, None);
        }
        let mut part = ReadBuf::new(buf.initialize_unfilled_to(buf.remaining().min(socket.ration)));
        ready!(ready!(socket.open(cx, Faults::can_receive)).poll_read(cx, &mut part))?;
        let len = part.filled().len();
        buf.advance(len);
        socket.ration -= len;
        let caller = &socket.caller;
        if !is_kept
            && !caller.is_being_served()
            && caller.read_without_key.fetch_add(len, Relaxed) > READ_WITHOUT_KEY_MAX
        {
            return Poll::Ready(Err(io::Error::other("it has sent too much without a key")));
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for FaultySocket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, buf: &[u8]) -> Poll<io::Result<usize>> {
        let socket = self.get_mut();
        let written = ready!(socket.open(cx, Faults::can_send)).poll_write(cx, buf);
        if written.is_ready() || socket.caller.is_peer() {
            socket.stall = None;
            return written;
        }
        ready!(
            socket.stall.get_or_insert_with(|| Box::pin(sleep(STALL_TIMEOUT))).as_mut().poll(cx)
        );
        // A reset also frees what the kernel has queued.
        socket.tcp.set_zero_linger().ok();
        Poll::Ready(Err(io::ErrorKind::TimedOut.into()))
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

#[cfg(test)]
mod tests;
