//! Starts the edge threads, and gives the rest of the process a [`Handle`] by which to control
//! them.

use crate::client_stream::Scratch;
use crate::pass_shares::NodeShares;
use crate::worker::Worker;
use crate::{Addresses, Config, datagrams, listeners, telemetry};
use ironfield_core_edge::Stats;
use ironfield_protocol::{CellId, EdgeAddress};
use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

pub(crate) enum Command {
    Drain(Vec<EdgeAddress>),
    Stop,
}

/// What one thread shares with the handle.
#[derive(Default)]
pub(crate) struct Shared {
    command: Mutex<Option<Command>>,
    stats: Mutex<Stats>,
    foreign_cells: Mutex<Vec<CellId>>,
    longest_slice_us: AtomicU64,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Shared {
    pub fn take_command(&self) -> Option<Command> {
        lock(&self.command).take()
    }

    pub fn note_slice(&self, took: Duration) {
        self.longest_slice_us.fetch_max(took.as_micros() as u64, Ordering::Relaxed);
    }

    pub fn report(&self, stats: Stats, foreign_cells: Vec<CellId>) {
        // A reader of the lowest priority may have been preempted with the lock. The next report makes up for this one.
        let Ok(before) = self.stats.try_lock().map(|mut it| std::mem::replace(&mut *it, stats))
        else {
            return;
        };
        let longest_slice = Duration::from_micros(self.longest_slice_us.swap(0, Ordering::Relaxed));
        telemetry::publish(before, stats, longest_slice);
        *lock(&self.foreign_cells) = foreign_cells;
    }
}

/// Controls the running edge threads. Dropping it stops them, and closes every client's connection
/// without a `Bye`.
pub struct Handle {
    addresses: Addresses,
    local_address: SocketAddr,
    client_limits: (usize, usize),
    has_raw_sender: bool,
    shared: Vec<Arc<Shared>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
    draining: AtomicBool,
}

/// Binds the listeners and starts the threads.
pub fn start(mut config: Config) -> io::Result<Handle> {
    if config.threads == 0 {
        return Err(io::Error::new(ErrorKind::InvalidInput, "an edge needs at least one thread"));
    }
    let share = config.share();
    let mut listeners = listeners::bind(&mut config.listen, config.threads)?;
    // One thread takes all of those, so that a broadcast needs one feed and one copy of its snapshot.
    let local = listeners::bind_local()?;
    let local_address = local.socket.local_addr()?;
    listeners[0].push(local);
    // The surplus is for standbys, and for connections that have yet to show a ticket, or are closing.
    let connections_max =
        share.edge.clients_max * 7 / 3 + share.edge.unauthenticated_max + share.edge.lingering_max;
    let mut udp = datagrams::bind(&mut config, connections_max)?.into_iter();
    let webtransport = config.listen.webtransport.as_mut().map(|address| {
        let advertised = config.advertised_webtransport.clone();
        ironfield_server_webtransport::start(address, advertised, config.threads, &config.faults)
    });
    let mut webtransport = webtransport.transpose()?.into_iter().flatten();
    let mut handle = Handle {
        addresses: config.listen,
        local_address,
        client_limits: config.client_limits(),
        has_raw_sender: config.tuning.udp_sender != ironfield_server_net::UdpSender::Socket,
        shared: Vec::new(),
        threads: Mutex::default(),
        draining: AtomicBool::new(false),
    };
    let passes = NodeShares::default();
    for (index, listeners) in listeners.into_iter().enumerate() {
        let shared = Arc::new(Shared::default());
        let worker = Worker::new(
            config.clone(),
            share.clone(),
            listeners,
            Scratch::new(udp.next(), webtransport.next()),
            passes.clone(),
            shared.clone(),
        )?;
        let thread = std::thread::Builder::new().name(format!("edge-{index}"));
        lock(&handle.threads).push(thread.spawn(|| worker.run())?);
        handle.shared.push(shared);
    }
    Ok(handle)
}

impl Handle {
    /// Where it listens, with real ports in place of any 0.
    pub fn addresses(&self) -> Addresses {
        self.addresses
    }

    /// Where this process can connect as a client, over plain TCP. No pass lists it.
    pub fn local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// The most players and spectators that it takes: in all, and with a socket of their own.
    pub fn client_limits(&self) -> (usize, usize) {
        self.client_limits
    }

    pub fn has_raw_sender(&self) -> bool {
        self.has_raw_sender
    }

    pub fn threads(&self) -> usize {
        self.shared.len()
    }

    /// The sum of its threads' metrics, at most 50 ms old. The cell counts as reachable only if
    /// every thread reaches it.
    pub fn stats(&self) -> Stats {
        let stats = self.shared.iter().map(|shared| *lock(&shared.stats));
        stats.reduce(telemetry::add).unwrap_or_default()
    }

    /// Whether a new client would be served.
    pub fn is_ready(&self) -> bool {
        self.stats().is_cell_reachable && !self.draining.load(Ordering::Relaxed)
    }

    /// Other cells whose matches clients have asked for. The caller should look up their members.
    pub fn foreign_cells(&self) -> BTreeSet<CellId> {
        self.shared.iter().flat_map(|shared| lock(&shared.foreign_cells).clone()).collect()
    }

    /// Asks every client to move to one of `edges`, and blocks until they all have or `grace` has
    /// passed. They are served meanwhile.
    pub fn drain(&self, edges: Vec<EdgeAddress>, grace: Duration) {
        self.draining.store(true, Ordering::Relaxed);
        for shared in &self.shared {
            lock(&shared.command).get_or_insert_with(|| Command::Drain(edges.clone()));
        }
        let deadline = Instant::now() + grace;
        while Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(60));
            let stats = self.stats();
            if stats.players + stats.spectators == 0 {
                return;
            }
        }
    }

    pub fn stop(&self) {
        self.shared.iter().for_each(|shared| *lock(&shared.command) = Some(Command::Stop));
        for thread in std::mem::take(&mut *lock(&self.threads)) {
            thread.join().ok();
        }
    }
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.stop();
    }
}
