//! The limit on how many of a host's replicas fetch a log, or its pieces, at once.
//!
//! Each place is a lease that ends with the transfer's timeout. So a replica whose recovery takes
//! another course, and which never releases its place, cannot stop the others for long.

use ironfield_protocol::{GroupId, Time};
use std::collections::BTreeMap;

/// How many logs this host copies from its peers at once. Each is a megabyte or two, and the peer
/// that sends it has turns to close.
pub const TRANSFERS_MAX: usize = 3;

/// The groups whose logs are on their way from a peer, each with the end of its lease.
#[derive(Default)]
pub struct Transfers(BTreeMap<GroupId, Time>);

impl Transfers {
    /// Gives the group a place until `until`, in exchange for any that it had. Returns false if
    /// other groups have them all.
    pub fn acquire(&mut self, group: GroupId, now: Time, until: Time) -> bool {
        self.0.retain(|&holder, end| holder != group && now < *end);
        let has_room = self.0.len() < TRANSFERS_MAX;
        if has_room {
            self.0.insert(group, until);
        }
        has_room
    }

    pub fn release(&mut self, group: GroupId) {
        self.0.remove(&group);
    }
}
