//! The budget for bringing one peer's logs up to date, which all the groups of a host share.
//!
//! A host that returns is behind in every group at once. Old entries travel on the same connection
//! as live turns, and take the peer's processor when it has least to spare. So one group at a time
//! sends them, a few messages ahead of the peer's answers and at a limited rate. The budget decides
//! only when entries are sent, which Raft's safety does not depend on.

use ironfield_protocol::{GroupId, Time};
use std::time::Duration;

/// How many appends may be unanswered. That is a second of turns at the highest rate.
pub const LIVE_WINDOW: usize = 64;

/// The same for a follower that is catching up. Each is up to 64 KiB, and on a slow link they are
/// what a live turn may have to wait behind.
pub const CATCH_UP_WINDOW: usize = 3;

/// How fast one peer is sent old entries. A group of 100 matches makes about 50 KB a second.
const BYTES_PER_S: u32 = 2 << 20;

/// How long a group has the budget to itself. After that, any group that asks takes it over.
const HELD_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct CatchUpBudget {
    holder: Option<GroupId>,
    held_until: Time,
    /// When all that has been sent so far is paid for.
    paid_at: Time,
}

impl CatchUpBudget {
    /// How many appends `group` may have unanswered now, if the peer is far behind in it.
    pub fn window(&mut self, now: Time, group: GroupId) -> usize {
        if self.holder != Some(group) && now >= self.held_until {
            (self.holder, self.held_until) = (Some(group), now + HELD_FOR);
        }
        if self.holder == Some(group) && now >= self.paid_at { CATCH_UP_WINDOW } else { 0 }
    }

    /// Lets the next group have the budget at once, if `group` has it.
    pub fn release(&mut self, group: GroupId) {
        if self.holder.take_if(|holder| *holder == group).is_some() {
            self.held_until = Time::ZERO;
        }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.paid_at = self.paid_at.max(now) + Duration::from_secs(bytes as u64) / BYTES_PER_S;
    }

    /// Whether the peer was still being sent old entries a moment ago.
    pub fn is_in_use(&self, now: Time) -> bool {
        self.paid_at > Time::ZERO && now < self.paid_at + HELD_FOR
    }
}
