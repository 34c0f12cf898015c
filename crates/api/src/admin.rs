//! What an operator can do to a cell. Each order is safe to repeat, and answers with its health.

use crate::cluster::Survey;
use crate::leader::AtCore;
use crate::members::ListMembers;
use crate::question::Question;
use crate::{Error, Node, Result, passes};
use ironfield_protocol::api::{Cluster, NodeState};
use ironfield_protocol::{EdgeOrder, NodeId};
use ironfield_replica::Call;
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;
use std::time::Duration;

const HANDOVER_TIME_MAX: Duration = Duration::from_secs(15);
const CLIENTS_GRACE: Duration = Duration::from_secs(10);

#[derive(Clone, Serialize, Deserialize)]
pub enum Order {
    Add { api: String },
    Drain(NodeId),
    GiveUp { host: NodeId, given_up: bool },
    AcceptLoss(NodeId),
    Remove(NodeId),
}

impl Question for Order {
    const NAME: &str = "order";
    type Answer = Cluster;

    async fn answer(self, node: &Node) -> Result<Cluster> {
        match self {
            Order::Add { api } => drop(node.introduce(api.trim_end_matches('/')).await?),
            Order::Drain(id) => node.ask_at(&node.api_of(id)?, &Drain).await?,
            Order::GiveUp { host, given_up } => {
                node.api_of(host)?;
                node.tell_hosts(Call::GiveUp { host, given_up }).await;
            }
            Order::AcceptLoss(id) => {
                ensure_stopped(&Survey.answer(node).await?, id)?;
                tracing::warn!(host = %id, "an operator has accepted the loss of a host's disk");
                node.tell_hosts(Call::AcceptLoss(id)).await;
            }
            Order::Remove(id) => remove(node, id).await?,
        }
        Survey.answer(node).await
    }
}

fn ensure_stopped(cluster: &Cluster, id: NodeId) -> Result<()> {
    match cluster.nodes.iter().find(|node| node.info.id == id) {
        Some(node) if node.state != NodeState::Unreachable => {
            Err(Error::conflict(format_args!("node {id} is still running; stop it first")))
        }
        _ => Ok(()),
    }
}

async fn remove(node: &Node, id: NodeId) -> Result<()> {
    node.api_of(id)?;
    let cluster = Survey.answer(node).await?;
    ensure_stopped(&cluster, id)?;
    let held = cluster.groups.iter().filter(|group| group.replicas.contains(&id)).count();
    if held > 0 {
        return Err(Error::conflict(format_args!(
            "{held} group(s) still count on host {id}; give it up, and let them be replaced first"
        )));
    }
    node.registry.update(|directory| directory.remove(id));
    Ok(())
}

impl Node {
    /// A host that misses it is listed as not answering in the health that the operator gets.
    async fn tell_hosts(&self, call: Call) {
        self.ask_each(&self.own_hosts(), &AtCore(call)).await;
    }

    /// Hands over this node's leaderships and then its clients. Only a restart undoes it.
    pub async fn drain(&self) -> Result<()> {
        self.draining.store(true, Ordering::Relaxed);
        let members = ListMembers.answer(self).await?;
        let mut elsewhere = passes::edges(&members, None, EdgeOrder::drawn(fastrand::u128(..)));
        elsewhere.retain(|edge| members.iter().any(|m| m.serving && m.info.id == edge.node));
        let (core, edge) = (self.host.as_ref().map(|host| host.core.clone()), self.edge.clone());
        let handed_over = tokio::task::spawn_blocking(move || {
            let handed_over = core.is_none_or(|core| core.drain(HANDOVER_TIME_MAX));
            edge.drain(elsewhere, CLIENTS_GRACE);
            handed_over
        });
        match handed_over.await {
            Ok(true) => Ok(()),
            _ => Err(Error::conflict("some groups have no other replica that is fit to lead")),
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Drain;

impl Question for Drain {
    const NAME: &str = "drain";
    type Answer = ();

    async fn answer(self, node: &Node) -> Result<()> {
        node.drain().await
    }
}
