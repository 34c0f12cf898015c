//! The bucket in which each host records how far its disk has come.

use crate::disk::Disk;
use crate::sim::World;
use bytes::Bytes;
use ironfield_core_host::Done;
use ironfield_core_host::inspect::{AgeRecord, Past};
use ironfield_protocol::FoundingId;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct AgeRecords {
    stored: BTreeMap<(usize, FoundingId), Bytes>,
    /// The machines of which a read has failed. They may have gone on without it.
    unanswered: BTreeSet<usize>,
}

impl AgeRecords {
    /// Whether a host that starts with this `past` will read that its disk is old.
    pub fn expose(&self, machine: usize, founding: Option<FoundingId>, past: &Past) -> bool {
        let stored = founding.and_then(|founding| self.stored.get(&(machine, founding)));
        let record = stored.and_then(|bytes| AgeRecord::decode(bytes));
        record.is_some_and(|it| it.saved.1 > past.age_of(it.saved.0))
    }

    pub fn have_answered(&self, machine: usize) -> bool {
        !self.unanswered.contains(&machine)
    }
}

/// Carries out a host's request, and checks that it records nothing which a power cut could take from its disk.
pub fn perform(
    key: (usize, FoundingId),
    to_store: Option<Bytes>,
    disk: &Disk,
    world: &mut World,
) -> Done {
    let records = &mut world.age_records;
    if let Some(bytes) = to_store {
        let is_synced = |it: AgeRecord| it.saved.1 <= disk.saved.age_of(it.saved.0);
        let is_true = AgeRecord::decode(&bytes).is_some_and(is_synced);
        world.oracle.expect("witness", is_true, || "a host records more than it has synced");
        // A write that fails may have landed.
        if !world.archive_down || world.events.one_in(4) {
            records.stored.insert(key, bytes);
        }
    } else if world.archive_down {
        records.unanswered.insert(key.0);
    }
    let held = records.stored.get(&key).cloned().unwrap_or_default();
    Done::Witnessed((!world.archive_down).then_some(held))
}
