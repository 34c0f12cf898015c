//! TLS on a non-blocking socket, for the servers and the Rust SDK alike.
//!
//! rustls makes the handshake. Under TLS 1.3, `records` then takes over its keys, because a turn costs
//! far less there (`journal/tls-records.md`). The caller keeps the socket and lends it to each call, so
//! that it can count or withhold the raw bytes.

#![forbid(unsafe_code)]
#![deny(missing_docs)]

#[cfg(target_os = "linux")]
mod congestion;
mod keys;
pub mod pem_file;
mod provider;
mod records;
mod session;
pub mod trust;

#[cfg(target_os = "linux")]
pub use congestion::suit_thin_streams;
pub use provider::PROVIDER;

use ironfield_prefetch::Depth;
use records::Records;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};
use session::Session;
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

/// One end of a TLS connection. After any error but `WouldBlock`, it is of no more use.
// The layout puts the state's tag in the cache line of `is_answered`, for `prefetch`.
#[repr(C, align(64))]
pub struct Tls {
    is_answered: bool,
    state: State,
}

#[repr(u8)]
#[expect(clippy::large_enum_variant, reason = "a box would cost each turn a cache miss")]
enum State {
    Session(Box<Session>),
    Records(Records),
    /// rustls would not give up its keys.
    Failed,
}

impl Tls {
    /// Starts a connection to a server whose certificate must name `host`.
    pub fn client(config: Arc<ClientConfig>, host: &str) -> io::Result<Tls> {
        Session::client(&config, host).map(Tls::new)
    }

    /// Starts the server's end of a connection that has just been accepted.
    pub fn server(config: Arc<ServerConfig>) -> io::Result<Tls> {
        Session::server(&config).map(Tls::new)
    }

    fn new(session: Session) -> Tls {
        Tls { is_answered: false, state: State::Session(Box::new(session)) }
    }

    /// Whether the handshake has yet to finish.
    pub fn is_handshaking(&self) -> bool {
        matches!(&self.state, State::Session(session) if session.connection.is_handshaking())
    }

    /// Whether the other end has sent anything at all.
    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// The chain that the other end showed in the handshake.
    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        match &self.state {
            State::Session(session) => session.connection.peer_certificates(),
            State::Records(records) => records.agreed().peer_certificates.as_deref(),
            State::Failed => None,
        }
    }

    /// A secret that only the two ends of this session have (RFC 5705), once the handshake is over.
    pub fn export_secret(&self, label: &[u8]) -> Option<[u8; 32]> {
        match &self.state {
            State::Session(it) => it.connection.export_keying_material([0; 32], label, None).ok(),
            State::Records(records) => records.agreed().exporter.export(label),
            State::Failed => None,
        }
    }

    /// Whether records are waiting for room in the socket.
    pub fn has_unsent(&self) -> bool {
        match &self.state {
            State::Session(session) => session.connection.wants_write(),
            State::Records(records) => records.has_unsent(),
            State::Failed => false,
        }
    }

    /// Starts to load what a write or a read will use. The depth counts from a pointer to this.
    pub fn prefetch(&self, depth: Depth, is_write: bool) {
        match (depth, &self.state) {
            (Depth::Child, _) => ironfield_prefetch::value(&self.is_answered),
            (Depth::Grandchild, State::Records(records)) => records.prefetch(is_write),
            _ => {}
        }
    }

    /// Reads plain bytes like `Read::read`, and moves the handshake along on the way. Call it until
    /// it gives `WouldBlock`.
    ///
    /// An end without `close_notify` is treated like any other end, because our frames carry their
    /// own lengths and so cannot be cut short unnoticed.
    pub fn read(&mut self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<usize> {
        loop {
            match &mut self.state {
                State::Records(records) => return records.read(socket, into),
                State::Session(session) => {
                    if let Some(len) = session.take_plain(into) {
                        return Ok(len);
                    }
                }
                State::Failed => return Err(ErrorKind::BrokenPipe.into()),
            }
            if self.receive(socket)? == 0 {
                return Ok(0);
            }
        }
    }

    /// Moves the handshake along, and gives `WouldBlock` until it is done.
    pub fn shake_hands(&mut self, socket: &mut (impl Read + Write)) -> io::Result<()> {
        while self.is_handshaking() {
            if self.receive(socket)? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Takes as much of `bytes` as there is room for, which may be none. If any are left, or if it
    /// [`has_unsent`](Self::has_unsent) records, call it again when the socket has room.
    pub fn send(&mut self, socket: &mut impl Write, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.state {
            State::Session(session) => session.send(socket, bytes),
            State::Records(records) => records.send(socket, bytes),
            State::Failed => Err(ErrorKind::BrokenPipe.into()),
        }
    }

    /// Tells the other end that nothing more will come, if the socket has room for that.
    pub fn close(self, socket: &mut impl Write) {
        match self.state {
            State::Session(session) => session.close(socket),
            State::Records(records) => records.close(socket),
            State::Failed => {}
        }
    }

    /// Reads the socket once for rustls, and takes over from it when that can be done. Returns the
    /// number of raw bytes read.
    #[cold]
    fn receive(&mut self, socket: &mut (impl Read + Write)) -> io::Result<usize> {
        let State::Session(session) = &mut self.state else { return Ok(0) };
        // A socket that cannot be written to may still hold the last turns, so errors in writing
        // are left for `send` to report.
        session.transmit(socket).ok();
        let mut raw = [0; 4096];
        let len = socket.read(&mut raw)?;
        self.is_answered |= len > 0;
        let outcome = session.receive(&raw[..len]);
        // After an error this sends the alert that tells the other end why.
        session.transmit(socket).ok();
        if let Some(rest) = outcome?
            && let State::Session(session) = std::mem::replace(&mut self.state, State::Failed)
        {
            self.state = State::Records(session.hand_over(rest)?);
        }
        Ok(len)
    }
}
