//! The gossip that the nodes of one cell exchange over their APIs.
//!
//! A gossip message carries the sender's [`Status`], its [`Load`] and a digest of
//! its view. If the receiver's digest differs, the reply carries all of the receiver's entries,
//! and its records of cells, so a node that does not hear from etcd knows them too.
//! Every node does this with every host, so the views of a cell converge soon after any change.

use crate::entry::Entry;
use crate::liveness::Status;
use crate::load::Load;
use crate::record::CellRecord;
use crate::view::View;
use ironfield_protocol::format::Format;
use ironfield_protocol::{NodeId, NodeInfo, Time};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// How often a node sends a gossip message although nothing has changed.
const INTERVAL: Duration = Duration::from_secs(5);

/// The interval for a peer that did not answer the last one, and for a host that has yet to hear
/// of a change of load. A busy node's load changes all the time, so that is not sent at once.
const SHORT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Serialize, Deserialize)]
pub struct Gossip {
    pub from: NodeInfo,
    pub digest: [u8; 32],
    pub status: Status,
    /// The receiver did not answer at its advertised address, so this went to its configured one.
    pub is_diverted: bool,
    pub load: Option<Load>,
}

impl Gossip {
    pub fn new(view: &View, status: Status, load: Load) -> Gossip {
        let (from, digest) = (view.me().info.clone(), view.digest());
        Gossip { from, digest, status, is_diverted: false, load: Some(load) }
    }

    /// The entries and records to reply with. There are none if the two views agree.
    pub fn news_in(&self, view: &View) -> (Vec<Entry>, Vec<CellRecord>) {
        if view.digest() == self.digest {
            return Default::default();
        }
        (view.entries().cloned().collect(), view.records().cloned().collect())
    }

    /// Whether this says something that peers should hear at once, which `earlier` did not.
    fn is_urgent_after(&self, earlier: &Gossip) -> bool {
        // The digest covers the sender's own entry.
        let urgent_parts = |it: &Gossip| (it.digest, it.status);
        urgent_parts(self) != urgent_parts(earlier)
    }
}

#[derive(Serialize, Deserialize)]
pub struct GossipReply {
    pub id: NodeId,
    /// A gateway learns from this that its cell has moved to a newer format.
    pub format_in_use: Format,
    pub status: Status,
    /// This and `cells` are empty if the two views agree.
    pub entries: Vec<Entry>,
    pub cells: Vec<CellRecord>,
    pub load: Option<Load>,
    /// If the caller is a gateway, the gateways that serve. It has no other way to know.
    pub serving_gateways: Vec<NodeId>,
}

/// A host sends to every member. A gateway sends only to hosts, as it never calls a gateway.
pub fn targets(view: &View) -> Vec<NodeInfo> {
    let me = &view.me().info;
    let mut peers = if me.peer_address.is_some() { view.members() } else { view.hosts(me.cell) };
    peers.retain(|peer| peer.id != me.id);
    peers
}

/// The last message to each peer. No peer is sent another until that exchange has ended.
#[derive(Default)]
pub struct Schedule(BTreeMap<NodeId, Sent>);

struct Sent {
    at: Time,
    gossip: Gossip,
    is_awaited: bool,
}

impl Schedule {
    /// Whether `gossip` is due to be sent to `peer`. If so, it counts as sent.
    pub fn begin(
        &mut self,
        now: Time,
        peer: &NodeInfo,
        is_suspected: bool,
        gossip: &Gossip,
    ) -> bool {
        let is_due = self.0.get(&peer.id).is_none_or(|sent| {
            let needs_load = peer.peer_address.is_some() && sent.gossip.load != gossip.load;
            let interval = if needs_load || is_suspected { SHORT_INTERVAL } else { INTERVAL };
            !sent.is_awaited && (now - sent.at > interval || gossip.is_urgent_after(&sent.gossip))
        });
        if is_due {
            self.0.insert(peer.id, Sent { at: now, gossip: gossip.clone(), is_awaited: true });
        }
        is_due
    }

    /// Notes that `peer` has replied, or has failed to.
    pub fn end(&mut self, peer: NodeId) {
        self.0.entry(peer).and_modify(|sent| sent.is_awaited = false);
    }
}

#[test]
fn a_new_status_is_sent_at_once_a_new_load_soon_and_neither_during_an_exchange() {
    let host = NodeInfo { peer_address: Some(String::new()), ..NodeInfo::default() };
    let is_sent = |schedule: &mut Schedule, ms, serving, players| {
        let (status, load) =
            (Status { serving, edge_threads: 1 }, Load { players, ..Load::default() });
        let now = Time::ZERO + Duration::from_millis(ms);
        schedule.begin(now, &host, false, &Gossip::new(&View::default(), status, load))
    };
    let schedule = &mut Schedule::default();
    assert!(is_sent(schedule, 0, false, 0) && !is_sent(schedule, 0, true, 0));
    for (ms, players, is_due) in
        [(0, 0, true), (900, 1, false), (1100, 1, true), (6000, 1, false), (6200, 1, true)]
    {
        schedule.end(host.id);
        assert_eq!(is_sent(schedule, ms, true, players), is_due, "at {ms} ms");
    }
}
