//! A non-blocking TCP stream, plain or with TLS.
//!
//! It remembers whether the poller last found it readable and writable. That saves the system calls
//! that would only return `WouldBlock`.

use crate::keys::NodeCertificate;
use crate::wire_bytes::TcpCounter;
use crate::{Faults, Traffic};
use ironfield_prefetch::Depth;
use ironfield_transport_tls::Tls;
use mio::event::Event;
use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::{ClientConfig, ServerConfig};
use std::io::{self, ErrorKind, IoSlice, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

/// The length of a listener's queue. Every client of a dead host may connect at once. The kernel
/// lowers this to `somaxconn`.
const BACKLOG: i32 = 32_768;

/// Binds a non-blocking listener. With `reuse_port`, several threads can each have one on a port.
pub fn listen(address: SocketAddr, reuse_port: bool) -> io::Result<std::net::TcpListener> {
    use socket2::{Domain, Socket, Type};
    let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
    socket.set_reuse_address(true)?;
    #[cfg(unix)]
    socket.set_reuse_port(reuse_port)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    socket.listen(BACKLOG)?;
    Ok(socket.into())
}

/// How long a connection that has just been accepted waited in its listener's backlog. It is zero
/// where the system does not say.
pub fn time_in_backlog(tcp: &TcpStream) -> Duration {
    /// Where `tcp_info` has the milliseconds since data was last sent, or since the connection was
    /// made if none has been.
    const LAST_DATA_SENT: usize = 44;
    Duration::from_millis(tcp_info_field(tcp, LAST_DATA_SENT).into())
}

/// The round trip that the system has measured on a connection, or zero where it does not say.
pub fn round_trip(tcp: &TcpStream) -> Duration {
    /// Where `tcp_info` has it, in microseconds.
    const ROUND_TRIP: usize = 68;
    Duration::from_micros(tcp_info_field(tcp, ROUND_TRIP).into())
}

fn tcp_info_field(tcp: &TcpStream, offset: usize) -> u32 {
    let mut info = [0; 128];
    #[cfg(target_os = "linux")]
    crate::socket_option::get(tcp, libc::IPPROTO_TCP, libc::TCP_INFO, &mut info).ok();
    info[offset..].first_chunk().copied().map_or(0, u32::from_ne_bytes)
}

/// One TCP connection, with its TLS session if it has one.
pub struct Stream {
    socket: Socket,
    tls: Option<Box<Tls>>,
    counter: TcpCounter,
}

impl Stream {
    /// Wraps a socket without TLS. It may still be connecting.
    pub fn plain(tcp: TcpStream) -> Stream {
        // This fails only on a socket that is already dead, which the first read will report.
        tcp.set_nodelay(true).ok();
        let socket = Socket { tcp, readable: false, writable: true, ending: false, faults: None };
        Stream { socket, tls: None, counter: TcpCounter::default() }
    }

    pub fn tls_server(tcp: TcpStream, config: Arc<ServerConfig>) -> io::Result<Stream> {
        Ok(Stream { tls: Some(Box::new(Tls::server(config)?)), ..Stream::plain(tcp) })
    }

    /// Wraps a socket in a TLS client. `address` is the `host:port` that was dialed.
    pub fn tls_client(
        tcp: TcpStream,
        config: Arc<ClientConfig>,
        address: &str,
    ) -> io::Result<Stream> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let tls = Tls::client(config, host.trim_matches(['[', ']']))?;
        Ok(Stream { tls: Some(Box::new(tls)), ..Stream::plain(tcp) })
    }

    /// Makes the stream stall silently whenever a fault switch cuts this kind of traffic.
    pub fn obeying(mut self, faults: Faults, traffic: Traffic) -> Stream {
        self.socket.faults = Some((faults, traffic));
        self
    }

    /// Notes that the other end is in this process, so that no network fault cuts the stream.
    pub(crate) fn mark_local(&mut self) {
        if let Some((_, traffic)) = &mut self.socket.faults {
            *traffic = Traffic::Local;
        }
    }

    /// Registers the stream with a poller. Once is enough, because the poller reports it writable
    /// only after a write has found no room.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        registry.register(&mut self.socket.tcp, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Takes note of an event. It must be given every event for this stream's token.
    pub fn ready(&mut self, event: &Event) {
        let socket = &mut self.socket;
        socket.ending |= event.is_read_closed() || event.is_error();
        socket.readable |= event.is_readable() || socket.ending;
        socket.writable |= event.is_writable() || socket.ending;
    }

    /// Starts to load the TLS session, ahead of a write or a read. The stream itself is the entry.
    pub fn prefetch(&self, depth: Depth, is_write: bool) {
        self.tls.iter().for_each(|tls| tls.prefetch(depth, is_write));
    }

    pub(crate) fn peer_certificate(&self) -> Option<NodeCertificate> {
        self.tls.as_ref()?.peer_certificates().map(NodeCertificate::of)
    }

    pub(crate) fn export_secret(&self, label: &[u8]) -> Option<[u8; 32]> {
        self.tls.as_ref()?.export_secret(label)
    }

    pub fn tcp(&self) -> &TcpStream {
        &self.socket.tcp
    }

    /// Writes as much of `bytes` as there is room for, and returns how much that was. If any is
    /// left, or the stream [`has_unsent`](Self::has_unsent) bytes, call it again after the next
    /// event.
    pub fn send(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.send(&mut self.socket, bytes),
            None if bytes.is_empty() => Ok(0),
            None => or_zero(self.socket.write(bytes)),
        }
    }

    /// Like `read`, but takes no more from the socket than `buffer` could hold, and also returns
    /// how many raw bytes it took. A peer that sends TLS records with nothing in them thus cannot
    /// hold the thread, and can be charged for them. `WouldBlock` is final only if none were taken.
    pub fn read_counted(&mut self, buffer: &mut [u8]) -> (io::Result<usize>, usize) {
        let mut socket = Limited { socket: &mut self.socket, bytes_left: buffer.len() };
        let read = match &mut self.tls {
            Some(tls) => tls.read(&mut socket, buffer),
            None => socket.read(buffer),
        };
        (read, buffer.len() - socket.bytes_left)
    }

    /// Whether the poller has reported bytes, or the end of the stream, since it was last emptied.
    pub fn is_readable(&self) -> bool {
        self.socket.is_readable()
    }

    /// Like `read`, but decrypts nothing. It is for discarding what a peer sends.
    pub fn read_raw(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.read(buffer)
    }

    /// Returns the bytes put on the wire since the last call, with all their headers.
    pub fn take_wire_bytes(&mut self) -> u64 {
        self.counter.take(&self.socket.tcp)
    }

    /// Its round trip, the packets with data that it has sent, and how many of those were sent again, as of the
    /// last count of its bytes. The counts wrap around.
    pub fn path(&self) -> (Duration, u32, u16) {
        let totals = self.counter.last;
        (
            Duration::from_micros(totals.round_trip_us.into()),
            totals.packets_with_data,
            totals.retransmissions as u16,
        )
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// Whether TLS records are waiting for room in the socket.
    pub fn has_unsent(&self) -> bool {
        self.tls.as_ref().is_some_and(|tls| tls.has_unsent())
    }

    /// Closes the stream. Unlike dropping it, this does not let the other end notice while a fault
    /// switch cuts the network.
    pub fn close(mut self, registry: &Registry) {
        if let Some(tls) = self.tls.take() {
            tls.close(&mut self.socket);
        }
        if let Some((faults, traffic)) = self.socket.faults
            && !faults.can_send(traffic)
        {
            registry.deregister(&mut self.socket.tcp).ok();
            faults.close_quietly(traffic, self.socket.tcp);
        }
    }
}

