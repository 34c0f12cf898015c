//! Checks that a node has stopped.

use crate::admin::Admin;
use ironfield_core_host::listed;
use ironfield_protocol::NodeId;
use ironfield_server_cell::health::gather;
use ironfield_server_rpc::Result;
use ironfield_server_rpc::error::nothing_changed;
use std::time::Duration;
use tokio::time::Instant;

/// Hosts take a moment to notice that one has stopped. A command that is given sooner waits up to
/// this long for them.
pub const SILENCE_NOTICED_WITHIN: Duration = Duration::from_secs(2);
pub const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A node counts as stopped when its API does not answer and no host hears it either.
pub async fn ensure_stopped(node: &Admin, id: NodeId) -> Result<()> {
    let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
    loop {
        let evidence = gather(node).await;
        let hearers = evidence.hosts_that_hear(id);
        let since = match evidence.report_of(id) {
            Some(_) => String::new(),
            None if hearers.is_empty() => return Ok(()),
            None => format!(", since host(s) {} hear it", listed(&hearers)),
        };
        if Instant::now() > deadline {
            return Err(nothing_changed(format_args!(
                "node {id} is still running{since}; stop it first"
            )));
        }
        tokio::time::sleep(LOOK_AGAIN_AFTER).await;
    }
}
