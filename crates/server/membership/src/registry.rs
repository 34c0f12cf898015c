//! The registry: the keys in etcd through which cells find each other.
//!
//! ```text
//! /ironfield/nodes/<cell>/<node>   an Entry, which only that cell watches
//! /ironfield/cells/<cell>          a CellRecord, written once the cell is founded
//! ```
//!
//! etcd may come back empty or from an old backup, so a key that it lacks means nothing, and hosts
//! write back the records that they know. There are no leases and no polling, so a cluster that
//! does not change sends etcd nothing.

use crate::etcd::{Change, Etcd};
use crate::view::HOSTS_MIN;
use crate::{CellRecord, Entry, Membership, Ousted, View};
use anyhow::{Context, Result};
use ironfield_protocol::format::Stamped;
use ironfield_protocol::{CellId, NodeId};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

const CELLS: &str = "/ironfield/cells/";

const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(8);

/// Hosts take turns to publish, in order of id, so that one write usually does for the whole cell.
const PUBLISH_STAGGER: Duration = Duration::from_millis(400);

/// This node's link to etcd, if it has one.
pub struct Registry {
    membership: Membership,
    etcd: Option<Etcd>,
}

impl Registry {
    /// Keeps `membership` and `etcd` in step for as long as the current Tokio runtime lives.
    pub fn follow(membership: Membership, etcd: Option<Etcd>) -> Registry {
        if let Some(etcd) = &etcd {
            membership.update(|view| !std::mem::replace(&mut view.awaits_registry, true));
            tokio::spawn(follow_for_ever(membership.clone(), etcd.clone()));
        }
        Registry { membership, etcd }
    }

    /// Whether there may be cells that this node has not heard of.
    pub fn has_etcd(&self) -> bool {
        self.etcd.is_some()
    }

    /// Records in etcd that the cell of `record` is retired.
    pub async fn retire(&self, record: CellRecord) -> Result<()> {
        let etcd = self.etcd.as_ref().context("this node has no `--etcd`")?;
        let record = CellRecord { retired: true, contacts: Vec::new(), ..record };
        etcd.put(&format!("{CELLS}{}", record.identity.cell), &encode(&record)?).await?;
        self.membership.update(|view| view.merge_record(record));
        Ok(())
    }
}

async fn follow_for_ever(membership: Membership, etcd: Etcd) {
    let mut pause = RETRY_MIN;
    loop {
        metrics::gauge!("ironfield_registry_up").set(0);
        let Err(error) = follow(&membership, &etcd, &mut pause).await;
        if pause == RETRY_MIN {
            tracing::warn!(error = format!("{error:#}"), "cannot follow etcd; going on without");
        }
        etcd.try_next_endpoint();
        tokio::time::sleep(pause.mul_f64(0.5 + fastrand::f64())).await;
        pause = RETRY_MAX.min(pause * 2);
    }
}

fn encode(value: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&Stamped::new(value))
}

/// An unreadable record is an error, and the node stops following etcd until it can be read.
/// Otherwise this node would overwrite it.
fn decode<T: DeserializeOwned>(json: &[u8]) -> serde_json::Result<T> {
    serde_json::from_slice(json).map(|it: Stamped<T>| it.value)
}

/// What etcd holds: this cell's entries, and every cell's record.
#[derive(Default)]
struct Published {
    entries: BTreeMap<NodeId, Entry>,
    cells: BTreeMap<CellId, Stored>,
}

struct Stored {
    record: CellRecord,
    json: Vec<u8>,
}

async fn follow(membership: &Membership, etcd: &Etcd, pause: &mut Duration) -> Result<Infallible> {
    let prefix = format!("/ironfield/nodes/{}/", membership.me().cell);
    let (mut published, mut local) = (Published::default(), membership.subscribe());
    let (nodes, mut node_watch) = etcd.watch(&prefix).await?;
    let (cells, mut cell_watch) = etcd.watch(CELLS).await?;
    published.take_cells(membership, cells)?;
    published.take_nodes(membership, nodes)?;
    // A node may not start under a number that is taken. One that is running only reports it,
    // since the record in etcd may be the mistake, and matches do not depend on etcd.
    membership.update(|view| {
        let is_first_read = std::mem::take(&mut view.awaits_registry);
        if let Some(conflict) = published.conflict(view).filter(|_| is_first_read) {
            view.oust(Ousted::NumberTaken(conflict));
        }
        is_first_read
    });
    let mut publish_at = None;
    loop {
        let conflict = published.conflict(&membership.view());
        membership.update(|view| {
            std::mem::replace(&mut view.registry_conflict, conflict.clone()) != conflict
        });
        let view = local.borrow_and_update().clone();
        let may_write = conflict.is_none() && view.ousted.is_none();
        for entry in published.missing_entries(&view).into_iter().filter(|_| may_write) {
            etcd.put(&format!("{prefix}{}", entry.info.id), &encode(&entry)?).await?;
            published.entries.insert(entry.info.id, entry);
        }
        metrics::gauge!("ironfield_registry_up").set(1);
        *pause = RETRY_MIN;
        let due = published.missing_record(&view).zip(turn_to_publish(&view)).filter(|_| may_write);
        let now = tokio::time::Instant::now();
        publish_at = due.as_ref().map(|(_, wait)| publish_at.unwrap_or(now + *wait));
        tokio::select! {
            biased;
            changes = cell_watch.next() => published.take_cells(membership, changes?)?,
            changes = node_watch.next() => published.take_nodes(membership, changes?)?,
            _ = local.changed() => {}
            () = tokio::time::sleep_until(publish_at.unwrap_or(now)), if due.is_some() => {
                if let Some((record, _)) = due && !published.write(etcd, record).await? {
                    publish_at = None;
                }
            }
        }
    }
}

