//! The control plane: the HTTP API for matchmakers and operators, and the RPCs between nodes.
//!
//! It runs on one Tokio thread, at a lower priority than the threads that carry turns. Passes and
//! searches have a second one, at the lowest priority (see `rpc::background`). Any node
//! answers any request. A request about another cell is forwarded to a host of that cell (see
//! `rpc`), and a request about a match is forwarded to the match's leader (see `leader`).

mod admin;
mod cell;
mod client;
mod error;
mod http;
mod matches;
mod rpc;

pub use cell::telemetry;
pub use client::{Client, ClientError};
pub use error::Error;
pub use http::{AUDIT_TARGET, AuditWriter, console, forbidden};
pub use ironfield_core_control::health::problem::{Problem, ProblemName};
pub use rpc::resolver::Resolver;

use error::Result;
use ironfield_core_control::admission::effort::EffortMeter;
use ironfield_core_control::admission::headroom::Ratchet;
use ironfield_core_control::admission::reservations::Reservations;
use ironfield_core_control::live_matches::LiveMatches;
use ironfield_protocol::api::NodeVersion;
use ironfield_protocol::{CellId, NodeInfo};
use ironfield_server_archive::{Archive, Pacer};
use ironfield_server_host::ArchiveJob;
use ironfield_server_membership::{Membership, Registry};
use ironfield_server_net::{Faults, Keys};
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::runtime::Handle;
use tokio::sync::mpsc;

/// The parts of a host or gateway process that the API needs.
pub struct Config {
    /// The program's version and commit.
    pub build: &'static str,
    pub listener: std::net::TcpListener,
    pub tls: bool,
    pub keys: Keys,
    pub faults: Faults,
    pub registry: Registry,
    pub membership: Membership,
    pub metrics: cell::telemetry::Metrics,
    pub edge: Arc<ironfield_server_edge::Handle>,
    /// A folder for the unnamed temporary files that hold large replays in transit.
    pub scratch: PathBuf,
    /// Whether admission control is off.
    pub admits_all: bool,
    /// The runtime of the thread that serves passes and searches.
    pub background: Handle,
    /// This is `None` on a gateway.
    pub host: Option<HostConfig>,
}

/// The parts that only a host has.
pub struct HostConfig {
    pub core: ironfield_server_host::Handle,
    /// The most replicas of rooms that the core takes.
    pub rooms_max: usize,
    /// How long a node may be silent before the cell does without it.
    pub replace_after: Duration,
    /// How long an ended match stays on its replicas.
    pub linger: Duration,
    pub archive: Arc<Archive>,
    pub archive_jobs: mpsc::Receiver<ArchiveJob>,
}

/// One host or gateway, as the control plane sees it.
pub struct Node {
    info: NodeInfo,
    build: &'static str,
    membership: Membership,
    started: Instant,
    /// Whether its API, and so that of every node that it calls, uses TLS.
    tls: bool,
    keys: Keys,
    faults: Faults,
    registry: Registry,
    metrics: cell::telemetry::Metrics,
    edge: Arc<ironfield_server_edge::Handle>,
    scratch: PathBuf,
    host: Option<Host>,
    draining: AtomicBool,
    drains_asked: AtomicUsize,
    peer_client: rpc::PeerClient,
    leaders: rpc::leader::Leaders,
    /// Limits the rate at which recorded turns reach this host's core.
    preloading: Pacer,
    audiences: matches::passes::Audiences,
    origin: matches::origin::Driver,
    wanted_cells: rpc::wanted_cells::WantedCells,
    /// The cells that this cell's key group has found missing from callers' lists.
    missed_cells: Mutex<BTreeSet<CellId>>,
    admits_all: bool,
    reservations: Mutex<Reservations>,
    effort: Mutex<EffortMeter>,
    ratchet: Mutex<Ratchet>,
    own_block: cell::admission::OwnBlock,
    live_matches: Mutex<LiveMatches>,
    main: Handle,
    background: Handle,
    limits: http::Limits,
    audit: http::Audit,
}

struct Host {
    core: ironfield_server_host::Handle,
    rooms_max: usize,
    archive: Arc<Archive>,
}

