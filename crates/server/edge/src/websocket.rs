//! WebSocket as a filter between two byte streams. Binary messages carry the same bytes that TCP
//! would, cut anywhere, so nothing above or below this module knows of it.

use ironfield_protocol::limits::PIECE_BYTES_MAX;
use std::io::{self, ErrorKind, Read, Write};
use tungstenite::protocol::frame::FrameHeader;
use tungstenite::protocol::frame::coding::{Data, OpCode};
use tungstenite::protocol::{Role, WebSocketConfig, WebSocketContext};
use tungstenite::{Error, Message};

/// The longest upgrade request that is accepted. It leaves space for a browser's cookies.
const REQUEST_BYTES_MAX: usize = 16 * 1024;

/// A longer one is still read to its end, or this far. Closing a socket with unread bytes resets it, and the refusal
/// could then be lost.
const REFUSED_BYTES_MAX: usize = 2 * REQUEST_BYTES_MAX;

/// The library takes only so many headers, so it is shown only those that it needs.
const HANDSHAKE_HEADERS: [&str; 5] =
    ["host:", "connection:", "upgrade:", "sec-websocket-version:", "sec-websocket-key:"];

/// The longest message that is accepted. It holds a few chunks of a snapshot, or a full window of
/// inputs.
const MESSAGE_BYTES_MAX: usize = 128 * 1024;

/// A frame that closes the connection with code 1000, "normal".
const CLOSE: [u8; 4] = [0x88, 2, 0x03, 0xe8];

pub enum WebSocket {
    Upgrading { request: Vec<u8> },
    Open(Box<WebSocketContext>),
}

impl WebSocket {
    pub fn new() -> WebSocket {
        WebSocket::Upgrading { request: Vec::new() }
    }

    /// Takes bytes from the socket. What they carry is appended to `carried`, and anything that
    /// must be answered at this level to `answers`.
    pub fn unwrap(
        &mut self,
        bytes: &[u8],
        carried: &mut Vec<u8>,
        answers: &mut Vec<u8>,
    ) -> io::Result<()> {
        let WebSocket::Open(context) = self else { return self.upgrade(bytes, answers) };
        let mut pipe = Pipe { input: bytes, output: answers };
        loop {
            match context.read(&mut pipe) {
                Ok(Message::Binary(bytes)) => carried.extend_from_slice(&bytes),
                Ok(Message::Text(_)) => return Err(io::Error::other("messages must be binary")),
                Ok(_) => {}
                Err(Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) => return Err(io::Error::other(error)),
            }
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
        let config = WebSocketConfig::default()
            .read_buffer_size(1024)
            .max_frame_size(Some(MESSAGE_BYTES_MAX))
            .max_message_size(Some(MESSAGE_BYTES_MAX));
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
        let context = Box::new(WebSocketContext::new(Role::Server, Some(config)));
        *self = WebSocket::Open(context);
        Ok(())
    }

    /// Appends `bytes` to `out` as messages, followed by a close frame if it is the `last`.
    /// Before the upgrade nothing can be sent, so the bytes are dropped.
    pub fn wrap(&mut self, bytes: &[u8], last: bool, out: &mut Vec<u8>) {
        if let WebSocket::Open(_) = self {
            let header = FrameHeader { opcode: OpCode::Data(Data::Binary), ..Default::default() };
            for piece in bytes.chunks(PIECE_BYTES_MAX) {
                header.format(piece.len() as u64, out).expect("a Vec takes any write");
                out.extend_from_slice(piece);
            }
            if last {
                out.extend_from_slice(&CLOSE);
            }
        }
    }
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
