//! Resolves names for the HTTP clients of a node, so that a name server's outage stops nothing.
//!
//! The last answer is used while lookups fail or are slow. A name has one lookup at a time, on a
//! thread of its own: a lookup cannot be cancelled, so those of a few dead nodes' names would
//! otherwise fill the blocking pool, which the archive needs.

use ironfield_server_net::addresses;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::watch;

/// How long a lookup is waited for when an earlier answer is at hand.
const PATIENCE: Duration = Duration::from_millis(50);

struct State {
    is_under_way: bool,
    /// The last answer that had an address.
    known: Vec<SocketAddr>,
}

#[derive(Clone)]
pub struct Resolver {
    names: Arc<Mutex<HashMap<String, watch::Sender<State>>>>,
    look_up: fn(&str) -> Vec<SocketAddr>,
}

impl Default for Resolver {
    fn default() -> Resolver {
        let look_up = |name: &str| (name, 0).to_socket_addrs().into_iter().flatten().collect();
        Resolver { names: Arc::default(), look_up }
    }
}

impl Resolver {
    async fn addresses(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let recalled =
            || watch::Sender::new(State { is_under_way: false, known: addresses::recall(name, 0) });
        let state = self.names.lock().unwrap().entry(name.into()).or_insert_with(recalled).clone();
        let mut changes = state.subscribe();
        if state.send_if_modified(|it| !std::mem::replace(&mut it.is_under_way, true)) {
            self.start_lookup(name.into(), state.clone());
        }
        let patience = if state.borrow().known.is_empty() { Duration::MAX } else { PATIENCE };
        drop(tokio::time::timeout(patience, changes.wait_for(|it| !it.is_under_way)).await);
        let known = Some(state.borrow().known.clone()).filter(|known| !known.is_empty());
        known.ok_or_else(|| io::Error::other(format!("cannot resolve {name}")))
    }

    fn start_lookup(&self, name: String, state: watch::Sender<State>) {
        let (look_up, answer) = (self.look_up, state.clone());
        let thread = std::thread::Builder::new().name("lookup".into()).spawn(move || {
            let found = look_up(&name);
            addresses::remember(&name, &found);
            answer.send_modify(|it| {
                it.is_under_way = false;
                if !found.is_empty() {
                    it.known = found;
                }
            });
        });
        if thread.is_err() {
            state.send_modify(|it| it.is_under_way = false);
        }
    }
}

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let resolver = self.clone();
        Box::pin(async move {
            Ok(Box::new(resolver.addresses(name.as_str()).await?.into_iter()) as Addrs)
        })
    }
}

#[tokio::test]
async fn a_name_keeps_its_last_address_and_has_one_lookup_while_the_name_server_is_down() {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    static LOOKUPS: AtomicUsize = AtomicUsize::new(0);
    let look_up = |_: &str| match LOOKUPS.fetch_add(1, SeqCst) {
        0 => vec![SocketAddr::from(([192, 0, 2, 1], 0))],
        1 => Vec::new(),
        _ => loop {
            std::thread::park();
        },
    };
    let resolver = Resolver { look_up, ..Resolver::default() };
    for _ in 0..8 {
        assert_eq!(resolver.addresses("host").await.unwrap().len(), 1);
    }
    assert!(LOOKUPS.load(SeqCst) <= 3);
}
