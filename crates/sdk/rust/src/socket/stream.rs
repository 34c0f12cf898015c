//! The interface that every transport gives to a session: a reliable, non-blocking byte stream.

use ironfield_protocol::Time;
use mio::net::TcpStream;
use std::io::{self, ErrorKind, IoSlice, Read, Write};

/// `read`, `write` and `flush` give `WouldBlock` when they must wait for an event.
pub(super) trait Stream: Read + Write + Send {
    /// Notes a poll event. `ending` is true if it was a hang-up or an error.
    fn wake(&mut self, ending: bool);

    /// Whether the other end has accepted. Nothing is read or written before it has.
    fn is_connected(&mut self) -> io::Result<bool>;

    /// Whether the edge's own process has answered the handshake, which a frozen one cannot.
    fn is_answered(&self) -> bool {
        false
    }

    /// Tells a transport that has timers of its own the time, before reads and after writes.
    fn advance(&mut self, _now: Time) -> io::Result<()> {
        Ok(())
    }

    /// When it next needs `advance`.
    fn deadline(&self) -> Time {
        Time::NEVER
    }
}

pub(super) struct Tcp {
    socket: TcpStream,
    /// Whether a short read has emptied the socket. Knowing this halves the system calls of a turn.
    drained: bool,
    /// Whether the other end has hung up. That may have been reported together with the last bytes,
    /// and no further event would announce it.
    ending: bool,
}

impl Tcp {
    pub fn new(socket: TcpStream) -> Tcp {
        Tcp { socket, drained: false, ending: false }
    }
}

impl Stream for Tcp {
    fn wake(&mut self, ending: bool) {
        self.drained = false;
        self.ending |= ending;
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        if let Some(error) = self.socket.take_error()? {
            return Err(error);
        }
        match self.socket.peer_addr() {
            Ok(_) => self.socket.set_nodelay(true).map(|()| true),
            Err(error) if error.kind() == ErrorKind::NotConnected => Ok(false),
            Err(error) => Err(error),
        }
    }
}

impl Read for Tcp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.drained {
            return Err(ErrorKind::WouldBlock.into());
        }
        let len = self.socket.read(buffer)?;
        // Windows gives the next event only after a read that would block.
        self.drained = cfg!(unix) && !self.ending && (1..buffer.len()).contains(&len);
        Ok(len)
    }
}

impl Write for Tcp {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    /// rustls hands over each record as a part of its own, and they should share a packet.
    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        match parts {
            [only] => self.socket.write(only),
            _ => self.socket.write_vectored(parts),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
