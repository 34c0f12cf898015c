//! Makes this node's report.

use crate::monitor::CellMonitor;
use crate::telemetry::usage::Usage;
use ironfield_core_control::health::report::{Archiving, NodeReport};
use ironfield_core_host::{Call, Reply};
use ironfield_protocol::api::{NodeState, NodeStatus};
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};

/// Asks a node for its report.
#[derive(Clone, Serialize, Deserialize)]
pub struct GetReport;

impl Rpc for GetReport {
    const NAME: &str = "report";
    type Server = CellMonitor;
    type Response = NodeReport;

    fn is_shown(&self) -> bool {
        true
    }

    async fn handle(self, node: &CellMonitor) -> Result<NodeReport> {
        // This is read before the core is asked, so that the overview includes all the damage
        // found.
        let segments_verified = node.host.as_ref().is_some_and(|host| host.core.has_scrubbed());
        let mut overview = match &node.host {
            Some(host) => match host.core.call(Call::Overview).await {
                Ok(Reply::Overview(overview)) => Some(overview),
                _ => None,
            },
            None => None,
        };
        let has_evidence = node.host.as_ref().and_then(|it| it.archive.has_set_aside());
        // This keeps a host from being removed in every format, whichever build asks.
        for own in
            overview.iter_mut().flat_map(|it| &mut it.hosts).filter(|it| it.id == node.info.id)
        {
            own.vacated &= has_evidence == Some(false);
        }
        let is_sound = node.host.is_none() || overview.as_ref().is_some_and(|view| view.ready);
        let state = match (node.is_draining(), is_sound && node.is_serving()) {
            (true, _) => NodeState::Draining,
            (false, true) => NodeState::Ready,
            (false, false) => NodeState::Unready,
        };
        let core = node.host.as_ref().map(|host| host.core.stats()).unwrap_or_default();
        let (edge, usage) = (node.edge.stats(), Usage::now());
        let archive_problem = node.host.as_ref().and_then(|host| host.archive.problem());
        let status = NodeStatus {
            info: node.info.clone(),
            state,
            version: Some(node.version()),
            uptime_s: node.started.elapsed().as_secs(),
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
            shunned: edge.is_shunned,
        };
        let now = ironfield_server_net::clock::unix_s().cast_signed();
        let view = node.membership.view();
        let is_due = view.me().founding.is_some() || view.registry_error.is_some();
        let unlisted = view.unlisted().filter(|_| node.host.is_some() && is_due);
        let cause = view.registry_error.as_ref().map(|it| format!(" ({it})")).unwrap_or_default();
        let missed = node.missed_cells.lock().unwrap().clone().into_iter();
        let mut unanswering = node.own_hosts();
        unanswering.retain(|it| !node.is_me(it) && node.membership.liveness().cannot_call(it));
        Ok(NodeReport {
            unanswering_apis: unanswering.iter().map(|it| it.id).collect(),
            unrecorded_cells: missed
                .filter(|&it| it != node.info.cell && view.record(it).is_none())
                .collect(),
            region: view.region_setting.clone(),
            unlisted: unlisted.map(|why| format!("{why}{cause}")),
            status,
            core: overview,
            segments_verified,
            is_leaving: node.is_leaving(),
            load: node.own_load(),
            archive_problem,
            archiving: archiving(node),
            has_unarchived_evidence: has_evidence == Some(true),
            unix_s: Some(now),
            keys: node.keys_to_report(),
            clashes: node.membership.clashes(),
            has_expired_certificate: node.keys.public_expiry_unix_s().is_some_and(|at| at < now),
        })
    }
}

fn archiving(node: &CellMonitor) -> Archiving {
    let Some(host) = &node.host else { return Archiving::default() };
    let stats = host.core.stats();
    Archiving {
        outage: host.archive.outage(),
        results_waiting: stats.rooms_unarchived,
        oldest_result_wait_s: stats.oldest_result_wait_seconds,
        oldest_write_wait_s: stats.oldest_upload_wait_seconds,
        is_cell_full: !node.admits_all
            && node.cell_load().is_some_and(|it| it.matches_free == Some(0)),
    }
}
