//! Checks that a node has stopped.

use crate::admin::Admin;
use futures_util::future::join_all;
use ironfield_core_control::health::evidence::Evidence;
use ironfield_core_control::health::report::NodeReport;
use ironfield_core_host::listed;
use ironfield_protocol::NodeId;
use ironfield_protocol::api::{NodeState, NodeStatus};
use ironfield_server_cell::health::{CheckHealth, gather};
use ironfield_server_rpc::Result;
use ironfield_server_rpc::error::nothing_changed;
use std::time::Duration;
use tokio::time::{Instant, timeout};

/// Hosts take a moment to notice that one has stopped. A command that is given sooner waits up to
/// this long for them.
pub const SILENCE_NOTICED_WITHIN: Duration = Duration::from_secs(2);
pub const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// A host's own survey of the cell takes up to a second.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Gathers the cell's reports. The hosts' cores know nothing of gateways, so if one on the machine of node `id` does not
/// answer this node, every other host is asked to call it.
pub async fn gather_about(node: &Admin, id: NodeId) -> Evidence {
    let mut evidence = gather(node).await;
    let neighbours = evidence.on_machine_of(id);
    let is_sought = |it: &&mut NodeReport| {
        let NodeStatus { info, state, .. } = &it.status;
        info.peer_address.is_none()
            && *state == NodeState::Unreachable
            && neighbours.contains(&info.id)
    };
    let hosts = evidence.cores().filter_map(|(host, _)| node.own_host(host));
    let hosts = Vec::from_iter(hosts.filter(|it| !node.is_me(it)));
    let sought = Vec::from_iter(evidence.reports.iter_mut().filter(is_sought));
    if !sought.is_empty() {
        let surveys = hosts.iter().map(|it| timeout(SURVEY_TIMEOUT, node.call(it, &CheckHealth)));
        let seen = join_all(surveys).await.into_iter().flatten().flatten().flat_map(|it| it.nodes);
        let seen = Vec::from_iter(seen.filter(|it| it.state != NodeState::Unreachable));
        for report in sought {
            if let Some(status) = seen.iter().find(|it| it.info.id == report.status.info.id) {
                report.status = status.clone();
            }
        }
    }
    evidence
}

/// A node counts as stopped when no host is in contact with it.
pub async fn ensure_stopped(node: &Admin, id: NodeId) -> Result<()> {
    let deadline = Instant::now() + SILENCE_NOTICED_WITHIN;
    loop {
        let evidence = gather_about(node, id).await;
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
