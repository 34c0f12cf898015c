//! Carries [gossip](ironfield_core_membership::gossip) over the nodes' APIs.

pub use ironfield_core_membership::gossip::{Gossip, GossipReply};

use crate::shared::Membership;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use ironfield_core_membership::gossip::{Schedule, targets};
use ironfield_core_membership::{Load, Status, View};
use ironfield_protocol::{Identity, NodeId, NodeInfo};
use std::fmt::Display;
use std::time::Duration;

/// How often a node checks whether it has something new to say.
const TICK: Duration = Duration::from_millis(200);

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
    /// it fails unless that node is `meant` and the two accept each other.
    fn send(
        &self,
        url: &str,
        meant: Identity,
        gossip: &Gossip,
    ) -> impl Future<Output = Result<GossipReply, Self::Error>> + Send;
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
        let (mut schedule, mut exchanges) = (Schedule::default(), FuturesUnordered::new());
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(id) = exchanges.next() => { schedule.end(id); continue }
                _ = tick.tick() => {}
            }
            let (gossip, now) = (self.gossip(node), self.0.statuses.now());
            for peer in targets(&self.view()) {
                if schedule.begin(now, &peer, self.liveness().suspects(&peer), &gossip) {
                    exchanges.push(self.exchange(node, peer, gossip.clone()));
                }
            }
        }
    }

    /// Removes this node from its cell, and tells the hosts. Each call carries its sender's entry.
    pub async fn leave(&self, node: &impl LocalNode) {
        self.update(View::leave);
        let hosts = targets(&self.view()).into_iter();
        let told = join_all(hosts.map(|host| self.exchange(node, host, self.gossip(node))));
        tokio::time::timeout(LEAVE_WITHIN, told).await.ok();
    }

    /// Answers a peer's gossip message. Vetting the caller has already merged its own entry.
    pub fn on_gossip(&self, node: &impl LocalNode, gossip: Gossip) -> GossipReply {
        let (entries, cells) = gossip.news_in(&self.view());
        self.0.statuses.with(|statuses, now| {
            statuses.on_gossip(now, gossip.from.id, gossip.status, gossip.load);
            if !gossip.is_diverted {
                statuses.on_called(gossip.from.id);
            }
        });
        self.liveness().on_call(gossip.from.api.as_deref().unwrap_or_default(), true);
        let members = if gossip.from.peer_address.is_none() {
            self.members(node.status())
        } else {
            Vec::new()
        };
        let gateways = members.iter().filter(|it| it.info.peer_address.is_none());
        let serving_gateways =
            gateways.filter(|it| it.status.serving).map(|it| it.info.id).collect();
        GossipReply {
            id: self.me().id,
            format_in_use: self.versions().in_use(),
            status: node.status(),
            load: Some(node.load()),
            entries,
            cells,
            serving_gateways,
        }
    }

    /// Whether most of the hosts that have a peer connection with this one cannot reach its API.
    pub fn is_api_unreachable(&self) -> bool {
        let view = self.view();
        let hosts = view.hosts(self.me().cell).into_iter().map(|host| host.id);
        let (running, others): (Vec<_>, Vec<_>) = hosts.partition(|&host| view.is_connected(host));
        self.0.statuses.with(|statuses, now| statuses.lacks_calls(now, &running, &others))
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
        Gossip::new(&self.view(), node.status(), node.load())
    }

    /// Sends one gossip message, takes in the reply, and returns the peer's id.
    async fn exchange(&self, node: &impl LocalNode, peer: NodeInfo, gossip: Gossip) -> NodeId {
        let (sent_at, mut serving_gateways) = (self.0.statuses.now(), Vec::new());
        let said = match self.send_to(node, &peer, &gossip).await {
            Ok(reply) => {
                self.update(|view| view.merge_all(reply.entries) | view.merge_records(reply.cells));
                self.versions().advance_to(reply.format_in_use);
                serving_gateways = reply.serving_gateways;
                Some((reply.status, reply.load))
            }
            Err(error) => {
                if self.0.statuses.with(|statuses, _| statuses.is_first_failure(peer.id)) {
                    tracing::info!(peer = %peer.id, %error, "a peer's API does not answer");
                }
                None
            }
        };
        self.0.statuses.with(|statuses, _| {
            statuses.on_reply(peer.id, sent_at, said);
            statuses.on_hearsay(peer.id, serving_gateways);
        });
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
