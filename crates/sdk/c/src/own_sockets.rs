//! The network I/O of a client whose game has sockets of its own.

use crate::handle::IronfieldClient;
use crate::pointers::read_bytes;
use ironfield_client::{ConnId, Effect};
use std::ffi::c_char;
use std::mem::MaybeUninit;
use std::ptr::null;

/// The kinds of network I/O that a game with sockets of its own does for a client.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum IronfieldEffectKind {
    /// Open a stream to one of the edge's addresses, and report what it receives, or that it has closed.
    Dial,
    /// Send `bytes`. This may follow `DIAL` at once, so queue them until the stream is open.
    Send,
    /// Close the stream.
    Close,
    /// For the viewer of a broadcast: make an HTTP GET of `url`, in place of any that is unfinished.
    Fetch,
}

/// Network I/O that the game must do. Its pointers are valid until the next call to `ironfield_next_effect` or
/// `ironfield_close`. Those that it does not use are null.
#[repr(C)]
pub struct IronfieldEffect {
    /// What the game must do.
    pub kind: IronfieldEffectKind,
    /// The stream or the HTTP request. A client never uses an id for two.
    pub id: u64,
    /// The edge's `host:port` for unencrypted TCP.
    pub tcp: *const c_char,
    /// The edge's `host:port` for TLS.
    pub tls: *const c_char,
    /// The edge's URL for WebSocket, or what to fetch.
    pub url: *const c_char,
    /// What to send.
    pub bytes: *const u8,
    /// The length of `bytes`.
    pub len: usize,
}

/// For a client with `IRONFIELD_OWN_SOCKETS`. If the game has network I/O to do, fills `effect` and returns true.
/// On every frame, pass in what has arrived, then carry out the requests, and then the effects.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_effect(
    client: &mut IronfieldClient,
    effect: &mut MaybeUninit<IronfieldEffect>,
) -> bool {
    use IronfieldEffectKind as Kind;
    let next = client.call(|session, _| match session.next_effect() {
        Some(Effect::Dial { conn, edge }) => {
            Some((Kind::Dial, conn, [edge.tcp, edge.tls, edge.websocket], None))
        }
        Some(Effect::Send { conn, bytes }) => {
            Some((Kind::Send, conn, [None, None, None], Some(bytes)))
        }
        Some(Effect::Close { conn }) => Some((Kind::Close, conn, [None, None, None], None)),
        None => {
            session.next_fetch().map(|it| (Kind::Fetch, it.id, [None, None, Some(it.url)], None))
        }
    });
    let Some((kind, ConnId(id), addresses, bytes)) = next.flatten() else { return false };
    client.effect.clear();
    let mut keep = |bytes: Option<Vec<u8>>| {
        let pointer = bytes.as_ref().map_or(null(), Vec::as_ptr);
        client.effect.extend(bytes);
        pointer
    };
    let [tcp, tls, url] = addresses.map(|text| keep(text.map(|it| (it + "\0").into())).cast());
    let len = bytes.as_ref().map_or(0, Vec::len);
    effect.write(IronfieldEffect { kind, id, tcp, tls, url, bytes: keep(bytes), len });
    true
}

/// Whether the game should read from its sockets. While it is far behind, turns wait at the server.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_wants_bytes(client: &IronfieldClient) -> bool {
    client.driver.session().wants_bytes()
}

/// Reports that a stream has been opened. This is optional, and gives the attempt a longer timeout.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_stream_opened(client: &mut IronfieldClient, id: u64) {
    client.call(|session, now| session.connected(now, ConnId(id)));
}

/// Passes in bytes that a stream has received. They may begin and end anywhere in a message.
///
/// # Safety
///
/// `bytes` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_stream_received(
    client: &mut IronfieldClient,
    id: u64,
    bytes: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    let bytes = unsafe { read_bytes(bytes, len) };
    client.call(|session, now| session.received(now, ConnId(id), bytes));
}

/// Reports that a stream has ended, or could not be opened.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_stream_closed(client: &mut IronfieldClient, id: u64) {
    client.call(|session, now| session.closed(now, ConnId(id)));
}

/// Reports that some of an HTTP response has come. Without that, a long one on a slow link is given up.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_fetch_progressed(client: &mut IronfieldClient, id: u64) {
    client.call(|session, now| session.fetch_progressed(now, ConnId(id)));
}

/// Passes in a whole HTTP response, whatever its status. A `status` of 0 says that no whole response came.
///
/// # Safety
///
/// `body` must point to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_fetched(
    client: &mut IronfieldClient,
    id: u64,
    status: u16,
    body: *const u8,
    len: usize,
) {
    // SAFETY: as the caller promises.
    let body = unsafe { read_bytes(body, len) };
    client.call(|session, now| match status {
        0 => session.fetch_failed(now, ConnId(id)),
        _ => session.fetched(now, ConnId(id), status, body),
    });
}
