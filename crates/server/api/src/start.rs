//! Builds a [`Node`] from the parts of its process, and starts its tasks.

use crate::audit::Audit;
use crate::node::{Host, Lifecycle, Node};
use crate::{http, origin, telemetry};
use ironfield_core_control::admission::Admission;
use ironfield_server_archive::{Archive, Pacer};
use ironfield_server_host::ArchiveJob;
use ironfield_server_membership::{Membership, Registry};
use ironfield_server_net::{Faults, Keys};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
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
    pub metrics: telemetry::Metrics,
    pub edge: Arc<ironfield_server_edge::Handle>,
    /// A folder for the unnamed temporary files that hold large replays in transit.
    pub scratch: PathBuf,
    /// Whether admission control is off.
    pub admits_all: bool,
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
    pub archive: Arc<Archive>,
    pub archive_jobs: mpsc::Receiver<ArchiveJob>,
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
        host,
    } = config;
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let replace_after = host.as_ref().map(|host| host.replace_after).unwrap_or_default();
    let (host, archive_jobs) = host
        .map(|HostConfig { core, rooms_max, archive, archive_jobs, .. }| {
            (Host { core, rooms_max, archive, preloading: Pacer::default() }, archive_jobs)
        })
        .unzip();
    let node = Arc::new(Node {
        info: membership.me().clone(),
        origin: origin::state::Driver::new(&keys),
        lifecycle: Lifecycle::start(build),
        membership,
        tls,
        keys,
        faults,
        registry,
        metrics,
        edge,
        scratch,
        host,
        peer_client: Default::default(),
        leaders: Default::default(),
        audiences: Default::default(),
        wanted_cells: Default::default(),
        admission: Admission::new(admits_all).into(),
        limits: Default::default(),
        audit: Audit::start()?,
    });
    node.spawn(|node| http::serve(node, listener));
    node.spawn(async |node| node.membership.keep_gossiping(&*node).await);
    node.spawn(async |node| node.membership.keep_holding_id(&*node).await);
    node.spawn(async |node| node.keep_looking_up_cells().await);
    node.spawn(async |node| node.keep_probing_unreachable_cells().await);
    node.spawn(async |node| node.keep_clock_right().await);
    node.spawn(async |node| node.metrics.run_upkeep().await);
    node.spawn(Node::keep_origin_ticking);
    if let Some(jobs) = archive_jobs {
        node.spawn(async |node| node.keep_introducing_cell().await);
        node.spawn(async |node| node.run_archive().await);
        node.spawn(|node| node.keep_archiving(jobs));
        node.spawn(async |node| node.keep_releasing_passes().await);
        node.spawn(async |node| node.await_catching_up().await);
        node.spawn(async |node| node.keep_decommissioning().await);
        node.spawn(async move |node| node.keep_removing_dead_gateways(replace_after).await);
        node.spawn(async |node| node.keep_announcing_divergences().await);
    }
    Ok(node)
}
