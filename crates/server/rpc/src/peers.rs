//! The lowest layer of a node: who it is, its own core and edge, and how it reaches other nodes.

use crate::error::{Error, Result};
use crate::key_shares::Limits;
use crate::leader_cache::Leaders;
use crate::surroundings::{LocalEdge, Network};
use crate::wanted_cells::WantedCells;
use ironfield_protocol::api::NodeVersion;
use ironfield_protocol::{NodeInfo, Time};
use ironfield_server_archive::{Archive, Pacer};
use ironfield_server_membership::{Membership, Registry, Status};
use ironfield_server_net::{Faults, Keys};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::runtime::Handle;
use tokio::time::Instant;

/// The parts of a host or gateway process that every layer needs.
pub struct Process {
    /// The program's version and commit.
    pub build: &'static str,
    /// Whether its API, and so that of every node that it calls, uses TLS.
    pub tls: bool,
    pub keys: Keys,
    pub faults: Faults,
    pub registry: Registry,
    pub membership: Membership,
    pub edge: Arc<dyn LocalEdge>,
    pub network: Box<dyn Network>,
    /// A folder for the unnamed temporary files that hold large replays in transit.
    pub scratch: PathBuf,
    /// The runtime of the thread that serves passes and searches.
    pub background: Handle,
    /// This is `None` on a gateway.
    pub host: Option<Host>,
}

/// The parts that only a host has.
pub struct Host {
    pub core: ironfield_server_host::Handle,
    /// The most replicas of rooms that the core takes.
    pub rooms_max: usize,
    pub archive: Arc<Archive>,
}

/// One host or gateway, and what it knows about reaching the others.
pub struct Peers {
    process: Process,
    pub info: NodeInfo,
    pub started: Instant,
    pub draining: AtomicBool,
    pub leaders: Leaders,
    pub wanted_cells: WantedCells,
    pub limits: Limits,
    /// Limits the rate at which recorded turns reach this host's core.
    pub(crate) preloading: Pacer,
}

impl std::ops::Deref for Peers {
    type Target = Process;

    fn deref(&self) -> &Process {
        &self.process
    }
}

impl Peers {
    pub fn new(process: Process) -> Peers {
        Peers {
            info: process.membership.me().clone(),
            process,
            started: Instant::now(),
            draining: AtomicBool::new(false),
            leaders: Default::default(),
            wanted_cells: Default::default(),
            limits: Default::default(),
            preloading: Default::default(),
        }
    }

    /// The time for the cores that this node's API drives.
    pub fn now(&self) -> Time {
        Time::ZERO + self.started.elapsed()
    }

    pub fn host(&self) -> Result<&Host> {
        self.host.as_ref().ok_or_else(|| Error::bad_request("that node is a gateway, not a host"))
    }

    pub fn version(&self) -> NodeVersion {
        let versions = self.membership.versions();
        NodeVersion {
            build: self.build.into(),
            newest_format: versions.newest(),
            format_in_use: versions.in_use(),
        }
    }

    pub fn is_draining(&self) -> bool {
        self.draining.load(Ordering::Relaxed)
    }

    /// Whether clients should be sent here.
    pub fn is_serving(&self) -> bool {
        !self.is_draining() && self.edge.is_ready()
    }

    /// What this node says about itself in its gossip.
    pub fn own_status(&self) -> Status {
        let shunned = self.edge.stats().is_shunned;
        Status { serving: self.is_serving(), edge_threads: self.edge.threads(), shunned }
    }
}

/// Starts a task that has its own handle on a layer.
pub fn spawn<L, F>(layer: &Arc<L>, task: impl FnOnce(Arc<L>) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    tokio::spawn(task(layer.clone()));
}
