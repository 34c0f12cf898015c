//! Finding a place for each new match, in a group whose home is this host.

use crate::api::call::{CallId, Refusal, Reply};
use crate::cell::placement;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use ironfield_protocol::GroupId;
use std::time::Duration;

/// How long a new group gets to elect its leader before another is founded in its place. Founding
/// normally takes a few syncs.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(1);

/// The most rooms, live or ended, that a group holds, as a multiple of `rooms_per_group`. Ended
/// matches stay until they are archived, so without this a dead archive would make checkpoints
/// huge.
const HELD_PER_PLACE_MAX: usize = 3;

/// A group with this many segments, about four hours' worth, takes no more matches. A segment stays
/// while any of its rooms does, so one match left open for days would keep the turns of all the
/// others on disk.
const SEGMENTS_PINNED_MAX: usize = 512;

const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(3);
const ALLOCATIONS_MAX: usize = 4096;
const FOUNDING_MAX: usize = 32;

impl Host {
    pub(super) fn queue_allocation(&mut self, call: CallId) {
        if self.allocations.waiting.len() >= ALLOCATIONS_MAX {
            return self.cx.out.reply(call, Err(Refusal::Full));
        }
        self.allocations.waiting.push_back((call, self.cx.now + ALLOCATION_TIMEOUT));
    }

    /// Answers the waiting `Allocate` calls in order, founding groups for them if none has a free
    /// place.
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

    /// Whether this host can take no more rooms, because of their number or because its disk is
    /// failing.
    pub(super) fn is_full(&self) -> bool {
        let stats = &self.cx.stats;
        self.cx.wal.failing
            || (stats.rooms_led + stats.rooms_followed) as usize >= self.cx.config.rooms_max
    }

    /// The groups of rooms whose home is this host. It leads other groups only while their home
    /// host is away.
    pub(super) fn home_groups(&self) -> impl Iterator<Item = &Group> {
        self.replicas.active().filter(|group| {
            let consensus = &group.consensus;
            consensus.members.home() == Some(self.cx.me()) && !consensus.log().checkpoint.key_group
        })
    }

    /// Whether a group whose home is this host is still led elsewhere, as after a restart. A match
    /// placed here meanwhile would found a group that is not needed.
    pub(super) fn awaits_a_group(&self) -> bool {
        self.home_groups().any(|group| group.leader().is_none() && !group.is_being_founded())
    }

    /// Whether this host is still getting its groups back, and another can take the match instead.
    /// The host that placed the match here may not have known that yet.
    fn should_leave_founding_to_others(&self) -> bool {
        let is_returning = self.awaits_a_group() || self.cx.stats.groups_recovering > 0;
        is_returning && placement::has_another_eager_leader(&self.cx.cell, self.cx.now)
    }

    /// The fullest group that still has a free place. Filling one group before the next means fewer
    /// entries, and so fewer wake-ups and syncs.
    fn fullest_open_group(&self) -> Option<GroupId> {
        let open = self.home_groups().filter_map(|group| {
            let leader = group.leader()?;
            let places = self.cx.config.rooms_per_group;
            // A match of any other group could be denied, were that group lost.
            let is_open = self.cx.cell.stands_by(group.consensus.group)
                && leader.load() < places
                && !leader.is_disbanding()
                && group.state.len() < HELD_PER_PLACE_MAX * places
                && group.consensus.log().checkpoint.segments.len() < SEGMENTS_PINNED_MAX
                && placement::replicas_have_room(&group.consensus, self.cx.now, |it| {
                    self.cx.cell.is_full(it)
                })
                && !self.is_only_across_a_rift(group);
            is_open.then_some((leader.load(), group.consensus.group))
        });
        open.max().map(|(_, group)| group)
    }

    /// Whether the group may be known only to this host and one with which it has a [rift](crate::cell::rifts).
    fn is_only_across_a_rift(&self, group: &Group) -> bool {
        let (consensus, cell) = (&group.consensus, &self.cx.cell);
        let others = || consensus.members.voters.iter().copied().filter(|&it| it != cell.me);
        others().any(|it| cell.has_rift_with(it))
            && !others().any(|it| !cell.has_rift_with(it) && consensus.keeps_up(it, self.cx.now))
    }

    /// Founds as many groups as the waiting calls need. Returns false if none is being founded and
    /// none can be.
    fn found_enough_groups(&mut self) -> bool {
        let mut founding = std::mem::take(&mut self.allocations.founding);
        founding.retain(|&(id, began)| {
            let group = self.replicas.get(id).and_then(Replica::active);
            group.is_some_and(|group| group.leader().is_none())
                && !self.is_founding_overdue(id, began, FOUNDING_TIMEOUT)
        });
        let wanted = self.allocations.waiting.len().div_ceil(self.cx.config.rooms_per_group.max(1));
        while founding.len() < wanted.min(FOUNDING_MAX)
            && let Some(id) = self.found_group()
        {
            founding.push((id, self.cx.now));
        }
        self.allocations.founding = founding;
        !self.allocations.founding.is_empty()
    }
}
