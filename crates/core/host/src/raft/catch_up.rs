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
const CATCH_UP_WINDOW: usize = 3;

/// How fast one peer is sent old entries, unless the groups in which it is behind make over half as much. A group
/// of 100 matches makes about 50 KB a second.
const BYTES_PER_S: u32 = 2 << 20;

/// How long a group has the budget to itself. After that, any group that asks takes it over.
const HELD_FOR: Duration = Duration::from_millis(500);

/// How much of something there has been in each of the last two quarters of a second. One burst counts for nothing.
#[derive(Default)]
pub struct RecentSum {
    began: Time,
    /// Those of the quarter that began then, and of the two before it.
    sums: [u64; 3],
}

impl RecentSum {
    const PER_SECOND: u64 = 4;
    const SPAN: Duration = Duration::from_millis(1000 / Self::PER_SECOND);

    pub fn add(&mut self, now: Time, amount: u64) {
        if now - self.began >= Self::SPAN {
            *self = RecentSum { began: now, sums: self.sums_at(now) };
        }
        self.sums[0] += amount;
    }

    pub fn get(&self, now: Time) -> u64 {
        let [_, last, earlier] = self.sums_at(now);
        last.min(earlier)
    }

    fn sums_at(&self, now: Time) -> [u64; 3] {
        match now - self.began {
            age if age < Self::SPAN => self.sums,
            age if age < 2 * Self::SPAN => [0, self.sums[0], self.sums[1]],
            _ => [0; 3],
        }
    }
}

#[derive(Default)]
pub struct CatchUpBudget {
    /// The bytes of the new entries of the groups in which the peer is behind.
    pub growth: RecentSum,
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
        if self.holder == Some(group) && now >= self.paid_at { self.full_window(now) } else { 0 }
    }

    pub fn full_window(&self, now: Time) -> usize {
        (CATCH_UP_WINDOW * self.bytes_per_s(now) as usize / BYTES_PER_S as usize).min(LIVE_WINDOW)
    }

    /// The peer gains on its groups, however busy they are.
    fn bytes_per_s(&self, now: Time) -> u32 {
        let twice_theirs = 2 * RecentSum::PER_SECOND * self.growth.get(now);
        twice_theirs.try_into().unwrap_or(u32::MAX).max(BYTES_PER_S)
    }

    /// Lets the next group have the budget at once, if `group` has it.
    pub fn release(&mut self, group: GroupId) {
        if self.holder.take_if(|holder| *holder == group).is_some() {
            self.held_until = Time::ZERO;
        }
    }

    pub fn charge(&mut self, now: Time, bytes: usize) {
        self.paid_at =
            self.paid_at.max(now) + Duration::from_secs(bytes as u64) / self.bytes_per_s(now);
    }

    /// Whether the peer was still being sent old entries a moment ago.
    pub fn is_in_use(&self, now: Time) -> bool {
        self.paid_at > Time::ZERO && now < self.paid_at + HELD_FOR
    }
}
