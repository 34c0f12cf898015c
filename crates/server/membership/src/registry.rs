//! The registry: the keys in etcd through which cells find each other.
//!
//! ```text
//! /ironfield/nodes/<cell>/<node>   an Entry, which only that cell watches
//! /ironfield/cells/<cell>          the cell's Contacts, written once it has three hosts
//! ```
//!
//! There are no leases and no polling, so a cluster that does not change sends etcd nothing.

use crate::etcd::{Change, Etcd};
use crate::view::HOSTS_MIN;
use crate::{Contacts, Entry, Membership, View};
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

/// The authority on which cells exist. Without etcd, that is the node's own view.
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

    /// Asks etcd whether `cell` exists, since the view may be out of date.
    pub async fn lists_cell_now(&self, cell: CellId) -> Result<bool> {
        match &self.etcd {
            Some(etcd) => etcd.has(&format!("{CELLS}{cell}")).await,
            None => Ok(self.membership.view().cells().contains(&cell)),
        }
    }

    /// Whether etcd says that `cell` is gone. If so it is dropped from the view too, since a node
    /// that was down when the cell was retired has missed that change.
    pub async fn confirm_retired(&self, cell: CellId) -> bool {
        let is_retired = self.lists_cell_now(cell).await.is_ok_and(|is_listed| !is_listed);
        self.membership.update(|view| is_retired && view.set_contacts(cell, None));
        is_retired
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

/// An unreadable record is an error, and the node stops following etcd until it can be read. Taking
/// it for deleted would move idempotency keys to other cells, and this node would overwrite it.
fn decode<T: DeserializeOwned>(record: Option<Vec<u8>>) -> serde_json::Result<Option<T>> {
    record.map(|json| serde_json::from_slice(&json).map(|it: Stamped<T>| it.value)).transpose()
}

/// What etcd holds about this cell.
#[derive(Default)]
struct Published {
    entries: BTreeMap<NodeId, Entry>,
    contacts: Contacts,
}

async fn follow(membership: &Membership, etcd: &Etcd, pause: &mut Duration) -> Result<Infallible> {
    let cell = membership.me().cell;
    let prefix = format!("/ironfield/nodes/{cell}/");
    let (mut published, mut local) = (Published::default(), membership.subscribe());
    let (nodes, mut node_watch) = etcd.watch(&prefix).await?;
    let (cells, mut cell_watch) = etcd.watch(CELLS).await?;
    published.take_nodes(membership, nodes)?;
    published.take_cells(membership, cells)?;
    membership.update(|view| std::mem::take(&mut view.awaits_registry));
    let mut publish_at = None;
    loop {
        let view = local.borrow_and_update().clone();
        for entry in published.missing(&view) {
            etcd.put(&format!("{prefix}{}", entry.info.id), &encode(&entry)?).await?;
            published.entries.insert(entry.info.id, entry);
        }
        metrics::gauge!("ironfield_registry_up").set(1);
        *pause = RETRY_MIN;
        let better = published.better_contacts(&view);
        let now = tokio::time::Instant::now();
        publish_at = better.as_ref().map(|(_, wait)| publish_at.unwrap_or(now + *wait));
        tokio::select! {
            changes = node_watch.next() => published.take_nodes(membership, changes?)?,
            changes = cell_watch.next() => published.take_cells(membership, changes?)?,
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
    fn take_nodes(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        for (name, value) in changes {
            let Ok(id) = name.parse() else { continue };
            match decode::<Entry>(value)
                .with_context(|| format!("cannot read the record of node {id}"))?
            {
                Some(entry) => {
                    membership.update(|view| view.merge(entry.clone()));
                    self.entries.insert(id, entry)
                }
                None => self.entries.remove(&id),
            };
        }
        Ok(())
    }

    fn take_cells(&mut self, membership: &Membership, changes: Vec<Change>) -> Result<()> {
        for (name, value) in changes {
            let Ok(cell) = name.parse::<CellId>() else { continue };
            let contacts = decode::<Contacts>(value)
                .with_context(|| format!("cannot read the record of cell {cell}"))?;
            membership.update(|view| {
                if cell == view.me().info.cell {
                    self.contacts = contacts.clone().unwrap_or_default();
                }
                view.set_contacts(cell, contacts)
            });
        }
        Ok(())
    }

    /// The entries that this node should write: its own, and those of removed nodes.
    fn missing(&self, view: &View) -> Vec<Entry> {
        let ours = view.entries().filter(|entry| entry.removed || *entry == view.me());
        ours.filter(|entry| self.entries.get(&entry.info.id) != Some(entry)).cloned().collect()
    }

    /// A new list of contacts to publish, and how long to wait in case another host does it first.
    /// Every node of the cluster is sent each new list, so the old one is replaced only when fewer
    /// than three of its hosts are still members.
    fn better_contacts(&self, view: &View) -> Option<(Contacts, Duration)> {
        let hosts = view.hosts(view.me().info.cell).into_iter();
        let contacts: Contacts = hosts.filter_map(|host| host.api).collect();
        let rank = contacts.iter().position(|url| Some(url) == view.me().info.api.as_ref())?;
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
        let membership = Membership::new(NodeInfo::default());
        let take = |json: &str| {
            Published::default().take_cells(&membership, vec![("7".into(), Some(json.into()))])
        };
        take(r#"{"format": 1, "value": ["https://a"]}"#).unwrap();
        for unreadable in [r#"{"format": 200, "value": ["https://b"]}"#, r#"["https://b"]"#] {
            assert!(take(unreadable).is_err());
            let contacts = membership.view().contacts(CellId(7)).cloned();
            assert_eq!(contacts, Some(vec!["https://a".into()]));
        }
    }
}
