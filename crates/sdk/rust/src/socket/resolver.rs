//! Looks names up on other threads, and remembers them, so that a failover never waits for DNS.

use ironfield_protocol::Time;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::IpAddr;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

/// How long an answer is fresh. An older one is still used while a new one is fetched.
const FRESH: Duration = Duration::from_secs(30);
const NAMES_MAX: usize = 4096;

#[derive(Default)]
struct Entry {
    /// The name's addresses, with the one to try next at the front.
    addresses: Vec<IpAddr>,
    stale_at: Time,
    lookup: Option<Receiver<io::Result<Vec<IpAddr>>>>,
}

type LookUp = fn(&str) -> io::Result<Vec<IpAddr>>;

pub(super) struct Resolver {
    names: HashMap<String, Entry>,
    /// On a network that has only IPv6, Apple's systems reach an IPv4 address through the NAT64 address that
    /// `getaddrinfo` makes of it. Android translates the packets instead.
    looks_up_ipv4: bool,
    look_up: LookUp,
}

impl Default for Resolver {
    fn default() -> Resolver {
        Resolver {
            names: HashMap::new(),
            looks_up_ipv4: cfg!(target_vendor = "apple"),
            // The standard library would not pass a numeric address on to the system.
            look_up: |host| Ok(dns_lookup::lookup_host(host)?.collect()),
        }
    }
}

impl Resolver {
    /// Returns an address for `host`, or `None` if the caller should ask again shortly.
    pub fn resolve(&mut self, now: Time, host: &str) -> io::Result<Option<IpAddr>> {
        let literal = host.parse::<IpAddr>().ok();
        if literal.is_some_and(|address| address.is_ipv6() || !self.looks_up_ipv4) {
            return Ok(literal);
        }
        // A NAT64 address is useless once the phone has changed networks, so every dial renews it.
        let stale_at = if literal.is_some() { now } else { now + FRESH };
        if self.names.len() >= NAMES_MAX {
            self.names.clear();
        }
        let entry = self.names.entry(host.to_owned()).or_default();
        match entry.lookup.as_ref().map(Receiver::try_recv) {
            None if now >= entry.stale_at => entry.lookup = Some(spawn(self.look_up, host)?),
            None | Some(Err(TryRecvError::Empty)) => {}
            Some(answer) => {
                entry.lookup = None;
                match answer.map_err(io::Error::other).flatten() {
                    Ok(addresses) => (entry.addresses, entry.stale_at) = (addresses, stale_at),
                    Err(error) if entry.addresses.is_empty() => return Err(error),
                    Err(_) => {}
                }
            }
        }
        Ok(entry.addresses.first().copied())
    }

    /// Puts the name's next address first, unless another client already has.
    pub fn unanswered(&mut self, host: &str, address: IpAddr) {
        if let Some(entry) = self.names.get_mut(host)
            && entry.addresses.first() == Some(&address)
        {
            entry.addresses.rotate_left(1);
        }
    }
}

fn spawn(look_up: LookUp, host: &str) -> io::Result<Receiver<io::Result<Vec<IpAddr>>>> {
    let (host, (answer, receiver)) = (host.to_owned(), mpsc::channel());
    let find = move || {
        let as_it_is = |error| host.parse().map(|address| vec![address]).map_err(|_| error);
        let addresses = look_up(&host).or_else(as_it_is)?;
        if addresses.is_empty() { Err(ErrorKind::NotFound.into()) } else { Ok(addresses) }
    };
    std::thread::Builder::new().name("ironfield-dns".into()).spawn(move || answer.send(find()))?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use super::*;

    const EDGE: &str = "192.0.2.1";
    const TRANSLATED: &str = "64:ff9b::c000:201";

    #[expect(clippy::disallowed_methods, reason = "it waits for a thread")]
    fn comes_to(resolver: &mut Resolver, expected: &str) -> bool {
        (0..5000).any(|_| {
            std::thread::sleep(Duration::from_millis(1));
            resolver.resolve(Time::ZERO, EDGE).unwrap() == expected.parse().ok()
        })
    }

    #[test]
    fn an_ipv4_address_follows_the_phone_onto_a_nat64_network_and_off_it() {
        let mut resolver = Resolver { looks_up_ipv4: true, ..Resolver::default() };
        assert!(comes_to(&mut resolver, EDGE));
        resolver.look_up = |_| Ok(vec![TRANSLATED.parse().unwrap()]);
        assert!(comes_to(&mut resolver, TRANSLATED));
        resolver.look_up = |_| Err(ErrorKind::NotFound.into());
        assert!(comes_to(&mut resolver, EDGE));
    }
}
