//! What the HTTP API asks of hosts.

pub mod call;
pub mod creation;
mod formats;
pub mod keys;
pub mod orders;
pub mod removal;
