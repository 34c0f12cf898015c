//! Who is in a cell and which of them take clients.
//!
//! Within its own cell a node greets its peers every few seconds, which also spreads the directory.
//! Other cells are looked up only when a request needs them, so idle traffic ends at the cell's edge.

use crate::rpc::Rpc;
use crate::{Error, Node, Result};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeId, NodeInfo};
use ironfield_server_membership::{Contacts, Entry};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const TICK: Duration = Duration::from_millis(200);
const GREET_EVERY: Duration = Duration::from_secs(5);
const RETRY_EVERY: Duration = Duration::from_secs(1);
const SUSPECT_FOR: Duration = Duration::from_secs(10);
const LOOKUP_GOOD_FOR: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Member {
    pub info: NodeInfo,
    /// It answers, is in touch with its cell, and is not draining.
    pub serving: bool,
    /// Its share of the cell's clients.
    pub edge_threads: usize,
}

/// Only a guide to whom to try first. Nothing is concluded from it.
#[derive(Default)]
pub struct Liveness {
    failed_at: Mutex<HashMap<String, Instant>>,
    serving: Mutex<HashMap<NodeId, bool>>,
    edge_threads: Mutex<HashMap<NodeId, usize>>,
    other_cells: Mutex<HashMap<CellId, Lookup>>,
}

/// A cell's members, and when it was last asked for them.
type Lookup = (Instant, Arc<[Member]>);

impl Liveness {
    pub fn note(&self, url: &str, answered: bool) {
        let mut failed_at = self.failed_at.lock().unwrap();
        if answered {
            failed_at.remove(url);
        } else {
            failed_at.retain(|_, at| at.elapsed() < SUSPECT_FOR);
            failed_at.insert(url.into(), Instant::now());
        }
    }

    pub fn is_suspect(&self, url: &str) -> bool {
        self.failed_at.lock().unwrap().get(url).is_some_and(|at| at.elapsed() < SUSPECT_FOR)
    }

    pub fn suspects(&self, node: &NodeInfo) -> bool {
        node.api.as_deref().is_none_or(|url| self.is_suspect(url))
    }

    fn note_serving(&self, node: NodeId, serving: bool) {
        self.serving.lock().unwrap().insert(node, serving);
    }

    fn note_edge_threads(&self, node: NodeId, threads: usize) {
        self.edge_threads.lock().unwrap().insert(node, threads);
    }
}

impl Node {
    pub(crate) fn own_members(&self) -> Vec<NodeInfo> {
        self.registry.read(|directory| directory.members())
    }

    /// Without the list of cells, a key's home would be a guess and "no such cell" perhaps a lie.
    pub(crate) fn ensure_cells_known(&self) -> Result<()> {
        let is_known = self.registry.read(|directory| directory.knows_cells());
        is_known
            .then_some(())
            .ok_or_else(|| Error::unavailable("this node has yet to hear from etcd"))
    }

    /// "No such cell" is final for a caller, so it is said only on the registry's fresh word. The
    /// cell may have been added while this node was out of touch.
    pub(crate) async fn ensure_cell_exists(&self, cell: CellId) -> Result<()> {
        if cell == self.info.cell || self.registry.read(|all| all.contacts(cell).is_some()) {
            return Ok(());
        }
        match self.registry.lists_cell_now(cell).await {
            Ok(false) => Err(Error::not_found(format_args!("there is no cell {cell}"))),
            Ok(true) => Err(Error::unavailable(format_args!("cell {cell} is not yet known here"))),
            Err(error) => {
                Err(Error::caused_by(format_args!("asking etcd about cell {cell}"), error))
            }
        }
    }

    pub(crate) fn own_hosts(&self) -> Vec<NodeInfo> {
        self.hosts_known_in(self.info.cell)
    }

    /// Without asking anyone.
    pub(crate) fn hosts_known_in(&self, cell: CellId) -> Vec<NodeInfo> {
        let mut nodes = match self.liveness.other_cells.lock().unwrap().get(&cell) {
            Some((_, members)) => members.iter().map(|member| member.info.clone()).collect(),
            None if cell == self.info.cell => self.own_members(),
            None => Vec::new(),
        };
        nodes.retain(|node| node.peer_address.is_some());
        nodes
    }

    /// An old list is returned if the cell does not answer.
    pub async fn members(&self, cell: CellId) -> Result<Arc<[Member]>> {
        if cell == self.info.cell {
            return Ok(self.call_cell(cell, &ListMembers).await?.into());
        }
        let stale = match self.liveness.other_cells.lock().unwrap().get_mut(&cell) {
            Some((at, members)) if at.elapsed() < LOOKUP_GOOD_FOR => return Ok(members.clone()),
            Some((at, members)) => {
                // Others make do with the old list while this request fetches a new one.
                *at = Instant::now();
                Some(members.clone())
            }
            None => None,
        };
        let members: Arc<[Member]> = match self.call_cell(cell, &ListMembers).await {
            Ok(members) => members.into(),
            Err(error) => return stale.ok_or(error),
        };
        self.liveness.other_cells.lock().unwrap().insert(cell, (Instant::now(), members.clone()));
        Ok(members)
    }

