//! What one node says of itself when it is asked.

use crate::error::Result;
use crate::node::Node;
use crate::rpc::Rpc;
use crate::telemetry;
use ironfield_core_control::{NodeReport, node_state};
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::api::NodeStatus;
use serde::{Deserialize, Serialize};

/// Asks a node for its report.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetReport;

impl Rpc for GetReport {
    const NAME: &str = "report";
    type Response = NodeReport;

    async fn handle(self, node: &Node) -> Result<NodeReport> {
        // This is read before the core is asked, so that the overview includes all the damage
        // found.
        let segments_verified = node.host.as_ref().is_some_and(|host| host.core.has_scrubbed());
        let overview = match &node.host {
            Some(host) => match host.core.call(Call::Overview).await {
                Ok(Reply::Overview(overview)) => Some(overview),
                _ => None,
            },
            None => None,
        };
        let (is_host, is_draining) = (node.host.is_some(), node.lifecycle.is_draining());
        let state = node_state(is_host, overview.as_ref(), is_draining, node.is_serving());
        let core = node.host.as_ref().map(|host| host.core.stats()).unwrap_or_default();
        let (edge, usage) = (node.edge.stats(), telemetry::Usage::now());
        let archive_problem = node.host.as_ref().and_then(|host| {
            host.archive.problem(node).or_else(|| {
                let lost = overview.as_ref()?.hosts.iter().filter(|it| it.lost).map(|it| it.id);
                host.archive.custody.problem_with_given_up(&Vec::from_iter(lost))
            })
        });
        let status = NodeStatus {
            info: node.info.clone(),
            state,
            version: Some(node.version()),
            uptime_s: node.lifecycle.uptime().as_secs(),
            repairing_archive: archive_problem.is_some(),
            clients: (edge.players + edge.spectators) as u64,
            edge_threads: node.edge.threads(),
            rooms_led: core.rooms_led,
            rooms_held: core.rooms_led + core.rooms_followed,
            groups_led: core.groups_led,
            groups_held: core.groups_led + core.groups_followed + core.groups_recovering,
            turns_saved: core.turns_saved,
            commits: core.commits,
            commit_us: core.commit_us,
            elections: core.elections,
            cpu_ms: usage.cpu.as_millis() as u64,
            rss_bytes: usage.rss_bytes,
        };
        let now = ironfield_server_net::clock::unix_s().cast_signed();
        let view = node.membership.view();
        let is_due = view.me().founding.is_some() || view.registry_error.is_some();
        let unlisted = view.unlisted().filter(|_| node.host.is_some() && is_due);
        let cause = view.registry_error.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        Ok(NodeReport {
            region: view.region_setting.clone(),
            unlisted: unlisted.map(|why| format!("{why}{cause}")),
            status,
            core: overview,
            segments_verified,
            is_leaving: node.lifecycle.is_leaving(),
            load: node.own_load(),
            archive_problem,
            unix_s: Some(now),
            keys: node.keys.summary(),
            clashes: node.membership.clashes(),
            has_expired_certificate: node.keys.public_expiry_unix_s().is_some_and(|at| at < now),
        })
    }
}
