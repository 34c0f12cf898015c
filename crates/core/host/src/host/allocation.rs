//! Finding a place for each new match, in a group that is at home on this host.

use super::Host;
use super::replicas::Replica;
use crate::group::Group;
use crate::{CallId, Refusal, Reply, cell::placement};
use ironfield_protocol::{GroupId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Founding a group takes a few syncs. If one takes this long, another is founded in its place.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(1);

/// Ended matches stay until they are archived, and a group's checkpoint holds all of its rooms. So
/// that a dead archive cannot make one huge, a group holds this many times its live places at most.
const HELD_PER_PLACE_MAX: usize = 3;

/// A segment stays while any of its rooms does, so one match left open for days would keep the turns
/// of all that came and went beside it. A group with four hours of segments takes no more matches.
const SEGMENTS_PINNED_MAX: usize = 512;

const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(3);
const ALLOCATIONS_MAX: usize = 4096;
const FOUNDING_MAX: usize = 32;

#[derive(Default)]
pub struct Allocations {
    /// Calls that wait for a group with a free place, and until when.
    waiting: VecDeque<(CallId, Time)>,
    /// The groups that are being founded for them, and since when.
    founding: Vec<(GroupId, Time)>,
}

impl Host {
    pub(super) fn queue_allocation(&mut self, call: CallId) {
        if self.allocations.waiting.len() >= ALLOCATIONS_MAX {
            return self.cx.out.reply(call, Err(Refusal::Full));
        }
        self.allocations.waiting.push_back((call, self.cx.now + ALLOCATION_TIMEOUT));
    }

    pub(super) fn allocate(&mut self) {
        while let Some(&(call, until)) = self.allocations.waiting.front() {
            let open = self.fullest_open_group();
            let reply = if self.is_full() {
                Err(Refusal::Full)
            } else if self.cx.should_not_lead() || self.cx.now >= until {
                Err(Refusal::Unavailable)
            } else if let Some(mut leading) =
                open.and_then(|id| self.replicas.leading(id, &mut self.cx))
            {
                Ok(Reply::Id(leading.allocate()))
            } else if !self.should_leave_founding_to_others() && self.found_enough_groups() {
                return;
            } else {
                Err(Refusal::Unavailable)
            };
            self.allocations.waiting.pop_front();
            self.cx.out.reply(call, reply);
        }
    }

    pub(super) fn is_full(&self) -> bool {
        let stats = &self.cx.stats;
        self.cx.wal.failing
            || (stats.rooms_led + stats.rooms_followed) as usize >= self.cx.config.rooms_max
    }

    /// Groups for rooms that belong here. Others are only led here while their home host is away.
    pub(super) fn home_groups(&self) -> impl Iterator<Item = &Group> {
        self.replicas.active().filter(|group| {
            let consensus = &group.consensus;
            consensus.members.home() == Some(self.cx.me()) && !consensus.log().checkpoint.key_group
        })
    }

    /// Whether a group that belongs here has yet to come back, as after a restart. A match placed
    /// here meanwhile would found a group that is not needed.
    pub(super) fn awaits_a_group(&self) -> bool {
        self.home_groups().any(|group| group.leader().is_none() && !group.is_being_founded())
    }

    /// The host that placed the match here may not have known that this one is still coming back.
    fn should_leave_founding_to_others(&self) -> bool {
        let is_returning = self.awaits_a_group() || self.cx.stats.groups_recovering > 0;
        is_returning && placement::has_another_eager_leader(&self.cx.cell, self.cx.now)
    }

    /// Filling one group before the next keeps entries, and so wake-ups and syncs, few.
    fn fullest_open_group(&self) -> Option<GroupId> {
        let open = self.home_groups().filter_map(|group| {
            let leader = group.leader()?;
            let places = self.cx.config.rooms_per_group;
            let is_open = leader.load() < places
                && !leader.is_disbanding()
                && group.state.len() < HELD_PER_PLACE_MAX * places
                && group.consensus.log().checkpoint.segments.len() < SEGMENTS_PINNED_MAX
                && self.replicas_have_room(group);
            is_open.then_some((leader.load(), group.consensus.group))
        });
        open.max().map(|(_, group)| group)
    }

    /// A full host that is not following the group does not close it, if a majority has room.
    fn replicas_have_room(&self, group: &Group) -> bool {
        let (consensus, cell) = (&group.consensus, &self.cx.cell);
        let would_overflow = |host| cell.is_full(host) && consensus.keeps_up(host, self.cx.now);
        let with_room = consensus.members.voters.iter().filter(|&&host| !cell.is_full(host));
        !consensus.members.all().any(would_overflow)
            && with_room.count() >= consensus.members.majority()
    }

    /// Returns false if no group is on its way, and none can be founded.
    fn found_enough_groups(&mut self) -> bool {
        let mut founding = std::mem::take(&mut self.allocations.founding);
        founding.retain(|&(id, began)| {
            let group = self.replicas.get(id).and_then(Replica::active);
            group.is_some_and(|group| group.leader().is_none())
                && !self.is_founding_overdue(id, began, FOUNDING_TIMEOUT)
        });
        let wanted = self.allocations.waiting.len().div_ceil(self.cx.config.rooms_per_group.max(1));
        while founding.len() < wanted.min(FOUNDING_MAX)
            && let Some(id) = self.found_group(false)
        {
            founding.push((id, self.cx.now));
        }
        self.allocations.founding = founding;
        !self.allocations.founding.is_empty()
    }
}
