//! rustls on a non-blocking socket, for one of thousands of mostly idle connections.
//!
//! rustls's usual interface gives each connection buffers of its own, and reaching them costs more
//! than the cryptography. Here a thread's connections share two, and one that is idle holds none.

mod keys;
mod provider;
mod side;

pub use provider::PROVIDER;

use keys::Keys;
use rustls::client::UnbufferedClientConnection;
use rustls::pki_types::ServerName;
use rustls::server::UnbufferedServerConnection;
use rustls::{ClientConfig, ServerConfig};
use side::{Phase, Saying, Side};
use std::cell::RefCell;
use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

/// The most that is encrypted before the socket has taken it.
const SEND_BYTES_MAX: usize = 64 << 10;
/// The longest handshake message that rustls takes, with its records' headers.
const UNFINISHED_BYTES_MAX: usize = 72 << 10;
/// Between these, it takes as much from the socket as its reader has room for.
const READ_BYTES_MIN: usize = 4 << 10;
const READ_BYTES_MAX: usize = 64 << 10;

/// Records that carry nothing cost time that no reader's budget sees. A handshake and its tickets
/// fit in this many bytes, and each plain byte then pays for some more, such as modest padding.
const OVERHEAD_BYTES_MAX: usize = 48 << 10;
const OVERHEAD_PER_PLAIN_BYTE: usize = 128;
/// A new key costs far more than a record. Honest peers ask for one after gigabytes.
const KEYS_FREE: u64 = 32;
const BYTES_PER_KEY: u64 = 1 << 20;

struct Buffers {
    incoming: Vec<u8>,
    outgoing: Vec<u8>,
}

thread_local! {
    static BUFFERS: RefCell<Buffers> =
        RefCell::new(Buffers { incoming: vec![0; UNFINISHED_BYTES_MAX + READ_BYTES_MAX], outgoing: Vec::new() });
}

/// After any error but `WouldBlock`, it is of no more use.
pub struct Tls {
    side: Side,
    keys: Keys,
    /// Both ways, in all.
    plain_bytes: u64,
    /// Bytes of records that plain bytes have not paid for.
    overhead_bytes: usize,
    /// The start of a record or of a handshake message, as rustls left it.
    unfinished: Vec<u8>,
    /// Plain bytes that have come, and for which the reader had no room.
    unread: VecDeque<u8>,
    /// Plain bytes that wait for the handshake.
    early: Vec<u8>,
    /// Records for which the socket had no room.
    unsent: Vec<u8>,
    phase: Phase,
    is_answered: bool,
}

