//! What etcd holds, as far as this node has read, and what this node should write to it.

use super::{CELLS, ROSTER, cell_key, node_key};
use crate::etcd::{Change, WRITES_MAX, Write};
use crate::signed::{Genuine, Secrets};
use crate::{CellRecord, Entry, Membership, View};
use anyhow::{Context, Result, bail};
use ironfield_protocol::format::Stamped;
use ironfield_protocol::{CellId, Identity, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

/// By default etcd takes 1.5 MiB in a request.
const BYTES_AT_ONCE: usize = 5 << 18;
/// More than a record's key takes in a request, twice over and with its framing.
const KEY_BYTES: usize = 100;
const ROSTER_BYTES_PER_CELL: usize = "65535,".len();

/// This cell's entries and every cell's record, as read with `secrets`.
pub(super) struct Published {
    pub secrets: Secrets,
    entries: BTreeMap<NodeId, Genuine<Entry>>,
    cells: BTreeMap<CellId, Stored>,
    /// The cells that a write-back has announced, and the revision of that key.
    roster: (Vec<CellId>, u64),
    /// How many values have been read that no accepted secret had signed.
    pub ignored: u64,
}

struct Stored {
    revision: u64,
    genuine: Option<Genuine<CellRecord>>,
    /// Whose record it says that it is, truly or not.
    claim: Option<Identity>,
}

/// The number that a key ends with, if it is written as we write it.
fn number<T: FromStr + ToString>(name: &str) -> Option<T> {
    name.parse().ok().filter(|number: &T| number.to_string() == name)
}

impl Published {
    pub fn new(secrets: Secrets) -> Published {
        let (entries, cells, roster) = Default::default();
        Published { secrets, entries, cells, roster, ignored: 0 }
    }

    pub fn take_nodes(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        // A node that has yet to learn its cell's founding goes by the published one.
        let own = membership.me().cell;
        let cell = self.record(own).map(|it| it.record.identity);
        for Change { name, value, .. } in changes {
            let Some(id) = number(&name) else { continue };
            self.entries.remove(&id);
            let Some(json) = value else { continue };
            let opened = self.secrets.open::<Entry>(&node_key(own, id), &json);
            match opened.with_context(|| format!("cannot read the record of node {id}"))? {
                Some(entry) if cell.is_none_or(|it| entry.record.identity().check(it).is_ok()) => {
                    membership.update(|view| view.merge(entry.record.clone()));
                    self.entries.insert(id, entry);
                }
                Some(_) => {}
                None => self.ignored += 1,
            }
        }
        Ok(())
    }

    /// Gives the view all of these records at once, or none while a write-back has left out a cell that it does
    /// not know. Whoever knows a cell must know all that were listed before it.
    pub fn take_cells(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        let mut records = Vec::new();
        for Change { name, value, revision } in changes {
            if ROSTER.strip_prefix(CELLS) == Some(&name) {
                let revision = if value.is_some() { revision } else { 0 };
                let cells = self.secrets.open(ROSTER, &value.unwrap_or_default())?;
                self.roster = (cells.map(|it| it.record).unwrap_or_default(), revision);
                continue;
            }
            let Some(cell) = number(&name) else { continue };
            self.cells.remove(&cell);
            let Some(json) = value else { continue };
            let genuine = self.secrets.open::<CellRecord>(&cell_key(cell), &json);
            let genuine =
                genuine.with_context(|| format!("cannot read the record of cell {cell}"))?;
            match &genuine {
                Some(it) => records.push(it.record.clone()),
                None => self.ignored += 1,
            }
            let claim = serde_json::from_slice::<Stamped<CellRecord>>(&json).ok();
            let claim = claim.map(|it| it.value.identity);
            self.cells.insert(cell, Stored { revision, genuine, claim });
        }
        let view = membership.view();
        let is_unknown =
            |&&cell: &&CellId| self.record(cell).is_none() && view.record(cell).is_none();
        if let Some(cell) = self.roster.0.iter().find(is_unknown) {
            bail!(
                "etcd is being written back, and still lacks cell {cell}. If no host that knows that cell \
                 will run again, run `etcdctl del {ROSTER}`"
            );
        }
        drop(view);
        membership.update(|view| view.merge_records(records));
        Ok(())
    }

    /// The writes that store `records`. If etcd will still lack a known cell, a roster of them all goes first.
    pub fn writes(&self, view: &View, records: &[CellRecord]) -> Result<Vec<Write>> {
        let written = BTreeSet::from_iter(records.iter().map(|it| it.identity.cell));
        let is_left_out = |cell| self.record(cell).is_none() && !written.contains(&cell);
        let mut writes = Vec::new();
        if view.records.keys().copied().any(is_left_out) {
            let json = self.secrets.sign(ROSTER, &Vec::from_iter(view.records.keys()))?;
            writes.push((ROSTER.into(), self.roster.1, json));
        }
        for record in records {
            let cell = record.identity.cell;
            let json = self.secrets.sign(&cell_key(cell), record)?;
            writes.push((cell_key(cell), self.revision(cell), json));
        }
        Ok(writes)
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
        let Stored { genuine, claim, .. } = self.cells.get(&me.cell)?;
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

    /// This node's entry, if it should write that.
    pub fn missing_entry(&self, view: &View) -> Option<Entry> {
        let me = view.me();
        let is_due = self.entries.get(&me.info.id).is_none_or(|there| {
            me.outranks(&there.record) || !there.will_last && *me == there.record
        });
        (is_due && !me.removed).then(|| me.clone())
    }

    /// Takes out the entries of removed nodes, and returns their ids.
    pub fn take_removed(&mut self, view: &View) -> Vec<NodeId> {
        let is_removed = |&id: &NodeId, it: &mut Genuine<Entry>| match view.entry(id) {
            Some(known) => known.removed,
            None => view.is_forgotten(&it.record),
        };
        self.entries.extract_if(.., is_removed).map(|(id, _)| id).collect()
    }

    /// The records that this node should write: this cell's own, and any that etcd lacks, has in an
    /// older version, or has under a key that is about to be retired. Every host must be a
    /// contact, since any of them may be the last that runs. Every node of the cluster is sent each
    /// new record, so a host that has left is not worth one.
    pub fn missing_records(&self, view: &View) -> Vec<CellRecord> {
        let own = view.own_record().filter(|own| {
            view.record(own.identity.cell).is_none_or(|it| {
                own.regions != it.regions
                    || own.contacts.iter().any(|url| !it.contacts.contains(url))
            })
        });
        // A confirmation outranks the same version without one. A new version would void an order that is under way.
        let own = own.or_else(|| {
            let known = view.record(view.me().info.cell)?;
            let is_news = known.is_provisional && !known.retired && view.knows_a_confirmed_cell();
            is_news.then(|| CellRecord { is_provisional: false, ..known.clone() })
        });
        let is_due = |&known: &&CellRecord| match self.record(known.identity.cell) {
            None => true,
            Some(Genuine { record, .. }) if record.identity != known.identity => {
                known.retired && !record.retired
            }
            Some(there) => known.outranks(&there.record) || !there.will_last,
        };
        // They go together, since whoever reads one must know all the cells that were listed before it.
        let mut due = Vec::from_iter(view.records.values().filter(is_due));
        due.retain(|it| own.is_none() || it.identity.cell != view.me().info.cell);
        fastrand::shuffle(&mut due);
        let mut bytes = ROSTER_BYTES_PER_CELL * view.records.len();
        let fits = |record: &CellRecord| {
            let signed = self.secrets.sign(&cell_key(record.identity.cell), record);
            bytes += KEY_BYTES + signed.map_or(0, |json| json.len());
            bytes <= BYTES_AT_ONCE
        };
        own.into_iter()
            .chain(due.into_iter().cloned())
            .take(WRITES_MAX - 1)
            .take_while(fits)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::{ClusterId, FoundingId, NodeInfo};

    fn record(cell: u16, founding: u8, version: u64) -> CellRecord {
        let (cell, founding) = (CellId(cell), Some(FoundingId([founding; 6])));
        let identity = Identity { cell, founding, ..Identity::default() };
        CellRecord { identity, version, ..CellRecord::default() }
    }

    /// What a node with the secret 1 makes of an etcd in which `secret` has signed `record`.
    fn read(membership: &Membership, record: &CellRecord, secret: u8) -> Published {
        let cell = record.identity.cell;
        let value = Secrets(vec![[secret; 32]]).sign(&cell_key(cell), record).ok();
        let mut published = Published::new(Secrets(vec![[1; 32]]));
        let change = Change { name: cell.to_string(), value, revision: 1 };
        published.take_cells(membership, vec![change]).unwrap();
        published
    }

    #[test]
    fn a_known_cell_outlasts_a_deleted_a_forged_a_replayed_and_a_strangers_record() {
        let (membership, known) = (Membership::new(NodeInfo::default()), record(7, 1, 5));
        let mut published = read(&membership, &known, 1);
        assert_eq!(published.missing_records(&membership.view()), []);
        let deleted = Change { name: "7".into(), value: None, revision: 2 };
        published.take_cells(&membership, vec![deleted]).unwrap();
        let forged = read(&membership, &CellRecord { retired: true, ..record(7, 1, 6) }, 2);
        for published in [published, forged, read(&membership, &record(7, 1, 4), 1)] {
            assert_eq!(published.missing_records(&membership.view()), std::slice::from_ref(&known));
        }
        read(&membership, &record(7, 2, 6), 1);
        assert_eq!(membership.view().record(CellId(7)), Some(&known));
    }

    #[test]
    fn a_cell_that_has_been_confirmed_says_so_once_and_in_the_same_version() {
        let membership = Membership::new(NodeInfo::default());
        let identity = membership.view().identity_of(CellId(0), None);
        let own =
            CellRecord { identity, version: 3, is_provisional: true, ..CellRecord::default() };
        let mut published = read(&membership, &own, 1);
        let older = record(7, 1, 1);
        let value = published.secrets.sign(&cell_key(CellId(7)), &older).ok();
        published
            .take_cells(&membership, vec![Change { name: "7".into(), value, revision: 2 }])
            .unwrap();
        assert_eq!(published.missing_records(&membership.view()), []);

        membership.update(|view| view.compare_cells(&[CellId(7)]));
        let confirmed = CellRecord { is_provisional: false, ..own };
        assert_eq!(published.missing_records(&membership.view()), std::slice::from_ref(&confirmed));
        let due = read(&membership, &confirmed, 1).missing_records(&membership.view());
        assert_eq!(due, [older]);
    }

    /// A new cell that knew only some of them could take itself for the home of another's keys.
    #[test]
    fn a_write_back_of_several_requests_shows_a_new_cell_all_cells_or_none() {
        let secrets = || Secrets(vec![[1; 32]]);
        let [old, new] = [(); 2].map(|()| Membership::new(NodeInfo::default()));
        old.update(|view| view.merge_records((1..=9000).map(|it| record(it, 1, 1)).collect()));
        let (mut writer, mut etcd) = (Published::new(secrets()), BTreeMap::new());
        let mut known = Vec::new();
        while let due @ [_, ..] = &writer.missing_records(&old.view())[..] {
            let writes = writer.writes(&old.view(), due).unwrap();
            etcd.extend(writes.into_iter().map(|(key, _, value)| (key, value)));
            let read = || {
                Vec::from_iter(etcd.iter().map(|(key, value)| Change {
                    name: key[CELLS.len()..].into(),
                    value: Some(value.clone()),
                    revision: 1,
                }))
            };
            writer.take_cells(&old, read()).unwrap();
            _ = Published::new(secrets()).take_cells(&new, read());
            known.push(new.view().records.len());
        }
        known.dedup();
        assert_eq!(known, [0, 9000]);
    }

    #[test]
    fn only_a_genuine_record_keeps_a_node_from_starting_and_only_if_its_cell_was_never_published() {
        let membership = Membership::new(NodeInfo::default());
        membership.set_founding(FoundingId([1; 6]));
        let verdict = |record: &CellRecord, secret| {
            let (published, view) = (read(&membership, record, secret), membership.view());
            published.conflict(&view).map(|_| published.forbids_start(&view))
        };
        let (twin, mut foreign) = (record(0, 2, 1), record(0, 1, 1));
        foreign.identity.cluster = ClusterId([9; 8]);
        let verdicts = || [verdict(&twin, 1), verdict(&twin, 2), verdict(&foreign, 2)];
        assert_eq!(verdicts(), [Some(true), None, Some(false)]);
        assert_eq!(verdict(&record(0, 1, 1), 1), None);
        assert_eq!(verdicts(), [Some(false), None, None]);
    }
}
