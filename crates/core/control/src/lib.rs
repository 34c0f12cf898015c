//! The decisions of a cell's control plane: whether it has room, whether it is healthy, and whether a node, or the
//! cell itself, may go.
//!
//! [`admission`] goes by the loads that gossip brings. The rest judge an [`Evidence`], which holds a new report from
//! every member. `ironfield-server-api` gathers that by RPCs, and the simulator from its own hosts.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod admission;
pub mod decommission;
pub mod drain;
mod evidence;
pub mod gateways;
mod groups;
pub mod health;
pub mod removal;
pub mod retirement;

pub use evidence::{Evidence, NodeReport, listed, node_state};
