//! Looks names up on other threads, and remembers them, so that a failover never waits for DNS.

use ironfield_protocol::Time;
use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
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

#[derive(Default)]
pub(super) struct Resolver {
    names: HashMap<String, Entry>,
}

impl Resolver {
    /// Returns an address for `host`, or `None` if the caller should ask again shortly.
    pub fn resolve(&mut self, now: Time, host: &str) -> io::Result<Option<IpAddr>> {
        if let Ok(address) = host.parse() {
            return Ok(Some(address));
        }
        if self.names.len() >= NAMES_MAX {
            self.names.clear();
        }
        let entry = self.names.entry(host.to_owned()).or_default();
        match entry.lookup.as_ref().map(Receiver::try_recv) {
            None if now >= entry.stale_at => entry.lookup = Some(look_up(host.to_owned())?),
            None | Some(Err(TryRecvError::Empty)) => {}
            Some(answer) => {
                entry.lookup = None;
                match answer.map_err(io::Error::other).flatten() {
                    Ok(addresses) => (entry.addresses, entry.stale_at) = (addresses, now + FRESH),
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

fn look_up(host: String) -> io::Result<Receiver<io::Result<Vec<IpAddr>>>> {
    let (answer, receiver) = mpsc::channel();
    let find = move || {
        let found = (host.as_str(), 0).to_socket_addrs()?;
        let addresses: Vec<_> = found.map(|address: SocketAddr| address.ip()).collect();
        if addresses.is_empty() { Err(ErrorKind::NotFound.into()) } else { Ok(addresses) }
    };
    std::thread::Builder::new().name("ironfield-dns".into()).spawn(move || answer.send(find()))?;
    Ok(receiver)
}
