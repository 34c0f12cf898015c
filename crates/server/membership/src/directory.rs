//! What one node knows of the cluster, and the rule that merges what others know into it.
//!
//! The entry with the higher version wins, so news may arrive in any order and by any route. A node
//! that hears something wrong about itself answers with a higher version. No clock is involved.

use ironfield_protocol::{CellId, NodeId, NodeInfo};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Cells are meant to have some 16 hosts and their gateways; this only stops a runaway.
const ENTRIES_MAX: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub info: NodeInfo,
    /// 0 for a peer that is known only from the configuration.
    pub version: u64,
    /// Kept, so that an old list cannot bring the node back. Only the node itself can.
    pub removed: bool,
}

/// The base URLs of some of a cell's hosts. Any of them can name all the others.
pub type Contacts = Vec<String>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Directory {
    me: Entry,
    others: BTreeMap<NodeId, Entry>,
    cells: BTreeMap<CellId, Contacts>,
    /// The APIs of the peers that the configuration names.
    #[serde(skip)]
    configured: BTreeMap<NodeId, String>,
    #[serde(skip)]
    pub(crate) awaits_etcd: bool,
}

impl Directory {
    pub fn new(me: NodeInfo) -> Directory {
        let me = Entry { info: me, version: 1, removed: false };
        let (others, cells, configured) = Default::default();
        Directory { me, others, cells, configured, awaits_etcd: false }
    }

    pub fn me(&self) -> &Entry {
        &self.me
    }

    /// This cell's, this node's own and removed ones included.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        std::iter::once(&self.me).chain(self.others.values())
    }

    /// This cell's hosts and gateways, in order of id.
    pub fn members(&self) -> Vec<NodeInfo> {
        let present = self.entries().filter(|entry| !entry.removed);
        let mut members: Vec<_> = present.map(|entry| entry.info.clone()).collect();
        members.sort_by_key(|member| member.id);
        members
    }

    /// The cells that can take matches, and this one, in order.
    pub fn cells(&self) -> Vec<CellId> {
        let mut cells: Vec<_> = self.cells.keys().copied().collect();
        if let Err(at) = cells.binary_search(&self.me.info.cell) {
            cells.insert(at, self.me.info.cell);
        }
        cells
    }

    /// False while there may be other cells and nothing has told this node of any.
    pub fn knows_cells(&self) -> bool {
        !self.awaits_etcd || !self.cells.is_empty()
    }

    /// Whether this node's own cell has hosts enough to be published.
    pub fn is_cell_grown(&self) -> bool {
        let hosts = self.members().into_iter().filter(|node| node.peer_address.is_some());
        hosts.count() >= crate::follow::HOSTS_MIN
    }

    pub fn all_contacts(&self) -> BTreeMap<CellId, Contacts> {
        self.cells.clone()
    }

    /// Takes a peer's word for the other cells, until etcd gives its own.
    pub fn borrow_contacts(&mut self, cells: BTreeMap<CellId, Contacts>) -> bool {
        let is_news = !self.knows_cells() && !cells.is_empty();
        if is_news {
            self.cells = cells;
        }
        is_news
    }

    pub fn contacts(&self, cell: CellId) -> Option<&Contacts> {
        self.cells.get(&cell)
    }

    /// Equal on two nodes that agree about their cell, which then need not send each other lists.
    pub fn digest(&self) -> [u8; 32] {
        let mut entries: Vec<_> = self.entries().collect();
        entries.sort_by_key(|entry| entry.info.id);
        blake3::hash(&serde_json::to_vec(&entries).expect("entries serialise")).into()
    }

    /// Whether `entry` was news.
    pub fn merge(&mut self, entry: Entry) -> bool {
        if entry.info.cell != self.me.info.cell || entry.info.id == NodeId(0) {
            return false;
        }
        if entry.info.id == self.me.info.id {
            return self.answer(entry);
        }
        let is_news = match self.others.get(&entry.info.id) {
            Some(known) => (entry.version, entry.removed) > (known.version, known.removed),
            None => self.others.len() < ENTRIES_MAX,
        };
        if is_news {
            self.others.insert(entry.info.id, entry);
        }
        is_news
    }

    pub fn merge_all(&mut self, entries: impl IntoIterator<Item = Entry>) -> bool {
        entries.into_iter().fold(false, |changed, entry| changed | self.merge(entry))
    }

    fn answer(&mut self, about_me: Entry) -> bool {
        if about_me.version < self.me.version || about_me == self.me {
            return false;
        }
        let is_right = about_me.info == self.me.info && !about_me.removed;
        self.me.version = about_me.version.saturating_add(u64::from(!is_right));
        true
    }

    /// Whether there was such a member, other than this node.
    pub fn remove(&mut self, id: NodeId) -> bool {
        let Some(entry) = self.others.get_mut(&id).filter(|entry| !entry.removed) else {
            return false;
        };
        (entry.version, entry.removed) = (entry.version.saturating_add(1), true);
        true
    }

    /// Where the configuration says that this node's API is, whatever its entry says.
    pub fn configured_api(&self, id: NodeId) -> Option<&str> {
        self.configured.get(&id).map(String::as_str)
    }

    pub(crate) fn seed(&mut self, info: NodeInfo) {
        self.configured.extend(info.api.clone().map(|api| (info.id, api)));
        self.merge(Entry { info, version: 0, removed: false });
    }

    pub(crate) fn restore(&mut self, saved: Directory) {
        self.merge_all(saved.entries().filter(|entry| entry.version > 0).cloned());
        self.cells = saved.cells;
    }

    pub(crate) fn set_contacts(&mut self, cell: CellId, contacts: Option<Contacts>) -> bool {
        let before = match contacts.clone() {
            Some(contacts) => self.cells.insert(cell, contacts),
            None => self.cells.remove(&cell),
        };
        before != contacts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn node(id: u32, machine: &str) -> NodeInfo {
        NodeInfo { id: NodeId(id), machine: machine.into(), ..NodeInfo::default() }
    }

    fn exchange(a: &mut Directory, b: &mut Directory) {
        for _ in 0..2 {
            a.merge_all(b.entries().cloned());
            b.merge_all(a.entries().cloned());
        }
        assert_eq!(a.digest(), b.digest());
    }

    #[test]
    fn a_node_that_lost_its_disk_and_moved_corrects_the_others() {
        let (mut a, mut b) = (Directory::new(node(1, "a")), Directory::new(node(2, "b")));
        exchange(&mut a, &mut b);
        exchange(&mut a, &mut Directory::new(node(2, "c")));
        assert_eq!(a.members(), [node(1, "a"), node(2, "c")]);
    }

    #[test]
    fn only_a_removed_node_itself_can_bring_it_back() {
        let [mut a, mut b, mut c] = [1, 2, 3].map(|id| Directory::new(node(id, "")));
        exchange(&mut a, &mut c);
        exchange(&mut a, &mut b);
        assert!(a.remove(NodeId(3)));
        a.seed(node(3, ""));
        exchange(&mut a, &mut b);
        assert_eq!(b.members(), [node(1, ""), node(2, "")]);
        exchange(&mut b, &mut c);
        assert_eq!(b.members().len(), 3);
    }

    #[test]
    fn other_cells_members_are_not_kept() {
        let info = NodeInfo { cell: CellId(7), ..node(2, "") };
        assert!(!Directory::new(node(1, "")).merge(Entry { info, version: 1, removed: false }));
    }
}
