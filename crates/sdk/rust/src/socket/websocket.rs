//! A WebSocket as a byte stream. The stream is the concatenation of its binary messages.

use super::stream::Stream;
use base64::prelude::{BASE64_STANDARD, Engine};
use ironfield_protocol::limits::CLIENT_FRAME_MAX;
use ironfield_transport_websocket::Framer;
use std::io::{self, ErrorKind, Read, Write};
use tungstenite::handshake::client::Response;
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::{StatusCode, Uri};

const RESPONSE_BYTES_MAX: usize = 64 << 10;

pub(super) struct WebSocket<S> {
    inner: S,
    /// The key that the server's answer must have, until that has come.
    awaited_key: Option<String>,
    /// The beginning of that answer.
    response: Vec<u8>,
    framer: Framer,
    /// An error for the next read, once the bytes before it have been handed on.
    failure: Option<io::Error>,
    unsent: Vec<u8>,
}

impl<S> WebSocket<S> {
    pub fn new(inner: S, url: &Uri) -> io::Result<Self> {
        let mut key = [0; 16];
        getrandom::fill(&mut key).map_err(|error| io::Error::other(error.to_string()))?;
        let key = BASE64_STANDARD.encode(key);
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
            response: Vec::new(),
            framer: Framer::client(),
            failure: None,
            unsent: request.into(),
        })
    }

    /// Takes part of the server's answer to the upgrade, and returns how many of `bytes` that was.
    fn take_response(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let earlier = self.response.len();
        self.response.extend_from_slice(bytes);
        let Some((len, response)) =
            Response::try_parse(&self.response).map_err(io::Error::other)?
        else {
            let is_too_long = self.response.len() > RESPONSE_BYTES_MAX;
            return if is_too_long { Err(violation("an endless answer")) } else { Ok(bytes.len()) };
        };
        let key = response.headers().get("Sec-WebSocket-Accept").and_then(|it| it.to_str().ok());
        match response.status() {
            StatusCode::SWITCHING_PROTOCOLS if key == self.awaited_key.as_deref() => {}
            StatusCode::SWITCHING_PROTOCOLS => return Err(violation("a wrong key")),
            status => return Err(io::Error::other(format!("the upgrade was answered {status}"))),
        }
        (self.awaited_key, self.response) = (None, Vec::new());
        Ok(len - earlier)
    }
}

fn violation(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, format!("the WebSocket server sent {what}"))
}

impl<S: Stream> Stream for WebSocket<S> {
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

impl<S: Stream> Read for WebSocket<S> {
    /// A message's bytes are handed on as they come, so a long one on a slow link is no silence.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            self.failure.take().map_or(Ok(()), Err)?;
            let mut len = self.inner.read(buffer)?;
            if len == 0 {
                return Ok(0);
            } else if self.awaited_key.is_some() {
                let taken = self.take_response(&buffer[..len])?;
                buffer.copy_within(taken..len, 0);
                len -= taken;
            }
            // A proxy that pings and does not read is not answered without end.
            let is_read = self.unsent.len() <= 2 * CLIENT_FRAME_MAX;
            let answers = if is_read { &mut self.unsent } else { &mut Vec::new() };
            let (carried, outcome) = self.framer.unwrap(&mut buffer[..len], answers);
            self.failure = outcome.err();
            if carried > 0 {
                return Ok(carried);
            }
        }
    }
}

impl<S: Stream> Write for WebSocket<S> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Whatever is accepted is queued, so accept nothing until the last message has left.
        self.flush()?;
        if self.awaited_key.is_some() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let bytes = &bytes[..bytes.len().min(CLIENT_FRAME_MAX)];
        self.framer.wrap(bytes, &mut self.unsent)?;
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
