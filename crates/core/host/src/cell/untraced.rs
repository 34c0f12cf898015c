//! Whether the cell may have lost a whole group without a trace. This is a part of the cell's register.
//!
//! A group may be on two disks only. If both forget it, nothing is left to stand still and ask for an
//! order. So from then on the cell cannot say of any group that it never existed.

use ironfield_protocol::GroupId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untraced {
    /// Set for good once two disks have forgotten together.
    pub is_possible: bool,
    /// The unknown groups whose loss an operator has accepted.
    pub given_up: BTreeSet<GroupId>,
}

impl Untraced {
    pub fn may_include(&self, group: GroupId) -> bool {
        self.is_possible && !self.given_up.contains(&group)
    }

    pub fn merge(&mut self, other: Untraced) {
        self.is_possible |= other.is_possible;
        self.given_up.extend(other.given_up);
    }
}
