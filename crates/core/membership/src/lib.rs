//! One node's view of who belongs to its cell and its cluster, and the rules that merge two views.
//!
//! `ironfield-server-membership` spreads views by gossip and through etcd. This crate also has what a
//! node reports about itself, from which `ironfield-core-control` decides a cell's capacity and health.

#![forbid(unsafe_code)]
// A core uses no clock, I/O, thread or unseeded randomness. clippy.toml has the list.
#![deny(clippy::disallowed_methods, clippy::disallowed_types)]

pub mod cell_record;
mod cells;
pub mod entry;
pub mod ids;
pub mod listing;
pub mod load;
pub mod machines;
pub mod member;
pub mod ousted;
pub mod rejection;
pub mod view;
pub mod zones;
