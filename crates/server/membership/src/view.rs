//! What one node knows of the cluster, and the rule that merges what others know into it.
//!
//! Of two entries for one node, the one with the higher version wins, so updates may arrive in any
//! order and by any route. A node that hears something wrong about itself corrects it with a higher
//! version. No clock is involved.

#[cfg(test)]
mod tests;

use crate::Member;
use ironfield_protocol::{CellId, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Arc;

/// A cell is meant to have some 16 hosts and their gateways. This limit only stops a runaway.
const ENTRIES_MAX: usize = 1024;

/// A cell with fewer hosts can hold no group, so it is not published to the other cells.
pub(crate) const HOSTS_MIN: usize = 3;

/// What the nodes of a cell tell each other about one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub info: NodeInfo,
    /// It is 0 for a node that is known only from a `--peer` flag or from a peer connection.
    pub version: u64,
    /// A removed node's entry is kept as a tombstone, so that an old list cannot bring it back.
    pub removed: bool,
}

impl Entry {
    fn unversioned(info: NodeInfo) -> Entry {
        Entry { info, version: 0, removed: false }
    }

    /// Whether the description came from the node itself. A `--peer` flag names no machine.
    pub(crate) fn is_described(&self) -> bool {
        self.version > 0 || !self.info.machine.is_empty()
    }

    fn precedence(&self) -> (u64, bool, bool) {
        (self.version, self.removed, self.is_described())
    }
}

/// The base URLs of the APIs of some of a cell's hosts. Any of them can name all the others.
pub type Contacts = Vec<String>;

/// Another node of this cell.
#[derive(Clone, Debug)]
struct Peer {
    /// This is the only part that is sent to other nodes.
    entry: Entry,
    /// The addresses that a `--peer` flag gives for it.
    configured: Option<NodeInfo>,
    /// How many peer connections this process has up with it, and its latest hello on them.
    connected: Option<(usize, NodeInfo)>,
}

impl Peer {
    /// A node that has moved says so in its hello before its new entry has spread.
    fn info(&self) -> &NodeInfo {
        self.connected.as_ref().map_or(&self.entry.info, |(_, hello)| hello)
    }

    /// A removed node is dialed for as long as it stays connected. A node that only some other
    /// member's flags name is not dialed, because it may never have existed.
    fn to_dial(&self) -> Option<NodeInfo> {
        let is_known = self.entry.is_described() || self.configured.is_some();
        let is_wanted = self.connected.is_some() || is_known && !self.entry.removed;
        let configured = self.configured.as_ref().and_then(|it| it.peer_address.clone());
        let peer_address = configured.or_else(|| self.info().peer_address.clone());
        is_wanted.then(|| NodeInfo { peer_address, ..self.info().clone() })
    }
}

/// One node's knowledge of the cluster. Each method that changes it returns whether it did.
#[derive(Clone, Debug)]
pub struct View {
    me: Entry,
    peers: BTreeMap<NodeId, Peer>,
    /// Every cell that the registry lists.
    pub(crate) contacts: BTreeMap<CellId, Contacts>,
    /// The members of those other cells that some request has needed.
    other_cells: BTreeMap<CellId, Arc<[Member]>>,
    /// This node has a registry, and has not yet read it.
    pub(crate) awaits_registry: bool,
}

/// The members of this node's own cell.
impl View {
    pub(crate) fn new(me: NodeInfo) -> View {
        let me = Entry { info: me, version: 1, removed: false };
        let (peers, contacts, other_cells) = Default::default();
        View { me, peers, contacts, other_cells, awaits_registry: false }
    }

    pub(crate) fn me(&self) -> &Entry {
        &self.me
    }

    /// Every entry, including this node's own and those of removed nodes.
    pub(crate) fn entries(&self) -> impl Iterator<Item = &Entry> {
        std::iter::once(&self.me).chain(self.peers.values().map(|peer| &peer.entry))
    }

    /// This cell's hosts and gateways, in order of id.
    pub fn members(&self) -> Vec<NodeInfo> {
        let present = self.peers.values().filter(|peer| !peer.entry.removed);
        self.with_me(present.map(|peer| peer.info().clone()))
    }

    /// This node and those that it has a peer connection with, in order of id.
    pub fn connected(&self) -> Vec<NodeInfo> {
        self.with_me(self.peers.values().filter_map(|peer| Some(peer.connected.clone()?.1)))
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
        nodes
    }

    /// Where a `--peer` flag says that node `id` has its API, whatever its entry says.
    pub(crate) fn configured_api(&self, id: NodeId) -> Option<&str> {
        self.peers.get(&id)?.configured.as_ref()?.api.as_deref()
    }

    /// Two nodes that agree about their cell have equal digests, and need not exchange entries.
    pub(crate) fn digest(&self) -> [u8; 32] {
        let mut entries: Vec<_> = self.entries().collect();
        entries.sort_by_key(|entry| entry.info.id);
        blake3::hash(&serde_json::to_vec(&entries).expect("entries serialise")).into()
    }

    pub(crate) fn merge_all(&mut self, entries: impl IntoIterator<Item = Entry>) -> bool {
        entries.into_iter().fold(false, |changed, entry| changed | self.merge(entry))
    }

