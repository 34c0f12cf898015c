//! Looks names up on other threads, and remembers them, so that a failover never waits for DNS.
//!
//! An answer holds only for the network that gave it. So once all of a host's addresses have failed, it is
//! looked up again, even if it is an address itself: a network with only IPv6 reaches that at another.

use super::network;
use ironfield_protocol::Time;
use std::collections::HashMap;
use std::io;
use std::net::IpAddr;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::time::Duration;

/// How long a name's answer is fresh. An older one is still used while a new one is fetched.
const FRESH: Duration = Duration::from_secs(30);
/// A host whose addresses fail is looked up at most this often.
const AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A lookup on a network that has since been left may hang for half a minute, so a later one does not wait for it.
const LOOKUPS_MAX: usize = 8;
const NAMES_MAX: usize = 4096;

type Answer = io::Result<Vec<IpAddr>>;

#[derive(Default)]
struct Entry {
    /// The host's addresses, with the one to try next at the front.
    addresses: Vec<IpAddr>,
    /// How many have failed since they were found.
    failures: usize,
    stale_at: Time,
    may_look_up_at: Time,
    /// Those that are under way, the oldest first.
    lookups: Vec<Receiver<Answer>>,
}

pub(super) struct Resolver {
    names: HashMap<String, Entry>,
    /// Begins a lookup.
    begin: fn(String) -> io::Result<Receiver<Answer>>,
}

impl Default for Resolver {
    fn default() -> Resolver {
        Resolver { names: HashMap::new(), begin: look_up_on_a_thread }
    }
}

impl Resolver {
    /// Returns an address for `host`, or `None` if the caller should ask again shortly.
    pub fn resolve(&mut self, now: Time, host: &str) -> io::Result<Option<IpAddr>> {
        if self.names.len() >= NAMES_MAX {
            self.names.clear();
        }
        let literal = host.parse::<IpAddr>().ok();
        let entry = self.names.entry(host.to_owned()).or_insert_with(|| Entry {
            addresses: Vec::from_iter(literal),
            stale_at: literal.map_or(Time::ZERO, |_| Time::NEVER),
            ..Entry::default()
        });
        match entry.take_answer() {
            Some(Ok(addresses)) => {
                let stale_at = literal.map_or(now + FRESH, |_| Time::NEVER);
                (entry.addresses, entry.failures, entry.stale_at) = (addresses, 0, stale_at);
            }
            Some(Err(error)) if entry.addresses.is_empty() => {
                entry.may_look_up_at = now;
                return Err(error);
            }
            Some(Err(_)) | None => {}
        }
        let is_stale = now >= entry.stale_at || entry.failures >= entry.addresses.len();
        if is_stale && now >= entry.may_look_up_at && entry.lookups.len() < LOOKUPS_MAX {
            entry.lookups.push((self.begin)(host.to_owned())?);
            entry.may_look_up_at = now + AGAIN_AFTER;
        }
        Ok(entry.addresses.first().copied())
    }

    /// Puts the host's next address first, unless another client already has.
    pub fn unanswered(&mut self, host: &str, address: IpAddr) {
        if let Some(entry) = self.names.get_mut(host)
            && entry.addresses.first() == Some(&address)
        {
            entry.addresses.rotate_left(1);
            entry.failures += 1;
        }
    }
}

impl Entry {
    /// Takes the newest answer that has come, and gives up the lookups before it.
    fn take_answer(&mut self) -> Option<Answer> {
        let mut newest_first = self.lookups.iter().map(Receiver::try_recv).enumerate().rev();
        let (at, answer) = newest_first.find(|(_, it)| !matches!(it, Err(TryRecvError::Empty)))?;
        self.lookups.drain(..=at);
        Some(answer.map_err(io::Error::other).flatten())
    }
}

fn look_up_on_a_thread(host: String) -> io::Result<Receiver<Answer>> {
    let (answer, receiver) = mpsc::channel();
    let find = move || answer.send(network::look_up(&host));
    std::thread::Builder::new().name("ironfield-dns".into()).spawn(find)?;
    Ok(receiver)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::RefCell;

    const OLD: IpAddr = IpAddr::V4(std::net::Ipv4Addr::new(192, 0, 2, 1));
    const NEW: IpAddr =
        IpAddr::V6(std::net::Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0xc000, 0x201));

    thread_local!(static ASKED: RefCell<Vec<mpsc::Sender<Answer>>> = const { RefCell::new(Vec::new()) });

    fn resolver() -> Resolver {
        let begin = |_| {
            let (answer, receiver) = mpsc::channel();
            ASKED.with_borrow_mut(|asked| asked.push(answer));
            Ok(receiver)
        };
        Resolver { begin, ..Resolver::default() }
    }

    fn answer_newest(address: IpAddr) {
        ASKED.with_borrow(|asked| asked.last().unwrap().send(Ok(vec![address])).unwrap());
    }

    /// Dials every 100 ms in this span, to no avail, and returns the last address that was tried.
    fn fail(resolver: &mut Resolver, host: &str, span_ms: std::ops::Range<u64>) -> Option<IpAddr> {
        let dial = |_, millis| {
            let address =
                resolver.resolve(Time::ZERO + Duration::from_millis(millis), host).unwrap();
            address.inspect(|&address| resolver.unanswered(host, address))
        };
        span_ms.step_by(100).fold(None, dial)
    }

    #[test]
    fn a_host_whose_addresses_fail_is_looked_up_again_though_earlier_lookups_hang() {
        for host in ["play.test", "192.0.2.1"] {
            let mut resolver = resolver();
            fail(&mut resolver, host, 0..200);
            answer_newest(OLD);
            assert_eq!(fail(&mut resolver, host, 200..4000), Some(OLD));
            assert_eq!(ASKED.with_borrow(Vec::len), 4);
            answer_newest(NEW);
            assert_eq!(fail(&mut resolver, host, 4000..4001), Some(NEW));
            ASKED.take();
        }
    }

    #[test]
    fn an_address_that_works_is_never_looked_up() {
        let mut resolver = resolver();
        for now in [Time::ZERO, Time::ZERO + 10 * FRESH] {
            assert_eq!(resolver.resolve(now, "192.0.2.1").unwrap(), Some(OLD));
        }
        assert!(ASKED.take().is_empty());
    }
}
