//! Counts the seats of every room, for admission control. A full host's rooms take milliseconds to
//! visit, so they are taken a few groups at a time, between turns.

use ironfield_core_host::{GroupSize, Host};
use ironfield_protocol::GroupId;

const GROUPS_PER_STEP: usize = 16;

/// A count that is under way.
pub struct Census {
    uncounted: Vec<GroupId>,
    pub sizes: Vec<GroupSize>,
}

impl Census {
    pub fn begin(core: &Host) -> Census {
        Census { uncounted: core.groups(), sizes: Vec::new() }
    }

    /// Counts some more groups, and returns whether that was the last of them.
    pub fn advance(&mut self, core: &Host) -> bool {
        let step = self.uncounted.drain(self.uncounted.len().saturating_sub(GROUPS_PER_STEP)..);
        self.sizes.extend(step.filter_map(|id| core.group_size(id)));
        self.uncounted.is_empty()
    }
}
