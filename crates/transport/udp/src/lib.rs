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
mod lean;
mod loss;
mod overdue;
mod packet_size;
mod parity;
mod receiver;
mod redundancy;
mod sender;
mod server;
mod wire;
#[cfg(feature = "aws-lc")]
mod x25519;

pub use cipher::public_key;
pub use client::Client;
pub use server::{
    Batch, Caller, Ends, Event, Handle, Outgoing, Pacing, Packets, Server, ServerConfig, Sink,
};
pub use wire::{COOKIE_OFFSET, INIT_KIND, PACKET_MAX, ROUTED_KIND, SHARD_OFFSET};

/// Why a connection is over. Bytes that had arrived in order can still be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Closed {
    /// One end closed the connection on purpose.
    #[error("the connection was closed")]
    Finished,
    /// The server no longer knows the connection, for example because it has restarted.
    #[error("the server no longer knows this connection")]
    Reset,
    /// The other end was silent for too long.
    #[error("the other end was silent for too long")]
    TimedOut,
    /// The other end broke the protocol.
    #[error("the other end broke the datagram protocol")]
    Violation,
}

/// The layer below the encryption, exported for the fuzzer. Random bytes would never get past the
/// authentication tag.
#[doc(hidden)]
pub mod fuzzing {
    pub use crate::channel::{Channel, Side};
    pub use crate::wire::{Body, Form};
}
