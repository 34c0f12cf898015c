//! When a group may stop for `accept-damage`, and what is still checked once data may be lost.
//!
//! In most scenarios one disk is harmed at a time, so nothing is ever lost. A group may then stop
//! only if corruption has destroyed the sole copy of an entry, since the hosts cannot tell that from
//! the second of two. The operator gives the command, and the group's matches are cut off.
//!
//! Other scenarios harm any number of disks, and their operator gives up whatever the hosts ask for.
//! No command excuses a turn that changes.

use crate::backups::Rollback;
use crate::census::Census;
use crate::disk::{Damage, Files};
use crate::event_queue::ms;
use crate::fault::Fault;
use crate::machine::{Machine, node};
use crate::net::MachineState;
use crate::oracle::widen;
use crate::sim::Sim;
use crate::tally;
use ironfield_core_host::inspect::DiskState;
use ironfield_core_host::{Call, SegmentId, Stored, contents};
use ironfield_protocol::{FoundingId, GroupId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// How long after the faults the operator leaves a group standing, in case it goes on unasked.
const ORDERS_AFTER: Duration = ms(6000);

/// Each order starts a survey again, so it is not repeated sooner than this.
const ORDERS_EVERY: Duration = ms(8000);

/// When the matches are ended, and how long after the faults a run lasts at least and at most.
const END_AFTER: Duration = ms(10_000);
const RUN_MIN: Duration = ms(20_000);
const RUN_MAX: Duration = ms(150_000);

/// A room that no seat confirms is held for ten minutes. From this long after the faults they are skipped.
const SKIP_AFTER: Duration = ms(50_000);
const SKIP_MAX: Duration = Duration::from_secs(660);

/// How much harm a scenario may do at once. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Harm {
    #[default]
    OneDisk,
    /// An operator accepts the loss of hosts that come back.
    WrongOrders,
    /// Any disk may be corrupted, beside the one that is harmed otherwise.
    AnyCorruption,
    /// Any disk may be wiped or rolled back too.
    Anything,
}

impl Harm {
    /// Whether this fault may strike while another disk is still being repaired.
    pub(crate) fn allows(self, fault: Fault) -> bool {
        match fault {
            Fault::BitRot | Fault::Damage(Damage::Corruption) | Fault::Swap(Damage::Corruption) => {
                self >= Harm::AnyCorruption
            }
            Fault::Damage(_) | Fault::Swap(_) => self == Harm::Anything,
            _ => false,
        }
    }
}

#[derive(Default)]
pub struct Losses {
    /// The groups of which corruption has destroyed an entry that no other disk had.
    pub sole_copies: BTreeSet<GroupId>,
    /// The disks that have started with nothing to show that they are old, since the cell was whole.
    pub hidden: Vec<Rollback>,

    /// Set once the cell's founding is on no disk but those of `written_off`. The cell is then founded
    /// anew, and knows no earlier key.
    pub is_cell_erased: bool,
    /// The hosts that `accept-loss` or `init` has let the cell go on without.
    pub written_off: BTreeSet<usize>,
    /// Set once `init` has been given. It gives up keys, and no turn.
    pub are_keys_given_up: bool,
    /// For each match, the segments that were on no disk when a client was last told so.
    segments: BTreeMap<usize, BTreeSet<SegmentId>>,
    pub next_orders: Time,
}

fn entries(files: &Files) -> BTreeSet<Stored> {
    files.log.iter().flat_map(|batch| contents(&batch.bytes)).collect()
}

