//! The load tester, which users run as `ironfield league`. It plays a workload against a cluster
//! with bots, injects faults, and checks the promises of `docs/guarantees.md`.
//! `workloads/README.md` defines its input and its report.
//!
//! Bots run in *shards*. A shard is a process that derives its part of the run from the workload's
//! seed, so shards never talk to each other, only to the cluster. There are two ways to run them.
//! `local` starts a cluster and a few shards on this machine and injects the faults itself.
//! `remote` is one shard of many, against a cluster that the user starts and breaks, and `merge`
//! then combines the shards' results. Both ways end in the same `report`. On many machines, a
//! `witness` on each records what the machine itself did to the run.
//!
//! To follow a run, read `workload` (the input file), `plan` (who plays and watches), `shard` (the
//! threads), `bot` (one client), `tally` (what a shard measured) and `report`, in that order.

pub mod api;
mod bot;
pub mod cli;
mod clock;
pub mod cluster;
mod command_waits;
mod context;
mod feed;
mod histogram;
mod history;
mod inputs;
mod keyed_creates;
mod lag;
mod late_turns;
mod local;
mod merge;
mod metrics;
mod monitor;
mod placement;
mod plan;
mod progress_line;
mod remote;
mod report;
mod run_options;
mod shard;
mod synthetic_log;
mod tally;
mod traffic;
mod witness;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};

/// Locks a mutex and ignores poisoning, because a panic in any thread ends the run anyway.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
