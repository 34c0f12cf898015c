//! When a group may stop for `accept-damage`, and what is still checked once data may be lost.
//!
//! In most scenarios one disk is harmed at a time, so nothing is ever lost. A group may then stop
//! only if corruption has destroyed the sole copy of an entry, since the hosts cannot tell that from
//! the second of two. The operator gives the order, and every promise must hold all the same.
//!
//! Other scenarios harm any number of disks. No turn may change in them until an order is given.

use crate::disk::{Damage, Files};
use crate::event_queue::ms;
use crate::fault::Fault;
use crate::machine::{Machine, node};
use crate::sim::Sim;
use crate::tally;
use ironfield_core_host::inspect::{DiskState, Incarnation, Past};
use ironfield_core_host::{Call, Stored, contents};
use ironfield_protocol::{GroupId, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// How long after the faults the operator leaves a group standing, in case it goes on unasked.
const ORDERS_AFTER: Duration = ms(6000);

/// Each order starts a survey again, so it is not repeated sooner than this.
const ORDERS_EVERY: Duration = ms(8000);

/// When the matches are ended, and how long after the faults a run lasts at least and at most.
const END_AFTER: Duration = ms(10_000);
const RUN_MIN: Duration = ms(20_000);
const RUN_MAX: Duration = ms(150_000);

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
    next_orders: Time,
}

/// A disk that lacks what its host had saved.
pub struct Rollback {
    pub machine: usize,
    pub past: Past,
    pub forgotten: Vec<Incarnation>,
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
        let Some(mut lost) = before else { return };
        for machine in self.machines.iter().filter(|machine| !machine.is_lost()) {
            lost = &lost - &entries(&machine.disk.files);
        }
        self.world.operator.losses.sole_copies.extend(lost.iter().map(|entry| entry.group));
    }

    /// Gives the order for each group that has stopped because a sole copy was destroyed.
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

    /// Gives every order that the hosts ask for, once the faults are over. The cell must become whole.
    pub fn accept_whatever_is_lost(&mut self, problem: Option<String>) {
        let (now, hosts) = (self.world.events.now, self.world.scenario.hosts);
        if now > self.heal_at + ORDERS_AFTER {
            self.accept_damage(self.world.operator.groups_with_a_loss());
            if let Some(at) = self.world.operator.awaits_init(&self.machines[..hosts]) {
                self.call_as_operator(at, Call::Init);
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
                if official.is_done() || self.world.oracle.has_accepted_a_loss {
                    matchmaker.end_at = matchmaker.end_at.min(now);
                }
            }
        }
        self.finished = problem.is_none() && now > self.heal_at + RUN_MIN;
        if let Some(problem) = problem.filter(|_| now > self.heal_at + RUN_MAX) {
            let states: Vec<_> = self.matchmakers.iter().map(|it| it.state).collect();
            self.world.oracle.fail("whole", format!("{problem}; the matches are in {states:?}"));
        }
    }

    /// Whether some disk is old, and no running host can know. The hosts then see what they would
    /// after a power cut, so the guarantees excuse a turn that changes.
    pub fn has_an_unwitnessed_rollback(&self) -> bool {
        let running = self.machines.iter().filter(|it| it.is_running_host(&self.world));
        let read = |it: &Machine| (it.index, DiskState::from(it.disk.read_log()).register.ages);
        let witnesses: Vec<_> = running.map(read).collect();
        self.world.operator.losses.hidden.iter().any(|Rollback { machine, past, forgotten }| {
            let mut heard = witnesses.iter().filter(|it| self.world.net.reaches(it.0, *machine));
            !heard.any(|(_, ages)| {
                forgotten.iter().any(|&it| ages.of(node(*machine)).age_of(it) > past.age_of(it))
            })
        })
    }
}
