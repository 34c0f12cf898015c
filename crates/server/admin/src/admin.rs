//! The layer that carries out an operator's commands.

use ironfield_protocol::api::Joined;
use ironfield_server_cell::monitor::CellMonitor;
use ironfield_server_matches::matches::Matches;
use ironfield_server_rpc::peers::Peers;
use std::sync::Arc;

/// One node's part in changing its cell. It keeps no state, so that any other host can take over a command.
pub struct Admin {
    pub matches: Arc<Matches>,
    /// The settings that a node which joins through this one takes over.
    pub cell_settings: Joined,
}

ironfield_server_rpc::layer!(Admin: matches: Matches, CellMonitor, Peers);
