//! The datagram transport on a socket of its own.

use super::stream::Stream;
use ironfield_protocol::Time;
use ironfield_transport_udp::{Client, Closed, PACKET_MAX};
use mio::net::UdpSocket;
use mio::{Interest, Registry, Token};
use std::io::{self, ErrorKind, Read, Write};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;

/// The most packets read in one call. A socket's buffer holds fewer, so only a flood leaves any
/// unread, and the flood's next packet causes another event.
const PACKETS_PER_CALL: usize = 1024;

/// All that it takes to open a socket to one edge.
#[derive(Clone)]
pub(super) struct Endpoint {
    pub registry: Arc<Registry>,
    pub token: Token,
    pub address: SocketAddr,
    pub loopback_source: Option<Ipv4Addr>,
}

impl Endpoint {
    /// Opens a UDP socket. It is connected, so that the system reports when nothing is listening.
    fn udp(&self) -> io::Result<UdpSocket> {
        let any = if self.address.is_ipv4() {
            let source = self.loopback_source.filter(|_| self.address.ip().is_loopback());
            source.unwrap_or(Ipv4Addr::UNSPECIFIED).into()
        } else {
            Ipv6Addr::UNSPECIFIED.into()
        };
        let mut socket = UdpSocket::bind(SocketAddr::new(any, 0))?;
        socket.connect(self.address)?;
        self.registry.register(&mut socket, self.token, Interest::READABLE)?;
        Ok(socket)
    }
}

pub(super) struct Udp {
    endpoint: Endpoint,
    socket: UdpSocket,
    client: Client,
    awake: bool,
    /// Whether the system has reported that nothing is listening at the edge's address.
    refused: bool,
    now: Time,
}

impl Udp {
    pub fn new(now: Time, endpoint: Endpoint, server_key: &[u8; 32]) -> io::Result<Udp> {
        let (socket, client) = (endpoint.udp()?, Client::new(now, server_key)?);
        let mut udp = Udp { endpoint, socket, client, awake: false, refused: false, now };
        udp.send(&mut Vec::new());
        Ok(udp)
    }

    /// Packets are taken even while the game reads nothing, or the edge would think it dead.
    fn receive(&mut self) {
        let mut packet = [0; PACKET_MAX + 1];
        for _ in 0..PACKETS_PER_CALL {
            match self.socket.recv(&mut packet) {
                Ok(len) => self.client.receive(self.now, &packet[..len]),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return,
                Err(error) => self.refused |= is_refusal(&error),
            }
        }
    }

    /// A packet that cannot be sent is a lost packet, and is repaired like any other.
    fn send(&mut self, packet: &mut Vec<u8>) {
        let mut stranded = false;
        while self.client.transmit(self.now, packet) {
            match self.socket.send(packet) {
                Err(error) if is_refusal(&error) => self.refused = true,
                Err(error) => stranded |= error.kind() != ErrorKind::WouldBlock,
                Ok(_) => {}
            }
        }
        // This machine may have left the network whose address the socket has.
        let moved = |new: &UdpSocket| {
            new.local_addr().ok().map(|new| new.ip())
                != self.socket.local_addr().ok().map(|old| old.ip())
        };
        if stranded && let Some(socket) = self.endpoint.udp().ok().filter(moved) {
            self.socket = socket;
            self.client.moved();
        }
    }

    /// Returns an error once the connection is over and all its bytes have been read.
    fn check(&self) -> io::Result<()> {
        match self.client.closed() {
            _ if !self.client.readable().is_empty() => Ok(()),
            Some(Closed::Finished) => {
                Err(io::Error::new(ErrorKind::UnexpectedEof, "the edge hung up"))
            }
            Some(why) => Err(io::Error::other(why)),
            None if self.refused => Err(ErrorKind::ConnectionRefused.into()),
            None => Ok(()),
        }
    }
}

fn is_refusal(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::ConnectionRefused | ErrorKind::ConnectionReset)
}

impl Stream for Udp {
    fn wake(&mut self, _ending: bool) {
        self.awake = true;
    }

    fn is_connected(&mut self) -> io::Result<bool> {
        Ok(self.client.is_connected())
    }

    fn is_answered(&self) -> bool {
        self.client.is_answered()
    }

    fn is_udp(&self) -> bool {
        self.client.is_connected()
    }

    fn is_congested(&self) -> bool {
        self.client.is_congested()
    }

    fn unheard_from(&self) -> Time {
        self.client.unheard_from()
    }

    fn advance(&mut self, now: Time, packet: &mut Vec<u8>) -> io::Result<()> {
        self.now = now;
        if std::mem::take(&mut self.awake) {
            self.receive();
        }
        self.send(packet);
        self.check()
    }

    fn deadline(&self) -> Time {
        self.client.deadline()
    }

    #[cfg(feature = "test-hooks")]
    fn prefetch(&self) {
        self.client.prefetch();
    }
}

impl Read for Udp {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.check()?;
        let len = self.client.readable().read(buffer)?;
        self.client.consume(len);
        if len == 0 { Err(ErrorKind::WouldBlock.into()) } else { Ok(len) }
    }
}

impl Write for Udp {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self.client.write(bytes) {
            0 => Err(ErrorKind::WouldBlock.into()),
            len => Ok(len),
        }
    }

    /// The `advance` that follows every write does the sending.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Udp {
    fn drop(&mut self) {
        self.client.abort(self.now);
        self.send(&mut Vec::new());
    }
}
