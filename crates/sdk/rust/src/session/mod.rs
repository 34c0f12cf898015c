//! The whole logic of one client in one match, without a clock or I/O.
//!
//! `drive` manages the connections and timers, `receive` handles an edge's messages, `failover` uses the
//! standby connection, `viewer` watches a broadcast, and `play` faces the game.

mod asides;
mod drive;
mod failover;
#[cfg(feature = "test-hooks")]
mod hooks;
mod play;
mod receive;
mod resync;
mod state;
mod viewer;

pub use state::{Config, Session};
