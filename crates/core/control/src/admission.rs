//! Admission control: a cell takes only as many matches and spectators as it could carry with one
//! machine gone, or with one zone gone if its hosts are in three or more.
//!
//! Every host knows the load of every node from gossip. From that follow the limits on connections and
//! rooms (see `capacity`), and an estimate of what processor time and packets allow (see `headroom` and `spectators`),
//! from which each host keeps a `limit` for matches. A load is up to two
//! seconds old, and a spectator takes a while to use a pass, so what has just been admitted is
//! remembered until it shows in the loads (see `reservations`). One host, the *coordinator*, does
//! that for the whole cell, so that requests at different nodes cannot all take the same room. It
//! is the serving host with the lowest id.
//!
//! A host that does not know what the others have just admitted gives matches only a small share of the room.
//! `journal/admission.md` and `journal/one-limit.md` have the reasoning.

pub mod blocks;
pub mod capacity;
mod costs;
pub mod demand;
pub mod effort;
pub mod headroom;
pub mod limit;
mod link;
pub mod reservations;
pub mod spectators;
mod supply;
#[cfg(test)]
mod tests;
mod tiers;
