//! The logic of one host, without I/O. A host holds replicas of Raft groups, and each group saves
//! the turns of up to a hundred rooms.
//!
//! This crate opens no socket or file and reads no clock, so the server and the simulator run the
//! same code. Start at [`Host`]. The modules are:
//!
//! `host` routes inputs to replicas. `raft` wraps the `raft` crate. `group` applies a group's
//! committed entries, and `leader` closes turns and serves edges. `storage` decides what goes to
//! disk, and `recovery` decides when a restarted replica may take part again. `cell` is what a host
//! knows about the other hosts, and `api` is what the HTTP API asks of them.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod api;
mod cell;
mod context;
mod group;
mod host;
pub mod inspect;
mod interface;
mod leader;
mod outbox;
mod raft;
mod recovery;
mod storage;
mod wire;

pub use api::call::*;
pub use api::creation::{Creation, NewMatch, Recipient, Step};
pub use group::idempotency::{KeyRequest, OtherKeys};
pub use host::Host;
pub use interface::*;
pub use ironfield_core_room::Order;
pub use recovery::restart::Marker;
pub use storage::late_reports_job::{LateReportsError, LateReportsJob};
pub use storage::restored::Restored;
pub use storage::wal::{Stored, contents};
