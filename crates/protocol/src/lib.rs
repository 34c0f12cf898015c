//! Every byte format that two Ironfield processes must agree on. Nothing here does I/O.
//!
//! Messages are [postcard](https://postcard.jamesmunns.com/wire-format) values in length-prefixed
//! frames, so **the order of fields and variants is the wire format**: append, never reorder.
//! What servers store and say to each other is versioned: see [`mod@format`].
//! `docs/protocol.md` spells out the client's half byte by byte.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod api;
pub mod client;
mod edge_order;
pub mod format;
pub mod frame;
mod ids;
pub mod limits;
mod node;
pub mod replay;
mod spec;
pub mod ticket;
mod time;
pub mod turn;
pub mod upstream;

pub use edge_order::EdgeOrder;
pub use ids::{CellId, Digest, GroupId, Link, MatchId, NodeId, Seat, SeatSet, StateHash};
pub use node::{EdgeAddress, NodeInfo};
pub use spec::{MatchSpec, SpecError};
pub use time::Time;

/// A turn's position in its match, from 0.
pub type TurnNumber = u32;

/// An input's position among those of its seat. It rises strictly, and may skip.
pub type InputSeq = u32;
