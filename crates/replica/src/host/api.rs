//! The API's calls on the host as a whole, and finding a place for each new match.

use super::Host;
use super::replicas::Replica;
use crate::group::Group;
use crate::log::Position;
use crate::{Call, CallId, Refusal, Reply, placement};
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::{GroupId, MatchId, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// Founding a group takes a few syncs. One that takes this long has lost a member.
const FOUNDING_TIMEOUT: Duration = Duration::from_secs(1);

/// Such a group can elect nobody until that member is back, which may be never.
const UNBORN_FOR_MAX: Duration = Duration::from_secs(10);

/// Ended matches stay until they are archived, and a group's checkpoint holds all of its rooms. So
/// that a dead archive cannot make one huge, a group holds this many times its live places at most.
const HELD_PER_PLACE_MAX: usize = 3;

/// A segment stays while any of its rooms does, so one match left open for days would keep the turns
/// of all that came and went beside it. A group with four hours of segments takes no more matches.
const SEGMENTS_PINNED_MAX: usize = 512;

const ALLOCATION_TIMEOUT: Duration = Duration::from_secs(3);
const ALLOCATIONS_MAX: usize = 4096;
const FOUNDING_MAX: usize = 32;
const LIST_MAX: usize = 1000;

/// Calls that wait for a group with a free place.
#[derive(Default)]
pub struct Allocations {
    waiting: VecDeque<(CallId, Time)>,
    founding: Vec<(GroupId, Time)>,
    /// Each group founded here lately, and by when it must have had a leader.
    newborn: VecDeque<(GroupId, Time)>,
}

impl Host {
    pub(super) fn on_call(&mut self, id: CallId, call: Call) {
        let cx = &mut self.cx;
        let reply = match call {
            Call::Place => placement::leader(&mut cx.cell, cx.now, &mut cx.rng).map(Reply::Host),
            Call::Allocate if self.allocations.waiting.len() >= ALLOCATIONS_MAX => {
                Err(Refusal::Full)
            }
            Call::Allocate => {
                return self.allocations.waiting.push_back((id, cx.now + ALLOCATION_TIMEOUT));
            }
            Call::Claim { .. } => match cx.cell.settled_directory(cx.now) {
                Some(directory) => return self.call_group(directory, id, call),
                None => Err(Refusal::Unavailable),
            },
            Call::Create { id: room, .. }
            | Call::Preload { id: room, .. }
            | Call::Inspect(room)
            | Call::End(room)
            | Call::Recording(room) => return self.call_group(room.group(), id, call),
            Call::List { after, search, phase, limit } => {
                Ok(Reply::Matches(self.list(after, &search, phase, limit)))
            }
            Call::Overview => Ok(Reply::Overview(self.overview())),
            Call::Drain(draining) => {
                cx.draining = draining;
                Ok(Reply::Done)
            }
            Call::GiveUp { host, given_up } => match (cx.cell.give_up(host, given_up), given_up) {
                (true, _) => Ok(Reply::Done),
                (false, true) => Err(Refusal::NoEffect(format!("host {host} is already given up"))),
                (false, false) => {
                    Err(Refusal::NoEffect(format!("no operator has given host {host} up")))
                }
            },
            Call::AcceptLoss(host) if !cx.cell.is_silent(cx.now, host) => {
                Err(Refusal::Invalid(format!("host {host} is not lost: it is running")))
            }
            Call::AcceptLoss(host) if cx.cell.is_lost(host) => {
                Err(Refusal::NoEffect(format!("the loss of host {host} is already accepted")))
            }
            Call::AcceptLoss(host) => {
                cx.cell.accept_loss(host);
                cx.cell.give_up(host, true);
                Ok(Reply::Done)
            }
        };
        self.cx.out.reply(id, reply);
    }

    fn call_group(&mut self, group: GroupId, id: CallId, call: Call) {
        let cx = &mut self.cx;
        let is_held = self.replicas.wake(group).is_some();
        if let Some(mut leading) = self.replicas.leading(group, cx) {
            return leading.on_call(id, call);
        }
        let hint = cx.cell.last_leader(group);
        // The group of an id being created exists, though word of it may still be on its way.
        let may_be_bogus = matches!(call, Call::Inspect(_) | Call::End(_) | Call::Recording(_));
        if may_be_bogus && !is_held && hint.is_none() && !cx.cell.is_connected(cx.now) {
            cov_mark::hit!(isolated_host_asked_about_an_unknown_group);
        }
        let refusal =
            if may_be_bogus && !is_held && hint.is_none() && cx.cell.knows_every_group(cx.now) {
                Refusal::NoSuchMatch
            } else {
                Refusal::NotLeader {
                    hint: hint.filter(|&host| host != cx.me() && !cx.cell.is_silent(cx.now, host)),
                }
            };
        cx.out.reply(id, Err(refusal));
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
            } else if self.found_enough_groups() {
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
    fn home_groups(&self) -> impl Iterator<Item = &Group> {
        self.replicas.active().filter(|group| {
            let consensus = &group.consensus;
            consensus.members.home() == Some(self.cx.me()) && !consensus.log().checkpoint.directory
        })
    }

    /// Filling one group before the next keeps entries, and so wake-ups and syncs, few.
    fn fullest_open_group(&self) -> Option<GroupId> {
        let cell = &self.cx.cell;
        let is_full = |host| cell.get(host).is_some_and(|peer| peer.status.full);
        let open = self.home_groups().filter_map(|group| {
            let load = group.leader()?.load();
            let places = self.cx.config.rooms_per_group;
            let is_open = load < places
                && group.state.len() < HELD_PER_PLACE_MAX * places
                && group.consensus.log().checkpoint.segments.len() < SEGMENTS_PINNED_MAX
                && !group.consensus.members.all().any(is_full);
            is_open.then_some((load, group.consensus.group))
        });
        open.max().map(|(_, group)| group)
    }

    /// False if no group is on its way, and none can be founded.
    fn found_enough_groups(&mut self) -> bool {
        let (now, replicas) = (self.cx.now, &self.replicas);
        let is_led = |id| {
            replicas.get(id).and_then(Replica::active).is_some_and(|group| group.leader().is_some())
        };
        self.allocations.founding.retain(|&(id, until)| now < until && !is_led(id));
        let wanted = self.allocations.waiting.len().div_ceil(self.cx.config.rooms_per_group.max(1));
        while self.allocations.founding.len() < wanted.min(FOUNDING_MAX)
            && let Some(id) = self.found_group(false)
        {
            self.allocations.founding.push((id, now + FOUNDING_TIMEOUT));
            self.allocations.newborn.push_back((id, now + UNBORN_FOR_MAX));
        }
        !self.allocations.founding.is_empty()
    }

    /// Nothing is lost: their logs hold nothing but their founding.
    pub(super) fn give_up_unborn_groups(&mut self) {
        let now = self.cx.now;
        while let Some((id, _)) = self.allocations.newborn.pop_front_if(|(_, by)| now >= *by) {
            let group = self.replicas.get(id).and_then(Replica::active);
            if group.is_some_and(|group| group.consensus.log().last() == Position::FOUNDING) {
                self.forget(id);
            }
        }
    }

    pub(super) fn found_group(&mut self, directory: bool) -> Option<GroupId> {
        let mut rng = self.cx.rng.fork();
        let siblings: Vec<_> = self.home_groups().map(|group| &group.consensus.members).collect();
        let members = placement::members(&self.cx.cell, self.cx.now, &mut rng, &siblings)?;
        let id = GroupId(std::array::from_fn(|_| rng.u8(..)));
        tracing::debug!(group = %id, ?members, directory, "founding");
        let group = Group::found(id, members, directory, &mut self.cx);
        self.replicas.insert(id, Replica::Active(Box::new(group)));
        Some(id)
    }

    fn list(
        &mut self,
        after: Option<MatchId>,
        search: &str,
        phase: Option<Phase>,
        limit: usize,
    ) -> Vec<MatchStatus> {
        let led = self.replicas.active().filter(|group| group.leader().is_some());
        let rooms = led.flat_map(|group| group.state.rooms()).map(|(_, hosted)| hosted);
        // Turns wait for this, and spelling out thousands of ids takes a millisecond.
        let may_be_id = search.bytes().all(|byte| byte.is_ascii_hexdigit());
        let mut ids: Vec<_> = rooms
            .filter(|hosted| Some(hosted.id) > after)
            .filter(|hosted| phase.is_none_or(|phase| hosted.room.phase() == phase))
            .filter(|hosted| {
                hosted.label.contains(search) || may_be_id && hosted.id.to_string().contains(search)
            })
            .map(|hosted| hosted.id)
            .collect();
        ids.sort_unstable();
        let status = |id: MatchId| {
            let leading = self.replicas.leading(id.group(), &mut self.cx)?;
            Some(leading.status(leading.state.find(id).ok()?.1))
        };
        ids.into_iter().take(limit.min(LIST_MAX)).filter_map(status).collect()
    }
}
