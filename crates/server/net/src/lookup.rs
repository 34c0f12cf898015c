//! Name resolution that does not block an event loop. Each lookup runs on a thread of its own.

use crate::addresses;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver};

/// One name that is being resolved.
pub struct Lookup(Receiver<io::Result<Vec<SocketAddr>>>);

impl Lookup {
    /// Starts resolving `host:port`. A numeric address needs no thread and is ready at once.
    pub fn start(address: &str) -> Lookup {
        let (answer, answered) = mpsc::sync_channel(1);
        if let Ok(numeric) = address.parse() {
            answer.send(Ok(vec![numeric])).ok();
            return Lookup(answered);
        }
        let (name, failure) = (address.to_owned(), answer.clone());
        let resolve = move || answer.send(resolve(&name));
        if let Err(error) = std::thread::Builder::new().name("lookup".into()).spawn(resolve) {
            failure.send(Err(error)).ok();
        }
        Lookup(answered)
    }

    /// What an earlier lookup of `host:port` found, perhaps in an earlier process.
    pub fn recall(address: &str) -> Vec<SocketAddr> {
        let recall = |(name, port): (&str, &str)| Some(addresses::recall(name, port.parse().ok()?));
        address.rsplit_once(':').and_then(recall).unwrap_or_default()
    }

    /// Takes the result if it is ready. It is an error or at least one address, and is returned
    /// only once.
    pub fn poll(&mut self) -> Option<io::Result<Vec<SocketAddr>>> {
        self.0.try_recv().ok()
    }
}

fn resolve(name: &str) -> io::Result<Vec<SocketAddr>> {
    let found: Vec<_> = name.to_socket_addrs()?.collect();
    if found.is_empty() {
        Err(io::Error::other(format!("{name} has no address")))
    } else {
        addresses::remember(name.rsplit_once(':').map_or(name, |(host, _)| host), &found);
        Ok(found)
    }
}
