//! The decisions of the control plane: what a cell has room for, whether it is healthy, which edges a
//! pass lists, and whether a node may be drained or removed.
//!
//! Each is a function from the nodes' reports to a verdict. The API's crates gather those reports, and
//! carry the verdicts out.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod admission;
pub mod dead_hosts;
pub mod decommission;
pub mod drain;
pub mod edge_list;
pub mod health;
pub mod live_matches;
pub mod removal;