impl Sim<'_> {
    /// Damages a stopped host's disk.
    pub fn harm_disk(&mut self, at: usize, damage: Damage) {
        let is_corruption = damage == Damage::Corruption;
        let before = is_corruption.then(|| entries(&self.machines[at].disk.files));
        self.machines[at].disk.apply_damage(damage, &mut self.world.events.rng);
        self.note_erasure();
        let Some(before) = before else { return };
        let live = self.machines.iter().filter(|machine| !machine.is_lost());
        let left: BTreeSet<_> = live.flat_map(|machine| entries(&machine.disk.files)).collect();
        let is_compacted = |entry: &Stored| {
            left.iter().any(|it| {
                it.is_checkpoint
                    && it.group == entry.group
                    && (entry.is_checkpoint || it.index >= entry.index)
            })
        };
        // A group that never got beyond its founding has nothing to lose.
        let has_begun = |group| before.union(&left).any(|it| it.group == group && it.index > 1);
        let lost = before.difference(&left).filter(|it| !is_compacted(it) && has_begun(it.group));
        self.world.operator.losses.sole_copies.extend(lost.map(|entry| entry.group));
    }

    pub fn check_turns_said_to_be_lost(&mut self) {
        while let Some(room) = self.world.oracle.said_to_be_lost.pop() {
            let census = Census::take(&self.machines[..self.world.scenario.hosts]);
            let lost = self.world.operator.losses.segments.entry(room).or_default();
            let is_true = self.world.scenario.may_lose_data()
                && self.matchmakers[room].id.is_some_and(|id| census.has_lost_turns(id, lost));
            self.world.oracle.expect(
                "P3",
                is_true,
                || "a client was told that saved turns are lost",
            );
        }
    }

    pub fn note_erasure(&mut self) {
        let losses = &mut self.world.operator.losses;
        let is_out = |it: &Machine| {
            it.disk.files.founding.is_none() || losses.written_off.contains(&it.index)
        };
        let is_erased =
            self.world.scenario.harm == Harm::Anything && self.machines.iter().all(is_out);
        losses.is_cell_erased |= is_erased;
    }

    /// Notes a fault that may have taken something from a disk, even of a group that is sealed already.
    pub fn note_harm(&mut self) {
        let now = self.world.events.now;
        widen(&mut self.world.oracle.causes.disks_harmed, now..=now);
        self.world.oracle.causes.given_up.clone().into_iter().for_each(|it| self.note_given_up(it));
        self.note_erased_removals();
    }

    fn note_given_up(&mut self, group: GroupId) {
        let working = self.machines.iter().filter(|machine| !machine.is_lost());
        let logs =
            working.filter_map(|it| DiskState::from(it.disk.read_log()).intact_logs.remove(&group));
        let commit = logs.map(|log| log.hard_state.commit).max();
        self.world.oracle.on_given_up(group, commit.unwrap_or(0));
    }

    /// Notes the group or the hosts that this call gives up, if it is such a command.
    pub fn note_command(&mut self, call: &Call) {
        if let Call::AsOf(_, order) = call {
            return self.note_command(order);
        }
        if let Call::AcceptDamage(group) = call
            && !self.world.oracle.causes.given_up.contains(group)
        {
            self.note_given_up(*group);
        }
        let is_named = |machine: &&Machine| match call {
            Call::AcceptLoss(host) => *host == node(machine.index),
            Call::Init => machine.is_lost(),
            _ => false,
        };
        let named: Vec<_> = self.machines[..self.world.scenario.hosts]
            .iter()
            .filter(is_named)
            .map(|it| it.index)
            .collect();
        if !named.is_empty() {
            self.world.oracle.causes.unproven.extend(&named);
            self.world.builds.written_off.extend(&named);
            self.world.operator.losses.written_off.extend(named);
            self.note_erasure();
        }
    }

    /// Gives the command for each group that has stopped because a sole copy was destroyed.
    pub fn accept_lost_sole_copies(&mut self) {
        let operator = &self.world.operator;
        self.accept_damage(&operator.groups_with_a_loss() & &operator.losses.sole_copies);
    }

    fn accept_damage(&mut self, groups: BTreeSet<GroupId>) {
        let (now, losses) = (self.world.events.now, &mut self.world.operator.losses);
        if !groups.is_empty() && now >= losses.next_orders {
            losses.next_orders = now + ORDERS_EVERY;
            self.world.oracle.tally.add(tally::GROUPS_STOPPED, groups.len() as u64);
            groups.into_iter().for_each(|it| self.call_at_every_host(Call::AcceptDamage(it)));
        }
    }

    /// Gives every command that the hosts ask for, once the faults are over. The cell must become whole,
    /// and every match must end, be cut off and resumed, or be reported as lost.
    pub fn accept_whatever_is_lost(&mut self, problem: Option<String>) {
        let (now, hosts) = (self.world.events.now, self.world.scenario.hosts);
        if now > self.heal_at + ORDERS_AFTER {
            self.accept_damage(self.world.operator.groups_with_a_loss());
            if let Some(at) = self.world.operator.awaits_init(&self.machines[..hosts]) {
                self.world.operator.losses.are_keys_given_up = true;
                self.call_as_operator(at, Call::Init);
            }
            if self.world.operator.losses.is_cell_erased {
                self.wipe_disks_of_a_former_cell();
            }
            for at in 0..hosts {
                if self.machines[at].is_lost() {
                    self.switch_off(at);
                    self.call_at_every_host(Call::AcceptLoss(node(at)));
                } else {
                    self.call_at_every_host(Call::GiveUp { host: node(at), given_up: false });
                }
            }
        }
        if now > self.heal_at + END_AFTER {
            for (matchmaker, official) in self.matchmakers.iter_mut().zip(&self.officials) {
                if official.is_done() {
                    matchmaker.end_at = matchmaker.end_at.min(now);
                }
            }
        }
        if now > self.heal_at + RUN_MIN {
            self.matchmakers.iter_mut().for_each(|it| it.follow_up(&mut self.world));
        }
        let is_whole = problem.is_none();
        let undone = problem.or_else(|| self.unfinished_match());
        let may_be_held = !self.world.oracle.causes.rolled_back.is_empty();
        if may_be_held && now > self.heal_at + SKIP_AFTER && self.world.skipped < SKIP_MAX {
            self.skip_time(ms(10_000));
        }
        self.finished = undone.is_none() && now > self.heal_at + RUN_MIN;
        if let Some(undone) = undone.filter(|_| now > self.heal_at + RUN_MAX) {
            let states: Vec<_> = self.matchmakers.iter().map(|it| it.state).collect();
            let what = format!("{undone}; the matches are in {states:?}");
            match is_whole {
                true => self.fail_unfinished("whole", what),
                // No known issue of a match explains that.
                false => self.world.oracle.fail("whole", what),
            }
        }
    }

    /// A cell that was founded anew refuses a backup from before, so the runbook has that disk emptied.
    fn wipe_disks_of_a_former_cell(&mut self) {
        let hosts = &self.machines[..self.world.scenario.hosts];
        let live = hosts.iter().filter(|host| !host.is_lost());
        let foundings: Vec<_> = live.filter_map(|host| host.disk.files.founding).collect();
        let count = |it: &FoundingId| foundings.iter().filter(|other| *other == it).count();
        let usual = foundings.iter().copied().max_by_key(count);
        for at in 0..hosts.len() {
            let machine = &mut self.machines[at];
            if !machine.is_lost() && machine.disk.files.founding.is_some_and(|it| Some(it) != usual)
            {
                machine.stop(MachineState::NoProcess, &mut self.world);
                machine.disk.files = Files::default();
                machine.start(&mut self.world);
            }
        }
    }
}
