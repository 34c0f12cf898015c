//! TLS on a non-blocking socket, for the servers and the Rust SDK alike.
//!
//! This is a thin layer over rustls's ordinary interface. The caller keeps the socket and lends it
//! to each call, so that it can count or withhold the raw bytes.

#![forbid(unsafe_code)]
#![deny(missing_docs)]

pub mod pem_file;
mod provider;
pub mod trust;

pub use provider::PROVIDER;

use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use std::io::{self, ErrorKind, Read, Write};
use std::sync::Arc;

/// One end of a TLS connection. After any error but `WouldBlock`, it is of no more use.
pub struct Tls {
    connection: Connection,
    is_answered: bool,
}

impl Tls {
    /// Starts a connection to a server whose certificate must name `host`.
    pub fn client(config: Arc<ClientConfig>, host: &str) -> io::Result<Tls> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let client = ClientConnection::new(config, name).map_err(io::Error::other)?;
        Ok(Tls { connection: client.into(), is_answered: false })
    }

    /// Starts the server's end of a connection that has just been accepted.
    pub fn server(config: Arc<ServerConfig>) -> io::Result<Tls> {
        let server = ServerConnection::new(config).map_err(io::Error::other)?;
        Ok(Tls { connection: server.into(), is_answered: false })
    }

    /// Whether the handshake has yet to finish.
    pub fn is_handshaking(&self) -> bool {
        self.connection.is_handshaking()
    }

    /// Whether the other end has sent anything at all.
    pub fn is_answered(&self) -> bool {
        self.is_answered
    }

    /// The chain that the other end showed in the handshake.
    pub fn peer_certificates(&self) -> Option<&[CertificateDer<'static>]> {
        self.connection.peer_certificates()
    }

    /// A secret that only the two ends of this session have (RFC 5705), once the handshake is over.
    pub fn export_secret(&self, label: &[u8]) -> Option<[u8; 32]> {
        self.connection.export_keying_material([0; 32], label, None).ok()
    }

    /// Whether records are waiting for room in the socket.
    pub fn has_unsent(&self) -> bool {
        self.connection.wants_write()
    }

    /// Reads plain bytes like `Read::read`, and moves the handshake along on the way. Call it until
    /// it gives `WouldBlock`.
    ///
    /// An end without `close_notify` is treated like any other end, because our frames carry their
    /// own lengths and so cannot be cut short unnoticed.
    pub fn read(&mut self, socket: &mut (impl Read + Write), into: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.connection.reader().read(into) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(0),
                outcome => return outcome,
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
        self.transmit(socket)?;
        let mut taken = 0;
        while taken < bytes.len() && (self.is_handshaking() || !self.has_unsent()) {
            match self.connection.writer().write(&bytes[taken..])? {
                0 => break,
                len => taken += len,
            }
            self.transmit(socket)?;
        }
        Ok(taken)
    }

    /// Tells the other end that nothing more will come, if the socket has room for that.
    pub fn close(mut self, socket: &mut impl Write) {
        self.connection.send_close_notify();
        self.transmit(socket).ok();
    }

    /// Reads the socket once and answers what came. Returns the number of raw bytes read.
    fn receive(&mut self, socket: &mut (impl Read + Write)) -> io::Result<usize> {
        // A socket that cannot be written to may still hold the last turns, so errors in writing
        // are left for `send` to report.
        self.transmit(socket).ok();
        let len = self.connection.read_tls(socket)?;
        self.is_answered |= len > 0;
        let outcome = self.connection.process_new_packets();
        // After an error this sends the alert that tells the other end why.
        self.transmit(socket).ok();
        outcome.map(|_| len).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    /// Writes as many of the waiting records as the socket takes.
    fn transmit(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            match self.connection.write_tls(socket) {
                Ok(0) => break,
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => break,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }
}
