//! The store in which each host records how far its disk has come.

use crate::disk::Disk;
use crate::sim::World;
use bytes::Bytes;
use ironfield_core_host::inspect::AgeRecord;
use ironfield_core_host::{Done, StoredRecord};
use ironfield_protocol::FoundingId;

/// Carries out a host's request, and checks that it records nothing which a power cut could take from its disk.
pub fn perform(
    founding: FoundingId,
    to_store: Option<Bytes>,
    disk: &mut Disk,
    world: &mut World,
) -> Done {
    if let Some(bytes) = to_store {
        let is_synced = |it: AgeRecord| it.latest.saved.1 <= disk.saved.age_of(it.latest.saved.0);
        let is_true = AgeRecord::decode(&bytes).is_some_and(is_synced);
        world.oracle.expect("witness", is_true, || "a host records more than it has synced");
        // A write that fails may have landed.
        if !world.archive_down || world.events.one_in(4) {
            disk.age_records.borrow_mut().insert(founding, bytes);
        }
    }
    let bytes = disk.age_records.borrow().get(&founding).cloned().unwrap_or_default();
    Done::Witnessed((!world.archive_down).then_some(StoredRecord { mark: world.store_mark, bytes }))
}
