//! Name resolution for this process's HTTP clients.
//!
//! A lookup cannot be cancelled, and that of a dead node's name may take many seconds. So each runs on
//! a thread of its own and not in a pool that other work needs, and a name has one lookup at a time.

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Mutex, MutexGuard};

type Lookup = Shared<BoxFuture<'static, Result<Vec<SocketAddr>, String>>>;

fn running() -> MutexGuard<'static, BTreeMap<String, Lookup>> {
    static RUNNING: Mutex<BTreeMap<String, Lookup>> = Mutex::new(BTreeMap::new());
    RUNNING.lock().expect("no holder panics")
}

pub struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let lookup = join_or_start(name.as_str());
        Box::pin(async move { Ok(Box::new(lookup?.await?.into_iter()) as Addrs) })
    }
}

fn join_or_start(name: &str) -> std::io::Result<Lookup> {
    let mut lookups = running();
    if let Some(lookup) = lookups.get(name) {
        return Ok(lookup.clone());
    }
    let (host, (answer, answered)) = (name.to_owned(), tokio::sync::oneshot::channel());
    std::thread::Builder::new().name("lookup".into()).spawn(move || {
        let found = (host.as_str(), 0).to_socket_addrs();
        running().remove(&host);
        answer.send(found.map(Vec::from_iter).map_err(|error| error.to_string())).ok();
    })?;
    let lookup =
        answered.map(|it| it.unwrap_or_else(|error| Err(error.to_string()))).boxed().shared();
    lookups.insert(name.into(), lookup.clone());
    Ok(lookup)
}
