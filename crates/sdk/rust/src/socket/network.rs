//! Asks the system what the network that it is on now can reach.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

/// A name that has only this IPv4 address, so that its IPv6 addresses show how a network translates (RFC 7050).
const IPV4_ONLY: (&str, Ipv4Addr) = ("ipv4only.arpa", Ipv4Addr::new(192, 0, 0, 170));

/// Where an IPv4 address's bytes go in its translation, for each length of prefix (RFC 6052).
const PLACES: [[usize; 4]; 6] =
    [[12, 13, 14, 15], [9, 10, 11, 12], [7, 9, 10, 11], [6, 7, 9, 10], [5, 6, 7, 9], [4, 5, 6, 7]];

/// The address from which this machine would send to `address`, or `None` if it has no route there. No packet is sent.
pub(super) fn source_for(address: IpAddr) -> Option<IpAddr> {
    let any: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect((address, 1)).and_then(|()| socket.local_addr()).ok().map(|local| local.ip())
}

/// The addresses at which to try `host`, which is a name or an address. This may block for seconds.
pub(super) fn look_up(host: &str) -> io::Result<Vec<IpAddr>> {
    // Unlike the standard library, this hands an address to `getaddrinfo` too. Apple's systems translate it there.
    let system = |host: &str| Ok(dns_lookup::lookup_host(host)?.collect());
    look_up_with(host, system, |address| source_for(address).is_some())
}

fn look_up_with(
    host: &str,
    system: impl Fn(&str) -> io::Result<Vec<IpAddr>>,
    has_route: impl Fn(IpAddr) -> bool,
) -> io::Result<Vec<IpAddr>> {
    let mut addresses = system(host)?;
    // The network may have only IPv6, and reach IPv4 through a NAT64 gateway.
    if !addresses.iter().any(|&address| has_route(address)) {
        let examples = system(IPV4_ONLY.0).unwrap_or_default();
        let translate = |&address| examples.iter().find_map(|&it| translate(address, it));
        addresses.splice(..0, Vec::from_iter(addresses.iter().filter_map(translate)));
    }
    if addresses.is_empty() { Err(ErrorKind::NotFound.into()) } else { Ok(addresses) }
}

/// Translates an IPv4 address as `example` does that of [`IPV4_ONLY`].
fn translate(address: IpAddr, example: IpAddr) -> Option<IpAddr> {
    let (IpAddr::V4(address), IpAddr::V6(example)) = (address, example) else { return None };
    let mut bytes = example.octets();
    let places = PLACES.iter().find(|it| it.map(|place| bytes[place]) == IPV4_ONLY.1.octets())?;
    places.iter().zip(address.octets()).for_each(|(&place, byte)| bytes[place] = byte);
    Some(bytes.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(addresses: &[&str]) -> Vec<IpAddr> {
        addresses.iter().map(|it| it.parse().unwrap()).collect()
    }

    /// The results are the examples of RFC 6052, section 2.4.
    #[test]
    fn an_ipv4_address_is_translated_for_any_prefix_on_a_network_that_has_only_ipv6() {
        for (example, translated) in [
            ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
            ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
            ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
            ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
            ("2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"),
            ("64:ff9b::192.0.0.170", "64:ff9b::192.0.2.33"),
        ] {
            let system = |host: &str| match host {
                "ipv4only.arpa" => Ok(parse(&["192.0.0.170", "64:ff9b::192.0.0.171", example])),
                _ => Ok(parse(&["192.0.2.33"])),
            };
            for host in ["192.0.2.33", "play.test"] {
                let found = look_up_with(host, system, |it| it.is_ipv6()).unwrap();
                assert_eq!(found, parse(&[translated, "192.0.2.33"]));
                assert_eq!(look_up_with(host, system, |_| true).unwrap(), parse(&["192.0.2.33"]));
            }
        }
    }

    #[test]
    fn the_system_gives_back_an_address_that_it_has_a_route_to() {
        assert_eq!(look_up("127.0.0.1").unwrap(), parse(&["127.0.0.1"]));
    }
}
