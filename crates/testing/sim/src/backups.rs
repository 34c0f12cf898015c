//! Disks that come back old with nothing to show it, and what is promised then.
//!
//! The hosts see what they would after a power cut, so their logs may lose entries. The match must
//! still not split, unless the backups were noticeable to no player either.

use crate::bot::Bot;
use crate::clock::ms;
use crate::fault::{Fault, Harm, Planned, Target, Undo};
use crate::machine::Machine;
use crate::net::MachineState;
use crate::operator::knowledge::Rollback;
use crate::oracle::Suspicion;
use crate::roles::{Behaviour, Move};
use crate::scenario::{Scenario, pick};
use crate::sim::Sim;
use crate::tally;
use crate::wire::node;
use crate::world::World;
use fastrand::Rng;
use ironfield_protocol::TurnNumber;

/// Whether some disk is old, and no running host can know.
fn has_an_unwitnessed_rollback(machines: &[Machine], world: &World) -> bool {
    let running = machines.iter().filter(|it| it.is_running_host(world));
    let witnesses: Vec<_> =
        running.filter_map(|it| Some((it.index, &it.host.as_ref()?.witness.heard))).collect();
    world.operator.losses.hidden.iter().any(|Rollback { machine, past, saved, .. }| {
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
                self.world.oracle.causes.rolled_back.insert(group);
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
        // Format 1 has no holds.
        let predates_holds = self.world.operator.losses.has_restored_format_1;
        oracle.is_rolled_back(room)
            && (predates_holds
                || !model.is_cut_off && !model.is_archived && !self.bots.iter().any(would_tell))
    }
}
