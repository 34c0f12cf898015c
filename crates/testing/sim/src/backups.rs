//! Disks that come back old with nothing to show it, and what is promised then.
//!
//! The hosts see what they would after a power cut, so their logs may lose entries. The match must
//! still not split, unless the backups were noticeable to no player either.

use crate::bot::{Behaviour, Bot};
use crate::disk::{Disk, Files};
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target, Undo};
use crate::losses::Harm;
use crate::machine::{Machine, node};
use crate::net::MachineState;
use crate::oracle::Suspicion;
use crate::quitters::Move;
use crate::scenario::{Scenario, pick};
use crate::sim::{Sim, World};
use crate::tally;
use fastrand::Rng;
use ironfield_core_host::inspect::{AgeRecord, Ages, DiskState, Incarnation, Past, sender_age};
use ironfield_protocol::{NodeId, Time, TurnNumber};
use std::time::Duration;

/// A host writes what it has heard within a second, and its disk may then be slow.
const AGES_SAVED_WITHIN: Duration = ms(2000);

/// A disk that lacks what its host had saved.
pub struct Rollback {
    pub machine: usize,
    pub past: Past,
    /// What the host had saved.
    pub saved: Past,
    /// The disk's own record of having forgotten, which changes once the host is told that it is old.
    pub owned_up: Incarnation,
    /// Whether the bucket held a later age when the host started.
    is_on_record: bool,
}

/// What one process has heard of the other hosts' ages. The simulator keeps this apart from the
/// register, so that a host which forgets what it heard excuses nothing.
pub struct Witness {
    heard: Ages,
    /// What it had heard by that time.
    earlier: (Time, Ages),
}

impl Witness {
    pub fn new(now: Time, files: &Files) -> Witness {
        Witness { heard: files.heard.clone(), earlier: (now, files.heard.clone()) }
    }

    pub fn on_frame(&mut self, from: NodeId, frame: &[u8]) {
        if let Some((incarnation, age)) = sender_age(frame) {
            self.heard.note(from, incarnation, age);
        }
    }

    pub fn on_synced(&mut self, now: Time, files: &mut Files) {
        if now - self.earlier.0 >= AGES_SAVED_WITHIN {
            files.heard = std::mem::replace(&mut self.earlier, (now, self.heard.clone())).1;
        }
    }
}

/// Notes a start on a disk that has forgotten something, if nothing on its machine shows that.
pub fn note_rollback(machine: usize, disk: &mut Disk, world: &mut World) {
    let state = DiskState::from(disk.read_log());
    if disk.marker.is_none() {
        disk.has_booted_blank = disk.files.log.is_empty();
    }
    let may_pass = disk.has_booted_blank && !disk.read_log().is_old();
    let fails_its_marker = disk.marker.is_some() && state.proven.is_none() && !may_pass;
    if fails_its_marker || disk.files.log.is_empty() {
        // The loss stays on record, since a reboot and another backup would hide it again.
        return;
    }

    let past = state.register.ages.of(node(machine)).clone();
    let record = state
        .register
        .founding
        .and_then(|it| AgeRecord::decode(disk.age_records.borrow().get(&it)?));
    let is_on_record = record.is_some_and(|it| it.latest.saved.1 > past.age_of(it.latest.saved.0));
    let (hidden, owned_up) = (&mut world.operator.losses.hidden, state.owned_up);
    // A second restore may go forward again, to beyond all that a witness has heard.
    for earlier in hidden.iter_mut().filter(|it| it.machine == machine && it.owned_up >= owned_up) {
        past.iter().for_each(|(incarnation, age)| _ = earlier.past.note(incarnation, age));
        earlier.is_on_record &= is_on_record;
    }
    let saved = std::mem::take(&mut disk.saved);
    if !past.forgotten(&saved, Default::default()).is_empty() {
        hidden.push(Rollback { machine, past: past.clone(), saved, owned_up, is_on_record });
    }
    disk.saved = past;
}

/// Whether some disk is old, and neither a running host nor the bucket can tell it so.
fn has_an_unwitnessed_rollback(machines: &[Machine], world: &World) -> bool {
    let running = machines.iter().filter(|it| it.is_running_host(world));
    let witnesses: Vec<_> =
        running.filter_map(|it| Some((it.index, &it.host.as_ref()?.witness.heard))).collect();
    let mut untold = world.operator.losses.hidden.iter().filter(|it| !it.is_on_record);
    untold.any(|Rollback { machine, past, saved, .. }| {
        let forgotten = past.forgotten(saved, Default::default());
        let mut heard = witnesses.iter().filter(|it| world.net.reaches(it.0, *machine));
        !forgotten.is_empty()
            && !heard.any(|(_, ages)| {
                forgotten.iter().any(|&it| ages.of(node(*machine)).age_of(it) > past.age_of(it))
            })
    })
}

