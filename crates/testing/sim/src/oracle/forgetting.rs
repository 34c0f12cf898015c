//! What a group may have forgotten, after unnoticed backups or a seal.
//!
//! Neither excuses anything by itself. Only what was confirmed in the time whose log entries are gone may be missing.

use super::Oracle;
use ironfield_protocol::{GroupId, Time};
use std::ops::RangeInclusive;

/// Makes `span` cover `more` too.
pub fn widen(span: &mut Option<RangeInclusive<Time>>, more: RangeInclusive<Time>) {
    let known = span.take().unwrap_or(more.clone());
    *span = Some(*known.start().min(more.start())..=*known.end().max(more.end()));
}

impl Oracle {
    /// Notes that no working disk knows this group's log to be committed beyond `commit`, and that it is given up.
    pub fn on_given_up(&mut self, group: GroupId, commit: u64) {
        self.causes.given_up.insert(group);
        self.raft.on_sealed(group, commit, self.now);
    }

    /// From the commit of the first entry that this match's group has lost, until it last went on without one.
    pub(super) fn lost_time(&self, room: usize) -> Option<RangeInclusive<Time>> {
        self.raft.lost_time(self.models[room].id?.group())
    }

    /// Whether the group may have lost what it confirmed at that time.
    pub fn may_have_lost(&self, group: GroupId, confirmed_at: Time) -> bool {
        self.raft.lost_time(group).is_some_and(|lost| lost.contains(&confirmed_at))
    }

    pub fn has_lost_entries(&self, group: GroupId) -> bool {
        self.raft.lost_time(group).is_some()
    }

    pub(super) fn may_have_lost_order(&self, room: usize, answered_at: Time) -> bool {
        self.lost_time(room).is_some_and(|lost| lost.contains(&answered_at))
    }

    /// Whether a key group may have lost a key that was tied at that time, so that a retry makes a second match.
    pub fn may_have_lost_key(&self, tied_at: Time) -> bool {
        self.raft.key_groups.iter().any(|&group| self.may_have_lost(group, tied_at))
    }

    /// When this match's hash reports may have been lost, with log entries or with their segments.
    pub(super) fn time_of_lost_reports(&self, room: usize) -> Option<RangeInclusive<Time>> {
        let (group, mut lost) = (self.models[room].id?.group(), self.lost_time(room));
        if self.causes.given_up.contains(&group) || self.causes.reported_lost.contains(&group) {
            self.causes.disks_harmed.iter().for_each(|it| widen(&mut lost, it.clone()));
        }
        lost
    }
}
