//! What a shard is told to do.

use super::edge_selector::Edges;
use crate::api::Access;
use crate::history::Clock;
use crate::placement::Layout;
use crate::workload::Workload;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// Everything that a shard is told when it starts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workload: Workload,
    pub layout: Layout,
    pub index: u32,
    pub access: Access,
    pub edges: Edges,
    /// The prefix of every match's label, which keeps this run's matches apart from any others in
    /// the cluster.
    pub run: String,
    pub ramp: Ramp,
    pub threads: usize,
    /// How long a thread of bots sleeps between polls of its sockets. It adds to the measured
    /// latency.
    pub tick: Duration,
    /// The most that the experiment adds to a bot's round trip.
    pub added_delay_ms: u32,
    pub history: PathBuf,
    pub history_files: u32,
    pub clock: Clock,
}

/// The ramp-up, during which the first matches are created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ramp {
    pub from_ns: u64,
    pub length: Duration,
    pub start_timeout_s: u32,
}
