//! TLS over a stream. Only `read` reads, so no bytes can hide here without an event to tell of them.

use super::stream::{Stream, Tcp};
use ironfield_trust::Trust;
use rustls::ClientConnection;
use rustls::pki_types::ServerName;
use std::io::{self, ErrorKind, Read, Write};

pub(super) struct Tls {
    tcp: Tcp,
    tls: ClientConnection,
    answered: bool,
}

impl Tls {
    pub fn new(tcp: Tcp, host: &str, trust: &Trust) -> io::Result<Tls> {
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let tls = ClientConnection::new(trust.tls(), name).map_err(io::Error::other)?;
        Ok(Tls { tcp, tls, answered: false })
    }

    /// Moves the handshake along, and says whether it is done. `read` would do as much in passing.
    pub fn shake_hands(&mut self) -> io::Result<bool> {
        if !self.tcp.is_connected()? {
            return Ok(false);
        }
        match self.tls.complete_io(&mut self.tcp) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(!self.tls.is_handshaking()),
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
        self.answered
    }
}

impl Read for Tls {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.tls.reader().read(buffer) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            if self.tls.read_tls(&mut self.tcp)? == 0 {
                return Ok(0);
            }
            self.tls.process_new_packets().map_err(io::Error::other)?;
            self.answered = true;
        }
    }
}

impl Write for Tls {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.flush()?;
        match self.tls.writer().write(bytes)? {
            0 => Err(ErrorKind::WouldBlock.into()),
            len => Ok(len),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        while self.tls.wants_write() {
            self.tls.write_tls(&mut self.tcp)?;
        }
        Ok(())
    }
}
