//! What a host knows of its disk having forgotten an unknown amount.

use crate::cell::incarnation::Incarnation;
use serde::{Deserialize, Serialize};

/// A doubt names at most this many incarnations. One that it has dropped can only stop a group.
const SINCE_MAX: usize = 64;

/// A host is in doubt if its disk was blank, was found to be old, or lost batches without a trace.
/// It then cannot tell that it never held a group. The doubt lasts until the cell has settled.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    /// Set if the cause is damage, so that the lost records may yet be on the disk.
    pub is_damage: bool,
    /// The incarnations that began after the loss, and so have forgotten nothing.
    pub since: Vec<Incarnation>,
}

impl Doubt {
    pub fn add(&mut self, incarnation: Incarnation) {
        if !self.since.contains(&incarnation) {
            self.since.push(incarnation);
        }
        if self.since.len() > SINCE_MAX {
            self.since.remove(0);
        }
    }
}
