//! How a cell is doing: each node's own report, merged, and put in words for an operator.

use crate::question::Question;
use crate::{Error, Node, Result, telemetry};
use futures_util::future::join_all;
use ironfield_protocol::api::{Cluster, GroupStatus, NodeState, NodeStatus};
use ironfield_protocol::{GroupId, NodeId, NodeInfo};
use ironfield_replica::{Call, GroupView, Health, Overview, Reply, Role};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A dashboard asks every second, and most needs an answer when a host is silent.
const REPORT_TIME: Duration = Duration::from_millis(900);

#[derive(Clone, Serialize, Deserialize)]
pub struct Report;

impl Question for Report {
    const NAME: &str = "report";
    type Answer = (NodeStatus, Option<Overview>);

    async fn answer(self, node: &Node) -> Result<Self::Answer> {
        let overview = match &node.host {
            Some(host) => match host.core.call(Call::Overview).await {
                Ok(Reply::Overview(overview)) => Some(overview),
                _ => None,
            },
            None => None,
        };
        let is_sound = node.host.is_none() || overview.as_ref().is_some_and(|view| view.ready);
        let state = match (node.is_draining(), is_sound && node.is_serving()) {
            (true, _) => NodeState::Draining,
            (false, true) => NodeState::Ready,
            (false, false) => NodeState::Unready,
        };
        let core = node.host.as_ref().map(|host| host.core.stats()).unwrap_or_default();
        let (edge, usage) = (node.edge.stats(), telemetry::Usage::now());
        let status = NodeStatus {
            info: node.info.clone(),
            state,
            uptime_s: node.started.elapsed().as_secs(),
            repairing_archive: node
                .host
                .as_ref()
                .is_some_and(|host| host.is_repairing.load(Relaxed)),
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
        Ok((status, overview))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Survey;

impl Question for Survey {
    const NAME: &str = "survey";
    type Answer = Cluster;

    async fn answer(self, node: &Node) -> Result<Cluster> {
        let report = |info: NodeInfo| async move {
            match tokio::time::timeout(REPORT_TIME, node.ask(&info, &Report)).await {
                Ok(Ok(report)) => report,
                _ => (NodeStatus { info, ..NodeStatus::default() }, None),
            }
        };
        let (nodes, overviews): (Vec<_>, Vec<_>) =
            join_all(node.own_members().into_iter().map(report)).await.into_iter().unzip();
        let overviews =
            nodes.iter().zip(overviews).filter_map(|(n, view)| Some((n.info.id, view?)));
        let overviews: Vec<_> = overviews.collect();
        let groups = groups(&overviews);
        let problems = problems(&nodes, &overviews, &groups);
        let cells = node.registry.read(|directory| directory.cells());
        Ok(Cluster { cell: node.info.cell, cells, nodes, groups, problems })
    }
}

/// One node's Prometheus text, for a caller who can reach only one address.
#[derive(Clone, Serialize, Deserialize)]
pub struct Scrape(pub NodeId);

impl Question for Scrape {
    const NAME: &str = "scrape";
    type Answer = String;

    async fn answer(self, node: &Node) -> Result<String> {
        if self.0 == node.info.id {
            return Ok(node.scrape().await);
        }
        node.ask_at(&node.api_of(self.0)?, &self).await
    }
}

impl Node {
    pub(crate) fn api_of(&self, id: NodeId) -> Result<String> {
        let member = self.own_members().into_iter().find(|member| member.id == id);
        let unknown = || Error::not_found(format_args!("cell {} has no node {id}", self.info.cell));
        member.and_then(|member| member.api).ok_or_else(unknown)
    }
}

fn groups(overviews: &[(NodeId, Overview)]) -> Vec<GroupStatus> {
    let mut views: BTreeMap<GroupId, Vec<(NodeId, &GroupView)>> = BTreeMap::new();
    for (host, overview) in overviews {
        overview
            .groups
            .iter()
            .for_each(|view| views.entry(view.id).or_default().push((*host, view)));
    }
    views.into_values().filter_map(|views| group(&views)).collect()
}

fn group(views: &[(NodeId, &GroupView)]) -> Option<GroupStatus> {
    let rank = |view: &GroupView| (view.term, view.role == Role::Leader);
    let &(host, best) = views.iter().max_by_key(|(_, view)| rank(view))?;
    let leader = (best.role == Role::Leader).then_some(host);
    let is_working = |id| views.iter().any(|&(host, v)| host == id && v.role != Role::Recovering);
    let is_behind =
        |&id: &NodeId| !is_working(id) || leader.is_some() && best.waiting_for.contains(&id);
    let recovering = views.iter().filter(|(_, v)| v.role == Role::Recovering && leader.is_none());
    let mut waiting_for: Vec<_> =
        recovering.flat_map(|(_, view)| view.waiting_for.clone()).collect();
    waiting_for.sort();
    waiting_for.dedup();
    Some(GroupStatus {
        id: best.id,
        leader,
        term: best.term,
        replicas: best.replicas.clone(),
        rooms: best.rooms.into(),
        behind: best.replicas.iter().copied().filter(is_behind).collect(),
        waiting_for,
    })
}

fn problems(
    nodes: &[NodeStatus],
    overviews: &[(NodeId, Overview)],
    groups: &[GroupStatus],
) -> Vec<String> {
    let mut problems = Vec::new();
    for NodeStatus { info, state, repairing_archive, .. } in nodes {
        let (id, kind) = (info.id, if info.trunk.is_some() { "Host" } else { "Gateway" });
        let views =
            || overviews.iter().flat_map(|(_, all)| &all.hosts).filter(|host| host.id == id);
        let is_seen_as = |health| views().any(|host| host.health == health);
        let trouble = match state {
            _ if is_seen_as(Health::GivenUp) => "has been given up",
            NodeState::Unreachable => "does not answer",
            NodeState::Draining => "is draining",
            _ if is_seen_as(Health::Ailing) => "has a slow or full disk",
            NodeState::Unready => "is not ready: it is catching up, or hears too few hosts",
            _ if *repairing_archive => "is copying its archive, in place of copies that were lost",
            NodeState::Ready => continue,
        };
        problems.push(format!("{kind} {id} {trouble}."));
    }
    let mut awaited: BTreeMap<NodeId, usize> = BTreeMap::new();
    groups.iter().flat_map(|g| &g.waiting_for).for_each(|&id| *awaited.entry(id).or_default() += 1);
    problems.extend(awaited.into_iter().map(|(id, count)| {
        format!(
            "Groups waiting to hear from host {id}: {count}. Start it; or, if its disk is gone for \
             good, run `ironfield admin accept-loss {id}`."
        )
    }));
    let count = |wanted: fn(&GroupStatus) -> bool| groups.iter().filter(|g| wanted(g)).count();
    let tallies = [
        (count(|group| group.leader.is_none()), "with no leader, whose matches stand still"),
        (count(|group| group.leader.is_some() && !group.behind.is_empty()), "short of a replica"),
    ];
    let tallies = tallies.into_iter().filter(|(count, _)| *count > 0);
    problems.extend(tallies.map(|(count, what)| format!("Groups {what}: {count}.")));
    problems
}
