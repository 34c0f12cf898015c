//! Drains a node, once its cell [can do without it](ironfield_core_control::drain).

use crate::edge_list;
use crate::error::{Error, Result, nothing_changed};
use crate::node::Node;
use crate::rpc::{ListMembers, Rpc};
use ironfield_core_control::drain::{groups_that_need, has_a_rival, objection};
use ironfield_protocol::{EdgeRanking, NodeId};
use ironfield_server_membership::RunId;
use serde::{Deserialize, Serialize};
use std::time::{Duration, Instant};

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
    type Response = ();

    async fn handle(self, node: &Node) -> Result<()> {
        let deadline = Instant::now() + RIVAL_GIVES_WAY_WITHIN;
        loop {
            let evidence = node.gather_evidence().await;
            let Some(why) = objection(&evidence, self.0) else { return Ok(()) };
            if !has_a_rival(&evidence, self.0) || Instant::now() > deadline {
                return Err(nothing_changed(why));
            }
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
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
        let groups_led = node.host.as_ref().map_or(0, |host| host.core.stats().groups_led);
        let edge = node.edge.stats();
        if node.lifecycle.is_draining() && groups_led == 0 && edge.players + edge.spectators == 0 {
            return Err(nothing_changed(format_args!("node {} is already drained", node.info.id)));
        }
        let _asking = node.lifecycle.ask_to_drain();
        node.call_cell(node.info.cell, &MayDrain(node.info.id)).await?;
        node.drain().await
    }
}

impl Node {
    /// Drains this node because its process was told to stop, which cannot be refused.
    pub async fn prepare_to_stop(&self) -> Result<()> {
        if self.host.is_none() {
            return self.drain().await;
        }
        let (evidence, drained) = tokio::join!(self.gather_evidence(), self.drain());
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
        self.lifecycle.begin_draining();
        let members = ListMembers.handle(self).await?;
        let mut elsewhere =
            edge_list::edges(&members, None, EdgeRanking::drawn(fastrand::u128(..)));
        elsewhere.retain(|edge| members.iter().any(|m| m.status.serving && m.info.id == edge.node));
        let (core, edge) = (self.host.as_ref().map(|host| host.core.clone()), self.edge.clone());
        let handed_over = tokio::task::spawn_blocking(move || {
            let handed_over = core.is_none_or(|core| core.drain(HANDOVER_TIMEOUT));
            edge.drain(elsewhere, CLIENTS_GRACE);
            handed_over
        });
        match handed_over.await {
            Ok(true) => Ok(()),
            _ => Err(Error::conflict("some groups have no other replica that is fit to lead")),
        }
    }
}
