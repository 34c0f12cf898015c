//! The state of the layer that serves matches.

use crate::audiences::Audiences;
use crate::origin::state::Driver;
use ironfield_core_control::live_matches::LiveMatches;
use ironfield_server_cell::monitor::CellMonitor;
use ironfield_server_rpc::peers::Peers;
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// One node's part in creating, finding and archiving matches.
pub struct Matches {
    pub cell: Arc<CellMonitor>,
    pub(crate) audiences: Audiences,
    pub(crate) live_matches: Mutex<LiveMatches>,
    pub(crate) origin: Driver,
}

ironfield_server_rpc::layer!(Matches: cell: CellMonitor, Peers);

impl Matches {
    /// `linger` is how long an ended match stays on its replicas, or zero if this node does not know.
    pub fn new(cell: Arc<CellMonitor>, linger: Duration) -> Matches {
        Matches {
            audiences: Audiences::default(),
            live_matches: Mutex::new(LiveMatches::new(linger)),
            origin: Driver::new(&cell.keys),
            cell,
        }
    }
}
