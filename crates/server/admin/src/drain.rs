//! Draining a node, and the check that its cell can do without it.
//!
//! A node first shows in its reports that it is asking, and only then looks at the others. So of two
//! that ask at once, at least one sees the other.

use crate::admin::Admin;
use ironfield_core_control::drain::{groups_that_need, has_rival, objection, reason_to_wait};
use ironfield_core_control::edge_list;
use ironfield_protocol::{EdgeOrder, NodeId};
use ironfield_server_cell::health::gather;
use ironfield_server_membership::RunId;
use ironfield_server_rpc::error::{in_doubt, nothing_changed};
use ironfield_server_rpc::members::ListMembers;
use ironfield_server_rpc::{Result, Rpc};
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::Instant;

const HANDOVER_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a draining edge waits for its clients to move.
const CLIENTS_GRACE: Duration = Duration::from_secs(10);

/// How long a node waits for one with a higher id, which is asking at the same time, to give way.
const RIVAL_GIVES_WAY_WITHIN: Duration = Duration::from_secs(3);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(100);

/// Asks a host whether its cell can do without this node. Only a host is sure to reach every member.
#[derive(Clone, Serialize, Deserialize)]
pub struct MayDrain(NodeId);

impl Rpc for MayDrain {
    const NAME: &str = "may-drain";
    type Server = Admin;
    type Response = ();

    async fn handle(self, node: &Admin) -> Result<()> {
        let deadline = Instant::now() + RIVAL_GIVES_WAY_WITHIN;
        loop {
            let evidence = gather(node).await;
            let why = objection(&evidence, self.0).or_else(|| reason_to_wait(&evidence, self.0));
            let Some(why) = why else { return Ok(()) };
            if !has_rival(&evidence, self.0) || Instant::now() > deadline {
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
    type Server = Admin;
    type Response = ();

    async fn handle(self, node: &Admin) -> Result<()> {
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

impl Admin {
    /// Drains this node because its process was told to stop, which cannot be refused.
    pub async fn prepare_to_stop(&self) -> Result<()> {
        if self.host.is_none() {
            return self.drain().await;
        }
        let (evidence, drained) = tokio::join!(gather(self), self.drain());
        if let groups @ 1.. = groups_that_need(&evidence, self.info.id) {
            tracing::warn!(
                groups,
                "stopping costs groups their majority: their matches are stalled until this host is back"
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
        // It goes on if the caller hangs up.
        let handed_over = tokio::spawn(async move {
            let handed_over = match core {
                Some(core) => core.drain(HANDOVER_TIMEOUT).await,
                None => true,
            };
            let clients_moved = ironfield_server_archive::on_blocking_thread(move || {
                edge.drain(elsewhere, CLIENTS_GRACE)
            });
            clients_moved.await.is_ok() && handed_over
        });
        match handed_over.await {
            Ok(true) => Ok(()),
            _ => Err(in_doubt(
                "the node is draining, but some groups have no other replica that is fit to lead",
            )),
        }
    }
}
