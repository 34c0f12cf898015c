//! What every request and background task of one node shares. No part knows the [`Node`] that holds it.

mod audiences;
mod leaders;
mod lifecycle;
mod peer_client;
mod readiness;
mod wanted_cells;

pub use lifecycle::Lifecycle;
pub use peer_client::{NODE_PROTOCOL, PING_TIMEOUT};

use crate::audit::Audit;
use crate::error::{Error, Result};
use crate::limits::Limits;
use crate::origin::state::Driver;
use crate::telemetry;
use ironfield_core_control::admission::Admission;
use ironfield_protocol::NodeInfo;
use ironfield_protocol::api::NodeVersion;
use ironfield_server_archive::{Archive, Pacer};
use ironfield_server_membership::{Membership, Registry};
use ironfield_server_net::{Faults, Keys};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

/// One host or gateway, as the control plane sees it.
pub struct Node {
    // Its settings, and handles on the rest of its process.
    pub(crate) info: NodeInfo,
    /// Whether its API, and so that of every node that it calls, uses TLS.
    pub(crate) tls: bool,
    pub(crate) scratch: PathBuf,
    pub(crate) keys: Keys,
    pub(crate) faults: Faults,
    pub(crate) membership: Membership,
    pub(crate) registry: Registry,
    pub(crate) metrics: telemetry::Metrics,
    pub(crate) edge: Arc<ironfield_server_edge::Handle>,
    pub(crate) host: Option<Host>,

    // Its own state. Each part has its own lock, if it needs one.
    pub(crate) lifecycle: Lifecycle,
    pub(crate) admission: Mutex<Admission>,
    pub(crate) limits: Limits,
    pub(crate) audit: Audit,
    pub(crate) peer_client: peer_client::PeerClient,
    pub(crate) leaders: leaders::Leaders,
    pub(crate) audiences: audiences::Audiences,
    pub(crate) wanted_cells: wanted_cells::WantedCells,
    pub(crate) origin: Driver,
}

/// The parts that a gateway lacks.
pub struct Host {
    pub core: ironfield_server_host::Handle,
    pub rooms_max: usize,
    pub archive: Arc<Archive>,
    /// Limits the rate at which recorded turns reach the core.
    pub preloading: Pacer,
}

impl Node {
    pub(crate) fn host(&self) -> Result<&Host> {
        self.host.as_ref().ok_or_else(|| Error::bad_request("that node is a gateway, not a host"))
    }

    pub(crate) fn version(&self) -> NodeVersion {
        let versions = self.membership.versions();
        NodeVersion {
            build: self.lifecycle.build.into(),
            newest_format: versions.newest(),
            format_in_use: versions.in_use(),
        }
    }

    /// Whether clients should be sent here.
    pub(crate) fn is_serving(&self) -> bool {
        !self.lifecycle.is_draining() && self.edge.is_ready()
    }

    pub(crate) fn spawn<F>(self: &Arc<Node>, task: impl FnOnce(Arc<Node>) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        tokio::spawn(task(self.clone()));
    }
}
