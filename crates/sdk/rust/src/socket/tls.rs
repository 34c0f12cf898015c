//! TLS over a stream. Only `read` reads from the socket, so no bytes can be left in a buffer here
//! without a poll event to announce them.

use super::stream::{Stream, Tcp};
use ironfield_transport_tls::trust::Trust;
use std::io::{self, ErrorKind, Read, Write};

pub(super) struct Tls {
    tcp: Tcp,
    tls: ironfield_transport_tls::Tls,
}

impl Tls {
    pub fn new(tcp: Tcp, host: &str, trust: &Trust) -> io::Result<Tls> {
        Ok(Tls { tcp, tls: ironfield_transport_tls::Tls::client(trust.tls(), host)? })
    }

    /// Moves the handshake along, and says whether it is done. `read` would do as much in passing.
    pub fn shake_hands(&mut self) -> io::Result<bool> {
        if !self.tcp.is_connected()? {
            return Ok(false);
        }
        match self.tls.shake_hands(&mut self.tcp) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }
}

impl Stream for Tls {
    fn wake(&mut self, ending: bool) {
        self.tcp.wake(ending);
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        self.tcp.is_connected()
    }

    fn is_answered(&self) -> bool {
        self.tls.is_answered()
    }
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.tls.read(&mut self.tcp, buffer)
    }
}

impl Write for Tls {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.tls.send(&mut self.tcp, bytes)? {
            0 if !bytes.is_empty() => Err(ErrorKind::WouldBlock.into()),
            len => Ok(len),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.tls.send(&mut self.tcp, &[])?;
        if self.tls.has_unsent() { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
    }
}
