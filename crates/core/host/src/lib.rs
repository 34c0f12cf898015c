//! A host's core: its groups, their rooms' pace, recovery after a restart, and placement.
//!
//! It does no I/O and reads no clock, so the server and the simulator drive the same code. Start at
//! [`Host`]. Consensus is the `raft` crate's; what is ours is when to hold an election
//! (`election`), when a replica may take part at all (`recovery`), and what a leader does (`leader`).

mod cache;
mod call;
mod cell;
mod command;
mod compaction;
mod consensus;
mod contact;
mod context;
mod creation;
mod damage;
mod decisions;
mod election;
mod formats;
mod group;
mod history;
mod host;
mod idempotency;
pub mod inspect;
mod interface;
mod leader;
mod log;
mod lost_majority;
mod members;
mod outbox;
mod pace;
mod placement;
mod recall_job;
mod recovery;
mod relays;
mod repair;
mod restart;
mod restored;
mod segments;
mod spacer;
mod state;
mod tombstones;
mod wal;
mod wire;

pub use call::*;
pub use creation::{Creation, NewMatch, Recipient, Step};
pub use host::Host;
pub use idempotency::{KeyRequest, OtherKeys};
pub use interface::*;
pub use recall_job::RecallJob;
pub use restart::Marker;
pub use restored::Restored;
pub use wal::{Stored, contents};
