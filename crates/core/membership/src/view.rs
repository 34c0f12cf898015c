//! What one node knows of the cluster, and the rule that merges what others know into it.
//!
//! Of two entries for one node, the one with the higher rank wins, so updates may arrive in any
//! order and by any route. A node that hears that it has been removed corrects that with a higher
//! version. No clock is involved.

#[cfg(test)]
mod tests;

use crate::cell_record::CellRecord;
use crate::entry::{Entry, NEWCOMER};
use crate::member::Member;
use crate::ousted::Ousted;
use ironfield_protocol::{CellId, FoundingId, NodeId, NodeInfo};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A cell is meant to have some 16 hosts and their gateways. This limit only stops a runaway.
const MEMBERS_MAX: usize = 1024;

/// How many removed gateways, and hosts whose removal the register has, are remembered. An autoscaler may make
/// any number of them, and one that is forgotten can at worst come back as a dead member, which the hosts remove again.
const TOMBSTONES_MAX: usize = 256;

/// A cell with fewer hosts can hold no group, so it is not published to the other cells.
pub const HOSTS_MIN: usize = 3;

/// Another node of this cell.
#[derive(Clone, Debug)]
struct Peer {
    /// This is the only part that is sent to other nodes.
    entry: Entry,
    /// The addresses that a `--peer` flag gives for it.
    configured: Option<NodeInfo>,
    /// How many peer connections this process has up with it.
    connections: usize,
}

impl Peer {
    /// A removed node is dialed for as long as it stays connected. A node that only some other
    /// member's flags name is not dialed, because it may never have existed.
    fn to_dial(&self) -> Option<NodeInfo> {
        let is_known = self.entry.is_described() || self.configured.is_some();
        let is_wanted = self.connections > 0 || is_known && !self.entry.removed;
        let configured = self.configured.as_ref().and_then(|it| it.peer_address.clone());
        let peer_address = configured.or_else(|| self.entry.info.peer_address.clone());
        is_wanted.then(|| NodeInfo { peer_address, ..self.entry.info.clone() })
    }
}

/// One node's knowledge of the cluster. Each method that changes it returns whether it did.
#[derive(Clone, Debug, Default)]
pub struct View {
    me: Entry,
    peers: BTreeMap<NodeId, Peer>,
    /// Every cell that this node has heard of, retired ones too.
    pub records: BTreeMap<CellId, CellRecord>,
    /// The members of those other cells that some request has needed.
    pub other_cells: BTreeMap<CellId, Arc<[Member]>>,
    /// The region that this node was told its cell is in.
    pub region_setting: Option<String>,
    /// The one that a host of its cell was told, if this node has had to ask.
    pub region_of_hosts: Option<String>,
    /// A host has told this process which cells it knows. What the disk says may be out of date.
    pub has_heard_a_host: bool,
    /// This process has found that it knows every cell that the confirmed cells which answered know.
    pub knows_older_cells: bool,
    /// This node has a registry, and has not yet read it.
    pub awaits_registry: bool,
    /// This node has seen its cell run without a registry, so the cell is its cluster's first.
    pub has_run_alone: bool,
    /// The registry gives this cell's number to another cell, as this says.
    pub registry_conflict: Option<String>,
    /// Why this node cannot follow the registry at present.
    pub registry_error: Option<String>,
    /// Another process with this node's id, which outranks this one and may be dead.
    pub rival: Option<Entry>,
    pub ousted: Option<Ousted>,
    /// Where this process reaches its own peer port.
    local_peer_address: Option<String>,
    /// The wall clock, which the driver sets before each change.
    pub unix_s: u64,
}

/// The members of this node's own cell.
impl View {
    pub fn new(me: Entry) -> View {
        View { awaits_registry: me.has_registry, me, ..View::default() }
    }