impl Scenario {
    /// A power cut of every host. In most seeds the disks come back as they were a while before, and in
    /// some a player never returns.
    pub(crate) fn add_backups(&mut self, rng: &mut Rng) {
        let (backup_at, target) = (self.some_time(rng), Target::Replica { room: 0, rank: 0 });
        let oldest_ms = 200 << rng.u32(..6);
        let age = ms(rng.u64(..oldest_ms));
        let (at, lasts) = (self.heal_at.min(backup_at + age), ms(rng.u64(..3000)));
        if rng.bool() {
            let plan = &mut self.matches[0];
            plan.players.push(Behaviour::Deserting);
            plan.spec.seats += 1;
        }
        if rng.u32(..4) == 0 {
            return self.faults.push(Planned { at, lasts, target, fault: Fault::PowerCutOfAll });
        }
        self.harm = Harm::Anything;
        self.faults.push(Planned { at: backup_at, lasts, target, fault: Fault::BackUpAll });
        if rng.bool() {
            // The leader's disk keeps turns that the others replace, and then forget.
            let fault = pick(rng, &[Fault::IsolateFromServers, Fault::Mute]);
            self.faults.push(Planned { at: backup_at, lasts: age, target, fault });
            let (lasts, fault) = (age, Fault::PowerLoss);
            self.faults.push(Planned { at: at.min(backup_at + ms(250)), lasts, target, fault });
        }
        let fault = Fault::RestoreAll { spares_gateways: rng.bool() };
        self.faults.push(Planned { at, lasts, target, fault });
    }
}

impl Sim<'_> {
    /// Cuts the power of every host, and puts the last backup on the disk of each that was running.
    pub(crate) fn restore_all(&mut self, spares_gateways: bool) -> Vec<Undo> {
        let hosts = self.world.scenario.hosts;
        let count = if spares_gateways { hosts } else { self.machines.len() };
        for machine in &mut self.machines[..count] {
            let is_restored = machine.host.is_some() && !machine.has_a_double();
            machine.stop(MachineState::Off, &mut self.world);
            if let Some(files) = machine.disk.common_backup.clone().filter(|_| is_restored) {
                machine.disk.files = files;
                if !self.world.scenario.has_a_separate_store {
                    machine.disk.age_records.replace(machine.disk.age_records_backup.clone());
                }
            }
        }
        self.note_erasure();
        self.desert();
        (0..count).map(Undo::Start).collect()
    }

    /// The players who will not return from a power cut close their games.
    pub(crate) fn desert(&mut self) {
        for bot in self.bots.iter_mut().filter(|bot| bot.behaviour == Behaviour::Deserting) {
            bot.make(Move::Vanish, &mut self.world);
        }
    }

    /// Takes the oracle's violation back, if backups that nobody could notice explain it.
    pub(crate) fn weigh_violation(&mut self) {
        match self.world.oracle.suspicion() {
            Some(Suspicion::Log(group))
                if has_an_unwitnessed_rollback(&self.machines, &self.world) =>
            {
                tracing::warn!("group {group} has been rolled back");
                self.world.oracle.dismiss_violation();
                self.world.oracle.tally.add(tally::GROUPS_ROLLED_BACK, 1);
            }
            Some(Suspicion::Turn(room, turn)) if self.is_beyond_the_model(room, turn) => {
                self.world.oracle.dismiss_violation();
                self.world.oracle.tally.add(tally::UNNOTICEABLE, 1);
                (self.world.oracle.is_abandoned, self.finished) = (true, true);
            }
            _ => {}
        }
    }

    /// Whether the turn changed after backups of which no returning player could tell the hosts.
    fn is_beyond_the_model(&self, room: usize, changed_by: TurnNumber) -> bool {
        let (oracle, model) = (&self.world.oracle, &self.world.oracle.models[room]);
        let would_tell = |bot: &Bot| {
            bot.checker.room == room
                && bot.would_return(oracle)
                && bot.checker.turns_received() > changed_by
        };
        oracle.is_rolled_back(room)
            && !model.is_cut_off
            && !model.is_archived
            && !self.bots.iter().any(would_tell)
    }
}
