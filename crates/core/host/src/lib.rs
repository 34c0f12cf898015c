//! The logic of one host, without I/O. A host holds replicas of Raft groups, and each group saves
//! the turns of up to a hundred rooms.
//!
//! This crate opens no socket or file and reads no clock, so the server and the simulator run the
//! same code. Start at [`Host`].
//!
//! The modules form layers. A file imports only from its own layer and those below, and never in a
//! circle, which `scripts/import-cycles` checks. From the top:
//!
//! 1. `host` routes each input to the replica that it is for.
//! 2. `group` is a replica that applies committed entries, and `recovery` is one that may not take
//!    part yet.
//! 3. `leader` closes turns, and serves edges and calls.
//! 4. `raft::consensus` wraps the `raft` crate, and `storage::compaction` shortens its log.
//! 5. `context` holds what all the replicas of a host share, which is the next layer.
//! 6. `cell` is what a host knows about the others, and `storage` decides what goes to disk. `feeds`
//!    are the edges' subscriptions, `pending` the unfinished jobs, `uploader` the writes to the archive,
//!    `schedule` the times of turns, and `timeline` what each match's players have felt.
//! 7. `outbox` queues the effects, and `wire` defines the messages between hosts.
//! 8. Plain data, which needs no `Context`: `ids`, `interface` and `api` for the driver, `raft::log`
//!    and `raft::members` for a log, and `group::state` and `group::command` for what is replicated.
//!
//! A folder keeps the data of its subject beside the logic, so its small files, such as
//! `cell::status` and `recovery::damage`, may belong to a lower layer than the folder does.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod api;
mod cell;
mod context;
mod feeds;
mod group;
mod host;
mod ids;
pub mod inspect;
mod interface;
mod leader;
mod outbox;
mod pending;
mod raft;
mod recovery;
mod schedule;
mod storage;
pub mod timeline;
mod uploader;
mod wire;
mod workers;

pub use api::call::*;
pub use api::creation::{Creation, NewMatch, Recipient, Step};
pub use api::keys::{CellState, KeyRequest, KnownCell, OtherKeys};
pub use api::orders::{OrderAnswers, OrderCase, OrderFailure, listed};
pub use api::removal::{Obstacle, RemovalCase};
pub use group::idempotency::KEY_LIFE_S;
pub use host::state::Host;
pub use ids::*;
pub use interface::*;
pub use ironfield_core_archive::{Listed, Piece, PieceName, StoppedGroups};
pub use ironfield_core_room::ScanResult;
pub use ironfield_core_room::{
    Announcement, Evidence, EvidenceId, EvidenceKind, Order, OrderError, Vacancy, heritable,
};
pub use raft::members::majority_of;
pub use storage::late_reports_job::{LateReportsError, LateReportsJob};
pub use storage::notes::{Marker, Stamp};
pub use storage::restored::Restored;
pub use storage::wal::{Stored, contents, forgotten};
pub use workers::Workers;
