//! The layer of the control plane that changes a cell: draining, decommissioning and removing nodes, accepting losses,
//! and retiring the whole cell.

pub mod acceptance;
pub mod admin;
pub mod commands;
pub mod decommission;
pub mod drain;
mod orders;
pub mod removal;
pub mod retirement;
mod stopped;
pub mod versions;

use admin::Admin;
use ironfield_server_rpc::peers::spawn;
use std::sync::Arc;

/// Starts this layer's tasks.
pub fn start(admin: &Arc<Admin>) {
    if admin.host.is_some() {
        spawn(admin, async |node| node.keep_decommissioning().await);
        spawn(admin, async |node| retirement::keep_reviewing_bequests(&node).await);
    }
}
