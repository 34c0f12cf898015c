//! The HTTP API for matchmakers and operators, and the top layer of the control plane.
//!
//! | Layer | Its state | What it does |
//! |---|---|---|
//! | This crate | [`Node`] | Routes, API keys, the audit and the console |
//! | `ironfield-server-admin` | `Admin` | An operator's commands |
//! | `ironfield-server-matches` | `Matches` | Everything about one match, search and the feed |
//! | `ironfield-server-cell` | `CellMonitor` | Gossip, health, capacity and metrics |
//! | `ironfield-server-rpc` | `Peers` | Calls between nodes |
//!
//! It all runs on one Tokio thread, at a lower priority than the threads that carry turns. Passes and
//! searches have a second thread, at the lowest priority.

mod audit;
mod broadcast;
mod caller;
mod catching_up;
mod connection;
pub mod console;
mod divergences;
mod download;
mod extract;
mod guard;
mod node;
mod public;
mod readiness;
mod routes;
#[cfg(test)]
mod schemas;
mod scopes;
mod stall;
mod streams;
mod tls;
mod unsent;

pub use audit::{AUDIT_TARGET, AuditWriter};
pub use ironfield_core_control::dead_hosts::REMOVE_AFTER;
pub use ironfield_core_control::health::problem::{Problem, ProblemName};
pub use ironfield_server_cell::cores::CoreShare;
pub use ironfield_server_cell::telemetry::recorder::Metrics;
pub use ironfield_server_rpc::Error;
pub use ironfield_server_rpc::client::{Client, ClientError, install_crypto};
pub use ironfield_server_rpc::peer_client::PeerClient;
pub use ironfield_server_rpc::peers::{Host, Process};
pub use ironfield_server_rpc::resolver::Resolver;
pub use node::Node;
pub use scopes::forbidden;

use audit::Audit;
use ironfield_protocol::api::Joined;
use ironfield_server_admin::admin::Admin;
use ironfield_server_cell::monitor::CellMonitor;
use ironfield_server_host::ArchiveJob;
use ironfield_server_matches::matches::Matches;
use ironfield_server_rpc::peers::{Peers, spawn};
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;

/// What the API needs of its process.
pub struct Config {
    pub process: Process,
    pub metrics: Metrics,
    /// Whether admission control is off.
    pub admits_all: bool,
    pub cores: CoreShare,
    /// This is `None` on a gateway.
    pub host: Option<HostConfig>,
}

/// The settings and the work that only a host has.
pub struct HostConfig {
    /// How long a node may be silent before the cell does without it.
    pub replace_after: Duration,
    /// How long a host may be silent before the cell removes it.
    pub remove_after: Duration,
    /// The archive and etcd that a node which joins is told of.
    pub cell_settings: Joined,
    /// How long an ended match stays on its replicas.
    pub linger: Duration,
    pub archive_jobs: mpsc::Receiver<ArchiveJob>,
}

/// Starts the API and its background tasks, which run for as long as the current Tokio runtime.
pub fn start(config: Config, listener: std::net::TcpListener) -> std::io::Result<Arc<Node>> {
    listener.set_nonblocking(true)?;
    let listener = tokio::net::TcpListener::from_std(listener)?;
    let node = start_layers(config, Audit::start()?);
    spawn(&node, |served| connection::serve(served, listener, node.tls));
    spawn(&node, async |node| node.keep_following_stores_keys(&node.cell_settings.archive).await);
    Ok(node)
}

/// The same with no socket and no audit, for a simulation. The caller gives requests to the router.
pub fn start_in_memory(config: Config) -> axum::Router {
    let caller = Arc::new(caller::Caller::new(std::net::Ipv6Addr::LOCALHOST.into()));
    routes::router(start_layers(config, Audit::discarding())).layer(axum::Extension(caller))
}

fn start_layers(config: Config, audit: Audit) -> Arc<Node> {
    let Config { process, metrics, admits_all, cores, host } = config;
    let (replace_after, remove_after, linger) =
        host.as_ref().map(|it| (it.replace_after, it.remove_after, it.linger)).unwrap_or_default();
    let cell_settings = host.as_ref().map(|it| it.cell_settings.clone()).unwrap_or_default();

    let peers = Arc::new(Peers::new(process));
    let cell = Arc::new(CellMonitor::new(peers.clone(), metrics, admits_all, cores));
    let matches = Arc::new(Matches::new(cell.clone(), linger));
    let admin = Arc::new(Admin { matches: matches.clone(), cell_settings });
    let node = Arc::new(Node {
        admin: admin.clone(),
        audit,
        readiness: Default::default(),
        broadcasts: Default::default(),
        unsent_files: Default::default(),
        unkept_requests: tokio::sync::Semaphore::new(connection::places().unkept_served()),
        public_files: Default::default(),
    });

    ironfield_server_rpc::start(&peers);
    ironfield_server_cell::start(&cell, replace_after);
    ironfield_server_matches::start(&matches, host.map(|it| it.archive_jobs));
    ironfield_server_admin::start(&admin, remove_after);
    if peers.host.is_some() {
        spawn(&node, async |node| node.await_catching_up().await);
    }
    node
}
