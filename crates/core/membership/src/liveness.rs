//! What the other nodes of this cell last said about themselves.
//!
//! This guides where clients are sent, and how many. Nothing that is saved depends on it.

use crate::load::Load;
use ironfield_protocol::{NodeId, NodeInfo, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// A running host that has not called for this long cannot reach this node's API.
/// It is longer than the interval between gossip messages.
const CALLS_WITHIN: Duration = Duration::from_secs(8);

/// What a node says about itself in each gossip message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Whether it takes clients: it answers, it reaches its cell's hosts, and it is not draining.
    pub serving: bool,
    /// Clients are shared out between a cell's edges in proportion to this.
    pub edge_threads: usize,
}

/// A host or a gateway, with its latest status.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub info: NodeInfo,
    pub status: Status,
}

/// What gossip has brought from each node.
#[derive(Default)]
pub struct Statuses(BTreeMap<NodeId, Heard>);

#[derive(Default)]
struct Heard {
    status: Status,
    load: Option<Arc<Load>>,
    /// The gateways that it said serve, if it is a host and has answered this gateway's last message.
    serving_gateways: Vec<NodeId>,
    /// When the node's own latest gossip message arrived.
    gossip_at: Option<Time>,
    /// Since when it has been seen to run, and has not called this node's advertised address.
    call_awaited_since: Option<Time>,
}

impl Statuses {
    /// What `node` last said, except that one which `is_suspected` is not serving. Gateways never call each other,
    /// so to one of them another serves if any of the `hosts` says so.
    pub fn as_seen_by(
        &self,
        me: &NodeInfo,
        hosts: &[NodeInfo],
        node: &NodeInfo,
        is_suspected: bool,
    ) -> Status {
        if me.peer_address.is_none() && node.peer_address.is_none() {
            let mut heard = hosts.iter().filter_map(|host| self.0.get(&host.id));
            let serving = heard.any(|it| it.serving_gateways.contains(&node.id));
            return Status { serving, ..Status::default() };
        }
        let said = self.0.get(&node.id).map(|heard| heard.status).unwrap_or_default();
        Status { serving: said.serving && !is_suspected, ..said }
    }

    pub fn on_hearsay(&mut self, host: NodeId, serving_gateways: Vec<NodeId>) {
        self.0.entry(host).or_default().serving_gateways = serving_gateways;
    }

    pub fn load(&self, node: NodeId) -> Option<Arc<Load>> {
        self.0.get(&node)?.load.clone()
    }

    /// Whether a failure to reach `node` is worth a line in the log, because it is a new one.
    pub fn is_first_failure(&self, node: NodeId) -> bool {
        self.0.get(&node).is_none_or(|heard| heard.status.serving)
    }

    pub fn on_gossip(&mut self, now: Time, from: NodeId, status: Status, load: Option<Load>) {
        let heard = self.0.entry(from).or_default();
        (heard.status, heard.load) = (status, load.map(Arc::new));
        heard.gossip_at = Some(now);
    }

    /// Records that `from` has reached this node at its advertised address.
    pub fn on_called(&mut self, from: NodeId) {
        self.0.entry(from).or_default().call_awaited_since = None;
    }

    /// Whether most of the `running` hosts have not called for too long. `others` are the rest, from
    /// which no call is expected. It must be asked regularly.
    pub fn lacks_calls(&mut self, now: Time, running: &[NodeId], others: &[NodeId]) -> bool {
        others.iter().for_each(|&host| self.on_called(host));
        let is_overdue = |host: &&NodeId| {
            let since = &mut self.0.entry(**host).or_default().call_awaited_since;
            now - *since.get_or_insert(now) > CALLS_WITHIN
        };
        2 * running.iter().filter(is_overdue).count() > running.len()
    }

    /// Records the reply to a gossip message that was sent at `sent_at`, or `None` if there was
    /// none.
    ///
    /// A reply and the peer's own message travel on different connections, so an older reply can
    /// arrive after a newer message. The peer's own message is believed then. If it is in fact the
    /// older one, no harm is done, because the peer sends another whenever its status changes.
    pub fn on_reply(&mut self, from: NodeId, sent_at: Time, reply: Option<(Status, Option<Load>)>) {
        let heard = self.0.entry(from).or_default();
        if heard.gossip_at.is_some_and(|at| at >= sent_at) {
            return;
        }
        let (status, load) = reply.unwrap_or_else(|| {
            let idle = heard.load.as_ref().map(|it| Load { limits: it.limits, ..Load::default() });
            (Status { serving: false, ..heard.status }, idle)
        });
        (heard.status, heard.load) = (status, load.map(Arc::new));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_reply_that_was_overtaken_by_gossip_does_not_undo_it() {
        let peer =
            NodeInfo { id: NodeId(2), peer_address: Some("b".into()), ..NodeInfo::default() };
        let (starting, serving) =
            (Status::default(), Status { serving: true, ..Status::default() });
        for late_reply in [Some((starting, None)), None] {
            let (mut statuses, sent_at) = (Statuses::default(), Time::ZERO);
            statuses.on_gossip(sent_at, peer.id, serving, None);
            statuses.on_reply(peer.id, sent_at, late_reply.clone());
            assert!(statuses.as_seen_by(&NodeInfo::default(), &[], &peer, false).serving);
            statuses.on_reply(peer.id, sent_at + Duration::from_secs(1), late_reply);
            assert!(!statuses.as_seen_by(&NodeInfo::default(), &[], &peer, false).serving);
        }
    }
}
