//! The ids of the cell's disbanded groups.
//!
//! A host that was away, or was restored from an old disk, may still hold such a group with matches
//! that have long since ended. Finding that nobody else has the group, it would take its own copy
//! for the last one and play those matches on. So every host keeps every tombstone for ever, at six
//! bytes each. Hosts compare a digest in their statuses, and send the whole set to any peer that
//! differs.

use ironfield_protocol::GroupId;
use std::collections::BTreeSet;

/// The set of disbanded groups, with a digest for comparing it with a peer's.
#[derive(Default)]
pub struct Tombstones {
    groups: BTreeSet<GroupId>,
    digest: u64,
}

impl Tombstones {
    /// Adds a group, and returns whether it is new to the set.
    pub fn insert(&mut self, group: GroupId) -> bool {
        let is_new = self.groups.insert(group);
        if is_new {
            // Ids are random, so their sum tells sets apart as well as a hash would.
            let id = group.0.iter().fold(0, |id, &byte| id << 8 | u64::from(byte));
            self.digest = self.digest.wrapping_add(id);
        }
        is_new
    }

    pub fn contains(&self, group: GroupId) -> bool {
        self.groups.contains(&group)
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn all(&self) -> Vec<GroupId> {
        self.groups.iter().copied().collect()
    }
}
