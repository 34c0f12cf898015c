//! Consensus for one group: the `raft` crate, with our own log, membership and election timers.

pub mod backoff;
pub mod catch_up;
pub mod consensus;
pub mod election;
pub mod lineage;
pub mod log;
pub mod members;
pub mod position;
