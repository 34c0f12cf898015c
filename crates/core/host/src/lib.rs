//! A host's core: its groups, their rooms' pace, recovery after a restart, and placement.
//!
//! It does no I/O and reads no clock, so the server and the simulator drive the same code. Start at
//! [`Host`]. Consensus is the `raft` crate's; what is ours is when to hold an election
//! (`election`), when a replica may take part at all (`recovery`), and what a leader does (`leader`).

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
pub use recovery::restart::Marker;
pub use storage::late_reports_job::LateReportsJob;
pub use storage::restored::Restored;
pub use storage::wal::{Stored, contents};