impl Tls {
    pub fn client(config: Arc<ClientConfig>, host: &str) -> io::Result<Tls> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let client = UnbufferedClientConnection::new(config, name).map_err(io::Error::other)?;
        let (mut tls, mut hello) = (Tls::new(Side::Client(client)), Vec::new());
        tls.advance(&mut [], &mut &mut [][..], Saying::Nothing, &mut hello)?;
        Ok(Tls { unsent: hello, ..tls })
    }

    pub fn server(config: Arc<ServerConfig>) -> io::Result<Tls> {
        let server = UnbufferedServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Tls::new(Side::Server(server)))
    }

    fn new(side: Side) -> Tls {
        let (keys, plain_bytes, overhead_bytes, is_answered) = Default::default();
        let (unfinished, unread, early, unsent) = Default::default();
        let phase = Phase::Handshaking;
        Tls {
            side,
            keys,
            plain_bytes,
            overhead_bytes,
            unfinished,
            unread,
            early,
            unsent,
            phase,
            is_answered,
        }
    }

    pub fn is_handshaking(&self) -> bool {
        self.phase == Phase::Handshaking
    }

    /// Whether the other end has said anything at all.
    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// Whether records are waiting for room in the socket.
    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Like `Read::read`, to be called until `WouldBlock`. It also moves the handshake along.
    /// An end with no `close_notify` is an end like any other: our frames carry their own lengths.
    pub fn read(&mut self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<usize> {
        while self.unread.is_empty() && self.phase != Phase::PeerClosed {
            match self.receive(socket, into)? {
                Some(0) => {}
                Some(len) => return Ok(len),
                None => break,
            }
        }
        let len = self.unread.read(into)?;
        if self.unread.is_empty() {
            self.unread = VecDeque::new();
        }
        Ok(len)
    }

    /// Gives `WouldBlock` until the handshake is done.
    pub fn shake_hands(&mut self, socket: &mut (impl Read + Write)) -> io::Result<()> {
        while self.is_handshaking() {
            self.receive(socket, &mut [])?.ok_or(ErrorKind::UnexpectedEof)?;
        }
        Ok(())
    }

    /// Takes as much of `bytes` as there is room for, which may be none. Call it again when the
    /// socket has room, with the rest or with nothing, if any is left or it [`has_unsent`](Self::has_unsent).
    pub fn send(&mut self, socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
        self.transmit(socket, &[])?;
        if self.is_handshaking() {
            let taken = bytes.len().min(SEND_BYTES_MAX - self.early.len());
            self.early.extend_from_slice(&bytes[..taken]);
            return Ok(taken);
        }
        let mut taken = 0;
        while taken < bytes.len() && !self.has_unsent() {
            let part = &bytes[taken..bytes.len().min(taken + SEND_BYTES_MAX)];
            self.say(socket, Saying::Data(part))?;
            taken += part.len();
        }
        self.plain_bytes += taken as u64;
        Ok(taken)
    }

    /// Tells the other end that there is no more, if the socket has room for that.
    pub fn close(mut self, socket: &mut impl Write) {
        self.say(socket, Saying::Goodbye).ok();
    }

    /// Reads the socket once, and says how much that put in `into`. `None` is the socket's end.
    fn receive(
        &mut self,
        socket: &mut (impl Read + Write),
        mut into: &mut [u8],
    ) -> io::Result<Option<usize>> {
        // A socket that cannot be written to may still hold the last turns. `send` will report it.
        self.transmit(socket, &[]).ok();
        BUFFERS.with_borrow_mut(|Buffers { incoming, outgoing }| {
            let (held, room) = (self.unfinished.len(), into.len());
            let len =
                socket.read(&mut incoming[held..][..room.clamp(READ_BYTES_MIN, READ_BYTES_MAX)])?;
            if len == 0 {
                return Ok(None);
            }
            incoming[..held].copy_from_slice(&self.unfinished);
            outgoing.clear();
            let early = std::mem::take(&mut self.early);
            let saying = if early.is_empty() { Saying::Nothing } else { Saying::Data(&early) };
            let outcome = self.advance(&mut incoming[..held + len], &mut into, saying, outgoing);
            // After an error this is the alert, which tells the other end why.
            self.transmit(socket, outgoing).ok();
            outcome?;
            if self.is_handshaking() {
                self.early = early;
            }
            self.is_answered = true;
            Ok(Some(room - into.len()))
        })
    }

    fn say(&mut self, socket: &mut impl Write, saying: Saying) -> io::Result<()> {
        BUFFERS.with_borrow_mut(|Buffers { outgoing, .. }| {
            outgoing.clear();
            let mut unfinished = std::mem::take(&mut self.unfinished);
            self.advance(&mut unfinished, &mut &mut [][..], saying, outgoing)?;
            self.transmit(socket, outgoing)
        })
    }

    /// `incoming` must begin with what was unfinished. `into` is left as the room that remains.
    fn advance(
        &mut self,
        incoming: &mut [u8],
        into: &mut &mut [u8],
        saying: Saying,
        outgoing: &mut Vec<u8>,
    ) -> io::Result<()> {
        // After an error rustls may still point into `incoming`, and would panic if it ran without it.
        let before = std::mem::replace(&mut self.phase, Phase::Failed);
        ensure(before != Phase::Failed, "the TLS connection has failed")?;
        let (len, mut heard_bytes) = (incoming.len(), 0);
        let heard = |plain: &[u8]| {
            let fitted = into.write(plain).unwrap_or(0);
            self.unread.extend(&plain[fitted..]);
            heard_bytes += plain.len();
        };
        let outcome = self.keys.watch(|| self.side.run(incoming, heard, saying, outgoing));
        let (phase, unfinished) =
            outcome.map_err(|why| io::Error::new(ErrorKind::InvalidData, why))?;
        self.plain_bytes += heard_bytes as u64;
        self.overhead_bytes = (self.overhead_bytes + len - unfinished.len())
            .saturating_sub(heard_bytes * OVERHEAD_PER_PLAIN_BYTE);
        ensure(unfinished.len() <= UNFINISHED_BYTES_MAX, "a TLS message is too long")?;
        ensure(self.overhead_bytes <= OVERHEAD_BYTES_MAX, "too many TLS records carry nothing")?;
        let keys_max = KEYS_FREE + self.plain_bytes / BYTES_PER_KEY;
        ensure(self.keys.count <= keys_max, "TLS keys change too often")?;
        (self.phase, self.unfinished) = (before.max(phase), unfinished.to_vec());
        Ok(())
    }

    /// Writes what was unsent and then `records`, and keeps whatever finds no room.
    fn transmit(&mut self, socket: &mut impl Write, records: &[u8]) -> io::Result<()> {
        let mut joined = std::mem::take(&mut self.unsent);
        let mut left = records;
        if !joined.is_empty() {
            joined.extend_from_slice(records);
            left = &joined;
        }
        let outcome = write_what_fits(socket, &mut left);
        self.unsent = if left.len() == joined.len() { joined } else { left.to_vec() };
        outcome
    }
}

fn ensure(holds: bool, otherwise: &'static str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidData, otherwise)) }
}

fn write_what_fits(socket: &mut impl Write, bytes: &mut &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match socket.write(bytes) {
            Ok(0) => break,
            Ok(taken) => *bytes = &bytes[taken..],
            Err(error) if error.kind() == ErrorKind::WouldBlock => break,
            Err(error) => return Err(error),
        }
    }
    Ok(())
}
