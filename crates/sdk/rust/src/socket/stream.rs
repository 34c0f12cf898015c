//! What every transport is to a session: a reliable stream of bytes that never blocks.

use ironfield_protocol::Time;
use mio::net::TcpStream;
use std::io::{self, ErrorKind, IoSlice, Read, Write};

/// `read`, `write` and `flush` give `WouldBlock` when they must wait for an event.
pub(super) trait Stream: Read + Write + Send {
    /// There has been an event, perhaps for this stream. `ending`: a hang-up or an error.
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
    /// A short read has emptied the socket. Knowing so halves the system calls of a turn.
    drained: bool,
    /// The end of the stream may have come with the last bytes, and would bring no further event.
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
