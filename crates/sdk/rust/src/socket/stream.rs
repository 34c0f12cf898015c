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

    /// Whether it has connected over UDP.
    fn is_udp(&self) -> bool {
        false
    }

    /// Whether the edge says that it is congested.
    fn is_congested(&self) -> bool {
        false
    }

    /// From when the edge should be taken not to hear this end, though it is heard itself.
    fn unheard_from(&self) -> Time {
        Time::NEVER
    }

    /// If this was a race between transports, gives the one that connected, to be used in its place.
    fn take_winner(&mut self) -> Option<Box<dyn Stream>> {
        None
    }

    /// If this is such a race, and TLS has dropped out of it, says why.
    fn tls_error(&self) -> Option<&io::Error> {
        None
    }

    /// Tells a transport that has timers of its own the time, before reads and after writes. It
    /// may build packets in `_packet`.
    fn advance(&mut self, _now: Time, _packet: &mut Vec<u8>) -> io::Result<()> {
        Ok(())
    }

    /// When it next needs `advance`.
    fn deadline(&self) -> Time {
        Time::NEVER
    }

    /// Starts to load its buffers.
    #[cfg(feature = "test-hooks")]
    fn prefetch(&self) {}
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
        #[cfg(target_os = "linux")]
        ironfield_transport_tls::suit_thin_streams(&socket);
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

    /// rustls hands over each record as a part of its own, and they should share a packet. They
    /// are joined here because `writev` on a broken connection raises SIGPIPE, which kills a C game.
    /// A plain `write` asks the system not to raise it.
    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        match parts {
            [only] => self.socket.write(only),
            _ => self.socket.write(&parts.iter().map(|part| &**part).collect::<Vec<_>>().concat()),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    /// A Rust program ignores the signal, so the test blocks it and looks whether it is pending.
    #[test]
    fn writing_to_a_broken_connection_raises_no_sigpipe() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        socket.shutdown(std::net::Shutdown::Write).unwrap();
        let mut tcp = Tcp::new(TcpStream::from_std(socket));
        // SAFETY: zero is a valid set of signals, and the set outlives each call.
        unsafe {
            let mut signals = std::mem::zeroed();
            libc::sigaddset(&mut signals, libc::SIGPIPE);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            let written = tcp.write_vectored(&[IoSlice::new(b"two"), IoSlice::new(b"records")]);
            assert_eq!(written.unwrap_err().kind(), ErrorKind::BrokenPipe);
            libc::sigpending(&mut signals);
            assert_eq!(libc::sigismember(&signals, libc::SIGPIPE), 0);
        }
    }
}
