//! What etcd holds, as far as this node has read, and what this node should write to it.

use crate::entry::Entry;
use crate::ousted::Ousted;
use crate::record::CellRecord;
use crate::view::View;
use fastrand::Rng;
use ironfield_protocol::{CellId, Identity, NodeId};
use std::collections::BTreeMap;
use std::time::Duration;

/// Hosts take turns to publish, in order of id, so that one write usually does for the whole cell.
const PUBLISH_STAGGER: Duration = Duration::from_millis(400);

/// A record that a node of this cluster has written.
pub struct Genuine<T> {
    pub record: T,
    /// Whether the secret in use has signed it, so that it will still be good after `retire`.
    pub will_last: bool,
}

/// This cell's entries and every cell's record.
#[derive(Default)]
pub struct Published {
    pub entries: BTreeMap<NodeId, Genuine<Entry>>,
    pub cells: BTreeMap<CellId, StoredCell>,
}

/// The value at a cell's key.
pub struct StoredCell {
    pub revision: u64,
    pub genuine: Option<Genuine<CellRecord>>,
    /// Whose record it says that it is, truly or not.
    pub claim: Option<Identity>,
}

impl Published {
    /// Whether `entry` may be of cell `own`. A node that has yet to learn its cell's founding goes by the published one.
    pub fn fits(&self, own: CellId, entry: &Entry) -> bool {
        self.record(own).is_none_or(|it| entry.identity().check(it.record.identity).is_ok())
    }

    pub fn note_written(&mut self, record: Entry) {
        self.entries.insert(record.info.id, Genuine { record, will_last: true });
    }

    pub fn record(&self, cell: CellId) -> Option<&Genuine<CellRecord>> {
        self.cells.get(&cell)?.genuine.as_ref()
    }

    /// The revision at which the key of `cell` was last written, or 0 if there is no such key.
    pub fn revision(&self, cell: CellId) -> u64 {
        self.cells.get(&cell).map_or(0, |stored| stored.revision)
    }

    /// Says so if etcd gives this cell's number to another cell.
    ///
    /// Another cluster's record cannot be told from a forged one. It is left alone, unless the
    /// number is known to have been this cluster's first.
    pub fn conflict(&self, view: &View) -> Option<String> {
        let me = view.me().identity();
        let StoredCell { genuine, claim, .. } = self.cells.get(&me.cell)?;
        let came_first = |it: &Identity| it.cluster != me.cluster && view.record(me.cell).is_none();
        let mismatch = claim.filter(|it| genuine.is_some() || came_first(it))?.check(me).err()?;
        Some(format!("the cell number {} is in use: etcd lists it for {mismatch}", me.cell))
    }

    /// Whether a [`conflict`](Self::conflict) is proof enough to keep this node from starting. It
    /// is not for a cell that has been published itself, since the other's record may be an old one.
    pub fn forbids_start(&self, view: &View) -> bool {
        let own = view.me().info.cell;
        self.record(own).is_some() && view.record(own).is_none()
    }

    /// Tells the view that all of etcd has been read, and returns whether that is the first time.
    ///
    /// A node may not start under a number that is taken. One that is running only reports it,
    /// since the record in etcd may be the mistake, and matches do not depend on etcd.
    pub fn finish_reading(&self, view: &mut View) -> bool {
        let is_first_read = std::mem::take(&mut view.awaits_registry);
        let must_stop = is_first_read && self.forbids_start(view);
        if let Some(conflict) = self.conflict(view).filter(|_| must_stop) {
            view.oust(Ousted::NumberTaken(conflict));
        }
        is_first_read
    }

    /// This node's entry, if it should write that.
    pub fn missing_entry(&self, view: &View) -> Option<Entry> {
        let me = view.me();
        let is_due = self.entries.get(&me.info.id).is_none_or(|there| {
            me.outranks(&there.record) || !there.will_last && *me == there.record
        });
        (is_due && !me.removed).then(|| me.clone())
    }

    /// Takes out the entries of removed nodes, and returns their ids. A node of format 1 would write a
    /// tombstone back, so those stay while it `keeps_tombstones`.
    pub fn take_removed(&mut self, view: &View, keeps_tombstones: bool) -> Vec<NodeId> {
        let is_removed = |&id: &NodeId, it: &mut Genuine<Entry>| match view.entry(id) {
            Some(known) => known.removed && !(it.record.removed && keeps_tombstones),
            None => view.is_forgotten(&it.record),
        };
        self.entries.extract_if(.., is_removed).map(|(id, _)| id).collect()
    }

    /// A record that this node should write: this cell's own, or one that etcd lacks, has in an
    /// older version, or has under a key that is about to be retired. Every host must be a
    /// contact, since any of them may be the last that runs. Every node of the cluster is sent each
    /// new record, so a host that has left is not worth one.
    pub fn missing_record(&self, view: &View, rng: &mut Rng) -> Option<CellRecord> {
        let own = view.own_record().filter(|own| {
            view.record(own.identity.cell).is_none_or(|it| {
                own.regions != it.regions
                    || own.contacts.iter().any(|url| !it.contacts.contains(url))
            })
        });
        let is_due = |&known: &&CellRecord| match self.record(known.identity.cell) {
            None => true,
            Some(Genuine { record, .. }) if record.identity != known.identity => {
                known.retired && !record.retired
            }
            Some(there) => known.outranks(&there.record) || !there.will_last,
        };
        // The choice is random so that the hosts of many cells share the work.
        let due = Vec::from_iter(view.records.values().filter(is_due));
        own.or_else(|| rng.choice(due).cloned())
    }
}

impl View {
    /// Records the latest [`Published::conflict`].
    pub fn set_registry_conflict(&mut self, conflict: Option<String>) -> bool {
        std::mem::replace(&mut self.registry_conflict, conflict) != self.registry_conflict
    }

    /// How long this node waits in case another host publishes first. A gateway never publishes.
    pub fn turn_to_publish(&self) -> Option<Duration> {
        let me = &self.me().info;
        let rank = self.hosts(me.cell).iter().position(|host| host.id == me.id)?;
        Some(PUBLISH_STAGGER * (rank as u32 + 1))
    }
}
