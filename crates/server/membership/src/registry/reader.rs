//! Opens what is read from etcd, and merges it into the view.

use crate::etcd::Change;
use crate::shared::Membership;
use crate::signed::Secrets;
use anyhow::{Context, Result};
use ironfield_core_membership::{CellRecord, Entry, Published, StoredCell};
use ironfield_protocol::format::Stamped;
use ironfield_protocol::{CellId, NodeId};
use std::str::FromStr;

pub const CELLS: &str = "/ironfield/cells/";

pub fn nodes_prefix(cell: CellId) -> String {
    format!("/ironfield/nodes/{cell}/")
}

pub fn node_key(cell: CellId, node: NodeId) -> String {
    format!("{}{node}", nodes_prefix(cell))
}

pub fn cell_key(cell: CellId) -> String {
    format!("{CELLS}{cell}")
}

/// What has been read with `secrets`.
pub(super) struct Reader {
    pub secrets: Secrets,
    pub published: Published,
    /// How many values have been read that no accepted secret had signed.
    pub ignored: u64,
}

/// The number that a key ends with, if it is written as we write it.
fn number<T: FromStr + ToString>(name: &str) -> Option<T> {
    name.parse().ok().filter(|number: &T| number.to_string() == name)
}

impl Reader {
    pub fn new(secrets: Secrets) -> Reader {
        Reader { secrets, published: Published::default(), ignored: 0 }
    }

    pub fn take_nodes(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        let own = membership.me().cell;
        for Change { name, value, .. } in changes {
            let Some(id) = number(&name) else { continue };
            self.published.entries.remove(&id);
            let Some(json) = value else { continue };
            let opened = self.secrets.open::<Entry>(&node_key(own, id), &json);
            match opened.with_context(|| format!("cannot read the record of node {id}"))? {
                Some(entry) if self.published.fits(own, &entry.record) => {
                    membership.update(|view| view.merge(entry.record.clone()));
                    self.published.entries.insert(id, entry);
                }
                Some(_) => {}
                None => self.ignored += 1,
            }
        }
        Ok(())
    }

    pub fn take_cells(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        for Change { name, value, revision } in changes {
            let Some(cell) = number(&name) else { continue };
            self.published.cells.remove(&cell);
            let Some(json) = value else { continue };
            let genuine = self.secrets.open::<CellRecord>(&cell_key(cell), &json);
            let genuine =
                genuine.with_context(|| format!("cannot read the record of cell {cell}"))?;
            match &genuine {
                Some(it) => membership.update(|view| view.merge_record(it.record.clone())),
                None => self.ignored += 1,
            }
            let claim = serde_json::from_slice::<Stamped<CellRecord>>(&json).ok();
            let claim = claim.map(|it| it.value.identity);
            self.published.cells.insert(cell, StoredCell { revision, genuine, claim });
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::{ClusterId, FoundingId, Identity, NodeInfo};

    fn record(cell: u16, founding: u8, version: u64) -> CellRecord {
        let (cell, founding) = (CellId(cell), Some(FoundingId([founding; 6])));
        let identity = Identity { cell, founding, ..Identity::default() };
        CellRecord { identity, version, ..CellRecord::default() }
    }

    /// What a node with the secret 1 makes of an etcd in which `secret` has signed `record`.
    fn read(membership: &Membership, record: &CellRecord, secret: u8) -> Reader {
        let cell = record.identity.cell;
        let value = Secrets(vec![[secret; 32]]).sign(&cell_key(cell), record).ok();
        let mut reader = Reader::new(Secrets(vec![[1; 32]]));
        let change = Change { name: cell.to_string(), value, revision: 1 };
        reader.take_cells(membership, vec![change]).unwrap();
        reader
    }

    #[test]
    fn a_known_cell_outlasts_a_deleted_a_forged_a_replayed_and_a_strangers_record() {
        let (membership, known) = (Membership::new(NodeInfo::default()), record(7, 1, 5));
        let missing = |it: &Reader| {
            it.published.missing_record(&membership.view(), &mut fastrand::Rng::new())
        };
        let mut reader = read(&membership, &known, 1);
        assert_eq!(missing(&reader), None);
        let deleted = Change { name: "7".into(), value: None, revision: 2 };
        reader.take_cells(&membership, vec![deleted]).unwrap();
        let forged = read(&membership, &CellRecord { retired: true, ..record(7, 1, 6) }, 2);
        for reader in [reader, forged, read(&membership, &record(7, 1, 4), 1)] {
            assert_eq!(missing(&reader).as_ref(), Some(&known));
        }
        read(&membership, &record(7, 2, 6), 1);
        assert_eq!(membership.view().record(CellId(7)), Some(&known));
    }

    #[test]
    fn only_a_genuine_record_keeps_a_node_from_starting_and_only_if_its_cell_was_never_published() {
        let membership = Membership::new(NodeInfo::default());
        membership.set_founding(FoundingId([1; 6]));
        let verdict = |record: &CellRecord, secret| {
            let (reader, view) = (read(&membership, record, secret), membership.view());
            reader.published.conflict(&view).map(|_| reader.published.forbids_start(&view))
        };
        let (twin, mut foreign) = (record(0, 2, 1), record(0, 1, 1));
        foreign.identity.cluster = ClusterId([9; 8]);
        let verdicts = || [verdict(&twin, 1), verdict(&twin, 2), verdict(&foreign, 2)];
        assert_eq!(verdicts(), [Some(true), None, Some(false)]);
        assert_eq!(verdict(&record(0, 1, 1), 1), None);
        assert_eq!(verdicts(), [Some(false), None, None]);
    }
}
