//! Cells that run two versions at once. This module has the build that each machine runs, the
//! operator's plan for an upgrade, and the rules that an upgrade must keep.
//!
//! A build is known here by the newest format that it speaks. The newest build of all speaks
//! [`Format::REHEARSAL`], which differs from every real format by a command and a checkpoint field.

use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target};
use crate::machine::Machine;
use crate::net::{MACHINES_MAX, MachineState};
use crate::oracle::Oracle;
use crate::scenario::{FaultMode, Scenario};
use crate::sim::Sim;
use crate::tally;
use fastrand::Rng;
use ironfield_protocol::format::{Format, Unreadable};
use std::collections::BTreeSet;

/// What has been seen of the machines' builds, from outside their cores.
pub struct Builds {
    /// The build that each machine runs, or last ran.
    running: [Format; MACHINES_MAX],
    /// The build that each machine will run from its next start on.
    installed: [Format; MACHINES_MAX],
    /// The newest build that each machine has ever run.
    ever_run: [Format; MACHINES_MAX],
    /// The newest format that each host has adopted, and that any host has used.
    adopted: [Format; MACHINES_MAX],
    pub in_use: Format,
    /// The build that the cell is founded with, whose format it takes up at once.
    first: Format,
    /// The format that each host found on its disk at its last start, as adopted already.
    restored: [Format; MACHINES_MAX],
    /// Whether each machine has ever had a frame from each other one.
    has_heard: [[bool; MACHINES_MAX]; MACHINES_MAX],
    /// The hosts whose loss has been accepted, which hold no format back.
    pub written_off: BTreeSet<usize>,
}

impl Builds {
    pub fn new(first: Format) -> Builds {
        let all = [first; MACHINES_MAX];
        let adopted = [Format::FLOOR; MACHINES_MAX];
        Builds {
            running: all,
            installed: all,
            ever_run: all,
            adopted,
            in_use: Format::FLOOR,
            first,
            restored: adopted,
            has_heard: Default::default(),
            written_off: BTreeSet::new(),
        }
    }

    pub fn install(&mut self, machine: usize, build: Format) {
        self.installed[machine] = build;
    }

    pub fn on_start(&mut self, machine: usize) {
        self.running[machine] = self.installed[machine];
        self.ever_run[machine] = self.ever_run[machine].max(self.running[machine]);
    }

    /// Another process, which runs `build`, takes the machine over. Returns the build before it.
    pub fn replace(&mut self, machine: usize, build: Format) -> Format {
        std::mem::replace(&mut self.running[machine], build)
    }

    pub fn on_restored(&mut self, machine: usize, adopted: Format) {
        self.restored[machine] = adopted;
    }

    pub fn on_frames(&mut self, from: usize, to: usize) {
        self.has_heard[to][from] = true;
    }

    /// Whether this machine, and every host that it must wait for, has reached `format` in `formats`.
    fn have_all_reached(&self, machine: usize, formats: &[Format], format: Format) -> bool {
        let is_awaited =
            |&at: &usize| self.has_heard[machine][at] && !self.written_off.contains(&at);
        (0..MACHINES_MAX).filter(is_awaited).chain([machine]).all(|at| formats[at] >= format)
    }

    pub fn of(&self, machine: usize) -> Format {
        self.running[machine]
    }

    /// The format of an upstream connection between these two.
    pub fn between(&self, one: usize, other: usize) -> Format {
        self.of(one).min(self.of(other))
    }

    /// Checks that a host adopts a format, which rules out a rollback, only once the hosts that it has
    /// heard have all been upgraded. A host that restarts records again what it had adopted, which was
    /// checked at that time and holds even if an old host has joined since.
    pub fn on_adopted(&mut self, machine: usize, format: Format, oracle: &mut Oracle) {
        oracle.tally.add(tally::FORMATS_ADOPTED, (format > self.first).into());
        let is_repeat = format <= self.restored[machine].min(self.adopted[machine]);
        let is_due = is_repeat
            || format <= self.in_use
            || self.have_all_reached(machine, &self.ever_run, format);
        oracle.expect("formats", is_due, || format!("format {format} was adopted too soon"));
        self.adopted[machine] = self.adopted[machine].max(format);
    }

