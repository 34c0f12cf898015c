//! Whether the cell may have lost a whole group without a trace. This is a part of the cell's register.
//!
//! A group may be on two disks only. If both forget it, nothing is left to stand still and ask for an
//! command. So from then on the cell cannot say of any group that it never existed, until an operator has
//! accepted that. Ids that [show who issued them](super::issuer) need no such record. And once all of a cell's
//! groups have such ids, a later loss casts no doubt on any other id.

use ironfield_protocol::format::Since;
use ironfield_protocol::{GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The last series of group ids never ends, so its groups can only be given up one by one.
pub const SERIES_MAX: u8 = 3;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Untraced {
    /// A random number for each time that disks have forgotten together.
    pub losses: BTreeSet<u64>,
    /// Those of them that an operator has accepted, whichever groups they took. It also has the number of
    /// each series of ids that has ended, which no random number will equal.
    accepted: BTreeSet<u64>,
    /// The unknown groups whose loss an operator has accepted.
    pub given_up: BTreeSet<GroupId>,
    /// The hosts that have known every group, while their disks were in no doubt, and found a check in each id.
    #[serde(default, with = "Since::<2>")]
    pub hosts_of_checked_ids: BTreeSet<NodeId>,
    /// The losses that such hosts had afterwards.
    #[serde(default, with = "Since::<2>")]
    losses_of_checked_ids: BTreeSet<u64>,
}

impl Untraced {
    /// Records that the disk of `host` has forgotten together with another.
    pub fn note_loss(&mut self, host: NodeId, loss: u64) {
        self.losses.insert(loss);
        if self.hosts_of_checked_ids.contains(&host) {
            self.losses_of_checked_ids.insert(loss);
        }
    }

    pub fn may_include(&self, group: GroupId, has_check: bool) -> bool {
        let mut open = self.losses.difference(&self.accepted);
        open.any(|loss| has_check || !self.losses_of_checked_ids.contains(loss))
            && !self.given_up.contains(&group)
    }

    /// The series in which group ids are issued.
    pub fn series(&self) -> u8 {
        self.accepted.range(..u64::from(SERIES_MAX)).count() as u8
    }

    /// A digest of the losses that are not accepted, which is 0 if there are none.
    pub fn version(&self) -> u64 {
        self.losses.difference(&self.accepted).fold(0, |digest, loss| digest ^ loss)
    }

    /// Accepts the losses if they are those that the command was given for, and returns whether it did.
    pub fn accept(&mut self, as_of: Option<u64>) -> bool {
        let is_meant = self.version() != 0 && as_of.is_none_or(|it| it == self.version());
        if is_meant {
            self.accepted.insert(self.series().into());
            self.accepted.extend(&self.losses);
        }
        is_meant
    }

    pub fn merge(&mut self, other: Untraced) {
        self.losses.extend(other.losses);
        self.accepted.extend(other.accepted);
        self.given_up.extend(other.given_up);
        self.hosts_of_checked_ids.extend(other.hosts_of_checked_ids);
        self.losses_of_checked_ids.extend(other.losses_of_checked_ids);
    }
}
