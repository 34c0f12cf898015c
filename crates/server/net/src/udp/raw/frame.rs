//! Builds the Ethernet frame around a datagram.

use crate::udp::raw::kernel::{Mac, Path};
use etherparse::{EtherType, Ethernet2Header, IpNumber, Ipv4Header, Ipv6Header, UdpHeader};
use std::net::IpAddr;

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
