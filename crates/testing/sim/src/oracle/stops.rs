//! Checks that no match is held or cut off without need, and that a cut-off keeps only true turns.

use super::{Oracle, require};
use crate::scenario::FaultMode;
use crate::tally;
use ironfield_core_host::inspect::{ActiveReplica, Incarnation};
use ironfield_protocol::{CutOff, CutOffReason, GroupId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

/// What has happened that may stop a group.
#[derive(Default)]
pub struct Causes {
    /// The hosts that have begun an incarnation or been called lost, since the cell was last whole.
    pub unproven: BTreeSet<usize>,
    incarnations: BTreeMap<usize, Incarnation>,
    /// The term of each group's latest hold.
    holds: BTreeMap<GroupId, u64>,
    /// The groups that an operator has named in `accept-damage`.
    pub given_up: BTreeSet<GroupId>,
    /// The groups that have gone on from backups which no host could tell from current disks.
    pub rolled_back: BTreeSet<GroupId>,
    /// Those of them that have done so since the cell was last whole.
    pub on_old_disks: BTreeSet<GroupId>,
    /// The groups of which a host has said that data is lost.
    pub reported_lost: BTreeSet<GroupId>,
    /// From the first fault that could harm a disk to the last.
    pub disks_harmed: Option<RangeInclusive<Time>>,
}

impl Causes {
    pub fn has_run(&self, machine: usize) -> bool {
        self.incarnations.contains_key(&machine)
    }

    pub fn on_incarnation(&mut self, machine: usize, incarnation: Incarnation) {
        if self.incarnations.insert(machine, incarnation) != Some(incarnation) {
            self.unproven.insert(machine);
        }
    }
}

impl Oracle {
    /// Checks that a hold is called for only while two hosts cannot prove their disks. So no single
    /// fault, rolling reboot or replacement causes one.
    pub(super) fn check_hold(&mut self, &ActiveReplica { group, hold_from, .. }: &ActiveReplica) {
        if hold_from > self.causes.holds.get(&group).copied().unwrap_or(0) {
            self.causes.holds.insert(group, hold_from);
            self.tally.add(tally::HOLDS, 1);
            let unproven = self.causes.unproven.clone();
            let is_due = unproven.len() > 1 && self.fault_mode == FaultMode::Overlapping;
            self.expect("hold", is_due, || format!("group {group} holds for {unproven:?} alone"));
        }
    }

    /// Whether this match's group may have lost something that it had saved.
    pub fn may_have_forgotten(&self, room: usize) -> bool {
        self.is_rolled_back(room) || self.is_given_up(room)
    }

    pub fn is_rolled_back(&self, room: usize) -> bool {
        self.models[room].id.is_some_and(|id| self.causes.rolled_back.contains(&id.group()))
    }

    pub fn is_given_up(&self, room: usize) -> bool {
        self.models[room].id.is_some_and(|id| self.causes.given_up.contains(&id.group()))
    }

    /// Checks the reason that a status gives. After a true power cut there is none.
    pub(super) fn on_cut_off(&mut self, room: usize, cut_off: &CutOff) {
        let is_due = match cut_off.reason {
            CutOffReason::Sealed => self.is_given_up(room),
            CutOffReason::Ahead | CutOffReason::Unconfirmed => self.is_rolled_back(room),
        };
        self.models[room].is_cut_off = true;
        self.judge(require("cut-off", is_due, || {
            format!("match {room} has a needless {cut_off:?}")
        }));
    }
}
