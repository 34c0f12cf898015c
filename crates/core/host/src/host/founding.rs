//! Founding a group, which takes two working hosts.
//!
//! A group always has three voters. If only two hosts can take it, the third voter is a host that
//! cannot, and it is treated like any replica that is away: it catches up when it can, or is
//! replaced.
//!
//! A replica normally joins through `recovery`, which needs an answer from both of the others in
//! case the joiner has forgotten a promise (P19, stale nodes wait). So the founder sends an
//! [`Invitation`], which proves that there is nothing to forget: the group was founded during the
//! joiner's present run, and the joiner has dropped no replica since.

use crate::cell::contact::Stamp;
use crate::cell::placement;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::{Founding, Host};
use crate::raft::log::Position;
use crate::wire::{GroupMessage, Invitation};
use ironfield_protocol::{GroupId, NodeId, Time};
use std::time::Duration;

/// A group that has had no leader for this long after its founding is abandoned.
const LEADERLESS_FOR_MAX: Duration = Duration::from_secs(10);

/// The time that founding gets on top of any fixed timeout, counted in response times of the
/// group's majority. It lets slow hosts finish.
const FOUNDING_RESPONSES: u32 = 12;

impl Founding {
    /// The highest term in which this host may have voted before it abandoned the group, or zero.
    pub fn abandoned_term(&self, id: GroupId) -> u64 {
        self.abandoned.get(&id).copied().unwrap_or(0)
    }
}

impl Host {
    /// Founds a group whose home is this host. Returns `None` unless another host can take a
    /// replica, so no host founds anything alone.
    pub(super) fn found_group(&mut self, key_group: bool) -> Option<GroupId> {
        let mut rng = self.cx.rng.fork();
        let siblings: Vec<_> = self.home_groups().map(|group| &group.consensus.members).collect();
        let members = placement::members(&self.cx.cell, self.cx.now, &mut rng, &siblings)?;
        let mut ids = std::iter::repeat_with(|| GroupId(std::array::from_fn(|_| rng.u8(..))));
        let id = ids.find(|&id| !self.cx.cell.tombstones().contains(id))?;
        tracing::debug!(group = %id, ?members, key_group, "founding");
        for host in members.all() {
            if let Some(founded_after) = self.stamp_to_invite(host) {
                let invitation = Invitation { members: members.clone(), key_group, founded_after };
                self.cx.out.group(host, id, GroupMessage::Invite(invitation));
            }
        }
        let mut group = Group::found(id, members, key_group, &mut self.cx)?;
        group.consensus.campaign(&mut self.cx);
        self.add_founded(id, group);
        Some(id)
    }

    fn stamp_to_invite(&self, host: NodeId) -> Option<Stamp> {
        let cell = &self.cx.cell;
        let is_able = !cell.is_silent(self.cx.now, host) && !cell.is_full(host);
        cell.newest_stamp_of(host).filter(|_| is_able)
    }

    /// Starts a replica of a new group. If the invitation does not prove that there is nothing to
    /// forget, it is ignored, and this host joins through `recovery` when it is asked to vote.
    pub(super) fn on_invitation(&mut self, id: GroupId, invitation: Invitation) {
        let Invitation { members, key_group, founded_after } = invitation;
        let founded_after = self.cx.cell.time_of(founded_after);
        if founded_after.is_none() || founded_after <= self.founding.last_dropped {
            cov_mark::hit!(stale_invitation_refused);
            return;
        }
        let knows_a_key_group =
            self.cx.cell.key_group.is_some() || self.key_groups().next().is_some();
        if key_group && knows_a_key_group || !members.voters.contains(&self.cx.me()) {
            return;
        }
        if let Some(group) = Group::found(id, members, key_group, &mut self.cx) {
            cov_mark::hit!(joined_by_invitation);
            self.add_founded(id, group);
        }
    }

    fn add_founded(&mut self, id: GroupId, group: Group) {
        self.replicas.insert(id, Replica::Active(Box::new(group)));
        self.founding.recent.push((id, self.cx.now));
    }

    /// Starts the founding timeout again for groups whose founding a restart cut short. Otherwise
    /// such a replica could wait for ever for a third voter that was absent from the start.
    pub(super) fn watch_restored_foundings(&mut self) {
        let is_current = |id| self.cx.wal.notes.standing(id).current;
        let restored =
            self.replicas.iter().filter(|&(id, replica)| is_current(id) && is_new(replica));
        self.founding.recent.extend(restored.map(|(id, _)| (id, self.cx.now)));
    }

    /// Whether a founding that began at `began` has taken longer than `fixed` plus the allowance
    /// for slow hosts.
    pub(super) fn is_founding_overdue(&self, id: GroupId, began: Time, fixed: Duration) -> bool {
        let Some(log) = self.replicas.get(id).and_then(Replica::log) else { return true };
        let response_time = self.cx.cell.quorum_response_time(self.cx.now, &log.checkpoint.members);
        self.cx.now - began >= fixed + FOUNDING_RESPONSES * response_time
    }

    /// Drops the replicas of groups that never elected a leader. Their logs hold only the founding.
    pub(super) fn abandon_failed_foundings(&mut self) {
        for (id, began) in std::mem::take(&mut self.founding.recent) {
            let Some(replica) = self.replicas.get(id).filter(|replica| is_new(replica)) else {
                continue;
            };
            if self.is_founding_overdue(id, began, LEADERLESS_FOR_MAX) {
                if replica.active().is_none() {
                    cov_mark::hit!(founding_abandoned_after_a_restart);
                }
                let term = replica.log().map_or(0, |log| log.hard_state.term);
                self.founding.abandoned.insert(id, term);
                self.forget(id);
            } else {
                self.founding.recent.push((id, began));
            }
        }
    }
}

/// Whether this replica's log holds nothing but its group's founding.
fn is_new(replica: &Replica) -> bool {
    replica.log().is_some_and(|log| log.last() == Position::FOUNDING)
}
