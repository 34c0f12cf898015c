//! One match's rules, with no clock, I/O or randomness.
//!
//! They come in two halves. A [`Room`] is what every replica knows: it changes only by applying
//! saved *records*, and never decides anything. A [`Sequencer`] exists only on the leader: it hears
//! the players, makes every decision and writes it into the next record. So a new leader needs
//! nothing but its `Room` to carry on.
//!
//! Left to the caller: the pace of turns, storing them, and which connection holds a seat.

mod ballot;
mod ledger;
mod life;
mod record;
mod room;
mod sequencer;
mod snapshot;

pub use room::{PreloadError, Room};
pub use sequencer::{RecallRequest, Recalled, RoomEffect, Sequencer, UploadPolicy};
pub use snapshot::check_snapshot;

const SEATS: usize = ironfield_protocol::limits::SEATS_MAX as usize;
