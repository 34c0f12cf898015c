//! The top layer of a node, which serves HTTP.

use crate::audit::Audit;
use crate::readiness::Readiness;
use crate::unsent::Unsent;
use axum::extract::State;
use ironfield_server_admin::admin::Admin;
use ironfield_server_cell::monitor::CellMonitor;
use ironfield_server_listener::PublicFiles;
use ironfield_server_matches::matches::Matches;
use ironfield_server_rpc::pace::Pace;
use ironfield_server_rpc::peers::Peers;
use std::sync::Arc;
use tokio::sync::Semaphore;

/// One host or gateway, with every layer of its control plane.
pub struct Node {
    pub(crate) admin: Arc<Admin>,
    pub(crate) audit: Audit,
    pub(crate) readiness: Readiness,
    /// All broadcasts together get as much of the thread, and of the memory for unsent answers, as one API key does.
    pub(crate) broadcasts: Arc<Pace>,
    pub(crate) unsent_files: Unsent,
    /// The requests that may be in progress on connections beyond their keys' shares.
    pub(crate) unkept_requests: Semaphore,
    pub(crate) public_files: PublicFiles,
}

ironfield_server_rpc::layer!(Node: admin: Admin, Matches, CellMonitor, Peers);

pub type Shared = State<Arc<Node>>;
