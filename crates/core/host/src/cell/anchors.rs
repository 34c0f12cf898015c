//! The rule that keeps a cell from using a second key group, which would forget the first one's
//! idempotency keys.
//!
//! A wiped host and a host that has never run look exactly like a new cell, so a majority is not
//! enough to found the key group. The cell's two lowest-numbered hosts are its *anchors*.
//!
//! - A key group is founded only when both anchors, and all other hosts but one, say that they
//!   know of none.
//! - It takes its first key only when it is on the disks of both anchors, or of three hosts.
//!
//! So whoever would found a second one hears from two hosts that hold the first, and one of those
//! may have lost its disk. A host whose loss an operator has accepted does not count at all.

use crate::cell::Cell;
use crate::raft::members::REPLICAS;
use ironfield_protocol::{NodeId, Time};

fn anchors(cell: &Cell) -> impl Iterator<Item = NodeId> {
    cell.hosts_not_lost().take(2)
}

/// Whether enough hosts are heard that a key group in use could not be hidden among the others.
pub fn may_found(cell: &Cell, now: Time) -> bool {
    let silent = cell.hosts_not_lost().filter(|&host| cell.is_silent(now, host));
    silent.count() <= 1 && anchors(cell).all(|host| !cell.is_silent(now, host))
}

/// Whether a new key group may take keys, now that these hosts have it on disk.
pub fn may_take_keys(cell: &Cell, holders: &[NodeId]) -> bool {
    holders.len() >= REPLICAS || anchors(cell).all(|host| holders.contains(&host))
}
