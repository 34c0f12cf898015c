//! One client's byte stream, on any transport and with or without WebSocket. It also buffers the
//! bytes that the client's socket has not taken yet.

use crate::datagrams::Datagrams;
use crate::transport::Transport;
use crate::websocket::WebSocket;
use ironfield_core_edge::ConnId;
use ironfield_protocol::limits::SERVER_FRAME_MAX;
use ironfield_protocol::{Time, line};
use ironfield_server_webtransport::{Browser, Port};
use ironfield_transport_udp::Packets;
use std::io::{self, ErrorKind};

/// The most unsent bytes that a client may have before it is closed. The edge stops writing to a
/// full socket, so only a client that sends WebSocket pings and never reads the pongs gets this
/// far.
const UNSENT_BYTES_MAX: usize = 2 * SERVER_FRAME_MAX;

/// How many bytes one task reads from one client. Even if they are all TLS key updates, they take
/// only about a millisecond.
pub const READ_BYTES: usize = 4096;

/// What one read brought.
pub struct Received<'a> {
    /// How many bytes were taken from the socket, before TLS and WebSocket were taken off.
    pub raw_len: usize,
    /// What they carried, which may be nothing.
    pub bytes: &'a [u8],
}

/// One thread's buffers, UDP socket and WebTransport port, which all of its client streams use in turn.
pub struct Scratch {
    raw: Box<[u8]>,
    filtered: Vec<u8>,
    pub udp: Option<Datagrams>,
    pub webtransport: Option<Port>,
    /// The writes to clients that may have been copied over WebTransport.
    pub copied: Packets,
}

impl Scratch {
    pub fn new(udp: Option<Datagrams>, webtransport: Option<Port>) -> Scratch {
        Scratch {
            raw: vec![0; READ_BYTES].into(),
            filtered: Vec::new(),
            udp,
            webtransport,
            copied: Packets::default(),
        }
    }
}

pub struct ClientStream {
    pub transport: Transport,
    websocket: Option<WebSocket>,
    /// It is there if the WebSocket has asked for WebTransport, and this edge has that.
    pub browser: Option<Box<Browser>>,
    unsent: Vec<u8>,
    /// An error for the next read to return. It is held back so that the bytes before it are
    /// delivered first.
    failure: Option<io::Error>,
    /// Whether a write has failed. Nothing more is sent, but what the client has said can be read.
    is_broken: bool,
    is_live: bool,
}

impl ClientStream {
    pub fn new(transport: Transport, is_websocket: bool) -> ClientStream {
        let websocket = is_websocket.then(WebSocket::new);
        ClientStream {
            transport,
            websocket,
            browser: None,
            unsent: Vec::new(),
            failure: None,
            is_broken: false,
            is_live: false,
        }
    }

    /// Says whether its traffic is a cost of live matches.
    pub fn set_live(&mut self, is_live: bool, scratch: &mut Scratch) {
        self.is_live = is_live;
        self.transport.set_live(is_live, &mut scratch.udp);
    }

    /// Reads the client's next bytes. `None` means that there are none yet, and an error means that
    /// the client is gone. If the caller `discards` the bytes, they are not decrypted or unwrapped.
    pub fn read<'a>(
        &mut self,
        discards: bool,
        scratch: &'a mut Scratch,
    ) -> io::Result<Option<Received<'a>>> {
        if let Some(browser) = self.browser.as_mut().filter(|_| !discards)
            && let len @ 1.. = browser.inbound.read(&mut scratch.raw)
        {
            // These are charged for when the socket brings them.
            return Ok(Some(Received { raw_len: 0, bytes: &scratch.raw[..len] }));
        }
        self.failure.take().filter(|_| !discards).map_or(Ok(()), Err)?;
        let (read, raw_len) = self.transport.read(discards, &mut scratch.raw, &mut scratch.udp);
        let bytes = match or_wait(read)? {
            None if raw_len == 0 && self.is_broken => return Err(ErrorKind::BrokenPipe.into()),
            None if raw_len == 0 => return Ok(None),
            Some(len) if !discards => &mut scratch.raw[..len],
            _ => &mut [],
        };
        let Some(websocket) = self.websocket.as_mut().filter(|_| !bytes.is_empty()) else {
            return Ok(Some(Received { raw_len, bytes }));
        };
        let (mut len, outcome) = websocket.unwrap(bytes, &mut self.unsent);
        if websocket.wants_webtransport() && scratch.webtransport.is_some() {
            let inbound = &mut self.browser.get_or_insert_default().inbound;
            inbound.push_reliable(&bytes[..len]);
            len = inbound.read(bytes);
        }
        if !self.unsent.is_empty() {
            self.flush(&mut scratch.udp)?;
        }
        self.failure = outcome.err();
        Ok(Some(Received { raw_len, bytes: &bytes[..len] }))
    }

    pub fn write(
        &mut self,
        now: Time,
        id: ConnId,
        bytes: &[u8],
        last: bool,
        scratch: &mut Scratch,
    ) {
        if self.is_broken {
            return;
        }
        let bytes = match &mut self.websocket {
            None => bytes,
            Some(websocket) => {
                scratch.filtered.clear();
                websocket.wrap(bytes, last, &mut scratch.filtered);
                if let (Some(browser), Some(port)) = (&mut self.browser, &mut scratch.webtransport)
                {
                    browser.copy(now, bytes, port);
                    scratch.copied.all += 1;
                    scratch.copied.live += u64::from(self.is_live);
                    // A client with no ticket is written nothing but its last message.
                    if !last && let Some(offer) = browser.offer(now, id.0, port) {
                        websocket.wrap_text(&offer, &mut scratch.filtered);
                    }
                }
                &scratch.filtered
            }
        };
        let is_clear = self.unsent.is_empty();
        match if is_clear { self.transport.send(bytes, &mut scratch.udp) } else { Ok(0) } {
            Ok(taken) => self.unsent.extend_from_slice(&bytes[taken..]),
            Err(_) => self.is_broken = true,
        }
    }

    /// Sends what the socket takes. It gives an error only if too much is left.
    pub fn flush(&mut self, udp: &mut Option<Datagrams>) -> io::Result<()> {
        if !self.is_broken {
            match self.transport.send(&self.unsent, udp) {
                Ok(taken) => _ = self.unsent.drain(..taken),
                Err(_) => self.is_broken = true,
            }
        }
        match if self.is_broken { 0 } else { self.unsent.len() } {
            0 => self.unsent = Vec::new(),
            1..UNSENT_BYTES_MAX => {}
            _ => return Err(io::Error::other("the client asks for answers that it does not read")),
        }
        Ok(())
    }

    pub fn kind(&self) -> line::Transport {
        match &self.transport {
            Transport::Datagram(_) => line::Transport::Udp,
            _ if self.websocket.is_some() => line::Transport::WebSocket,
            Transport::Stream(stream) if stream.is_encrypted() => line::Transport::Tls,
            Transport::Stream(_) => line::Transport::Tcp,
        }
    }

    pub fn is_broken(&self) -> bool {
        self.is_broken
    }

    pub fn unsent_bytes(&self) -> usize {
        self.unsent.len()
    }

    pub fn is_full(&self) -> bool {
        !self.is_broken && (!self.unsent.is_empty() || self.transport.has_unsent())
    }
}

fn or_wait(read: io::Result<usize>) -> io::Result<Option<usize>> {
    match read {
        Ok(0) => Err(ErrorKind::UnexpectedEof.into()),
        Ok(len) => Ok(Some(len)),
        Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
        Err(error) => Err(error),
    }
}
