//! The rules of one match. This crate reads no clock, does no I/O and draws no random numbers.
//!
//! The rules come in two halves. A [`Room`] is the state that every replica holds. It changes only
//! by applying saved *records*, and never decides anything. A [`Sequencer`] exists only on the
//! leader. It receives the players' actions, makes every decision, and writes each decision into
//! the next record. A new leader therefore needs nothing but its `Room` to carry on.
//!
//! The caller decides when each turn closes, stores the records, and tracks which connection holds
//! each seat.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

mod announcements;
mod endings;
mod heritage;
mod hold;
mod invariants;
mod officials;
mod players;
mod postmortems;
mod progress;
mod record;
mod recording;
mod report_index;
mod report_log;
mod results;
mod room;
mod roster;
mod saves;
mod seating;
mod senders;
mod sequencer;
mod size;
mod snapshot;
mod snapshot_vote;
mod state;
mod timers;
mod vote_hashes;
mod withdrawals;

pub use announcements::Announcement;
pub use endings::{END_RULES, EndRule, EndWait};
pub use heritage::{Heritage, HeritageError, LogReader, players_at};
pub use officials::{Order, OrderError, Vacancy};
pub use postmortems::{EvidenceId, EvidenceKind};
pub use progress::Whereabouts;
pub use report_index::ReportIndex;
pub use room::{PreloadError, Room};
pub use saves::heritable;
pub use sequencer::{
    ArchiveNeeds, Evidence, ReportScan, RoomEffect, ScanResult, Sequencer, UploadPolicy,
    upload_awaited_for,
};
pub use snapshot::{CheckedSnapshot, check_snapshot};
