//! The layer of the control plane that knows its cell: gossip, health, capacity and metrics.
//!
//! It gathers the nodes' reports, and `ironfield-core-control` draws the verdicts.

pub mod admission;
pub mod cell_records;
pub mod cluster;
pub mod cores;
mod gateways;
pub mod gossip;
pub mod health;
pub mod monitor;
mod processors;
pub mod telemetry;

use ironfield_server_rpc::peers::spawn;
use monitor::CellMonitor;
use std::sync::Arc;
use std::time::Duration;

/// Starts this layer's tasks. A host removes a gateway that has been silent for `replace_after`.
pub fn start(cell: &Arc<CellMonitor>, replace_after: Duration) {
    spawn(cell, async |node| node.membership.keep_gossiping(&*node).await);
    spawn(cell, async |node| node.membership.keep_holding_id(&*node).await);
    spawn(cell, async |node| node.metrics.run_upkeep().await);
    spawn(cell, async |node| node.keep_renewing_block().await);
    spawn(cell, async |node| node.keep_measuring_processors().await);
    spawn(cell, async |node| node.keep_asking_older_cells().await);
    if cell.host.is_some() {
        spawn(cell, async |node| node.keep_limit().await);
        spawn(cell, async |node| node.keep_announcing_cell().await);
        spawn(cell, async move |node| node.keep_removing_dead_gateways(replace_after).await);
    }
}
