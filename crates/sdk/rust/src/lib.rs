#![doc = include_str!("../README.md")]
//!
//! ## Going further
//!
//! [`Client`] is all that most games need. Underneath it, [`Session`] holds all the logic and does
//! no I/O, for a platform that has sockets of its own. [`check_determinism`] tests a game against a
//! replay before it ships.

#![deny(missing_docs)]
// Only `client` and `socket` may use a clock, I/O or a thread. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]
// Some of the session serves only the datagram transport.
#![cfg_attr(not(feature = "sockets"), allow(dead_code))]

mod adjudication;
mod caches;
#[cfg(feature = "sockets")]
#[expect(clippy::disallowed_types, reason = "it drives the session")]
mod client;
mod determinism;
mod download;
mod hedge;
mod imitation;
mod jitter;
mod join_warning;
#[cfg(feature = "local")]
mod local;
mod notice;
mod outbox;
mod output;
mod pacing;
mod packing;
mod playback;
mod prediction;
pub mod protocol;
mod request;
mod route;
mod saved_states;
mod session;
#[cfg(feature = "sockets")]
#[expect(clippy::disallowed_types, reason = "it drives the session")]
mod socket;
mod stalls;
mod standby;
mod trace;
mod upload;

pub use adjudication::{
    AdjudicationError, FormerOccupant, Ruling, adjudicate, adjudicate_regardless,
};
pub use caches::Fetch;
pub use determinism::{Game, Nondeterminism, check_determinism};
pub use imitation::Conditions;
pub use ironfield_protocol::parts::PartsError;
pub use join_warning::JoinWarning;
#[cfg(feature = "local")]
pub use local::{LocalError, LocalMatch};
pub use notice::{Failure, Notice, SendError, Stats, WrongPass};
pub use output::{ConnId, Effect};
pub use prediction::{Guess, GuessedTurn, PredictionStats};
pub use request::{Request, SavedTurn};
pub use saved_states::SavedState;
pub use session::{Config, SeatStats, Session, Signal, SignalError};

#[cfg(feature = "sockets")]
pub use {
    client::{Client, Options},
    ironfield_transport_tls::trust::Trust,
    socket::Transport,
};

#[cfg(feature = "test-hooks")]
pub use {
    saved_states::claim,
    socket::{Dialer, Sockets},
    trace::Trace,
};
