//! The lean frames of version 3, which leave out what their reader can work out from the same connection.
//!
//! A lean turn is rebuilt into the very bytes that were saved, and checked against 32 bits of its link.
//! `docs/protocol.md` has the layouts, and `journal/lean-turns.md` the reasons.

mod actions;
mod check;
mod client_end;
#[cfg(feature = "internal")]
mod encoder;
mod history;
mod item;
#[cfg(feature = "internal")]
mod packer;

pub use actions::ActionReader;
pub use check::is_turn;
pub use client_end::ClientEnd;
#[cfg(feature = "internal")]
pub use encoder::{Encoder, put_without_own};

#[cfg(all(test, feature = "internal"))]
mod tests;
