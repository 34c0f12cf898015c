//! Where the [tablets](crate::group::tablets) are in the write-ahead log. Each has a record of its own,
//! which a later `Base` only names, so no batch grows with a table.

use crate::group::tablets::Tablet;
use crate::ids::BatchNumber;
use bytes::Bytes;
use ironfield_protocol::{Digest, GroupId, Time};
use std::collections::BTreeMap;

/// How many bytes of tablets are renewed at once, give or take a tablet. At ten times a second, the
/// largest table is renewed in under half a minute.
const RENEWED_BYTES_MAX: usize = 192 << 10;

/// The tablets that have been written for each group.
#[derive(Default)]
pub struct LoggedTablets(BTreeMap<GroupId, OfGroup>);

#[derive(Default)]
struct OfGroup {
    by_name: BTreeMap<Digest, Logged>,
    /// The oldest batch with a tablet that the group's latest `Base` needs. A tablet must come before the
    /// `Base` that names it, so renewing it frees nothing until there is another.
    needed_from: Option<BatchNumber>,
}

pub struct Logged {
    pub bytes: Bytes,
    pub batch: BatchNumber,
    pub at: Time,
}

impl LoggedTablets {
    pub fn insert(&mut self, group: GroupId, name: Digest, logged: Logged) {
        self.0.entry(group).or_default().by_name.insert(name, logged);
    }

    pub fn get(&self, group: GroupId, name: Digest) -> Option<Bytes> {
        Some(self.0.get(&group)?.by_name.get(&name)?.bytes.clone())
    }

    pub fn names(&self, group: GroupId) -> Vec<Digest> {
        self.0.get(&group).into_iter().flat_map(|it| it.by_name.keys().copied()).collect()
    }

    pub fn forget(&mut self, group: GroupId) {
        self.0.remove(&group);
    }

    /// A few of those that were written before `time`, in batches up to `synced`.
    pub fn stale(&self, time: Time, synced: BatchNumber) -> Vec<(GroupId, Digest, Bytes)> {
        let (mut stale, mut bytes) = (Vec::new(), 0);
        for (&group, tablets) in &self.0 {
            for (&name, tablet) in &tablets.by_name {
                if tablet.at < time && tablet.batch <= synced && bytes < RENEWED_BYTES_MAX {
                    bytes += tablet.bytes.len();
                    stale.push((group, name, tablet.bytes.clone()));
                }
            }
        }
        stale
    }

    /// Takes note of a `Base` that names these tablets, and forgets the group's others.
    pub fn on_base(&mut self, group: GroupId, named: &[Tablet]) {
        if let Some(mut before) = self.0.remove(&group).filter(|_| !named.is_empty()) {
            let by_name: BTreeMap<_, _> =
                named.iter().filter_map(|it| before.by_name.remove_entry(&it.name)).collect();
            let needed_from = by_name.values().map(|it| it.batch).min();
            self.0.insert(group, OfGroup { by_name, needed_from });
        }
    }

    /// The oldest batch that some `Base` needs for a tablet.
    pub fn needed_from(&self) -> Option<BatchNumber> {
        self.0.values().filter_map(|it| it.needed_from).min()
    }
}
