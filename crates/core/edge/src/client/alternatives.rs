//! Tells clients of the cell's new edges, once those that they know have been replaced.
//!
//! A client learns addresses only from its pass, from `Move` and from `Home`. If the other nodes of its pass are
//! replaced during a match, a crash of this edge would leave it nowhere to go. So when a third of the
//! other edges that offer some transport have gone for good, or to another address, every client is told
//! of the rest. A player that knows `Home` is given this edge as its home, and so stays. Any other client is asked to
//! move, which costs it no turn. The edge cannot tell which clients need it, because it does not know what their
//! passes list.

use crate::client::conn::{Cursor, Role};
use crate::overload::scheduler::{Class, Work};
use crate::{ConnId, Edge};
use ironfield_protocol::client::ServerMessage;
use ironfield_protocol::{EdgeAddress, NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// An edge has gone for good once it is removed, or has not served for this long. Clients are not
/// moved for a failover or a restart.
const GONE_AFTER: Duration = Duration::from_secs(60);

/// Clients are told only once this many other edges serve, so that one is left whichever node fails.
/// A lone edge will do if they may not know its address.
const SERVING_MIN: usize = 2;

/// How many clients are asked to move in each sweep, which makes 200 a second.
pub const MOVES_PER_SWEEP: usize = 10;

/// The most edges of each transport that a `Move` lists. The SDKs keep no more.
const LISTED_MAX: usize = 16;

/// A node of the cell that takes clients.
#[derive(Clone, Debug, Default)]
pub struct OtherEdge {
    pub address: EdgeAddress,
    pub is_serving: bool,
    pub is_gateway: bool,
    /// Whether it is this edge's own node.
    pub is_own: bool,
    /// Its zone and its machine.
    pub place: [String; 2],
    pub threads: usize,
    /// The players of all those threads, as it last reported them.
    pub players: usize,
}

#[derive(Default)]
pub struct Alternatives {
    /// All the other edges, whether or not they are known to serve.
    pub members: Vec<OtherEdge>,
    pub own: Option<OtherEdge>,
    /// How many lists for `Home` have been made.
    homes_listed: usize,
    /// When each other edge last served, unless it has gone.
    served_at: BTreeMap<NodeId, Time>,
    /// Where each other edge last served, or else where it was first listed.
    addresses: BTreeMap<NodeId, EdgeAddress>,
    /// The addresses that have gone out of use since clients were last told.
    gone: BTreeMap<NodeId, EdgeAddress>,
    /// The addresses that served when clients were last told. Until then, those of the hosts before any edge had gone.
    known: Vec<EdgeAddress>,
    has_told: bool,
    /// The other edges that serve. The list is rotated for each client, which spreads them.
    serving: Vec<OtherEdge>,
    /// The clients that have yet to be told, each with the serial number of its claim.
    untold: Vec<(ConnId, u64)>,
}

impl Alternatives {
    /// The other edges that do not serve, or have lately been removed.
    pub fn down(&self) -> impl Iterator<Item = NodeId> {
        let idle = self.members.iter().filter(|edge| !edge.is_serving);
        let removed = self.gone.keys().copied().filter(|&node| !self.serves(node));
        idle.map(|edge| edge.address.node).chain(removed)
    }

    /// The edges of a `Home` that names `home`, if that serves. A player keeps its standby at the second. So each list
    /// has another of the edges that are furthest from failing with its home, and goes round the circle from there.
    pub fn list_for_home(&mut self, home: NodeId) -> Option<Vec<EdgeAddress>> {
        let mut circle =
            Vec::from_iter(self.members.iter().chain(&self.own).filter(|it| it.is_serving));
        let at = circle.iter().position(|it| it.address.node == home)?;
        circle.rotate_left(at);
        let (home, rest) = circle.split_first_mut()?;
        let drawbacks = |it: &OtherEdge| {
            let [zone, machine] = [0, 1].map(|level| it.place[level] == home.place[level]);
            (zone, machine, it.is_gateway != home.is_gateway)
        };
        let least = rest.iter().map(|it| drawbacks(it)).min();
        let best = Vec::from_iter((0..rest.len()).filter(|&at| Some(drawbacks(rest[at])) == least));
        rest.rotate_left(self.homes_listed.checked_rem(best.len()).map_or(0, |turn| best[turn]));
        self.homes_listed += 1;
        Some(listed(circle.into_iter()))
    }

    fn serves(&self, node: NodeId) -> bool {
        self.serving.iter().any(|edge| edge.address.node == node)
    }

    /// Whether the clients of this transport may know too few addresses that still work.
    fn are_clients_out_of_date(&self, transport: usize) -> bool {
        let offers = |address: &&EdgeAddress| address.transports()[transport];
        let serving = Vec::from_iter(self.serving.iter().map(|edge| &edge.address).filter(offers));
        let gone = self.gone.values().filter(offers).count();
        let is_depleted = gone >= (serving.len().min(LISTED_MAX) / 3).max(1);
        let were_told_too_few =
            self.has_told && self.known.iter().filter(offers).count() < SERVING_MIN;
        let has_stranger = || serving.iter().any(|address| !self.known.contains(address));
        (is_depleted && serving.len() >= SERVING_MIN)
            || ((is_depleted || were_told_too_few) && has_stranger())
    }
}

impl Edge {
    /// Gives the edge the cell's other edges, and its own. Call it about once a second.
    pub fn set_other_edges(&mut self, now: Time, mut edges: Vec<OtherEdge>) {
        let it = &mut self.alternatives;
        it.own = edges.extract_if(.., |edge| edge.is_own).last();
        let is_member = |node| edges.iter().any(|edge| edge.address.node == node);
        let has_gone = |&node: &NodeId, at: &mut Time| !is_member(node) || now - *at >= GONE_AFTER;
        for (node, _) in it.served_at.extract_if(.., has_gone) {
            it.gone.entry(node).or_insert_with(|| it.addresses[&node].clone());
        }
        it.addresses.retain(|&node, _| is_member(node));
        for OtherEdge { address, is_serving, .. } in &edges {
            let known = it.addresses.entry(address.node).or_insert_with(|| address.clone());
            if *is_serving {
                it.served_at.insert(address.node, now);
                let former = std::mem::replace(known, address.clone());
                if it.gone.entry(address.node).or_insert(former) == address {
                    it.gone.remove(&address.node);
                }
            }
        }
        it.members.clone_from(&edges);
        edges.retain(|edge| edge.is_serving);
        it.serving = edges;
        if !it.has_told && it.gone.is_empty() {
            let hosts = it.serving.iter().filter(|edge| !edge.is_gateway);
            it.known = hosts.map(|edge| edge.address.clone()).collect();
        }
        if (0..EdgeAddress::TRANSPORTS).any(|transport| it.are_clients_out_of_date(transport)) {
            it.gone.clear();
            it.known = it.serving.iter().map(|edge| edge.address.clone()).collect();
            it.has_told = true;
            let span = self.conns.span();
            let serial = |id| Some((id, self.conns.client(id)?.claim.serial));
            it.untold = (0..span).map(ConnId).filter_map(serial).collect();
        }
    }

    /// Tells a few of the clients that have yet to be told. The sweep calls this.
    pub(crate) fn tell_of_alternatives(&mut self, now: Time) {
        let it = &mut self.alternatives;
        if it.serving.is_empty() {
            return;
        }
        let own = it.own.as_ref().map(|own| own.address.node).filter(|_| !self.draining);
        for (id, serial) in it.untold.split_off(it.untold.len().saturating_sub(MOVES_PER_SWEEP)) {
            let Some(conn) = self.conns.get_mut(id) else { continue };
            let Some(client) = conn.client().filter(|client| client.claim.serial == serial) else {
                continue;
            };
            // A move would begin its snapshot again.
            if !matches!(client.stored_cursor, Cursor::Turn(_)) {
                it.untold.insert(0, (id, serial));
                continue;
            }
            let may_stay = client.speaks_version_3 && matches!(client.role, Role::Player(_));
            let message = match own.filter(|_| may_stay).and_then(|own| it.list_for_home(own)) {
                Some(edges) => ServerMessage::Home { edges },
                None => {
                    it.serving.rotate_left(1);
                    move_to(&it.serving, 0)
                }
            };
            conn.notify(&message);
            self.scheduler.push(Class::Spectator, Work::Write(id), now);
        }
    }
}

/// Makes a `Move` that lists `edges` in a circle, from the one at `first` on.
pub fn move_to(edges: &[OtherEdge], first: usize) -> ServerMessage<'static> {
    let (before, rest) = edges.split_at(first % edges.len());
    let mut best: Vec<_> = rest.iter().chain(before).collect();
    // As in a pass, gateways come first.
    best.sort_by_key(|edge| !edge.is_gateway);
    ServerMessage::Move { edges: listed(best.into_iter()) }
}

/// The addresses of as many of these edges as a client keeps.
fn listed<'a>(edges: impl Iterator<Item = &'a OtherEdge>) -> Vec<EdgeAddress> {
    let mut is_listed = EdgeAddress::first_of_each_transport(LISTED_MAX);
    edges.map(|it| &it.address).filter(|it| is_listed(it)).cloned().collect()
}
