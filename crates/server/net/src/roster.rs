//! The nodes that this process knows of, shared by its threads. It is only an address book: who
//! holds or leads a group is never decided from it, so being out of date costs time and no more.

use crate::{Versions, clock, lock};
use ironfield_protocol::format::Format;
use ironfield_protocol::{CellId, NodeId, NodeInfo, Time};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// A node that nobody has been in touch with for this long, and that is not registered, is dropped.
const REMEMBER: Duration = Duration::from_secs(600);

/// Gossip adds no nodes past this many. The league's peak is a few hundred.
const NODES_MAX: usize = 8192;

/// A host's id and peer connection address, written `ID@ADDR`: enough to dial it and learn the rest.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seed {
    pub id: NodeId,
    pub peer_address: String,
}

impl std::str::FromStr for Seed {
    type Err = String;
    fn from_str(text: &str) -> Result<Seed, String> {
        let parse = || {
            let (id, peer_address) = text.split_once('@')?;
            peer_address.rsplit_once(':')?.1.parse::<u16>().ok()?;
            Some(Seed {
                id: id.parse().ok().filter(|&id| id != NodeId(0))?,
                peer_address: peer_address.into(),
            })
        };
        parse().ok_or_else(|| format!("`{text}` is not ID@HOST:PORT with an id above 0"))
    }
}

impl std::fmt::Display for Seed {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "{}@{}", self.id, self.peer_address)
    }
}

#[derive(Clone)]
pub struct Roster(Arc<Shared>);

struct Shared {
    me: NodeInfo,
    versions: Versions,
    version: AtomicU64,
    book: Mutex<Book>,
}

#[derive(Default)]
struct Book {
    seeds: BTreeMap<NodeId, String>,
    others: BTreeMap<NodeId, Entry>,
}

struct Entry {
    info: NodeInfo,
    /// How many peer connections this process has up with it.
    links: usize,
    registered: bool,
    heard_of: Time,
}

impl Book {
    /// Notes `info`, and says whether it was news. A node's own word beats what others say of it.
    fn note(&mut self, info: NodeInfo, first_hand: bool) -> (&mut Entry, bool) {
        let mut news = false;
        let entry = self.others.entry(info.id).or_insert_with(|| {
            news = true;
            Entry { info: info.clone(), links: 0, registered: false, heard_of: Time::ZERO }
        });
        entry.heard_of = clock::now();
        if entry.info != info && (first_hand || entry.links == 0) {
            (entry.info, news) = (info, true);
        }
        (entry, news)
    }
}

impl Roster {
    pub fn new(me: NodeInfo) -> Roster {
        Roster::speaking(me, Format::NEWEST)
    }

    /// For a node that speaks formats up to `newest`.
    pub fn speaking(me: NodeInfo, newest: Format) -> Roster {
        let (versions, book) = (Versions::new(newest), Mutex::default());
        Roster(Arc::new(Shared { me, versions, version: AtomicU64::new(1), book }))
    }

    /// This node's own.
    pub fn versions(&self) -> &Versions {
        &self.0.versions
    }

    pub fn me(&self) -> NodeInfo {
        self.0.me.clone()
    }

    /// Rises whenever any other answer here changes. Never 0.
    pub fn version(&self) -> u64 {
        self.0.version.load(Ordering::Acquire)
    }

    fn change(&self, change: impl FnOnce(&mut Book) -> bool) {
        if change(&mut lock(&self.0.book)) {
            self.0.version.fetch_add(1, Ordering::Release);
        }
    }

    /// Adds a host of this cell for good. It is dialed here, whatever address it advertises.
    pub fn seed(&self, seed: Seed) {
        self.change(|book| {
            book.seeds.insert(seed.id, seed.peer_address.clone()) != Some(seed.peer_address)
        });
    }

    /// Takes the registry's whole list, of every cell.
    pub fn set_registered(&self, nodes: Vec<NodeInfo>) {
        self.change(|book| {
            let (mut changed, now) = (false, clock::now());
            for entry in book.others.values_mut().filter(|entry| entry.registered) {
                (entry.registered, entry.heard_of) = (false, now);
            }
            for info in nodes.into_iter().filter(|info| info.id != self.0.me.id) {
                let (entry, news) = book.note(info, false);
                entry.registered = true;
                changed |= news;
            }
            // Only the registry speaks for other cells, so their nodes go when it drops them.
            let before = book.others.len();
            book.others.retain(|_, entry| entry.registered || entry.info.cell == self.0.me.cell);
            changed || book.others.len() != before
        });
    }

    /// Stops dialing a node that has left for good. One that still has a peer connection up stays listed.
    pub fn forget(&self, id: NodeId) {
        self.change(|book| {
            book.others.retain(|&other, entry| other != id || entry.links > 0);
            book.seeds.remove(&id);
            true
        });
    }

