//! An encrypted, reliable, ordered byte stream over UDP, for small messages that must not be late.
//!
//! On TCP a lost packet holds up everything behind it until the sender finds out. Here a sender
//! sends bytes again before it knows that they are lost, so a loss costs no round trip, and
//! acknowledgements can be rare. `docs/datagram.md` has the design and the wire format.
//!
//! [`Client`] and [`Server`] do no I/O and read no clock. They do draw keys from the system's
//! random source, which changes the bytes of a packet but never its size or its timing.

#![forbid(unsafe_code)]
#![deny(missing_docs)]

mod cadence;
mod channel;
mod cipher;
mod client;
mod congestion;
pub mod copies;
mod ends;
mod loss;
mod packet_size;
mod receiver;
mod redundancy;
mod sender;
mod server;
mod wire;
#[cfg(feature = "aws-lc")]
mod x25519;

pub use cipher::public_key;
pub use client::Client;
pub use ends::Closed;
pub use server::interface::{Ends, Event, Handle, ServerConfig};
pub use server::{Batch, Caller, Outgoing, Pacing, Server, Sink};
pub use wire::{PACKET_MAX, ROUTED_KIND, SHARD_OFFSET};

/// The layer below the encryption, exported for the fuzzer. Random bytes would never get past the
/// authentication tag.
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::channel::Channel;
    pub use crate::ends::Side;
    pub use crate::wire::Body;
}
