//! What a host knows of its disk having forgotten an unknown amount.

use crate::cell::incarnation::Incarnation;
use ironfield_protocol::NodeId;
use ironfield_protocol::format::OptionalSince;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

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
    pub loss: Loss,
    /// The hosts that have since been seen to hold no group which lacks this one's copy.
    pub cleared: BTreeSet<NodeId>,
    /// Set if it was read from a disk that was not proven current, and so may be part of a backup.
    pub may_be_restored: bool,
    /// Set if the disk of a host that was not cleared has forgotten too.
    pub is_shared: bool,
    /// Those hosts.
    #[serde(default, with = "OptionalSince::<4>")]
    pub shared_with: BTreeSet<NodeId>,
}

/// When a disk forgot something.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Loss {
    /// Perhaps never: the disk was blank, and nobody has said that this host ran before.
    #[default]
    Unconfirmed,
    BeforeTheDoubt,
    /// Only a witness showed it, so the host may long have passed for sound.
    Undated,
}

impl Doubt {
    /// Notes that a host which began blank had run before.
    pub fn confirm_loss(&mut self) {
        if self.loss == Loss::Unconfirmed {
            self.loss = Loss::BeforeTheDoubt;
        }
    }

    pub fn add(&mut self, incarnation: Incarnation) {
        if !self.since.contains(&incarnation) {
            self.since.push(incarnation);
        }
        if self.since.len() > SINCE_MAX {
            self.since.remove(0);
        }
    }
}
