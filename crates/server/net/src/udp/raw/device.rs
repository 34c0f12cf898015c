//! Hands frames to one network device.

use super::xdp::XdpQueue;
use crate::udp::Sender;
use crate::udp::linux::{self, Messages};
use crate::udp::raw::frame::Frame;
use socket2::{Domain, SockAddr, SockAddrStorage, Socket, Type};
use std::io::{self, ErrorKind};
use std::net::Ipv4Addr;
use std::ops::Range;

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
