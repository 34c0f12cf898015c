//! Which groups have stopped or are sealed, and where the replicas of a sealed one are.
//!
//! Such a replica announces itself as a leader does, with a [`rank`] for a term. So hosts and edges
//! turn to the one that knows most.

use crate::cell::{ANNOUNCED_WITHIN, Cell};
use crate::raft::log::Log;
use crate::raft::members::{REPLICAS, majority_of};
use ironfield_protocol::upstream::SEALED_TERM;
use ironfield_protocol::{GroupId, NodeId, Time};
use std::time::Duration;

/// The rank of a sealed replica that has applied this many entries. It is above every term.
pub fn rank(applied: u64) -> u64 {
    SEALED_TERM + applied
}

impl Cell {
    pub fn is_sealed(&self, group: GroupId) -> bool {
        self.register.sealed.contains(&group)
    }

    /// The hosts that may have a segment which this log names, the likeliest last. A sealed group's
    /// log may be old, and the last sound copy may be with a former member or a later one.
    pub fn segment_holders(&self, group: GroupId, log: &Log) -> Vec<NodeId> {
        let members = log.possible_members();
        let others = self.others().filter(|&host| self.is_sealed(group) && !members.contains(host));
        others.chain(members.all()).collect()
    }

    /// Whether the voters that are not lost are too few ever to elect a leader, in any of the lists that a log may need.
    pub fn has_lost_most_of(&self, lists: [&[NodeId]; 2]) -> bool {
        let remaining = |voters: &[NodeId]| voters.iter().filter(|&&it| !self.is_lost(it)).count();
        lists.into_iter().any(|voters| remaining(voters) < majority_of(voters.len()))
    }

    /// Whether every host that is not lost has been heard for this long.
    pub fn has_heard_all_for(&self, now: Time, time: Duration) -> bool {
        let is_heard =
            |host| !self.is_silent(now, host) && now - self.hosts[&host].last_silent >= time;
        self.hosts.len() >= REPLICAS && self.hosts_not_lost().all(is_heard)
    }

    /// The term or the rank that was last announced for this group, and by whom, if that was just now.
    pub fn announcement(&self, now: Time, group: GroupId) -> Option<(u64, NodeId)> {
        let &(term, host, at) = self.leaders.get(&group)?;
        (now - at < ANNOUNCED_WITHIN).then_some((term, host))
    }

    /// Whether another running host has matches of a sealed group, which it has yet to archive.
    pub fn is_another_archiving_a_seal(&self, now: Time) -> bool {
        self.hosts().any(|(host, it)| {
            it.status.has_sealed_matches && host != self.me && !self.is_silent(now, host)
        })
    }

    /// Whether another host, running or not, may need this one's segments to archive a sealed match's turns.
    pub fn may_need_sealed_segments(&self) -> bool {
        self.hosts().any(|(host, it)| {
            let may_hold_any = self.register.incarnations.has(host)
                && !self.is_lost(host)
                && !self.register.departures.has_left_nothing(host);
            let may_need =
                !it.ever_heard || it.status.has_sealed_matches || it.status.seeks_sealed_turns;
            host != self.me && may_hold_any && may_need
        })
    }

    /// The running host whose replica of this sealed group knows most.
    pub fn sealed_replica(&self, now: Time, group: GroupId) -> Option<NodeId> {
        self.announcement(now, group).filter(|it| it.0 > rank(0)).map(|(_, host)| host)
    }
}
