//! Draining a node, and the check that its cell can do without it.
//!
//! A node first shows in its reports that it is asking, and only then looks at the others. So of two
//! that ask at once, at least one sees the other.

use crate::admin::{in_doubt, nothing_changed};
use crate::cell::health::{Evidence, places};
use crate::rpc::Rpc;
use crate::rpc::members::ListMembers;
use crate::{Node, Result, matches::edge_list};
use ironfield_protocol::api::{GroupStatus, NodeState};
use ironfield_protocol::{EdgeOrder, NodeId};
use ironfield_server_membership::RunId;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a draining edge waits for its clients to move.
const CLIENTS_GRACE: Duration = Duration::from_secs(10);

/// How long a node waits for one with a higher id, which is asking at the same time, to give way.
const RIVAL_GIVES_WAY_WITHIN: Duration = Duration::from_secs(3);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// How many groups of `host` might have no majority without it, and have not stopped for good. One that has none
/// with it either counts too, since another of its hosts may be about to return. Hosts that are
/// about to stop are not counted on, and nor is one that gave no report. Two of
/// those that stay must have room on their disks, and hear each other on both ports.
fn groups_that_need(evidence: &Evidence, host: NodeId) -> usize {
    let is_leaving =
        |id| evidence.reports.iter().any(|it| it.status.info.id == id && it.is_leaving);
    let view = |of: NodeId, from: NodeId| {
        let (_, core) = evidence.cores().find(|(host, _)| *host == from)?;
        core.hosts.iter().find(|host| host.id == of)
    };
    let can_count_on = |of, from| {
        view(of, from).is_some_and(|it| it.heard)
            && !view(of, of).is_some_and(|it| it.out_of_room)
            && !evidence.apis_cut_off_from(from).contains(&of)
    };
    let needs_it = |group: &&GroupStatus| {
        let replicas = || group.replicas.iter().copied();
        let is_current = |id: &NodeId| !group.behind.contains(id);
        let staying = replicas().filter(is_current).filter(|&id| id != host && !is_leaving(id));
        let staying = Vec::from_iter(staying);
        let are_a_majority = |a, b| a < b && can_count_on(a, b) && can_count_on(b, a);
        let keeps_one = staying.iter().any(|&a| staying.iter().any(|&b| are_a_majority(a, b)));
        group.replicas.contains(&host) && group.stopped.is_none() && !keeps_one
    };
    evidence.groups().iter().filter(needs_it).count()
}

/// Says why the cell cannot do without node `id`, if it cannot.
pub fn objection(evidence: &Evidence, id: NodeId) -> Option<String> {
    if let groups @ 1.. = groups_that_need(evidence, id) {
        return Some(format!(
            "{groups} group(s) would lose their majority without host {id}; first mend or replace \
             the hosts that `health` names"
        ));
    }
    let seats = places::lacking_without(evidence, |node| node.id == id)?;
    Some(format!("{seats} seat(s) would find no place without node {id}; first add another"))
}

/// Asks a host whether its cell can do without this node. Only a host is sure to reach every member.
#[derive(Clone, Serialize, Deserialize)]
pub struct MayDrain(NodeId);

impl Rpc for MayDrain {
    const NAME: &str = "may-drain";
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        let deadline = Instant::now() + RIVAL_GIVES_WAY_WITHIN;
        loop {
            let evidence = Evidence::gather(node).await;
            let Some(why) = objection(&evidence, self.0) else { return Ok(()) };
            let mut later = evidence.reports.iter().filter(|it| it.status.info.id > self.0);
            let has_rival = later.any(|it| it.is_leaving && it.status.state != NodeState::Draining);
            if !has_rival || Instant::now() > deadline {
                return Err(nothing_changed(why));
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}

/// Counts one request to drain this node, for as long as it lives.
struct Asking<'a>(&'a AtomicUsize);

impl Asking<'_> {
    fn begin(count: &AtomicUsize) -> Asking<'_> {
        count.fetch_add(1, Ordering::SeqCst);
        Asking(count)
    }
}

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::SeqCst);
    }
}

/// Has the node that is called drain itself, if it is still this process and is not needed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Drain(pub RunId);

impl Rpc for Drain {
    const NAME: &str = "drain";
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        node.ensure_same_run(node.info.id, self.0).await?;
        // A drained host still votes, so the cell may have come to need it since.
        let _asking = Asking::begin(&node.drains_asked);
        if !node.faults.unchecked_drains() {
            node.call_cell(node.info.cell, &MayDrain(node.info.id)).await?;
        }
        let groups_led = node.host.as_ref().map_or(0, |host| host.core.stats().groups_led);
        let edge = node.edge.stats();
        if node.is_draining() && groups_led == 0 && edge.players + edge.spectators == 0 {
            return Err(nothing_changed(format_args!("node {} is already drained", node.info.id)));
        }
        node.drain().await
    }
}

impl Node {
    /// Drains this node because its process was told to stop, which cannot be refused.
    pub async fn prepare_to_stop(&self) -> Result<()> {
        if self.host.is_none() {
            return self.drain().await;
        }
        let (evidence, drained) = tokio::join!(Evidence::gather(self), self.drain());
        if let groups @ 1.. = groups_that_need(&evidence, self.info.id) {
            tracing::warn!(
                groups,
                "stopping costs groups their majority: their matches stand still until this host is back"
            );
        }
        drained
    }

    /// Hands over this node's leaderships and then its clients. Only a restart undoes it.
    pub async fn drain(&self) -> Result<()> {
        self.draining.store(true, Ordering::Relaxed);
        let members = ListMembers.handle(self).await?;
        let mut elsewhere = edge_list::edges(&members, None, EdgeOrder::drawn(fastrand::u128(..)));
        elsewhere.retain(|edge| members.iter().any(|m| m.status.serving && m.info.id == edge.node));
        let (core, edge) = (self.host.as_ref().map(|host| host.core.clone()), self.edge.clone());
        let handed_over = tokio::task::spawn_blocking(move || {
            let handed_over = core.is_none_or(|core| core.drain(HANDOVER_TIMEOUT));
            edge.drain(elsewhere, CLIENTS_GRACE);
            handed_over
        });
        match handed_over.await {
            Ok(true) => Ok(()),
            _ => Err(in_doubt(
                "the node is draining, but some groups have no other replica that is fit to lead",
            )),
        }
    }
}
