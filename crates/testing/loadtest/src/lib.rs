//! `ironfield league`: plays a workload against a cluster with bots, breaks things, and checks
//! every promise. `workloads/README.md` defines what goes in and what comes out.
//!
//! Bots live in *shards*: processes that each work out their part of the evening from the
//! workload's seed, and meet only through the cluster's API. On one machine, `local` starts a
//! cluster and a few shards and injects the faults. On many, someone else does all three, and
//! `merge` puts the pieces together. Either way the same code judges what the shards saw.

pub mod api;
mod bot;
pub mod cli;
mod clock;
pub mod cluster;
mod histogram;
mod history;
mod inputs;
mod late_turns;
mod local;
mod merge;
mod placement;
mod plan;
mod remote;
mod report;
mod shard;
mod tally;
mod watch;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};

/// A panic ends the run anyway, so a poisoned lock needs no error of its own.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
