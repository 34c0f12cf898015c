//! Keeps a node's directory and etcd in step.
//!
//! ```text
//! /ironfield/nodes/<cell>/<node>   an Entry; watched by that cell alone
//! /ironfield/cells/<cell>          the cell's Contacts; written once it has three hosts
//! ```
//!
//! There are no leases and no polling, so a cluster that does not change sends etcd nothing.

use crate::etcd::{Change, Etcd};
use crate::{Contacts, Directory, Entry, Registry};
use anyhow::{Context, Result};
use ironfield_protocol::format::Stamped;
use ironfield_protocol::{CellId, NodeId};
use serde::{Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

pub(crate) const CELLS: &str = "/ironfield/cells/";

/// A cell with fewer hosts can hold no group. As many contacts must be left for a list to stand.
pub(crate) const HOSTS_MIN: usize = 3;

const RETRY_MIN: Duration = Duration::from_millis(250);
const RETRY_MAX: Duration = Duration::from_secs(8);

/// Hosts take turns to publish, in order of id, so that usually one write does for the cell.
const PUBLISH_STAGGER: Duration = Duration::from_millis(400);

pub async fn run(registry: Registry, etcd: Etcd) {
    let mut pause = RETRY_MIN;
    loop {
        metrics::gauge!("ironfield_registry_up").set(0);
        let Err(error) = follow(&registry, &etcd, &mut pause).await;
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

/// A record that cannot be read ends the following, until it can be. To take it for deleted would
/// move idempotency keys to other cells, and would have this node write over it.
fn decode<T: DeserializeOwned>(record: Option<Vec<u8>>) -> serde_json::Result<Option<T>> {
    record.map(|json| serde_json::from_slice(&json).map(|it: Stamped<T>| it.value)).transpose()
}

/// What etcd holds about this cell.
#[derive(Default)]
struct Published {
    entries: BTreeMap<NodeId, Entry>,
    contacts: Contacts,
}

async fn follow(registry: &Registry, etcd: &Etcd, pause: &mut Duration) -> Result<Infallible> {
    let cell = registry.read(|directory| directory.me().info.cell);
    let prefix = format!("/ironfield/nodes/{cell}/");
    let (mut published, mut local) = (Published::default(), registry.subscribe());
    let (nodes, mut node_watch) = etcd.watch(&prefix).await?;
    let (cells, mut cell_watch) = etcd.watch(CELLS).await?;
    published.take_nodes(registry, nodes)?;
    published.take_cells(registry, cells)?;
    registry.update(|directory| std::mem::take(&mut directory.awaits_etcd));
    let mut publish_at = None;
    loop {
        let directory = local.borrow_and_update().clone();
        for entry in published.missing(&directory) {
            etcd.put(&format!("{prefix}{}", entry.info.id), &encode(&entry)?).await?;
            published.entries.insert(entry.info.id, entry);
        }
        metrics::gauge!("ironfield_registry_up").set(1);
        *pause = RETRY_MIN;
        let better = published.better_contacts(&directory);
        let now = tokio::time::Instant::now();
        publish_at = better.as_ref().map(|(_, wait)| publish_at.unwrap_or(now + *wait));
        tokio::select! {
            changes = node_watch.next() => published.take_nodes(registry, changes?)?,
            changes = cell_watch.next() => published.take_cells(registry, changes?)?,
            _ = local.changed() => {}
            () = tokio::time::sleep_until(publish_at.unwrap_or(now)), if better.is_some() => {
                published.contacts = better.map(|(contacts, _)| contacts).unwrap_or_default();
                let value = encode(&published.contacts)?;
                etcd.put(&format!("{CELLS}{cell}"), &value).await?;
            }
        }
    }
}

impl Published {
    fn take_nodes(&mut self, registry: &Registry, changes: Vec<Change>) -> Result<()> {
        for (name, value) in changes {
            let Ok(id) = name.parse() else { continue };
            match decode::<Entry>(value)
                .with_context(|| format!("cannot read the record of node {id}"))?
            {
                Some(entry) => {
                    registry.update(|directory| directory.merge(entry.clone()));
                    self.entries.insert(id, entry)
                }
                None => self.entries.remove(&id),
            };
        }
        Ok(())
    }

    fn take_cells(&mut self, registry: &Registry, changes: Vec<Change>) -> Result<()> {
        for (name, value) in changes {
            let Ok(cell) = name.parse::<CellId>() else { continue };
            let contacts = decode::<Contacts>(value)
                .with_context(|| format!("cannot read the record of cell {cell}"))?;
            registry.update(|directory| {
                if cell == directory.me().info.cell {
                    self.contacts = contacts.clone().unwrap_or_default();
                }
                directory.set_contacts(cell, contacts)
            });
        }
        Ok(())
    }

    /// A node speaks for itself, and for those that were removed and cannot.
    fn missing(&self, directory: &Directory) -> Vec<Entry> {
        let ours = directory.entries().filter(|entry| entry.removed || *entry == directory.me());
        ours.filter(|entry| self.entries.get(&entry.info.id) != Some(entry)).cloned().collect()
    }

    /// A list to publish, and how long to leave it to others. Every node of the cluster hears of a
    /// new list, so one that is merely incomplete stands.
    fn better_contacts(&self, directory: &Directory) -> Option<(Contacts, Duration)> {
        let hosts = directory.members().into_iter().filter(|member| member.peer_address.is_some());
        let contacts: Contacts = hosts.filter_map(|host| host.api).collect();
        let rank = contacts.iter().position(|url| Some(url) == directory.me().info.api.as_ref())?;
        let standing = self.contacts.iter().filter(|url| contacts.contains(url)).count();
        (contacts.len() >= HOSTS_MIN && standing < HOSTS_MIN)
            .then(|| (contacts, PUBLISH_STAGGER * (rank as u32 + 1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::NodeInfo;

    #[test]
    fn a_record_that_cannot_be_read_is_not_taken_for_deleted() {
        let registry = Registry::open(NodeInfo::default(), Vec::new(), None);
        let take = |json: &str| {
            Published::default().take_cells(&registry, vec![("7".into(), Some(json.into()))])
        };
        take(r#"{"format": 1, "value": ["https://a"]}"#).unwrap();
        for unreadable in [r#"{"format": 200, "value": ["https://b"]}"#, r#"["https://b"]"#] {
            assert!(take(unreadable).is_err());
            let contacts = registry.read(|directory| directory.contacts(CellId(7)).cloned());
            assert_eq!(contacts, Some(vec!["https://a".into()]));
        }
    }
}
