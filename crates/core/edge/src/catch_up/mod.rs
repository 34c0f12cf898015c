//! What a client that is behind needs from the hosts: pages of old turns, and snapshots.

pub mod fetch_queue;
pub mod pages;
pub mod snapshot_lookups;
pub mod snapshots;