    /// Greets each peer now and then, and at once when this node has news.
    pub(crate) async fn keep_greeting(&self) {
        let mut greeted: HashMap<NodeId, (Instant, Greet)> = HashMap::new();
        let (mut pending, mut busy) = (FuturesUnordered::new(), Vec::new());
        let mut changes = self.registry.subscribe();
        let (mut greeting, mut peers) = (self.greeting(), self.peers_to_greet());
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                Some(id) = pending.next() => { busy.retain(|&busy| busy != id); continue }
                _ = tick.tick() => {}
            }
            if changes.has_changed().unwrap_or(false) || greeting.serving != self.is_serving() {
                changes.mark_unchanged();
                (greeting, peers) = (self.greeting(), self.peers_to_greet());
            }
            for peer in &peers {
                let every = if self.liveness.suspects(peer) { RETRY_EVERY } else { GREET_EVERY };
                let last = greeted.get(&peer.id);
                let is_due =
                    last.is_none_or(|(at, said)| at.elapsed() > every || *said != greeting);
                if is_due && !busy.contains(&peer.id) {
                    greeted.insert(peer.id, (Instant::now(), greeting.clone()));
                    busy.push(peer.id);
                    pending.push(self.greet(peer.clone(), greeting.clone()));
                }
            }
        }
    }

    /// Gateways have nothing to say to each other.
    fn peers_to_greet(&self) -> Vec<NodeInfo> {
        let mut peers = if self.host.is_some() { self.own_members() } else { self.own_hosts() };
        peers.retain(|peer| peer.id != self.info.id);
        peers
    }

    fn greeting(&self) -> Greet {
        let (from, digest) = self.registry.read(|all| (all.me().clone(), all.digest()));
        let wants_cells = !self.registry.read(|all| all.knows_cells());
        let edge_threads = self.edge.threads();
        Greet { from, digest, serving: self.is_serving(), edge_threads, wants_cells }
    }

    async fn greet(&self, peer: NodeInfo, greeting: Greet) -> NodeId {
        let mut answer = self.call(&peer, &greeting).await;
        // If a whole cell has moved, as when its disks are restored elsewhere, every saved address
        // is stale and only the configuration knows the new ones.
        let configured = self.registry.read(|all| all.configured_api(peer.id).map(String::from));
        if let Some(url) =
            configured.filter(|url| answer.is_err() && Some(url) != peer.api.as_ref())
        {
            answer = self.call_at(&url, &greeting).await;
        }
        let serving = match answer {
            Ok(answer) if answer.id == peer.id => {
                self.registry.update(|directory| directory.merge_all(answer.entries));
                self.registry.update(|directory| directory.borrow_contacts(answer.cells));
                self.roster.versions().advance_to(answer.format_in_use);
                self.liveness.note_edge_threads(peer.id, answer.edge_threads);
                answer.serving
            }
            Ok(answer) => {
                tracing::warn!(expected = %peer.id, found = %answer.id, "a peer has another id");
                false
            }
            Err(error) => {
                if self.liveness.serving.lock().unwrap().get(&peer.id) != Some(&false) {
                    tracing::info!(peer = %peer.id, %error, "a peer's API does not answer");
                }
                false
            }
        };
        self.liveness.note_serving(peer.id, serving);
        peer.id
    }

    /// Makes the node at `url` a member, if it belongs to this cell, and tells it of this node.
    pub(crate) async fn introduce(&self, url: &str) -> Result<Introduction> {
        let members = self.own_members();
        let answer = self.call_at(url, &self.greeting()).await?;
        if answer.entries.is_empty() && members.iter().any(|member| member.id == answer.id) {
            return Ok(Introduction::AlreadyKnown(answer.id));
        }
        self.registry.update(|directory| directory.merge_all(answer.entries));
        Ok(Introduction::Made)
    }
}

pub enum Introduction {
    Made,
    /// The node was a member already, and both sides had the same list of members.
    AlreadyKnown(NodeId),
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Greet {
    from: Entry,
    digest: [u8; 32],
    serving: bool,
    edge_threads: usize,
    wants_cells: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Greeted {
    id: NodeId,
    /// A gateway learns from this that its cell has moved on.
    format_in_use: Format,
    serving: bool,
    edge_threads: usize,
    /// Empty if the two directories agree.
    entries: Vec<Entry>,
    cells: BTreeMap<CellId, Contacts>,
}

impl Rpc for Greet {
    const NAME: &str = "greet";
    type Response = Greeted;

    async fn handle(self, node: &Node) -> Result<Greeted> {
        let NodeInfo { id, cell, .. } = node.info;
        if self.from.info.cell != cell {
            return Err(Error::bad_request(format_args!("node {id} belongs to cell {cell}")));
        }
        node.liveness.note_serving(self.from.info.id, self.serving);
        node.liveness.note_edge_threads(self.from.info.id, self.edge_threads);
        node.liveness.note(self.from.info.api.as_deref().unwrap_or_default(), true);
        node.registry.update(|directory| directory.merge(self.from));
        let entries = node.registry.read(|directory| match directory.digest() == self.digest {
            true => Vec::new(),
            false => directory.entries().cloned().collect(),
        });
        let cells = self.wants_cells.then(|| node.registry.read(|all| all.all_contacts()));
        let (serving, edge_threads) = (node.is_serving(), node.edge.threads());
        let format_in_use = node.roster.versions().in_use();
        Ok(Greeted {
            id,
            format_in_use,
            serving,
            edge_threads,
            entries,
            cells: cells.unwrap_or_default(),
        })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListMembers;

impl Rpc for ListMembers {
    const NAME: &str = "members";
    type Response = Vec<Member>;

    async fn handle(self, node: &Node) -> Result<Vec<Member>> {
        node.liveness.note_serving(node.info.id, node.is_serving());
        node.liveness.note_edge_threads(node.info.id, node.edge.threads());
        let threads = node.liveness.edge_threads.lock().unwrap();
        let flags = node.liveness.serving.lock().unwrap();
        let member = |info: NodeInfo| {
            let serving = flags.get(&info.id) == Some(&true) && !node.liveness.suspects(&info);
            Member { edge_threads: threads.get(&info.id).copied().unwrap_or(1), info, serving }
        };
        Ok(node.own_members().into_iter().map(member).collect())
    }
}
