//! Decides whether a process that calls or answers is the one that it should be.

use crate::entry::Entry;
use crate::view::View;
use ironfield_protocol::Identity;
use serde::{Deserialize, Serialize};

/// Why one node will not talk to another.
#[derive(Clone, Debug, Serialize, Deserialize, thiserror::Error)]
#[error("{why}")]
pub struct Rejection {
    pub why: String,
    pub by: Entry,
    /// The process that holds the rejected one's id, if that is the reason.
    pub holder: Option<Entry>,
    /// Whether the rejecting node has a peer connection with that process.
    pub hears_holder: bool,
}

impl View {
    /// Checks that the process `other` is one of this cluster, of the cell that has its cell's
    /// number, and the holder of its id.
    pub fn check(&self, other: &Entry) -> Result<(), Box<Rejection>> {
        let (id, cell) = (other.info.id, other.info.cell);
        if let Err(mismatch) = other.identity().check(self.identity_of(cell, None)) {
            return Err(self.reject(format!("node {id} at {} is in {mismatch}", other.place())));
        }
        if self.is_retired(cell) {
            return Err(self.reject(format!("cell {cell} has been retired")));
        }
        let holder = self.entry(id).filter(|_| cell == self.me().info.cell);
        let is_taken = |holder: &&Entry| {
            holder.run != other.run && (id == self.me().info.id || holder.outranks(other))
        };
        let Some(holder) = holder.filter(is_taken) else { return Ok(()) };
        let (first, second) = (holder.place(), other.place());
        let why = if first == second {
            format!(
                "id {id} is held by another process at the same address, {first}, as it is for a \
                 moment after a restart"
            )
        } else {
            format!("id {id} is held by a process at {first}, and not by the one at {second}")
        };
        Err(Box::new(Rejection {
            why,
            by: self.me().clone(),
            holder: Some(holder.clone()),
            hears_holder: self.is_connected(id),
        }))
    }

    /// A rejection that is not about the holder of an id.
    pub fn reject(&self, why: String) -> Box<Rejection> {
        Box::new(Rejection { why, by: self.me().clone(), holder: None, hears_holder: false })
    }

    /// Checks that the process `reached` is the one that a call was `meant` for.
    pub fn check_reached(&self, reached: &Entry, meant: Identity) -> Result<(), Box<Rejection>> {
        let wrong = |mismatch| self.reject(format!("{} leads to {mismatch}", reached.place()));
        reached.identity().check(meant).map_err(wrong)
    }
}
