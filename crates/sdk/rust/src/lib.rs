//! Ironfield's SDK. The game keeps its loop: nothing here blocks a frame or calls back.
//!
//! A game uses [`Client`]. It does what each [`Request`] says, in order, and may show each [`Notice`].
//! When an edge dies the client moves to another, resumes at its turn and resends what was not
//! saved, and the game sees only a late turn. `docs/guide.md` walks through a first match.
//!
//! Underneath, [`Session`] holds all the logic and does no I/O, and [`Sockets`] connects one to a
//! `mio` poll, which thousands of them may share.

// Only `client` and `socket` may use a clock, I/O or a thread. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

#[expect(clippy::disallowed_types, reason = "it drives the session")]
mod client;
mod determinism;
mod download;
mod hedge;
mod jitter;
mod notice;
mod outbox;
mod outlet;
mod playback;
pub mod protocol;
mod request;
mod route;
mod session;
#[expect(clippy::disallowed_methods, clippy::disallowed_types, reason = "it drives the session")]
mod socket;
mod standby;
mod upload;
mod vault;

pub use client::{Client, Options};
pub use determinism::{Game, Nondeterminism, check_determinism};
pub use ironfield_transport_tls::trust::Trust;
pub use notice::{Failure, Notice, SendError, Stats, Trace};
pub use outlet::{ConnId, Effect};
pub use request::{Request, SavedTurn};
pub use session::{Config, Session};
pub use socket::{Dialer, Sockets, Transport};
pub use vault::{SavedState, claim};
