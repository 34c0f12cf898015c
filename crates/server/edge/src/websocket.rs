//! WebSocket as a filter between two byte streams. Binary messages carry the same bytes that TCP
//! would, cut anywhere, so nothing above or below this module knows of it.

use ironfield_protocol::limits::PIECE_BYTES_MAX;
use ironfield_transport_websocket::Framer;
use std::io::{self, ErrorKind, Read, Write};
use tungstenite::protocol::WebSocketConfig;

/// The longest upgrade request that is accepted. It leaves space for a browser's cookies.
const REQUEST_BYTES_MAX: usize = 16 * 1024;

/// A longer one is still read to its end, or this far. Closing a socket with unread bytes resets it, and the refusal
/// could then be lost.
const REFUSED_BYTES_MAX: usize = 2 * REQUEST_BYTES_MAX;

/// The library takes only so many headers, so it is shown only those that it needs.
const HANDSHAKE_HEADERS: [&str; 5] =
    ["host:", "connection:", "upgrade:", "sec-websocket-version:", "sec-websocket-key:"];

pub enum WebSocket {
    Upgrading { request: Vec<u8> },
    Open { framer: Framer, wants_webtransport: bool },
}

impl WebSocket {
    pub fn new() -> WebSocket {
        WebSocket::Upgrading { request: Vec::new() }
    }

    /// Like [`Framer::unwrap`], but it first takes the upgrade request.
    pub fn unwrap(&mut self, bytes: &mut [u8], answers: &mut Vec<u8>) -> (usize, io::Result<()>) {
        match self {
            WebSocket::Open { framer, .. } => framer.unwrap(bytes, answers),
            WebSocket::Upgrading { .. } => (0, self.upgrade(bytes, answers)),
        }
    }

    fn upgrade(&mut self, bytes: &[u8], answers: &mut Vec<u8>) -> io::Result<()> {
        let WebSocket::Upgrading { request } = self else { return Ok(()) };
        request.extend_from_slice(bytes);
        // A client must wait for the answer, so nothing can follow its request.
        let is_whole = request.ends_with(b"\r\n\r\n") || request.ends_with(b"\n\n");
        if !request[0].is_ascii_uppercase() {
            return refuse("400 Bad Request", "this is not HTTP; does the port have TLS?", answers);
        } else if !is_whole && request.len() <= REFUSED_BYTES_MAX {
            return Ok(());
        } else if request.len() > REQUEST_BYTES_MAX {
            let why = format!("the request, with its cookies, is over {REQUEST_BYTES_MAX} bytes");
            return refuse("431 Request Header Fields Too Large", &why, answers);
        }
        let request = &without_other_headers(request);
        let config = WebSocketConfig::default().read_buffer_size(0);
        let pipe = Pipe { input: request, output: answers };
        if let Some(why) =
            tungstenite::accept_with_config(pipe, Some(config)).err().map(|it| it.to_string())
        {
            let head = "426 Upgrade Required\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13";
            return refuse(
                head,
                &format!("this port takes only WebSocket requests. {why}"),
                answers,
            );
        }
        let wants_webtransport = asks_for_webtransport(request);
        *self = WebSocket::Open { framer: Framer::server(), wants_webtransport };
        Ok(())
    }

    pub fn wants_webtransport(&self) -> bool {
        matches!(self, WebSocket::Open { wants_webtransport: true, .. })
    }

    /// Appends a text message to `out`.
    pub fn wrap_text(&self, text: &str, out: &mut Vec<u8>) {
        if let WebSocket::Open { framer, .. } = self {
            framer.wrap_text(text, out).expect("a server needs no mask");
        }
    }

    /// Appends `bytes` to `out` as messages, followed by a close frame if it is the `last`.
    /// Before the upgrade nothing can be sent, so the bytes are dropped.
    pub fn wrap(&self, bytes: &[u8], last: bool, out: &mut Vec<u8>) {
        if let WebSocket::Open { framer, .. } = self {
            let pieces = bytes.chunks(PIECE_BYTES_MAX).try_for_each(|it| framer.wrap(it, out));
            let end = if last { framer.close(out) } else { Ok(()) };
            pieces.and(end).expect("a server needs no mask");
        }
    }
}

fn asks_for_webtransport(request: &[u8]) -> bool {
    let target = request.split(|&byte| byte == b' ').nth(1).unwrap_or_default();
    target.split(|byte| b"?&".contains(byte)).any(|pair| pair == b"webtransport=1")
}

fn without_other_headers(request: &[u8]) -> Vec<u8> {
    let is_needed = |line: &&[u8]| {
        let has_name = |name: &&str| {
            line.get(..name.len()).is_some_and(|it| it.eq_ignore_ascii_case(name.as_bytes()))
        };
        line.trim_ascii().is_empty() || HANDSHAKE_HEADERS.iter().any(has_name)
    };
    let mut lines = request.split_inclusive(|&byte| byte == b'\n');
    lines.next().into_iter().chain(lines.filter(is_needed)).flatten().copied().collect()
}

/// Answers with a status, and perhaps headers after it, and ends the connection.
fn refuse(head: &str, why: &str, answers: &mut Vec<u8>) -> io::Result<()> {
    let headers =
        format!("Connection: close\r\nContent-Type: text/plain\r\nContent-Length: {}", why.len());
    write!(answers, "HTTP/1.1 {head}\r\n{headers}\r\n\r\n{why}")?;
    Err(io::Error::other(why.to_owned()))
}

/// Lets the library read and write memory, so that the socket has one owner.
struct Pipe<'a> {
    input: &'a [u8],
    output: &'a mut Vec<u8>,
}

impl Read for Pipe<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.input.is_empty() {
            Err(ErrorKind::WouldBlock.into())
        } else {
            self.input.read(buffer)
        }
    }
}

impl Write for Pipe<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.output.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