    /// Every node whose description is known, this one included, in order of id.
    pub fn nodes(&self) -> Vec<NodeInfo> {
        self.nodes_where(|_| true)
    }

    /// This node, and those that it has a peer connection up with.
    pub fn linked(&self) -> Vec<NodeInfo> {
        self.nodes_where(|entry| entry.links > 0)
    }

    fn nodes_where(&self, wanted: impl Fn(&Entry) -> bool) -> Vec<NodeInfo> {
        let book = lock(&self.0.book);
        let others = book.others.values().filter(|entry| wanted(entry)).map(|entry| &entry.info);
        let mut nodes: Vec<_> = others.chain([&self.0.me]).cloned().collect();
        nodes.sort_by_key(|node| node.id);
        nodes
    }

    pub fn get(&self, id: NodeId) -> Option<NodeInfo> {
        if id == self.0.me.id {
            return Some(self.me());
        }
        lock(&self.0.book).others.get(&id).map(|entry| entry.info.clone())
    }

    pub fn is_linked(&self, id: NodeId) -> bool {
        id == self.0.me.id || lock(&self.0.book).others.get(&id).is_some_and(|e| e.links > 0)
    }

    /// Where to dial each host of this cell, this one included.
    pub fn hosts(&self) -> Vec<Seed> {
        let book = lock(&self.0.book);
        let known = book.others.values().map(|entry| &entry.info).chain([&self.0.me]);
        let mut peer_connections: BTreeMap<_, _> = known
            .filter(|node| node.cell == self.0.me.cell)
            .filter_map(|node| Some((node.id, node.peer_address.clone()?)))
            .collect();
        peer_connections.extend(book.seeds.clone());
        peer_connections.into_iter().map(|(id, peer_address)| Seed { id, peer_address }).collect()
    }

    /// Where to dial each known host of another cell.
    pub fn hosts_of(&self, cell: CellId) -> Vec<Seed> {
        let nodes = self.nodes_where(|entry| entry.info.cell == cell).into_iter();
        let foreign = nodes.filter(|node| node.cell == cell && cell != self.0.me.cell);
        foreign
            .filter_map(|node| Some(Seed { id: node.id, peer_address: node.peer_address? }))
            .collect()
    }

    pub(crate) fn link_up(&self, info: &NodeInfo) {
        if info.id != self.0.me.id {
            self.change(|book| {
                let (entry, news) = book.note(info.clone(), true);
                entry.links += 1;
                news || entry.links == 1
            });
        }
    }

    pub(crate) fn link_down(&self, id: NodeId) {
        self.change(|book| {
            book.others.get_mut(&id).is_some_and(|entry| {
                (entry.links, entry.heard_of) = (entry.links.saturating_sub(1), clock::now());
                entry.links == 0
            })
        });
    }

    /// Takes a host's list of the nodes that it is in touch with, or a list saved earlier.
    pub fn hear_of(&self, nodes: Vec<NodeInfo>) {
        self.change(|book| {
            let mut changed = false;
            for info in nodes.into_iter().filter(|info| info.id != self.0.me.id) {
                changed |= book.others.len() < NODES_MAX && book.note(info, false).1;
            }
            changed
        });
    }

    pub(crate) fn expire(&self, now: Time) {
        self.change(|Book { seeds, others }| {
            let before = others.len();
            others.retain(|id, entry| {
                let held = entry.links > 0 || entry.registered || seeds.contains_key(id);
                held || now - entry.heard_of < REMEMBER
            });
            others.len() != before
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(id: u32, peer_address: &str) -> NodeInfo {
        NodeInfo { id: NodeId(id), peer_address: Some(peer_address.into()), ..NodeInfo::default() }
    }

    #[test]
    fn gossip_moves_a_node_only_while_we_cannot_hear_it_ourselves() {
        let roster = Roster::new(host(1, "me:1"));
        roster.link_up(&host(2, "here:1"));
        let version = roster.version();
        roster.hear_of(vec![host(1, "wrong:1"), host(2, "there:1")]);
        assert_eq!(roster.nodes(), [host(1, "me:1"), host(2, "here:1")]);
        assert_eq!(roster.version(), version);
        roster.link_down(NodeId(2));
        roster.hear_of(vec![host(2, "there:1")]);
        assert_eq!(roster.get(NodeId(2)), Some(host(2, "there:1")));
    }

    #[test]
    fn only_nodes_that_nothing_vouches_for_expire() {
        let roster = Roster::new(host(1, "a:1"));
        roster.hear_of((2..=5).map(|id| host(id, "a:1")).collect());
        roster.seed("2@a:1".parse().unwrap());
        roster.link_up(&host(3, "a:1"));
        roster.set_registered(vec![host(4, "a:1")]);
        roster.expire(clock::now() + REMEMBER);
        assert_eq!(roster.hosts().iter().map(|h| h.id.0).collect::<Vec<_>>(), [1, 2, 3, 4]);
    }
}
