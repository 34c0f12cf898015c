//! A packet's addresses and ports, in the form in which the program looks them up.

use ironfield_transport_udp::Ends;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

/// The source and destination addresses and then their ports, as they lie in a packet. With IPv4, zeros follow.
pub type Flow = [u8; IPV6_LEN];

pub const IPV4_LEN: usize = 2 * 4 + 4;
pub const IPV6_LEN: usize = 2 * 16 + 4;

/// The flow of a client of the socket at `local`. There is none if it would not say all that `client` does, such as
/// the link of a link-local address.
pub fn of(client: Ends, local: SocketAddr) -> Option<Flow> {
    let mut flow = Vec::with_capacity(IPV6_LEN);
    for ip in [client.client.ip(), client.server.unwrap_or(local.ip())] {
        match ip.to_canonical() {
            IpAddr::V4(ip) => flow.extend(ip.octets()),
            IpAddr::V6(ip) => flow.extend(ip.octets()),
        }
    }
    flow.extend([client.client.port(), local.port()].map(u16::to_be_bytes).as_flattened());
    flow.resize(IPV6_LEN, 0);
    flow.try_into().ok().filter(|flow| ends(flow, local) == client)
}

/// What the socket at `local` would have said of a packet of this flow.
pub fn ends(flow: &Flow, local: SocketAddr) -> Ends {
    fn field<const N: usize>(flow: &Flow, at: usize) -> [u8; N] {
        *flow[at..].first_chunk().expect("it is within the flow")
    }
    let ipv4 = |at| match Ipv4Addr::from(field::<4>(flow, at)) {
        ip if local.is_ipv6() => IpAddr::V6(ip.to_ipv6_mapped()),
        ip => IpAddr::V4(ip),
    };
    // No socket has the port 0.
    let (from, to, port) = match field(flow, IPV6_LEN - 2) {
        [0, 0] => (ipv4(0), ipv4(4), field(flow, 8)),
        _ => (field::<16>(flow, 0).into(), field::<16>(flow, 16).into(), field(flow, 32)),
    };
    let client = SocketAddr::new(from, u16::from_be_bytes(port));
    Ends { client, server: local.ip().is_unspecified().then_some(to) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_that_needs_its_link_named_has_no_flow() {
        let local = "[::]:7400".parse().unwrap();
        let ends = |client: &str| Ends {
            client: client.parse().unwrap(),
            server: Some("fe80::1".parse().unwrap()),
        };
        assert!(of(ends("[fd00::2]:9"), local).is_some());
        assert!(of(ends("[fe80::2%3]:9"), local).is_none());
    }
}