    /// Checks that a format is first used only once all those hosts have adopted it. A cell that `is_new` has
    /// nothing to roll back to, so there they need only have run it.
    pub fn on_used(&mut self, machine: usize, format: Format, is_new: bool, oracle: &mut Oracle) {
        if format > self.in_use {
            let reached = if is_new { &self.ever_run } else { &self.adopted };
            let is_due = self.have_all_reached(machine, reached, format);
            oracle.expect("formats", is_due, || format!("format {format} was used too soon"));
            oracle.tally.add(tally::FORMATS_ACTIVATED, (format > self.first).into());

            self.in_use = format;
        }
    }

    /// Checks that a host refuses to run only if its build is older than the format that it, or the
    /// cell, has moved on to.
    pub fn on_halted(&mut self, machine: usize, why: &Unreadable, oracle: &mut Oracle) {
        let required = self.adopted[machine].max(self.in_use);
        oracle.expect("formats", self.of(machine) < required, || why.to_string());
        self.installed[machine] = self.installed[machine].max(required);
    }

    /// What the cell has yet to do, if all its machines are well and speak a format not yet in use.
    pub fn overdue(&self, machines: &[Machine]) -> Option<String> {
        let spoken = self.running[..machines.len()].iter().copied().min()?;
        (machines.iter().all(Machine::is_healthy) && self.in_use < spoken)
            .then(|| format!("every node speaks format {spoken}, but it is not used"))
    }
}

impl Sim<'_> {
    /// Ends the process of each host that has halted, and starts the build that it needs, as an
    /// operator would.
    pub fn replace_refused_builds(&mut self) {
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_running = self.world.net.machine_state[index] == MachineState::Running;
            if is_running && let Some(why) = machine.host.as_ref().and_then(|host| host.halted()) {
                self.world.builds.on_halted(index, why, &mut self.world.oracle);
                self.world.oracle.tally.add(tally::OLD_BUILDS_REFUSED, 1);
                self.world.operator.disturbed_at = self.world.events.now;
                machine.stop(MachineState::NoProcess, &mut self.world);
                machine.start(&mut self.world);
            }
        }
    }
}

impl Scenario {
    /// The seed's cluster, matches and faults, while the operator upgrades some machines, rolls
    /// them back, and upgrades them all. Last, one is rolled back again, in time or too late.
    pub fn with_upgrade(seed: u64) -> Scenario {
        let mut scenario =
            Scenario { fault_mode: FaultMode::Overlapping, ..Scenario::from_seed(seed) };
        let rng = &mut Rng::with_seed(seed.rotate_left(32)).fork();
        let builds: Vec<_> = Format::runnable().chain([Format::REHEARSAL]).collect();
        let (old, new) = rng.choice(builds.windows(2)).map(|pair| (pair[0], pair[1])).unwrap();
        let mut machines: Vec<_> = (0..scenario.machines()).collect();
        rng.shuffle(&mut machines);
        let (some, last) = (&machines[..rng.usize(1..machines.len())], &machines[..1]);

        let mut at = ms(rng.u64(3000..6000));
        let mut steps = Vec::new();
        for (machines, build) in
            [(some, new), (some, old), (&machines, new), (last, old), (last, new)]
        {
            for &machine in machines {
                let (target, lasts) = (Target::Machine(machine), ms(rng.u64(..300)));
                let restart = if rng.bool() { Fault::Drain } else { Fault::Kill };
                steps.extend([Fault::Install(build), restart].map(|fault| Planned {
                    at,
                    lasts,
                    target,
                    fault,
                }));
                at += ms(rng.u64(1900..2500));
            }
            // This wait is usually long enough for the cell to move to the new format, if it is
            // going to.
            at += ms(rng.u64(..5000));
        }
        (scenario.config.format_max, scenario.heal_at) = (old, scenario.heal_at.max(at));
        scenario.faults = [scenario.draw_faults(rng), steps].concat();
        scenario
    }
}
