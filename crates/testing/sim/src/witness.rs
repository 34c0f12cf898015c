//! The store in which each host records how far its disk has come.

use crate::disk::Disk;
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::losses::Harm;
use crate::scenario::Scenario;
use crate::sim::{Sim, World};
use crate::tally::OVERDUE_ACCEPTED;
use bytes::Bytes;
use fastrand::Rng;
use ironfield_core_host::inspect::AgeRecord;
use ironfield_core_host::{Done, Overview, RecordWait, StoredRecord};
use ironfield_protocol::{FoundingId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const DUE_WITHIN: Duration = ms(5000);

/// A running host asks the store at least this often while it has something to record.
const ASKS_EVERY: Duration = ms(2000);

/// A replica that has stopped surveys again only every five seconds.
const RESUMES_WITHIN: Duration = ms(8000);

/// When each machine's record may be overdue. Only then may the store's outage have stopped a group.
#[derive(Default)]
pub struct Records(BTreeMap<usize, Record>);

#[derive(Default)]
struct Record {
    stored_at: Time,
    /// When a request last failed, unless one has succeeded since.
    failed_at: Option<Time>,
    overdue_until: Time,
}

impl Records {
    /// Whether overdue records may have stopped a group. One of them beside two sound disks may not.
    pub fn may_stop_a_group(&self, now: Time, is_any_disk_harmed: bool) -> bool {
        let overdue = self.0.values().filter(|it| now < it.overdue_until).count();
        overdue > usize::from(!is_any_disk_harmed)
    }

    /// A host reads its record when it starts. That is overdue if the store has failed it for `due_within` before.
    fn on_answer(&mut self, machine: usize, is_write: bool, now: Time, due_within: Duration) {
        let record = self.0.entry(machine).or_default();
        let failed_at = record.failed_at.take();
        if is_write {
            record.stored_at = now;
            record.overdue_until = record.overdue_until.min(now + RESUMES_WITHIN);
        } else if failed_at.is_some_and(|at| at + ASKS_EVERY >= record.stored_at + due_within) {
            record.overdue_until = Time::NEVER;
        }
    }

    fn on_accepted(&mut self, now: Time) {
        for record in self.0.values_mut() {
            record.overdue_until = record.overdue_until.min(now + ASKS_EVERY + RESUMES_WITHIN);
        }
    }
}

/// Carries out a host's request, and checks that it records nothing which a power cut could take from its disk.
pub fn perform(
    machine: usize,
    founding: FoundingId,
    to_store: Option<Bytes>,
    disk: &mut Disk,
    world: &mut World,
) -> Done {
    let (now, due_within) = (world.events.now, world.scenario.config.record_due_within);
    let is_soon_due = due_within <= DUE_WITHIN;
    match world.archive_down {
        true => world.records.0.entry(machine).or_default().failed_at = Some(now),
        false => world.records.on_answer(machine, to_store.is_some(), now, due_within),
    }
    if let Some(bytes) = to_store {
        let is_synced = |it: AgeRecord| it.latest.saved.1 <= disk.saved.age_of(it.latest.saved.0);
        let is_true = AgeRecord::decode(&bytes).is_some_and(is_synced);
        world.oracle.expect("witness", is_true, || "a host records more than it has synced");
        // A write that fails may have landed. That would keep a record from ever being overdue.
        if !world.archive_down || !is_soon_due && world.events.one_in(4) {
            disk.age_records.borrow_mut().insert(founding, bytes);
        }
    }
    let copies = Vec::from_iter(disk.age_records.borrow().get(&founding).cloned());
    Done::Witnessed(
        (!world.archive_down).then_some(StoredRecord { mark: world.store_mark, copies }),
    )
}

impl Scenario {
    /// A long outage of the store, in a cell whose records are overdue after seconds instead of minutes.
    pub(crate) fn add_outage(&mut self, rng: &mut Rng) {
        (self.has_a_separate_store, self.config.record_due_within) = (true, DUE_WITHIN);
        let at = ms(rng.u64(..self.heal_at.as_millis() as u64 / 2));
        let (lasts, target) = (self.some_time(rng), Target::Machine(0));
        self.faults.push(Planned { at, lasts, target, fault: Fault::ArchiveDown });
    }
}

impl Sim<'_> {
    /// Gives `accept-archive` if a host's record is overdue, unless several disks may be backups.
    pub(crate) fn accept_overdue_records(&mut self) {
        let operator = &self.world.operator;
        let is_overdue = |it: &&Overview| it.record_wait == Some(RecordWait::Overdue);
        let is_asked_for = operator.latest_overviews().values().any(is_overdue);
        let is_harmless =
            operator.losses.hidden.is_empty() || self.world.scenario.harm == Harm::OneDisk;
        if is_asked_for && is_harmless && !self.world.archive_down {
            self.world.oracle.tally.add(OVERDUE_ACCEPTED, 1);
            self.world.store_mark += 1;
            self.world.records.on_accepted(self.world.events.now);
            self.world.operator.losses.next_orders = self.world.events.now + RESUMES_WITHIN;
        }
    }
}
