//! Every byte format that two Ironfield processes must agree on. Nothing here does I/O.
//!
//! Messages are [postcard](https://postcard.jamesmunns.com/wire-format) values in length-prefixed
//! frames, so **the order of fields and variants is the wire format**: append, never reorder.
//! `docs/protocol.md` spells out the client's half byte by byte.
//!
//! The feature `internal` adds the formats that only servers use, so that they stay out of a game's
//! view. Those are versioned, as the module `format` explains.

#![forbid(unsafe_code)]
#![cfg_attr(not(feature = "internal"), deny(missing_docs))]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod broadcast;
pub mod build;
pub mod client;
pub mod copies;
mod cut_off;
pub mod frame;
mod ids;
pub mod lean;
pub mod ledger;
pub mod limits;
mod node;
mod occupant;
pub mod parts;
mod pass;
pub mod replay;
mod result;
mod seat_set;
#[doc(hidden)]
pub mod short_bytes;
pub mod signal;
pub mod smoothness;
mod spec;
mod time;
pub mod turn;
mod unlisted;

#[cfg(feature = "internal")]
pub mod api;
#[cfg(feature = "internal")]
pub mod beat;
#[cfg(feature = "internal")]
mod edge_order;
#[cfg(feature = "internal")]
pub mod format;
#[cfg(feature = "internal")]
mod identity;
#[cfg(feature = "internal")]
pub mod line;
#[cfg(feature = "internal")]
mod per_seat;
#[cfg(feature = "internal")]
pub mod registration;
#[cfg(feature = "internal")]
pub mod ticket;
#[cfg(feature = "internal")]
pub mod timeline;
#[cfg(feature = "internal")]
pub mod upstream;

pub use cut_off::{CutOff, CutOffReason};
#[cfg(feature = "internal")]
pub use edge_order::{EdgeOrder, keep_neighbours_apart};
#[cfg(feature = "internal")]
pub use identity::{Identity, Mismatch};
#[cfg(feature = "internal")]
pub use ids::ClusterId;
pub use ids::{
    CellId, Digest, FoundingId, GroupId, Link, MatchId, NodeId, PackedDigest, PassGeneration, Seat,
    StateHash,
};
pub use node::EdgeAddress;
#[cfg(feature = "internal")]
pub use node::NodeInfo;
pub use occupant::{Exit, Occupant};
pub use pass::Pass;
#[cfg(feature = "internal")]
pub use per_seat::PerSeat;
pub use result::{Agreement, MatchResult, Outcome, Remarks, SeatResult, WonSnapshot};
pub use seat_set::SeatSet;
#[cfg(feature = "internal")]
pub use seat_set::one_byte;
pub use spec::{MatchSpec, SpecError};
pub use time::Time;
pub use unlisted::UnlistedSnapshots;

/// A turn's position in its match, from 0.
pub type TurnNumber = u32;

/// An input's position among those of its seat. It rises strictly, and may skip.
pub type InputSeq = u32;
