//! The machines, the network between them, and what the oracle knows.

use super::disk::{Decision, Disk, Store};
use super::oracle::{Debt, Debts, held_in};
use super::story::Story;
use super::tasks::{Life, Tasks};
use crate::oracle::verdict::Violation;
use crate::tally::Tally;
use fastrand::Rng;
use ironfield_core_archive::Storage;
use ironfield_protocol::Time;
use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

/// `P` is a process.
pub struct Machine<P> {
    pub process: Option<Rc<P>>,
    pub disk: Disk,
    pub backup: Disk,
    /// The volume while it is unmounted, and otherwise the directory under it.
    pub hidden: Store,
    pub is_unmounted: bool,
    /// The restart marker, which says whether the disk has gone back since the host last ran.
    pub marker: Option<bool>,
    /// What the folder has lost to restores of which the host has not learnt.
    pub lost_unawares: Debts,
    /// What it has lost to restores of the folder alone.
    pub rolled_back: Debts,
    /// The part of that which went while the host had no count to judge the folder's stamp by.
    pub lost_uncounted: Debts,
}

pub struct World<P> {
    pub story: Story,
    pub tasks: Tasks,
    pub machines: Vec<RefCell<Machine<P>>>,
    pub bucket: RefCell<Store>,
    /// The hosts on one side of a partition, as bits.
    pub split: Cell<u8>,
    pub logs_muted_until: Cell<Time>,
    /// What has been archived, less the losses that an operator has accepted.
    pub debts: RefCell<Debts>,
    pub tally: RefCell<Tally>,
    pub violation: RefCell<Option<Violation>>,
    pub life: Life,
    rng: RefCell<Rng>,
}

impl<P> World<P> {
    pub fn new(story: &Story) -> World<P> {
        let machine = |_| {
            let (
                disk,
                backup,
                hidden,
                is_unmounted,
                marker,
                lost_unawares,
                rolled_back,
                lost_uncounted,
            ) = Default::default();
            Machine {
                process: None,
                disk,
                backup,
                hidden,
                is_unmounted,
                marker,
                lost_unawares,
                rolled_back,
                lost_uncounted,
            }
            .into()
        };
        let (tasks, bucket, split, logs_muted_until, debts, tally, violation) = Default::default();
        World {
            story: story.clone(),
            machines: story.zones.chars().map(machine).collect(),
            life: Life::new(true.into()),
            rng: Rng::with_seed(!story.seed).into(),
            tasks,
            bucket,
            split,
            logs_muted_until,
            debts,
            tally,
            violation,
        }
    }

    pub fn hosts(&self) -> Range<usize> {
        0..self.machines.len()
    }

    pub fn has_folders(&self) -> bool {
        self.story.storage == Storage::Folders
    }

    pub fn process(&self, host: usize) -> Option<Rc<P>> {
        self.machines[host].borrow().process.clone()
    }

    /// Those that run, from a random one on.
    pub fn processes(&self) -> impl Iterator<Item = Rc<P>> {
        let first = self.random() as usize % self.machines.len();
        (first..self.machines.len()).chain(0..first).filter_map(|host| self.process(host))
    }

    pub fn are_connected(&self, one: usize, other: usize) -> bool {
        (self.split.get() >> one ^ self.split.get() >> other) & 1 == 0
    }

    pub fn random(&self) -> u64 {
        self.rng.borrow_mut().u64(..)
    }

    pub fn unix_s(&self) -> u64 {
        1_800_000_000 + (self.tasks.now() - Time::ZERO).as_secs()
    }

    /// Lets a packet or a disk take its time, which is now and then long.
    pub async fn lag(&self) {
        let most_us = if self.random().is_multiple_of(40) { 150_000 } else { 2000 };
        self.tasks.sleep(Duration::from_micros(1 + self.random() % most_us)).await;
    }

    pub fn count(&self, what: &'static str) {
        self.tally.borrow_mut().add(what, 1);
    }

    pub fn fail(&self, promise: &'static str, what: String) {
        let what = format!("{what}, at {:.3?}", self.tasks.now() - Time::ZERO);
        self.violation.borrow_mut().get_or_insert(Violation { promise, what });
        self.life.set(false);
    }

    /// A reader at `host` has been told that there is no such thing.
    pub fn on_denied(&self, host: usize, debt: Debt) {
        if !self.debts.borrow().contains(&debt) {
            self.count("denials of what an operator had given up");
        } else if self.story.excuses_backups && self.is_lost_unnoticeably(host, debt) {
            self.count("denials that came of a backup which no host could notice");
            self.debts.borrow_mut().remove(&debt);
        } else {
            self.fail("P18", format!("host {host} denies {debt:?}, which was archived"));
        }
    }

    /// The known issue `archive-backup-unnoticed`.
    fn is_lost_unnoticeably(&self, reader: usize, debt: Debt) -> bool {
        let register = |host: usize| self.machines[host].borrow().disk.data.register;
        self.hosts().any(|host| {
            let can_expose = |other: usize| {
                register(reader).decisions[other].1 != Decision::Lost
                    && register(other).exposes(host, &register(host))
            };
            self.machines[host].borrow().lost_unawares.contains(&debt)
                && !self.hosts().any(can_expose)
        }) || self.machines.iter().any(|it| it.borrow().lost_uncounted.contains(&debt))
            && !self.machines.iter().any(|it| held_in(&it.borrow().disk.folder).contains(&debt))
    }
}
