//! Hosts that are decommissioned while other faults strike, and whose ids are then used again.
//!
//! The operator here does what the API's background task does, and decides by the same [`RemovalCase`].

use crate::census::Census;
use crate::churn::FOREIGN_FILES;
use crate::disk::Files;
use crate::event_queue::ms;
use crate::fault::{Fault, Planned, Target, Undo};
use crate::losses::Harm;
use crate::machine::{Machine, node};
use crate::net::MachineState;
use crate::scenario::{Scenario, pick};
use crate::sim::Sim;
use fastrand::Rng;
use ironfield_core_host::inspect::DiskState;
use ironfield_core_host::{Call, RemovalCase};
use ironfield_protocol::Time;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

#[derive(Default)]
pub struct Departures {
    /// The hosts that are to leave, and how long each then stays away.
    wanted: BTreeMap<usize, Duration>,
    /// The hosts that have left, and when each is started again.
    away: BTreeMap<usize, Time>,
    /// The hosts that are on no list of members.
    pub unlisted: BTreeSet<usize>,
    /// The hosts whose disks were emptied after their removal.
    emptied: BTreeSet<usize>,
    /// The hosts that have been on no blank disk since the command to remove them, and whether that was carried out.
    on_old_disks: BTreeMap<usize, bool>,
}

impl Departures {
    /// Notes a host's start, and returns whether it is on a disk from before its removal.
    pub fn on_start(&mut self, at: usize, is_blank: bool) -> bool {
        self.on_old_disks.retain(|&other, _| other != at || !is_blank);
        self.is_on_old_disk(at)
    }

    pub fn is_on_old_disk(&self, at: usize) -> bool {
        self.on_old_disks.get(&at) == Some(&true)
    }
}

impl Scenario {
    /// Hosts leave in waves, some of them dead. The cell gets two more hosts if it has none to spare.
    pub(crate) fn add_departures(&mut self, rng: &mut Rng) {
        self.hosts = self.hosts.max(5);
        let mut at = ms(rng.u64(2000..5000));
        while at + ms(3000) < self.heal_at {
            for _ in 0..rng.u32(1..=3) {
                let replica = Target::Replica { room: 0, rank: rng.usize(..3) };
                let anywhere = Target::Machine(rng.usize(..self.hosts));
                let (target, lasts) = (pick(rng, &[replica, anywhere]), ms(rng.u64(..4000)));
                self.faults.push(Planned { at, lasts, target, fault: Fault::Decommission });
                if rng.u32(..3) == 0 {
                    let fault =
                        pick(rng, &[Fault::Kill, Fault::PowerLoss, Fault::Freeze, Fault::Isolate]);
                    self.faults.push(Planned { at, lasts: ms(rng.u64(2000..9000)), target, fault });
                }
            }
            at += ms(rng.u64(3000..9000));
        }
    }
}

