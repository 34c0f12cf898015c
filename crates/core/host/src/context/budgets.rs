//! The limits on bulky work, which all the groups of a host draw on so that live turns go first.

use crate::raft::catch_up::CatchUpBudget;
use crate::recovery::transfers::Transfers;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// The most bytes of snapshots that may have arrived at one host and not yet been checked. That is
/// sixteen snapshots of the largest usual size. What a seat only says that it will send takes none.
const UPLOADING_BYTES_MAX: u32 = 256 << 20;

/// A snapshot this small is requested even when the host is at its limit, so that slow uploads of
/// large ones cannot hold it up.
const SMALL_SNAPSHOT_BYTES: u32 = 256 << 10;

#[derive(Default)]
pub struct Budgets {
    pub uploads: UploadBudget,
    pub handovers: HandoverBudget,
    pub transfers: Transfers,
    pub catch_up: BTreeMap<NodeId, CatchUpBudget>,
}

/// The bytes of snapshots that are being uploaded to this host, summed over its leaders.
#[derive(Default)]
pub struct UploadBudget(u32);

impl UploadBudget {
    pub fn set_in_use(&mut self, bytes: u32) {
        self.0 = bytes;
    }

    /// The largest snapshot that a leader may ask for now.
    pub fn len_max(&self) -> u32 {
        if self.0 > UPLOADING_BYTES_MAX { SMALL_SNAPSHOT_BYTES } else { u32::MAX }
    }

    /// If the budget is overspent, calls `shed_to` with its limit. That returns the bytes that are left.
    pub fn enforce(&mut self, shed_to: impl FnOnce(u32) -> u32) {
        if self.0 > UPLOADING_BYTES_MAX {
            self.0 = shed_to(UPLOADING_BYTES_MAX);
        }
    }
}

/// Keeps a host's handovers apart: none begins within the pause that the last one asked for.
#[derive(Default)]
pub struct HandoverBudget {
    next: Time,
}

impl HandoverBudget {
    pub fn allows_one(&self, now: Time) -> bool {
        now >= self.next
    }

    pub fn begin(&mut self, now: Time, pause: Duration) {
        debug_assert!(self.allows_one(now), "two handovers are too close");
        self.next = now + pause;
    }
}