    /// Whether a version leaves room above it. One that does not can only be a thief's, and would hold
    /// its id for ever, whatever keys were rotated. The ceiling rises with time, so one that is just
    /// below it can be outbid too. No honest version comes near it, even on a clock that says 1970.
    pub fn can_be_outbid(&self, version: u64) -> bool {
        version < (1 << 32) + self.unix_s
    }

    /// This process's own entry.
    pub fn me(&self) -> &Entry {
        &self.me
    }

    /// What is known here of one node of this cell.
    pub fn entry(&self, id: NodeId) -> Option<&Entry> {
        if id == self.me.info.id { Some(&self.me) } else { Some(&self.peers.get(&id)?.entry) }
    }

    /// Every entry, including this node's own and those of removed nodes.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        std::iter::once(&self.me).chain(self.peers.values().map(|peer| &peer.entry))
    }

    /// This cell's hosts and gateways, in order of id.
    pub fn members(&self) -> Vec<NodeInfo> {
        let present = self.peers.values().filter(|peer| !peer.entry.removed);
        self.with_me(present.map(|peer| peer.entry.info.clone()))
    }

    /// The nodes that an operator has removed from this cell, even if a gateway now has a host's id.
    pub fn removed(&self) -> impl Iterator<Item = NodeId> {
        self.entries().filter(|entry| entry.is_tombstone()).map(|entry| entry.info.id)
    }

    /// The entries of this node and of those that it has a peer connection with.
    pub fn connected(&self) -> Vec<Entry> {
        let is_wanted = |it: &&Entry| *it == &self.me || self.is_connected(it.info.id);
        self.entries().filter(is_wanted).cloned().collect()
    }

    /// Whether this node has a peer connection with that one.
    pub fn is_connected(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(|peer| peer.connections > 0)
    }

    fn with_me(&self, others: impl Iterator<Item = NodeInfo>) -> Vec<NodeInfo> {
        let mut nodes: Vec<_> = others.chain([self.me.info.clone()]).collect();
        nodes.sort_by_key(|node| node.id);
        nodes
    }

    /// The hosts of any cell, as far as they are known here.
    pub fn hosts(&self, cell: CellId) -> Vec<NodeInfo> {
        let mut nodes = match self.other_cells.get(&cell) {
            Some(members) => members.iter().map(|member| member.info.clone()).collect(),
            None if cell == self.me.info.cell => self.members(),
            None => Vec::new(),
        };
        nodes.retain(is_host);
        nodes
    }

    /// The hosts of any cell to keep peer connections with. A host that a `--peer` flag names is
    /// dialed at the flag's address, whatever address it advertises.
    pub fn hosts_to_dial(&self, cell: CellId) -> Vec<NodeInfo> {
        if cell != self.me.info.cell {
            return self.hosts(cell);
        }
        let mut nodes = self.with_me(self.peers.values().filter_map(Peer::to_dial));
        nodes.retain(is_host);
        for me in nodes.iter_mut().filter(|node| node.id == self.me.info.id) {
            me.peer_address = self.local_peer_address.clone().or(me.peer_address.take());
        }
        crate::machines::apart_in_a_trial(nodes)
    }

    /// The address that a host of this cell advertises, if it has moved. It is dialed in turn with that of
    /// a `--peer` flag, since the flag may name the old machine, or a NAT that leads to the new one.
    pub fn moved_to(&self, id: NodeId) -> Option<&String> {
        let entry = &self.peers.get(&id)?.entry;
        entry.info.peer_address.as_ref().filter(|_| entry.has_moved)
    }

    /// Has this node's edge dial its own host at `address`. A NAT may not lead the advertised one
    /// back to the same machine.
    pub fn set_local_peer_address(&mut self, address: String) -> bool {
        self.local_peer_address = Some(address);
        true
    }

    /// Where a `--peer` flag says that node `id` has its API, whatever its entry says.
    pub fn configured_api(&self, id: NodeId) -> Option<&str> {
        self.peers.get(&id)?.configured.as_ref()?.api.as_deref()
    }

    /// Two nodes that agree about their cell and the other cells have equal digests, and need not
    /// exchange entries or records.
    pub fn digest(&self) -> [u8; 32] {
        let mut entries: Vec<_> = self.entries().collect();
        entries.sort_by_key(|entry| entry.info.id);
        let json = serde_json::to_vec(&(entries, &self.records));
        blake3::hash(&json.expect("entries and records serialise")).into()
    }

    pub fn merge_all(&mut self, entries: impl IntoIterator<Item = Entry>) -> bool {
        entries.into_iter().fold(false, |changed, entry| changed | self.merge(entry))
    }

    pub fn merge(&mut self, entry: Entry) -> bool {
        let id = entry.info.id;
        let is_stranger = entry.identity().check(self.me.identity().any_node()).is_err();
        if is_stranger || id == NodeId(0) || !self.can_be_outbid(entry.version) {
            return false;
        }
        if id == self.me.info.id {
            return self.hear_of_own_id(entry);
        }
        if self.is_forgotten(&entry) {
            let is_news = self.peers.get(&id).is_some_and(|peer| entry.outranks(&peer.entry));
            return is_news && self.peers.remove(&id).is_some();
        }
        let members = self.entries().filter(|it| !it.removed).count();
        let has_room = entry.removed || members < MEMBERS_MAX;
        match self.peers.get_mut(&id) {
            Some(peer) if entry.outranks(&peer.entry) => {
                peer.configured.take_if(|_| entry.is_tombstone());
                peer.entry = entry;
            }
            None if has_room => {
                self.peers.insert(id, Peer { entry, configured: None, connections: 0 });
            }
            _ => return false,
        }
        if self.passing_tombstones().count() > TOMBSTONES_MAX
            && let Some((_, oldest)) = self.passing_tombstones().min()
        {
            self.peers.remove(&oldest);
        }
        true
    }

    /// The version and the id of each tombstone that may be forgotten. Those that were removed later rank higher.
    fn passing_tombstones(&self) -> impl Iterator<Item = (u64, NodeId)> {
        let removed = self.entries().filter(|it| it.removed && !it.is_or_was_host());
        removed.map(|it| (it.version, it.info.id))
    }

    /// Whether `entry` is such a tombstone, from before all those that are remembered.
    pub fn is_forgotten(&self, entry: &Entry) -> bool {
        let later = || self.passing_tombstones().filter(|&it| it > (entry.version, entry.info.id));
        entry.removed && !entry.is_or_was_host() && later().count() >= TOMBSTONES_MAX
    }

    /// Removes a member other than this node. Only the removed node itself can undo that.
    pub fn remove(&mut self, id: NodeId) -> bool {
        let entry = self.peers.get(&id).map(|peer| &peer.entry).filter(|it| !it.removed);
        entry.map(|it| self.tombstone(it.clone())).is_some_and(|it| self.merge(it))
    }

    /// Removes a gateway, or a host whose removal the cell's register has. Only its id is kept, and only for a while.
    pub fn forget(&mut self, id: NodeId) -> bool {
        let Some(Peer { entry, .. }) = self.peers.get(&id) else { return false };
        let info = NodeInfo { id, cell: entry.info.cell, ..NodeInfo::default() };
        self.merge(self.tombstone(Entry { info, was_host: false, ..entry.clone() }))
    }

    fn tombstone(&self, entry: Entry) -> Entry {
        // The node may have become established since this entry was made.
        let version = entry.version.max(NEWCOMER + 1);
        let earlier = self.passing_tombstones().map(|(version, _)| version);
        Entry { version: earlier.fold(version, u64::max).saturating_add(1), removed: true, ..entry }
    }

    /// Adds a node that a `--peer` flag names. It needs only an id, a cell and addresses.
    pub fn add_seed(&mut self, info: NodeInfo) -> bool {
        self.merge(Entry { info: info.clone(), cluster: self.me.cluster, ..Entry::default() });
        let peer = self.peers.get_mut(&info.id).filter(|peer| !peer.entry.is_tombstone());
        peer.map(|peer| peer.configured = Some(info)).is_some()
    }

    /// Counts a new peer connection with a node of this cell.
    pub fn on_connected(&mut self, id: NodeId) -> bool {
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        peer.connections += 1;
        peer.connections == 1
    }

    /// Counts the end of a connection that [`View::on_connected`] was told of.
    pub fn on_disconnected(&mut self, id: NodeId) -> bool {
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        peer.connections = peer.connections.saturating_sub(1);
        peer.connections == 0
    }
}

