//! The state of the layer that knows a cell's capacity and health.

use crate::cores::CoreShare;
use crate::telemetry::recorder::Metrics;
use ironfield_core_control::admission::blocks::Block;
use ironfield_core_control::admission::effort::EffortMeter;
use ironfield_core_control::admission::limit::Limit;
use ironfield_core_control::admission::reservations::Reservations;
use ironfield_core_control::health::keys::Digests;
use ironfield_protocol::CellId;
use ironfield_protocol::beat::ProcessorUse;
use ironfield_server_rpc::peers::Peers;
use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use tokio::sync::Notify;

/// What one node knows of its cell's capacity and health.
pub struct CellMonitor {
    pub peers: Arc<Peers>,
    /// How many requests to drain this node are being checked.
    pub drains_asked: AtomicUsize,
    /// The cells that this cell's key group has found missing from callers' lists.
    pub missed_cells: Mutex<BTreeSet<CellId>>,
    pub reservations: Mutex<Reservations>,
    /// The digests of the keys that `ironfield store` had when it last answered this host.
    pub(crate) stores_keys: Mutex<Digests>,
    pub(crate) metrics: Metrics,
    /// Whether admission control is off.
    pub(crate) admits_all: bool,
    pub(crate) cores: CoreShare,
    pub(crate) processors: Mutex<ProcessorUse>,
    pub(crate) effort: Mutex<EffortMeter>,
    pub(crate) limit: Mutex<Limit>,
    pub(crate) own_block: OwnBlock,
}

ironfield_server_rpc::layer!(CellMonitor: peers: Peers);

impl CellMonitor {
    pub fn new(
        peers: Arc<Peers>,
        metrics: Metrics,
        admits_all: bool,
        cores: CoreShare,
    ) -> CellMonitor {
        CellMonitor {
            peers,
            metrics,
            admits_all,
            cores,
            processors: Default::default(),
            drains_asked: Default::default(),
            missed_cells: Default::default(),
            stores_keys: Default::default(),
            reservations: Default::default(),
            effort: Default::default(),
            limit: Default::default(),
            own_block: Default::default(),
        }
    }

    /// Whether this node is draining, or is asking whether it may.
    pub(crate) fn is_leaving(&self) -> bool {
        self.drains_asked.load(Ordering::SeqCst) > 0 || self.is_draining()
    }
}

/// This node's block of places for spectators in its own cell, and what wakes the task that renews it.
#[derive(Default)]
pub(crate) struct OwnBlock {
    pub block: Mutex<Block>,
    pub is_wanted: Notify,
    pub is_half_used: Notify,
}