fn or_zero(result: io::Result<usize>) -> io::Result<usize> {
    result.or_else(|error| if error.kind() == ErrorKind::WouldBlock { Ok(0) } else { Err(error) })
}

impl Read for Stream {
    /// Reads decrypted bytes, and also moves a TLS handshake along. Call it until it returns
    /// `WouldBlock`.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match &mut self.tls {
            Some(tls) => tls.read(&mut self.socket, buffer),
            None => self.socket.read(buffer),
        }
    }
}

impl Write for Stream {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.send(bytes)? {
            0 if !bytes.is_empty() => Err(ErrorKind::WouldBlock.into()),
            taken => Ok(taken),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        self.send(&[])?;
        if self.has_unsent() { Err(ErrorKind::WouldBlock.into()) } else { Ok(()) }
    }
}

/// A socket that seems empty once a number of bytes have been read from it.
struct Limited<'a> {
    socket: &'a mut Socket,
    bytes_left: usize,
}

impl Read for Limited<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let room = buffer.len().min(self.bytes_left);
        if room == 0 {
            return Err(ErrorKind::WouldBlock.into());
        }
        self.socket.read(&mut buffer[..room]).inspect(|len| self.bytes_left -= len)
    }
}

impl Write for Limited<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.socket.write(bytes)
    }

    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        self.socket.write_vectored(parts)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Whether a short read or write proves that the socket is empty or full, so that the next change
/// brings an event. That is so on Linux. Elsewhere mio promises an event only after `WouldBlock`.
const SHORT_MEANS_EXHAUSTED: bool = cfg!(target_os = "linux");

struct Socket {
    tcp: TcpStream,
    readable: bool,
    writable: bool,
    /// Whether the poller has reported the end of the stream. The socket then stays readable,
    /// because the end may be behind a short read and no further event will announce it.
    ending: bool,
    faults: Option<(Faults, Traffic)>,
}

fn is_exhausted(result: &io::Result<usize>, asked: usize) -> bool {
    match result {
        Ok(done) => SHORT_MEANS_EXHAUSTED && (1..asked).contains(done),
        Err(error) => error.kind() == ErrorKind::WouldBlock,
    }
}

impl Socket {
    /// Bytes that a fault switch holds back do not count, or a node that is cut off would spin.
    fn is_readable(&self) -> bool {
        self.readable && self.faults.as_ref().is_none_or(|(faults, from)| faults.can_receive(*from))
    }
}

impl Read for Socket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if !self.is_readable() {
            return Err(ErrorKind::WouldBlock.into());
        }
        let result = self.tcp.read(buffer);
        self.readable = !is_exhausted(&result, buffer.len()) || self.ending;
        result
    }
}

impl Write for Socket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    /// Writes all the parts in one call. rustls gives each record as a part, and they should share
    /// a packet.
    fn write_vectored(&mut self, parts: &[IoSlice]) -> io::Result<usize> {
        if !self.writable || self.faults.as_ref().is_some_and(|(f, to)| !f.can_send(*to)) {
            return Err(ErrorKind::WouldBlock.into());
        }
        let written = match parts {
            // `send` skips the file layer that `writev` goes through.
            [only] => self.tcp.write(only),
            _ => self.tcp.write_vectored(parts),
        };
        let result = written.map_err(|error| match error.kind() {
            // The BSDs and Windows report this for a socket that is still connecting.
            ErrorKind::NotConnected if !self.ending => ErrorKind::WouldBlock.into(),
            _ => error,
        });
        // A broken connection can be read to its end, though the poller has not reported it yet.
        self.ending |= result.as_ref().is_err_and(|it| it.kind() != ErrorKind::WouldBlock);
        self.readable |= self.ending;
        self.writable =
            !is_exhausted(&result, parts.iter().map(|part| part.len()).sum()) || self.ending;
        result
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
