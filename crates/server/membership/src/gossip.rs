//! The gossip that the nodes of one cell exchange over their APIs.
//!
//! A gossip message carries the sender's [`Status`], its [`Load`] and a digest of
//! its view. If the receiver's digest differs, the reply carries all of the receiver's entries,
//! and its records of cells, so a node that does not hear from etcd knows them too.
//! Every node does this with every host, so the views of a cell converge soon after any change.

use crate::{CellRecord, Entry, Load, Membership, Status, View};
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_protocol::format::Format;
use ironfield_protocol::{Identity, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::collections::{HashMap, HashSet};
use std::fmt::Display;
use std::time::Duration;
use tokio::time::Instant;

/// How often a node checks whether it has something new to say.
const TICK: Duration = Duration::from_millis(200);

/// How often a node sends a gossip message although nothing has changed.
const INTERVAL: Duration = Duration::from_secs(5);

/// The interval for a peer that did not answer the last one, and for a host that has yet to hear
/// of a change of load. A busy node's load changes all the time, so that is not sent at once.
const SHORT_INTERVAL: Duration = Duration::from_secs(1);

/// How long a node that leaves waits for the hosts to hear of it. They tell each other too.
const LEAVE_WITHIN: Duration = Duration::from_secs(1);

/// What gossip needs from the process that it runs in.
pub trait LocalNode: Sync {
    type Error: Display + Send;

    /// What this node says about itself at present.
    fn status(&self) -> Status;

    /// What this node carries at present.
    fn load(&self) -> Load;

    /// Has the node at `url` call [`Membership::on_gossip`], and returns the reply. Like any call,
    /// it fails unless that node is `meant` and the two admit each other.
    fn send(
        &self,
        url: &str,
        meant: Identity,
        gossip: &Gossip,
    ) -> impl Future<Output = Result<GossipReply, Self::Error>> + Send;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Gossip {
    from: NodeInfo,
    digest: [u8; 32],
    status: Status,
    /// The receiver did not answer at its advertised address, so this went to its configured one.
    is_diverted: bool,
    load: Option<Load>,
}

impl Gossip {
    /// Whether this says something that peers should hear at once, which `earlier` did not.
    fn is_urgent_after(&self, earlier: &Gossip) -> bool {
        // The digest covers the sender's own entry.
        let urgent_parts = |it: &Gossip| (it.digest, it.status);
        urgent_parts(self) != urgent_parts(earlier)
    }
}

#[derive(Serialize, Deserialize)]
pub struct GossipReply {
    id: NodeId,
    /// A gateway learns from this that its cell has moved to a newer format.
    format_in_use: Format,
    status: Status,
    /// This and `cells` are empty if the two views agree.
    entries: Vec<Entry>,
    cells: Vec<CellRecord>,
    load: Option<Load>,
    /// If the caller is a gateway, the gateways that serve. It has no other way to know.
    serving_gateways: Vec<NodeId>,
}

/// The outcome of [`Membership::introduce`].
pub enum Introduction {
    Made,
    /// The cell has as many members as it can have.
    NoRoom,
    /// The node was a member already, and both sides had the same list of members.
    AlreadyKnown(NodeId),
}

impl Membership {
    /// Sends each peer a message now and then, and at once when there is a change. Never returns.
    pub async fn keep_gossiping(&self, node: &impl LocalNode) {
        let mut sent: HashMap<NodeId, (Instant, Gossip)> = HashMap::new();
        let (mut exchanges, mut awaited) = (FuturesUnordered::new(), HashSet::new());
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                biased;
                Some(id) = exchanges.next() => { awaited.remove(&id); continue }
                _ = tick.tick() => {}
            }
            let gossip = self.gossip(node);
            for peer in self.gossip_targets() {
                let is_due = sent.get(&peer.id).is_none_or(|(at, said)| {
                    let needs_load = peer.peer_address.is_some() && said.load != gossip.load;
                    let is_soon = needs_load || self.liveness().cannot_call(&peer);
                    let interval = if is_soon { SHORT_INTERVAL } else { INTERVAL };
                    at.elapsed() > interval || gossip.is_urgent_after(said)
                });
                if is_due && awaited.insert(peer.id) {
                    sent.insert(peer.id, (Instant::now(), gossip.clone()));
                    exchanges.push(self.exchange(node, peer, gossip.clone()));
                }
            }
        }
    }

    /// Removes this node from its cell, and tells the hosts. Each call carries its sender's entry.
    pub async fn leave(&self, node: &impl LocalNode) {
        self.update(View::leave);
        let hosts = self.gossip_targets().into_iter();
        let told = join_all(hosts.map(|host| self.exchange(node, host, self.gossip(node))));
        tokio::time::timeout(LEAVE_WITHIN, told).await.ok();
    }

    /// Answers a peer's gossip message. Admitting the caller has already merged its own entry.
    pub fn on_gossip(&self, node: &impl LocalNode, gossip: Gossip) -> GossipReply {
        self.liveness().on_gossip(&gossip.from, gossip.status, gossip.load);
        if !gossip.is_diverted {
            self.liveness().on_called(gossip.from.id);
        }
        let members = if gossip.from.peer_address.is_none() {
            self.members(node.status())
        } else {
            Vec::new()
        };
        let gateways = members.iter().filter(|it| it.info.peer_address.is_none());
        let serving_gateways =
            gateways.filter(|it| it.status.serving).map(|it| it.info.id).collect();
        let view = self.view();
        let agrees = view.digest() == gossip.digest;
        GossipReply {
            id: self.me().id,
            format_in_use: self.versions().for_a_stranger(),
            status: node.status(),
            load: Some(node.load()),
            entries: if agrees { Vec::new() } else { view.entries().cloned().collect() },
            cells: view.records.values().filter(|_| !agrees).cloned().collect(),
            serving_gateways,
        }
    }

    /// Whether most of the hosts that have a peer connection with this one cannot reach its API.
    pub fn is_api_unreachable(&self) -> bool {
        let view = self.view();
        let hosts = view.hosts(self.me().cell).into_iter().map(|host| host.id);
        let (running, others): (Vec<_>, Vec<_>) = hosts.partition(|&host| view.is_connected(host));
        self.liveness().lacks_calls(&running, &others)
    }

    /// Makes the node at `url` a member, if it belongs to this cell, and tells it of this node.
    pub async fn introduce<N: LocalNode>(
        &self,
        node: &N,
        url: &str,
    ) -> Result<Introduction, N::Error> {
        let (members, own_cell) = (self.view().members(), self.view().me().identity().any_node());
        let reply = node.send(url, own_cell, &self.gossip(node)).await?;
        if reply.entries.is_empty() && members.iter().any(|member| member.id == reply.id) {
            return Ok(Introduction::AlreadyKnown(reply.id));
        }
        self.update(|view| view.merge_all(reply.entries));
        let is_member = self.view().entry(reply.id).is_some();
        Ok(if is_member { Introduction::Made } else { Introduction::NoRoom })
    }

    pub(crate) fn gossip(&self, node: &impl LocalNode) -> Gossip {
        let view = self.view();

        let (status, load) = (node.status(), Some(node.load()));
        Gossip { from: self.me().clone(), digest: view.digest(), status, is_diverted: false, load }
    }

    /// A host sends to every member. A gateway sends only to hosts, as it never calls a gateway.
    fn gossip_targets(&self) -> Vec<NodeInfo> {
        let (view, me) = (self.view(), self.me());
        let mut peers =
            if me.peer_address.is_some() { view.members() } else { view.hosts(me.cell) };
        peers.retain(|peer| peer.id != me.id);
        peers
    }

    /// Sends one gossip message, takes in the reply, and returns the peer's id.
    async fn exchange(&self, node: &impl LocalNode, peer: NodeInfo, gossip: Gossip) -> NodeId {
        let (sent_at, mut serving_gateways) = (Instant::now(), Vec::new());
        let said = match self.send_to(node, &peer, &gossip).await {
            Ok(reply) => {
                self.update(|view| {
                    view.merge_all(reply.entries)
                        | view.merge_records(reply.cells)
                        | view.note_list_from(peer.id)
                });
                self.versions().advance_to(reply.format_in_use);
                serving_gateways = reply.serving_gateways;
                Some((reply.status, reply.load))
            }
            Err(error) => {
                if self.liveness().is_first_failure(peer.id) {
                    tracing::info!(peer = %peer.id, %error, "a peer's API does not answer");
                }
                None
            }
        };
        self.liveness().on_reply(peer.id, sent_at, said);
        self.liveness().on_hearsay(peer.id, serving_gateways);
        peer.id
    }

    /// Tries the peer's advertised address, and then its configured one. If a whole cell has moved,
    /// as when its disks are restored elsewhere, only the configuration knows the new addresses.
    async fn send_to(
        &self,
        node: &impl LocalNode,
        peer: &NodeInfo,
        gossip: &Gossip,
    ) -> Result<GossipReply, String> {
        let view = self.view();
        let mut urls = Vec::from_iter(peer.api.as_deref());
        urls.extend(view.configured_api(peer.id).filter(|&url| peer.api.as_deref() != Some(url)));
        let mut failure = "it has no API".to_owned();
        for url in urls {
            let gossip =
                &Gossip { is_diverted: peer.api.as_deref() != Some(url), ..gossip.clone() };
            match node.send(url, view.identity_of(peer.cell, Some(peer.id)), gossip).await {
                Ok(reply) => return Ok(reply),
                Err(error) => failure = error.to_string(),
            }
        }
        Err(failure)
    }
}