/// Starts the API and its background tasks, which run for as long as the current Tokio runtime.
pub fn start(config: Config) -> std::io::Result<Arc<Node>> {
    let Config {
        build,
        listener,
        tls,
        keys,
        faults,
        registry,
        membership,
        metrics,
        edge,
        scratch,
        admits_all,
        background,
        host,
    } = config;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let replace_after = host.as_ref().map(|host| host.replace_after).unwrap_or_default();
    // A gateway does not know how long matches linger, so it remembers none.
    let linger = host.as_ref().map(|host| host.linger).unwrap_or_default();
    let (host, archive_jobs) = host
        .map(|HostConfig { core, rooms_max, archive, archive_jobs, .. }| {
            (Host { core, rooms_max, archive }, archive_jobs)
        })
        .unzip();
    let node = Arc::new(Node {
        info: membership.me().clone(),
        origin: matches::origin::Driver::new(&keys),
        build,
        membership,
        started: Instant::now(),
        tls,
        keys,
        faults,
        registry,
        metrics,
        edge,
        scratch,
        host,
        draining: AtomicBool::new(false),
        drains_asked: AtomicUsize::new(0),
        peer_client: Default::default(),
        leaders: Default::default(),
        preloading: Default::default(),
        audiences: Default::default(),
        wanted_cells: Default::default(),
        missed_cells: Default::default(),
        admits_all,
        reservations: Default::default(),
        effort: Default::default(),
        ratchet: Default::default(),
        own_block: Default::default(),
        live_matches: Mutex::new(LiveMatches::new(linger)),
        main: Handle::current(),
        background,
        limits: Default::default(),
        audit: http::Audit::start()?,
    });
    node.spawn(|node| http::serve(node, listener, tls));
    node.spawn(async |node| node.membership.keep_gossiping(&*node).await);
    node.spawn(async |node| node.membership.keep_holding_id(&*node).await);
    node.spawn(async |node| node.keep_looking_up_cells().await);
    node.spawn(async |node| node.keep_probing_unreachable_cells().await);
    node.spawn(async |node| node.keep_clock_right().await);
    node.spawn(async |node| node.metrics.run_upkeep().await);
    node.spawn(async |node| node.keep_renewing_block().await);
    node.spawn(Node::keep_origin_ticking);
    if let Some(jobs) = archive_jobs {
        node.spawn(async |node| node.keep_introducing_cell().await);
        node.spawn(async |node| node.keep_announcing_cell().await);
        node.spawn(async |node| node.run_archive().await);
        node.spawn(|node| node.keep_archiving(jobs));
        node.spawn(async |node| node.keep_noting_store_mark().await);
        node.spawn(async |node| node.keep_releasing_passes().await);
        node.spawn(async |node| node.await_catching_up().await);
        node.spawn(async |node| node.keep_decommissioning().await);
        node.spawn(async |node| admin::retirement::keep_reviewing_bequests(&node).await);
        node.spawn(async move |node| node.keep_removing_dead_gateways(replace_after).await);
        node.spawn(async |node| node.keep_announcing_divergences().await);
        node.spawn(async |node| node.keep_declaring_evidence().await);
    }
    Ok(node)
}

impl Node {
    fn host(&self) -> Result<&Host> {
        self.host.as_ref().ok_or_else(|| Error::bad_request("that node is a gateway, not a host"))
    }

    fn version(&self) -> NodeVersion {
        let versions = self.membership.versions();
        NodeVersion {
            build: self.build.into(),
            newest_format: versions.newest(),
            format_in_use: versions.in_use(),
        }
    }

    /// Whether this node is draining, or is asking whether it may.
    fn is_leaving(&self) -> bool {
        self.drains_asked.load(Ordering::SeqCst) > 0 || self.is_draining()
    }

    fn is_draining(&self) -> bool {
        self.draining.load(Ordering::Relaxed)
    }

    /// Whether clients should be sent here.
    fn is_serving(&self) -> bool {
        !self.is_draining() && self.edge.is_ready()
    }

    fn spawn<F>(self: &Arc<Node>, task: impl FnOnce(Arc<Node>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        tokio::spawn(task(self.clone()));
    }
}

/// Installs the default TLS provider of the process, which the HTTP clients for S3 and etcd use.
pub fn install_crypto() {
    // See `ironfield_transport_tls` for why it is ring.
    #[allow(deprecated)]
    let _already_installed = rustls::crypto::ring::default_provider().install_default();
}