/// This process's own entry, which changes by the rules of the module `tenure`.
impl View {
    /// Makes this process's entry its own tombstone, unless the id may be another's.
    pub fn leave(&mut self) -> bool {
        let holds_id = self.me.is_established() && self.rival.is_none() && self.ousted.is_none();
        if holds_id {
            self.me = self.tombstone(self.me.clone());
        }
        holds_id
    }

    fn hear_of_own_id(&mut self, entry: Entry) -> bool {
        let has_ended = self.ousted.is_some() || self.me.removed;
        if !entry.outranks(self.rival.as_ref().unwrap_or(&self.me)) || has_ended {
            return false;
        }
        if entry.run == self.me.run {
            self.me.version = entry.version.saturating_add(1);
            self.rival = None;
        } else if entry.replaces == Some(self.me.run) {
            self.oust(Ousted::Replaced { id: entry.info.id, place: entry.place().into() });
        } else {
            self.rival = Some(entry);
        }
        true
    }

    /// Takes the id from `silent`, unless a later rival has appeared meanwhile. A gateway may not take
    /// a host's, or the cell would stop waiting for what that host's disk holds.
    pub fn outbid(&mut self, silent: &Entry) -> bool {
        let Some(rival) = self.rival.take_if(|rival| rival == silent) else { return false };
        if rival.is_host() && !rival.removed && !self.me.is_host() {
            return self.oust(Ousted::IdOfAHost(rival.info.id));
        }
        (self.me.version, self.me.replaces) = (rival.version.saturating_add(1), Some(rival.run));
        self.me.was_host |= rival.is_or_was_host() && !self.me.is_host();
        self.me.has_moved |=
            rival.has_moved || rival.info.peer_address != self.me.info.peer_address;
        true
    }