/// How long this node waits in case another host publishes first. A gateway never publishes.
fn turn_to_publish(view: &View) -> Option<Duration> {
    let me = &view.me().info;
    let rank = view.hosts(me.cell).iter().position(|host| host.id == me.id)?;
    Some(PUBLISH_STAGGER * (rank as u32 + 1))
}

impl Published {
    fn take_nodes(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        // A node that has yet to learn its cell's founding goes by the published one.
        let cell = self.cells.get(&membership.me().cell).map(|it| it.record.identity);
        for (name, value) in changes {
            let Ok(id) = name.parse() else { continue };
            self.entries.remove(&id);
            let Some(json) = value else { continue };
            let entry: Entry =
                decode(&json).with_context(|| format!("cannot read the record of node {id}"))?;
            if cell.is_none_or(|cell| entry.identity().check(cell).is_ok()) {
                membership.update(|view| view.merge(entry.clone()));
                self.entries.insert(id, entry);
            }
        }
        Ok(())
    }

    fn take_cells(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        for (name, value) in changes {
            let Ok(cell) = name.parse() else { continue };
            self.cells.remove(&cell);
            let Some(json) = value else { continue };
            let record: CellRecord =
                decode(&json).with_context(|| format!("cannot read the record of cell {cell}"))?;
            membership.update(|view| view.merge_record(record.clone()));
            self.cells.insert(cell, Stored { record, json });
        }
        Ok(())
    }

    /// Says so if etcd gives this cell's number to another cell.
    fn conflict(&self, view: &View) -> Option<String> {
        let me = view.me().identity();
        let mismatch = self.cells.get(&me.cell)?.record.identity.check(me).err()?;
        Some(format!("the cell number {} is in use: etcd lists it for {mismatch}", me.cell))
    }

    /// The entries that this node should write: its own, and those of removed nodes.
    fn missing_entries(&self, view: &View) -> Vec<Entry> {
        let ours = view.entries().filter(|entry| entry.removed || *entry == view.me());
        let is_news = |entry: &&Entry| {
            self.entries.get(&entry.info.id).is_none_or(|there| entry.outranks(there))
        };
        ours.filter(is_news).cloned().collect()
    }

    /// A record that this node should write: a cell or a retirement that etcd has forgotten, or
    /// this cell's own. Every node of the cluster is sent each new record, so contacts are replaced
    /// only when fewer than three of them are still members.
    fn missing_record(&self, view: &View) -> Option<CellRecord> {
        let there = |record: &CellRecord| Some(&self.cells.get(&record.identity.cell)?.record);
        let own = view.own_record().filter(|own| {
            let standing = |it: &CellRecord| {
                it.contacts.iter().filter(|url| own.contacts.contains(url)).count()
            };
            there(own).is_none_or(|there| standing(there) < HOSTS_MIN)
        });
        let forgotten = view
            .records
            .values()
            .filter(|known| there(known).is_none_or(|there| known.retired && !there.retired));
        // The choice is random so that the hosts of many cells share the work.
        own.or_else(|| fastrand::choice(Vec::from_iter(forgotten)).cloned())
    }

    /// Writes `record` unless etcd's has changed meanwhile, and returns whether it did. So of two
    /// cells with one number only one is ever published, and no retirement is overwritten.
    async fn write(&mut self, etcd: &Etcd, record: CellRecord) -> Result<bool> {
        let (cell, json) = (record.identity.cell, encode(&record)?);
        let expected = self.cells.get(&cell).map(|stored| &stored.json[..]);
        let is_written = etcd.compare_and_put(&format!("{CELLS}{cell}"), expected, &json).await?;
        if is_written {
            self.cells.insert(cell, Stored { record, json });
        }
        Ok(is_written)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::{FoundingId, Identity, NodeInfo};

    #[test]
    fn a_known_cell_outlasts_a_deleted_an_unreadable_and_a_strangers_record() {
        let membership = Membership::new(NodeInfo::default());
        let take = |json: Option<Vec<u8>>| {
            Published::default().take_cells(&membership, vec![("7".into(), json)])
        };
        let record = |founding| {
            let founding = Some(FoundingId([founding; 6]));
            let identity = Identity { cell: CellId(7), founding, ..Identity::default() };
            CellRecord { identity, contacts: vec!["https://a".into()], retired: false }
        };
        for json in [encode(&record(1)).ok(), None, encode(&record(2)).ok()] {
            take(json).unwrap();
        }
        for unreadable in [r#"{"format": 200, "value": ["https://b"]}"#, r#"["https://b"]"#] {
            assert!(take(Some(unreadable.into())).is_err());
        }
        assert_eq!(membership.view().record(CellId(7)), Some(&record(1)));
    }
}
