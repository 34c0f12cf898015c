//! A UDP message's control data: which of the machine's addresses it was sent to or is to leave from, and
//! where the kernel is to split it.
//!
//! A socket that is bound to `0.0.0.0` or `::` otherwise answers from the address that the routing
//! table prefers, which a client that dialled a second or a floating address would ignore.

use crate::socket_option;
use libc::{IP_PKTINFO, IPPROTO_IP, IPPROTO_IPV6, IPV6_PKTINFO, c_int, in_pktinfo, in6_pktinfo};
use socket2::Socket;
use std::io;
use std::net::IpAddr;

/// Asks the kernel to say where each packet was sent. An IPv6 socket reports IPv4 packets too, with
/// a mapped address.
pub fn enable(socket: &Socket, bound_to: IpAddr) -> io::Result<()> {
    let on: c_int = 1;
    match bound_to {
        IpAddr::V4(_) => socket_option::set(socket, IPPROTO_IP, IP_PKTINFO, &on),
        IpAddr::V6(_) => socket_option::set(socket, IPPROTO_IPV6, libc::IPV6_RECVPKTINFO, &on),
    }
}

/// The control buffer of one message, laid out as the two control messages that it can hold.
#[repr(C)]
pub struct Control {
    segment: Segment,
    info: PacketInfo,
}

#[repr(C)]
struct Segment {
    header: libc::cmsghdr,
    len: u16,
}

#[repr(C)]
struct PacketInfo {
    header: libc::cmsghdr,
    data: Data,
}

#[repr(C)]
#[derive(Clone, Copy)]
union Data {
    v4: in_pktinfo,
    v6: in6_pktinfo,
}

impl Control {
    /// Has the kernel fill this buffer when it receives `message`.
    pub fn attach_for_receiving(&mut self, message: &mut libc::msghdr) {
        self.info.header.cmsg_type = 0;
        message.msg_control = (&raw mut self.info).cast();
        message.msg_controllen = size_of::<PacketInfo>() as _;
    }

    /// The address that the packet was sent to, if the kernel has said.
    pub fn local_address(&self) -> Option<IpAddr> {
        // SAFETY: both fields hold only integers, and every byte has been zeroed or written.
        let (v4, v6) = unsafe { (self.info.data.v4, self.info.data.v6) };
        match (self.info.header.cmsg_level, self.info.header.cmsg_type) {
            (IPPROTO_IP, IP_PKTINFO) => Some(v4.ipi_spec_dst.s_addr.to_ne_bytes().into()),
            (IPPROTO_IPV6, IPV6_PKTINFO) => Some(v6.ipi6_addr.s6_addr.into()),
            _ => None,
        }
    }

    /// Makes `message` leave from `local`, as packets of `segment_len` bytes.
    #[inline]
    pub fn attach_for_sending(
        &mut self,
        message: &mut libc::msghdr,
        local: Option<IpAddr>,
        segment_len: Option<u16>,
    ) {
        let mut used = size_of::<Segment>()..size_of::<Segment>();
        if let Some(len) = segment_len {
            let header = &mut self.segment.header;
            (header.cmsg_level, header.cmsg_type) = (libc::SOL_UDP, libc::UDP_SEGMENT);
            header.cmsg_len = (size_of::<libc::cmsghdr>() + size_of_val(&len)) as _;
            (self.segment.len, used.start) = (len, 0);
        }
        used.end += local.map_or(0, |local| self.info.set(local));
        message.msg_control = std::ptr::from_mut(self).wrapping_byte_add(used.start).cast();
        message.msg_controllen = used.len() as _;
    }
}

impl PacketInfo {
    /// Returns its length.
    fn set(&mut self, local: IpAddr) -> usize {
        self.data.v6 =
            in6_pktinfo { ipi6_addr: libc::in6_addr { s6_addr: [0; 16] }, ipi6_ifindex: 0 };
        let data_len = match local {
            IpAddr::V4(ip) => {
                (self.header.cmsg_level, self.header.cmsg_type) = (IPPROTO_IP, IP_PKTINFO);
                self.data.v4.ipi_spec_dst.s_addr = u32::from_ne_bytes(ip.octets());
                size_of::<in_pktinfo>()
            }
            IpAddr::V6(ip) => {
                (self.header.cmsg_level, self.header.cmsg_type) = (IPPROTO_IPV6, IPV6_PKTINFO);
                self.data.v6.ipi6_addr.s6_addr = ip.octets();
                size_of::<in6_pktinfo>()
            }
        };
        self.header.cmsg_len = (size_of::<libc::cmsghdr>() + data_len) as _;
        size_of::<libc::cmsghdr>() + data_len
    }
}
