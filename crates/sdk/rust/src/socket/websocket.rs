//! A WebSocket as a byte stream. The stream is the concatenation of its binary messages.

use super::stream::Stream;
use ironfield_protocol::limits::CLIENT_FRAME_MAX;
use std::io::{self, ErrorKind, Read, Write};
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::{HandshakeError, MidHandshake};
use tungstenite::protocol::WebSocketConfig;
use tungstenite::{Bytes, ClientHandshake, Message};

const MESSAGE_BYTES_MAX: usize = 4 << 20;

type Inner = Box<dyn Stream>;

enum State {
    Opening(Box<MidHandshake<ClientHandshake<Inner>>>),
    Open(Box<tungstenite::WebSocket<Inner>>),
    Broken,
}

pub(super) struct WebSocket {
    state: State,
    /// What is left of the last message.
    unread: Bytes,
}

impl WebSocket {
    pub fn new(inner: Inner, url: &str) -> io::Result<WebSocket> {
        let config = WebSocketConfig::default()
            .read_buffer_size(4096)
            .max_message_size(Some(MESSAGE_BYTES_MAX))
            .max_frame_size(Some(MESSAGE_BYTES_MAX));
        let request = url.into_client_request().map_err(to_io)?;
        let handshake = ClientHandshake::start(inner, request, Some(config)).map_err(to_io)?;
        Ok(WebSocket { state: State::Opening(Box::new(handshake)), unread: Bytes::new() })
    }

    fn inner(&mut self) -> io::Result<&mut Inner> {
        match &mut self.state {
            State::Opening(handshake) => Ok(handshake.get_mut().get_mut()),
            State::Open(socket) => Ok(socket.get_mut()),
            State::Broken => Err(ErrorKind::NotConnected.into()),
        }
    }

    /// Only `read` calls this, since it may take in messages along with the server's answer.
    fn shake_hands(&mut self) -> io::Result<()> {
        self.state = match std::mem::replace(&mut self.state, State::Broken) {
            State::Opening(handshake) => match handshake.handshake() {
                Ok((socket, _)) => State::Open(Box::new(socket)),
                Err(HandshakeError::Interrupted(handshake)) => State::Opening(Box::new(handshake)),
                Err(HandshakeError::Failure(error)) => return Err(to_io(error)),
            },
            state => state,
        };
        Ok(())
    }

    fn socket(&mut self) -> io::Result<&mut tungstenite::WebSocket<Inner>> {
        match &mut self.state {
            State::Open(socket) => Ok(socket),
            State::Opening(_) => Err(ErrorKind::WouldBlock.into()),
            State::Broken => Err(ErrorKind::NotConnected.into()),
        }
    }
}

fn to_io(error: tungstenite::Error) -> io::Error {
    match error {
        tungstenite::Error::Io(error) => error,
        error => io::Error::other(error),
    }
}

impl Stream for WebSocket {
    fn wake(&mut self, ending: bool) {
        if let Ok(inner) = self.inner() {
            inner.wake(ending);
        }
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        self.inner()?.is_connected()
    }
}

impl Read for WebSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.shake_hands()?;
        while self.unread.is_empty() {
            match self.socket()?.read().map_err(to_io)? {
                Message::Binary(bytes) => self.unread = bytes,
                Message::Close(_) => return Ok(0),
                _ => {}
            }
        }
        let len = self.unread.len().min(buffer.len());
        buffer[..len].copy_from_slice(&self.unread.split_to(len));
        Ok(len)
    }
}

impl Write for WebSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        // Whatever is accepted is queued, so accept nothing until the last message has left.
        self.flush()?;
        let bytes = &bytes[..bytes.len().min(CLIENT_FRAME_MAX)];
        match self.socket()?.write(Message::binary(bytes.to_vec())).map_err(to_io) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(bytes.len()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        match &mut self.state {
            State::Open(socket) => socket.flush().map_err(to_io),
            _ => self.inner()?.flush(),
        }
    }
}