    pub(crate) fn merge(&mut self, entry: Entry) -> bool {
        let id = entry.info.id;
        if entry.info.cell != self.me.info.cell || id == NodeId(0) {
            return false;
        }
        if id == self.me.info.id {
            return self.refute(entry);
        }
        let has_room = self.peers.len() < ENTRIES_MAX;
        match self.peers.get_mut(&id) {
            Some(peer) if entry.precedence() > peer.entry.precedence() => {
                peer.configured.take_if(|_| entry.removed);
                peer.entry = entry;
            }
            None if has_room => {
                self.peers.insert(id, Peer { entry, configured: None, connected: None });
            }
            _ => return false,
        }
        true
    }

    /// Catches up with what others hold about this node, and outbids it if it is wrong.
    fn refute(&mut self, about_me: Entry) -> bool {
        if about_me.version < self.me.version || about_me == self.me {
            return false;
        }
        let is_right = about_me.info == self.me.info && !about_me.removed;
        self.me.version = about_me.version.saturating_add(u64::from(!is_right));
        true
    }

    /// Removes a member other than this node. Only the removed node itself can undo that.
    pub fn remove(&mut self, id: NodeId) -> bool {
        let Some(peer) = self.peers.get(&id).filter(|peer| !peer.entry.removed) else {
            return false;
        };
        let version = peer.entry.version.saturating_add(1);
        self.merge(Entry { version, removed: true, ..peer.entry.clone() })
    }

    /// Adds a node that a `--peer` flag names. It needs only an id, a cell and addresses.
    pub fn add_seed(&mut self, info: NodeInfo) -> bool {
        self.merge(Entry::unversioned(info.clone()));
        let peer = self.peers.get_mut(&info.id).filter(|peer| !peer.entry.removed);
        peer.map(|peer| peer.configured = Some(info)).is_some()
    }

    /// Takes a host's list of the nodes that it is connected to. That list has no versions, so it
    /// can add a member but not change one.
    pub fn hear_of(&mut self, nodes: Vec<NodeInfo>) -> bool {
        self.merge_all(nodes.into_iter().map(Entry::unversioned))
    }

    /// Counts a new peer connection with the node that `hello` describes.
    pub fn on_connected(&mut self, hello: &NodeInfo) -> bool {
        self.merge(Entry::unversioned(hello.clone()));
        let Some(peer) = self.peers.get_mut(&hello.id) else { return false };
        let (count, previous) = peer.connected.take().unzip();
        peer.connected = Some((count.unwrap_or(0) + 1, hello.clone()));
        previous.as_ref() != Some(hello)
    }

    /// Counts the end of a connection that [`View::on_connected`] was told of.
    pub fn on_disconnected(&mut self, id: NodeId) -> bool {
        let Some(peer) = self.peers.get_mut(&id) else { return false };
        let was_last = |(count, _): &mut (usize, NodeInfo)| {
            *count -= 1;
            *count == 0
        };
        peer.connected.take_if(was_last).is_some()
    }
}

/// The other cells.
impl View {
    /// The cells that the registry lists, and this node's own, in order.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells: Vec<_> = self.contacts.keys().copied().collect();
        if let Err(at) = cells.binary_search(&self.me.info.cell) {
            cells.insert(at, self.me.info.cell);
        }
        cells
    }

    /// The cells in which new matches may be placed.
    ///
    /// This node's cell is left out while it is too small to be published, as every other cell
    /// leaves it out. Its size decides, since the others may see it published before this node
    /// does.
    pub fn cells_for_matches(&self) -> Vec<CellId> {
        let (mut cells, own) = (self.cells(), self.me.info.cell);
        if cells.len() > 1 && self.contacts(own).is_none() && self.hosts(own).len() < HOSTS_MIN {
            cells.retain(|&cell| cell != own);
        }
        cells
    }

    /// This is false while there may be other cells and nothing has told this node of any.
    pub fn knows_cells(&self) -> bool {
        !self.awaits_registry || !self.contacts.is_empty()
    }

    /// The way into `cell`, if the registry lists it.
    pub fn contacts(&self, cell: CellId) -> Option<&Contacts> {
        self.contacts.get(&cell)
    }

    /// Takes a peer's list of cells, if this node has yet to get one from the registry.
    pub(crate) fn adopt_contacts(&mut self, contacts: BTreeMap<CellId, Contacts>) -> bool {
        let is_needed = !self.knows_cells() && !contacts.is_empty();
        if is_needed {
            self.contacts = contacts;
        }
        is_needed
    }

    pub(crate) fn set_contacts(&mut self, cell: CellId, contacts: Option<Contacts>) -> bool {
        let before = match contacts.clone() {
            Some(contacts) => self.contacts.insert(cell, contacts),
            None => self.contacts.remove(&cell),
        };
        before != contacts
    }

    pub(crate) fn members_of_other_cell(&self, cell: CellId) -> Option<Arc<[Member]>> {
        self.other_cells.get(&cell).cloned()
    }

    /// Records what another cell has said of its members. A new status alone is not a change.
    pub fn set_members_of_other_cell(&mut self, cell: CellId, members: Arc<[Member]>) -> bool {
        debug_assert_ne!(cell, self.me.info.cell);
        let before = self.hosts(cell);
        self.other_cells.insert(cell, members);
        before != self.hosts(cell)
    }
}

fn is_host(node: &NodeInfo) -> bool {
    node.peer_address.is_some()
}
