//! Founding a group, which takes two working hosts.
//!
//! A group always has three voters. If only two hosts can take it, the third voter is a host that
//! cannot, and it is treated like any replica that is away: it catches up when it can, or is
//! replaced. Its invitation is in the log, so it can take that up without the founder.

use crate::cell::placement;
use crate::group::Group;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::raft::members::Members;
use crate::raft::position::Position;
use crate::wire::GroupMessage;
use ironfield_protocol::{GroupId, Time};
use std::time::Duration;

/// A group that has had no leader for this long after its founding is abandoned.
const LEADERLESS_FOR_MAX: Duration = Duration::from_secs(10);

/// The time that founding gets on top of any fixed timeout, counted in response times of the
/// group's majority. It lets slow hosts finish.
const FOUNDING_RESPONSES: u32 = 12;

impl Host {
    /// Chooses the members of a group whose home is this host. Returns `None` unless another host
    /// can take a replica, so no host founds anything alone.
    ///
    /// A host that is being decommissioned may be removed at any moment, so it stays out of the group if it can.
    pub(super) fn plan_group(&mut self) -> Option<Members> {
        let mut rng = self.cx.rng.fork();
        let (cell, now) = (&self.cx.cell, self.cx.now);
        let siblings: Vec<_> = self.home_groups().map(|group| &group.consensus.members).collect();
        let is_leaving = cell.register.departures.requested().any(|it| it == cell.me);
        let heir = is_leaving.then(|| placement::spare(cell, now, &mut rng, &[], |_| ())).flatten();
        let mut homes = heir.into_iter().chain([cell.me]);
        homes.find_map(|home| placement::members(cell, now, &mut rng, home, &siblings))
    }

    /// Founds a group for rooms, if the cell itself has been founded.
    pub(super) fn found_group(&mut self) -> Option<GroupId> {
        self.cx.cell.register.founding?;
        let members = self.plan_group().filter(|it| it.home() == Some(self.cx.me()))?;
        let is_free = |&id: &GroupId| {
            self.replicas.get(id).is_none() && self.cx.wal.notes.tombstone(id).is_none()
        };
        let id = Some(self.cx.cell.issue_group_id(&mut self.cx.rng)).filter(is_free)?;
        tracing::debug!(group = %id, ?members, "founding");
        let cx = &mut self.cx;
        for &host in members.voters[1..].iter().filter(|&&host| !cx.cell.is_full(host)) {
            cx.out.group(host, id, GroupMessage::Invite(members.clone()));
        }
        self.accept_invitation(id, members);
        Some(id)
    }

    /// Starts a replica from nothing but its group's founding, with no survey. That is safe only if
    /// this incarnation is the one that was invited, and has not held the group before. Otherwise
    /// this host joins through `recovery`, when it is asked to vote.
    pub(super) fn accept_invitation(&mut self, id: GroupId, founders: Members) {
        let cx = &mut self.cx;
        let Some(invitation) = founders.invitations.get(&cx.me()) else { return };
        let is_founder = founders.home() == Some(cx.me());
        let has_held_it = self.replicas.get(id).is_some()
            || cx.wal.notes.tombstone(id).is_some()
            || cx.cell.tombstones().contains(id)
            || cx.cell.is_sealed(id);
        if has_held_it || invitation.incarnation != cx.wal.notes.incarnation() {
            cov_mark::hit!(stale_invitation_refused);
        } else if let Some(mut group) = Group::found(id, founders, cx) {
            cov_mark::hit!(joined_by_invitation);
            if is_founder {
                group.consensus.campaign(cx);
            }
            self.replicas.insert(id, Replica::Active(Box::new(group)));
            self.founding.recent.push((id, cx.now));
        }
    }

    /// Whether a founding that began at `began` has taken longer than `fixed` plus the allowance
    /// for slow hosts.
    pub(super) fn is_founding_overdue(&self, id: GroupId, began: Time, fixed: Duration) -> bool {
        let Some(log) = self.replicas.get(id).and_then(Replica::log) else { return true };
        let response_time = self.cx.cell.quorum_response_time(self.cx.now, &log.checkpoint.members);
        self.cx.now - began >= fixed + FOUNDING_RESPONSES * response_time
    }

    /// Drops the replicas of groups of rooms that never elected a leader. Their logs hold only the
    /// founding, and their tombstones keep the term, so nothing is forgotten.
    pub(super) fn abandon_failed_foundings(&mut self) {
        for (id, began) in std::mem::take(&mut self.founding.recent) {
            let intact = self.replicas.get(id).filter(|replica| replica.damage().is_none());
            let is_new = intact
                .and_then(Replica::log)
                .is_some_and(|log| log.last() == Position::FOUNDING && !log.checkpoint.key_group);
            if is_new && self.is_founding_overdue(id, began, LEADERLESS_FOR_MAX) {
                cov_mark::hit!(founding_abandoned);
                self.bury(id, Position::default());
            } else if is_new {
                self.founding.recent.push((id, began));
            }
        }
    }
}
