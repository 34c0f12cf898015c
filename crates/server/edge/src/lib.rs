//! The driver of [`ironfield_core_edge`], which gives that core its threads and sockets. Every host
//! runs this, and a gateway runs nothing else.
//!
//! Each thread is a whole edge, with its own listeners, clients and upstream connections. The
//! kernel spreads new connections among the threads, and they share nothing on a turn's path.

#![forbid(unsafe_code)]

mod client_stream;
mod clients;
mod config;
mod datagrams;
mod egress;
mod handle;
mod listeners;
mod pass_shares;
mod sheddable;
mod telemetry;
mod thinning;
mod transport;
mod unsent;
mod upstream_ids;
mod websocket;
mod worker;

pub use config::{Config, Tuning};
pub use handle::{Handle, start};
pub use ironfield_core_edge::NON_PLAYERS_STOP_AT_PERCENT;
pub use ironfield_core_edge::Stats;
pub use listeners::Addresses;
