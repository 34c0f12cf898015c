//! The lean frames of version 3, which leave out what their reader can work out from the same connection.
//!
//! A lean turn is rebuilt into the very bytes that were saved, and checked against 32 bits of its link.
//! `docs/protocol.md` has the layouts, and `journal/lean-turns.md` the reasons.

mod actions;
mod client_end;
#[cfg(feature = "internal")]
mod encoder;
mod item;
mod packing;

pub use actions::ActionReader;
pub use client_end::ClientEnd;
#[cfg(feature = "internal")]
pub use encoder::{Encoder, put_without_own};

/// How much of its link a lean turn carries.
const CHECK_BYTES: usize = 4;

/// Every other message of an edge has a tag below this. So a lean turn needs none, unless its check begins with
/// such a byte. This one then goes in front.
const ESCAPE: u8 = 31;

/// Whether a frame from an edge holds a lean turn, and no [`ServerMessage`](crate::client::ServerMessage).
pub fn is_turn(body: &[u8]) -> bool {
    body.first() >= Some(&ESCAPE)
}

/// Splits a lean turn into its check and its items.
fn split(body: &[u8]) -> Option<(&[u8; CHECK_BYTES], &[u8])> {
    body.strip_prefix(&[ESCAPE]).unwrap_or(body).split_first_chunk()
}

#[cfg(all(test, feature = "internal"))]
mod tests;
