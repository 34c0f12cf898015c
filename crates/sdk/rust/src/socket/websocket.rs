//! A WebSocket as a byte stream. The stream is the concatenation of its binary messages.
//!
//! Only the parsers come from `tungstenite`. Its own socket draws masks from a generator in
//! thread-local storage, which is gone by the time that an `atexit` handler runs.

use super::stream::Stream;
use base64::prelude::{BASE64_STANDARD, Engine};
use ironfield_protocol::limits::CLIENT_FRAME_MAX;
use std::io::{self, Cursor, ErrorKind, Read, Write};
use tungstenite::handshake::client::Response;
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::{StatusCode, Uri};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

const RESPONSE_BYTES_MAX: usize = 64 << 10;
const CONTROL_BYTES_MAX: u64 = 125;

pub(super) struct WebSocket {
    inner: Box<dyn Stream>,
    /// The key that the server's answer must have, until that has come.
    awaited_key: Option<String>,
    /// What has been read and not yet handed on, and how much of the present message's frame is left.
    unread: Vec<u8>,
    frame_left: u64,
    unsent: Vec<u8>,
}

impl WebSocket {
    pub fn new(inner: Box<dyn Stream>, url: &Uri) -> io::Result<WebSocket> {
        let key = BASE64_STANDARD.encode(random::<16>()?);
        let query = url.query().map(|query| format!("?{query}")).unwrap_or_default();
        let authority = url.authority().map_or("", |authority| authority.as_str());
        let (path, host) = (url.path(), authority.rsplit('@').next().unwrap_or(authority));
        let request = format!(
            "GET {path}{query} HTTP/1.1\r\nHost: {host}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: {key}\r\n\r\n"
        );
        let awaited_key = Some(derive_accept_key(key.as_bytes()));
        Ok(WebSocket {
            inner,
            awaited_key,
            unread: Vec::new(),
            frame_left: 0,
            unsent: request.into(),
        })
    }

    /// Takes the server's answer to the upgrade, and returns whether it had all come.
    fn take_response(&mut self) -> io::Result<bool> {
        let Some((len, response)) = Response::try_parse(&self.unread).map_err(io::Error::other)?
        else {
            let is_too_long = self.unread.len() > RESPONSE_BYTES_MAX;
            return if is_too_long { Err(violation("an endless answer")) } else { Ok(false) };
        };
        let key = response.headers().get("Sec-WebSocket-Accept").and_then(|it| it.to_str().ok());
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS if key == self.awaited_key.as_deref() => {}
            StatusCode::SWITCHING_PROTOCOLS => return Err(violation("a wrong key")),
            status => return Err(io::Error::other(format!("the upgrade was answered {status}"))),
        }
        self.unread.drain(..len);
        self.awaited_key = None;
        Ok(true)
    }

    /// Takes the header of a message's frame, or a whole control frame. Returns whether it had all come.
    fn take_header(&mut self) -> io::Result<bool> {
        let mut cursor = Cursor::new(&self.unread);
        let Some((header, len)) = FrameHeader::parse(&mut cursor).map_err(io::Error::other)? else {
            return Ok(false);
        };
        let mut end = cursor.position() as usize;
        match header.opcode {
            _ if header.mask.is_some() || header.rsv1 || header.rsv2 || header.rsv3 => {
                return Err(violation("a frame with a mask or an extension"));
            }
            OpCode::Data(Data::Binary | Data::Continue) => self.frame_left = len,
            OpCode::Control(Control::Close) => {
                return Err(io::Error::new(ErrorKind::UnexpectedEof, "the edge hung up"));
            }
            OpCode::Control(kind @ (Control::Ping | Control::Pong)) if len <= CONTROL_BYTES_MAX => {
                let Some(payload) = self.unread[end..].get(..len as usize) else {
                    return Ok(false);
                };
                // A proxy that pings and does not read is not answered without end.
                if kind == Control::Ping && self.unsent.len() <= 2 * CLIENT_FRAME_MAX {
                    put_frame(OpCode::Control(Control::Pong), payload, &mut self.unsent)?;
                }
                end += payload.len();
            }
            _ => return Err(violation("a frame that is not binary")),
        }
        self.unread.drain(..end);
        Ok(true)
    }
}

fn violation(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the WebSocket server sent {what}"))
}

fn random<const LEN: usize>() -> io::Result<[u8; LEN]> {
    let mut bytes = [0; LEN];
    getrandom::fill(&mut bytes).map_err(|error| io::Error::other(error.to_string()))?;
    Ok(bytes)
}

fn put_frame(opcode: OpCode, payload: &[u8], out: &mut Vec<u8>) -> io::Result<()> {
    let header = FrameHeader { opcode, mask: Some(random()?), ..FrameHeader::default() };
    Frame::from_payload(header, payload.to_vec().into()).format(out).map_err(io::Error::other)
}

impl Stream for WebSocket {
    fn wake(&mut self, ending: bool) {
        self.inner.wake(ending);
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        self.inner.is_connected()
    }

    fn is_answered(&self) -> bool {
        self.awaited_key.is_none() || self.inner.is_answered()
    }
}

impl Read for WebSocket {
    /// A message's bytes are handed on as they come, so a long one on a slow link is no silence.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            let len = self.frame_left.min(self.unread.len().min(buffer.len()) as u64) as usize;
            if len > 0 {
                buffer[..len].copy_from_slice(self.unread.drain(..len).as_slice());
                self.frame_left -= len as u64;
                return Ok(len);
            }
            let has_taken = match self.awaited_key {
                Some(_) => self.take_response()?,
                None => self.frame_left == 0 && self.take_header()?,
            };
            if !has_taken {
                self.unread.shrink_to(CLIENT_FRAME_MAX);
                match self.inner.read(buffer)? {
                    0 => return Ok(0),
                    len => self.unread.extend_from_slice(&buffer[..len]),
                }
            }
        }
    }
}

impl Write for WebSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Whatever is accepted is queued, so accept nothing until the last message has left.
        self.flush()?;
        if self.awaited_key.is_some() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let bytes = &bytes[..bytes.len().min(CLIENT_FRAME_MAX)];
        put_frame(OpCode::Data(Data::Binary), bytes, &mut self.unsent)?;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        while !self.unsent.is_empty() {
            match self.inner.write(&self.unsent)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                len => drop(self.unsent.drain(..len)),
            }
        }
        self.inner.flush()
    }
}