impl Sim<'_> {
    pub fn decommission(&mut self, at: usize, stays_away: Duration) {
        let departures = &mut self.world.operator.departures;
        if at < self.world.scenario.hosts && !departures.away.contains_key(&at) {
            departures.wanted.insert(at, stays_away);
            self.world.operator.to_take_back.retain(|&other| other != at);
        }
    }

    /// Forgets the removals that faults have taken from every disk, since nobody can tell their hosts.
    pub fn note_erased_removals(&mut self) {
        let hosts = &self.machines[..self.world.scenario.hosts];
        let removal = |of: usize, on: &Machine| {
            DiskState::from(on.disk.read_log()).register.departures.removal(node(of))
        };
        self.world.operator.departures.on_old_disks.retain(|&at, _| {
            let known = || removal(at, &hosts[at]).map(|it| it.version);
            self.world.scenario.harm < Harm::Anything
                || hosts
                    .iter()
                    .filter(|it| !it.is_lost())
                    .any(|it| removal(at, it).is_some_and(|it| it.last_proven > known()))
        });
    }

    /// Takes the next step for each host that leaves or has left. Once the faults are over, all are to come back.
    pub fn tend_departures(&mut self) {
        let (now, is_healed) = (self.world.events.now, self.world.events.now > self.heal_at);
        for (at, stays_away) in std::mem::take(&mut self.world.operator.departures.wanted) {
            if self.remove_if_safe(at, !is_healed) {
                self.world.oracle.tally.add("hosts removed", 1);
                self.world.operator.departures.away.insert(at, now + stays_away);
                self.world.operator.departures.unlisted.insert(at);
                self.world.operator.departures.on_old_disks.entry(at).and_modify(|it| *it = true);
            } else if is_healed {
                self.world.operator.to_take_back.push(at);
            } else {
                self.world.operator.departures.wanted.insert(at, stays_away);
            }
        }
        for at in 0..self.world.scenario.hosts {
            let (machine, world) = (&mut self.machines[at], &mut self.world);
            let has_halted = machine.host.as_ref().is_some_and(|host| host.core.is_removed());
            // An emptied disk joins the first cell that it hears, and the runbook then has it emptied again.
            let has_strayed = is_healed
                && world.scenario.faults.iter().any(|it| it.fault == Fault::ForeignDisk)
                && world.operator.departures.emptied.contains(&at)
                && !machine.disk.has_moved()
                && machine.disk.files.founding == FOREIGN_FILES.founding;
            if has_halted || has_strayed {
                world.operator.departures.emptied.insert(at);
                machine.stop_twin();
                machine.stop(MachineState::NoProcess, world);
                machine.disk.files = Files::default();
                world.oracle.tally.add("hosts that stopped for their removal", has_halted.into());
                world.operator.departures.away.entry(at).or_insert(now);
            }
            let departures = &mut world.operator.departures;
            if departures.away.get(&at).is_some_and(|&due| due <= now || is_healed) {
                departures.away.remove(&at);
                departures.unlisted.remove(&at);
                // The end of another fault may have started it early, so that it has joined again.
                let removal =
                    DiskState::from(machine.disk.read_log()).register.departures.removal(node(at));
                let has_rejoined = removal.is_some_and(|it| it.is_reused)
                    && !departures.on_old_disks.contains_key(&at);
                if !machine.is_up()
                    && !machine.has_a_double()
                    && world.events.one_in(2)
                    && !has_rejoined
                {
                    machine.disk.files = Files::default();
                    departures.emptied.insert(at);
                }
                world.oracle.tally.add("ids used again", machine.disk.files.log.is_empty().into());
                self.undo(Undo::Start(at));
            }
        }
    }

    /// Returns whether the host is removed. If it is not, this gives the command that is due, if it `may_act`.
    fn remove_if_safe(&mut self, at: usize, may_act: bool) -> bool {
        let host = node(at);
        let cores = self.world.operator.latest_overviews();
        let versions = cores.values().flat_map(|core| &core.versions).filter(|it| it.0 == host);
        let version = versions.map(|it| it.1).max().unwrap_or(0);
        let asked = self.world.listed().map(node).collect();
        let case = RemovalCase { host, asked, cores, restarted: Vec::new() };
        if case.is_recorded() || !may_act {
            return case.is_recorded();
        }
        if !case.is_requested() {
            self.call_at_every_host(Call::AsOf(version, Box::new(Call::Decommission(host))));
        } else if case.obstacle().is_none() {
            let (call, is_dead) = (case.call(), !case.cores.contains_key(&host));
            let census = Census::take(&self.machines[..self.world.scenario.hosts]);
            // Answers prove nothing about the backups that several disks have been given since.
            let harmed = self.world.oracle.causes.disks_harmed.as_ref().map(|it| *it.end());
            let are_outdated = self.world.scenario.harm == Harm::Anything
                && harmed >= self.world.operator.last_asked_at();
            let is_proven = !case.has_nothing_to_lose() && !are_outdated;
            let disk = &self.machines[at].disk;
            let is_foreign = disk.has_moved() && disk.files.founding == FOREIGN_FILES.founding;
            let needing = census.group_that_needs(at).filter(|_| is_proven && !is_foreign);
            let is_blank =
                DiskState::from(self.machines[at].disk.read_log()).register.key_group.is_none();
            let on_old_disks = &mut self.world.operator.departures.on_old_disks;
            on_old_disks.remove(&at);
            on_old_disks.extend((is_proven && !is_blank).then_some((at, false)));
            tracing::warn!("{call:?}");
            self.world.oracle.expect("removal", needing.is_none(), || {
                format!("node {host} is removed, though {needing:?} counts on its log")
            });
            self.world.oracle.tally.add("removals of silent hosts", is_dead.into());
            self.world.builds.written_off.insert(at);
            self.call_at_every_host(call);
        }
        false
    }
}
