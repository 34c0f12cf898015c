//! Learns which of a machine's addresses a UDP packet was sent to, and sends the answer from it.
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

/// The control buffer of one packet, laid out as the single control message that it can hold.
#[repr(C)]
#[derive(Clone, Copy)]
pub struct PacketInfo {
    header: libc::cmsghdr,
    data: Data,
}

#[repr(C)]
#[derive(Clone, Copy)]
union Data {
    v4: in_pktinfo,
    v6: in6_pktinfo,
}

impl PacketInfo {
    pub fn empty() -> PacketInfo {
        // SAFETY: it holds only integers, for which zero is valid.
        unsafe { std::mem::zeroed() }
    }

    /// Has the kernel fill this buffer when it receives `message`.
    pub fn attach_for_receiving(&mut self, message: &mut libc::msghdr) {
        message.msg_control = std::ptr::from_mut(self).cast();
        message.msg_controllen = size_of::<PacketInfo>() as _;
    }

    /// The address that the packet was sent to, if the kernel has said.
    pub fn local_address(&self) -> Option<IpAddr> {
        // SAFETY: both fields hold only integers, and every byte has been zeroed or written.
        let (v4, v6) = unsafe { (self.data.v4, self.data.v6) };
        match (self.header.cmsg_level, self.header.cmsg_type) {
            (IPPROTO_IP, IP_PKTINFO) => Some(v4.ipi_spec_dst.s_addr.to_ne_bytes().into()),
            (IPPROTO_IPV6, IPV6_PKTINFO) => Some(v6.ipi6_addr.s6_addr.into()),
            _ => None,
        }
    }

    /// Makes `message` leave from `local`. The buffer must be empty.
    pub fn attach_for_sending(&mut self, message: &mut libc::msghdr, local: IpAddr) {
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
        message.msg_controllen = self.header.cmsg_len as _;
        message.msg_control = std::ptr::from_mut(self).cast();
    }
}