    /// Leaves the id to the rival, if there is one.
    pub fn give_way(&mut self) -> bool {
        let Some(rival) = &self.rival else { return false };
        self.oust(Ousted::IdTaken { id: rival.info.id, place: rival.place().into() })
    }

    pub fn oust(&mut self, why: Ousted) -> bool {
        self.ousted.get_or_insert(why);
        self.rival = None;
        true
    }

    /// Ranks this process above every newcomer.
    pub fn establish(&mut self) -> bool {
        let is_due = !self.me.is_established() && self.rival.is_none() && self.ousted.is_none();
        self.me.version += u64::from(is_due);
        is_due
    }

    /// Learns which cell this is, and forgets what it had heard of the nodes of any other.
    pub fn set_founding(&mut self, founding: FoundingId) -> bool {
        if self.me.founding.is_some() {
            return false;
        }
        self.me.founding = Some(founding);
        let own = self.me.info.cell;
        self.records.retain(|&cell, it| cell != own || it.identity.founding == Some(founding));
        self.peers.retain(|_, peer| {
            if peer.entry.founding.is_none_or(|theirs| theirs == founding) {
                return true;
            }
            let Some(info) = peer.configured.clone() else { return false };
            peer.entry = Entry { info, cluster: peer.entry.cluster, ..Entry::default() };
            true
        });
        true
    }
}

fn is_host(node: &NodeInfo) -> bool {
    node.peer_address.is_some()
}
