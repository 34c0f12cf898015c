//! The layer of the control plane that changes a cell: draining, decommissioning and removing nodes, accepting losses,
//! and retiring the whole cell.

pub mod acceptance;
pub mod admin;
pub mod commands;
pub mod dead_hosts;
pub mod decommission;
pub mod drain;
pub mod joining;
mod orders;
pub mod removal;
pub mod retirement;
mod stopped;
pub mod versions;

use admin::Admin;
use ironfield_server_rpc::peers::spawn;
use std::sync::Arc;
use std::time::Duration;

/// Starts this layer's tasks. A host removes another that has been silent for `remove_after`.
pub fn start(admin: &Arc<Admin>, remove_after: Duration) {
    if admin.host.is_some() {
        spawn(admin, async |node| node.keep_decommissioning().await);
        spawn(admin, async move |node| node.keep_removing_silent_hosts(remove_after).await);
        spawn(admin, async |node| retirement::keep_reviewing_bequests(&node).await);
    }
}
