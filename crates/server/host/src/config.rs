//! A host's settings.

use ironfield_server_membership::Membership;
use ironfield_server_net::{Faults, Keys};
use std::path::PathBuf;
use std::time::Duration;

/// What [`start`] needs to run a host.
pub struct Config {
    /// The core's settings. Their seed is replaced by a random one, and their founding by the
    /// membership's.
    pub replica: ironfield_core_host::Config,
    pub data: PathBuf,
    /// Where peers and edges connect.
    pub listener: std::net::TcpListener,
    pub membership: Membership,
    /// If keys are given, connections to peers and edges use mutual TLS.
    pub keys: Option<Keys>,
    pub faults: Faults,
    pub tuning: Tuning,
}

/// The driver's settings that an operator may tune.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// The least time from the start of one sync of the log to the start of the next.
    pub sync_batch: Duration,
    /// With less free disk space than this, the host takes no new matches, and keeps the rest for
    /// those that it has.
    pub disk_reserve_bytes: u64,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning { sync_batch: Duration::from_millis(2), disk_reserve_bytes: 256 << 20 }
    }
}
