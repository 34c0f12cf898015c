//! Builds frames, and hands them to one network device.

use super::kernel::{Mac, Path};
use super::xdp::XdpQueue;
use crate::udp::Sender;
use crate::udp::linux::{self, Messages};
use etherparse::{EtherType, Ethernet2Header, IpNumber, Ipv4Header, Ipv6Header, UdpHeader};
use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};
use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr};
use std::ops::Range;

/// As Linux's default.
const HOP_LIMIT: u8 = 64;

const FITS: &str = "a packet fits its frame";

/// Each pair is the source and then the destination.
pub struct Frame<'a> {
    pub macs: (Mac, Mac),
    pub path: Path,
    pub ports: (u16, u16),
    pub payload: &'a [u8],
}

impl Frame<'_> {
    pub fn ip_len(&self) -> usize {
        let ip_header = if self.path.to.is_ipv4() { Ipv4Header::MIN_LEN } else { Ipv6Header::LEN };
        ip_header + UdpHeader::LEN + self.payload.len()
    }

    pub fn len(&self) -> usize {
        Ethernet2Header::LEN + self.ip_len()
    }

    /// Fills `out`, which has the frame's length.
    pub fn write(&self, mut out: &mut [u8]) {
        // `etherparse`'s builder would copy kilobytes for each frame.
        let ((source, destination), (from_port, to_port)) = (self.macs, self.ports);
        let ethernet = |ether_type| Ethernet2Header { source, destination, ether_type }.to_bytes();
        let mut put =
            |bytes: &[u8]| out.split_off_mut(..bytes.len()).expect(FITS).copy_from_slice(bytes);
        let udp_len = (UdpHeader::LEN + self.payload.len()) as u16;
        let udp = match (self.path.from, self.path.to) {
            (IpAddr::V4(from), IpAddr::V4(to)) => {
                let mut ip =
                    Ipv4Header::new(udp_len, HOP_LIMIT, IpNumber::UDP, from.octets(), to.octets())
                        .expect(FITS);
                ip.header_checksum = ip.calc_header_checksum();
                put(&ethernet(EtherType::IPV4));
                put(&ip.to_bytes()[..Ipv4Header::MIN_LEN]);
                UdpHeader::with_ipv4_checksum(from_port, to_port, &ip, self.payload)
            }
            (IpAddr::V6(from), IpAddr::V6(to)) => {
                let ip = Ipv6Header {
                    payload_length: udp_len,
                    next_header: IpNumber::UDP,
                    hop_limit: HOP_LIMIT,
                    source: from.octets(),
                    destination: to.octets(),
                    ..Ipv6Header::default()
                };
                put(&ethernet(EtherType::IPV6));
                put(&ip.to_bytes());
                UdpHeader::with_ipv6_checksum(from_port, to_port, &ip, self.payload)
            }
            _ => unreachable!("such a path has no hop"),
        };
        put(&udp.expect(FITS).to_bytes());
        put(self.payload);
    }
}

pub enum Device {
    Packet(PacketQueue),
    Xdp(Box<XdpQueue>),
}

impl Device {
    /// An `AF_XDP` socket needs one of the device's `queues` to itself, and there may be more threads than those.
    pub fn open(index: u32, queues: u32, kind: Sender) -> io::Result<Device> {
        if kind == Sender::Raw {
            match XdpQueue::open(index, queues) {
                Ok(queue) => return Ok(Device::Xdp(Box::new(queue))),
                Err(error) => {
                    tracing::info!(index, %error, "using AF_PACKET on a device, and not AF_XDP")
                }
            }
        }
        PacketQueue::open(index).map(Device::Packet)
    }

    /// Returns whether it had room for the frame.
    pub fn queue(&mut self, frame: &Frame) -> bool {
        match self {
            Device::Packet(queue) => queue.push(frame),
            Device::Xdp(queue) => queue.push(frame),
        }
    }

    /// Sends what is queued, and returns how many frames the kernel refused.
    pub fn flush(&mut self) -> usize {
        match self {
            Device::Packet(queue) => queue.flush(),
            Device::Xdp(queue) => queue.flush(),
        }
    }
}

/// With no protocol, it receives nothing.
pub fn packet_socket() -> io::Result<Socket> {
    Socket::new(Domain::PACKET, Type::RAW.nonblocking(), None)
}

/// An `AF_PACKET` socket. Its frames pass the device's queueing discipline.
pub struct PacketQueue {
    socket: Socket,
    messages: Box<Messages>,
    bytes: Vec<u8>,
    frames: Vec<Range<usize>>,
    is_device_gone: bool,
}

impl PacketQueue {
    fn open(index: u32) -> io::Result<PacketQueue> {
        let (socket, mut storage) = (packet_socket()?, SockAddrStorage::zeroed());
        // SAFETY: `sockaddr_ll` is one of the system's types of address, and has the family and length that are given.
        let address = unsafe {
            let link = storage.view_as::<libc::sockaddr_ll>();
            (link.sll_family, link.sll_ifindex) = (libc::AF_PACKET as _, index as _);
            SockAddr::new(storage, size_of::<libc::sockaddr_ll>() as _)
        };
        linux::enlarge_buffers(&socket)?;
        socket.bind(&address)?;
        let messages = Messages::new(Ipv4Addr::UNSPECIFIED.into());
        Ok(PacketQueue {
            socket,
            messages,
            bytes: Vec::new(),
            frames: Vec::new(),
            is_device_gone: false,
        })
    }

    fn push(&mut self, frame: &Frame) -> bool {
        if self.is_device_gone {
            return false;
        }
        let place = self.bytes.len()..self.bytes.len() + frame.len();
        self.bytes.resize(place.end, 0);
        frame.write(&mut self.bytes[place.clone()]);
        self.frames.push(place);
        true
    }

    fn flush(&mut self) -> usize {
        let (mut left, mut refused) = (&self.frames[..], 0);
        while !left.is_empty() {
            let frames = left.iter().map(|place| &self.bytes[place.clone()]);
            let (sent, lost) = match self.messages.send_frames(&self.socket, frames) {
                Ok(sent) => (sent, 0),
                Err(error) if error.kind() == ErrorKind::WouldBlock => (0, left.len()),
                Err(error) => {
                    self.is_device_gone |= error.raw_os_error() == Some(libc::ENXIO);
                    (0, 1)
                }
            };
            (left, refused) = (&left[sent + lost..], refused + lost);
        }
        self.bytes.clear();
        self.frames.clear();
        refused
    }
}
