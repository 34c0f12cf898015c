//! Scenarios that are full of restarts, and the rule for when the guarantees allow a cell to wait
//! for an operator's `accept-loss`. In every other case the cell must recover by itself.
//!
//! The rule looks only at the faults and the disks, and never at what the hosts say that they wait
//! for. Beside a host that is gone for good, an operator is needed only if another host cannot prove
//! its disk current. Killing, draining, freezing or cutting off a host never brings that about.

use crate::census::Census;
use crate::clock::ms;
use crate::disk::Damage;
use crate::fault::{DRAIN_TIME, Fault, Harm, Planned, Target, Undo};
use crate::machine::Machine;
use crate::net::MachineState;
use crate::scenario::{FaultMode, Scenario};
use crate::sim::Sim;
use crate::tally;
use crate::wire::{machine_of, node};
use fastrand::Rng;
use ironfield_core_host::Call;
use ironfield_protocol::Time;
use std::time::Duration;

/// Faults after which a host can prove its disk current.
const PROVABLE: [Fault; 5] =
    [Fault::Kill, Fault::Kill, Fault::Drain, Fault::Freeze, Fault::IsolateFromServers];

/// How long an operator waits for a new cell to found itself.
const INIT_AFTER: Duration = ms(2000);

/// Faults that put an old disk where a current one is expected.
const DECEPTIVE: [Fault; 3] = [
    Fault::Swap(Damage::Rollback),
    Fault::StaleMajority(Damage::Rollback),
    Fault::StaleMajorityBySwap(Damage::Rollback),
];

impl Scenario {
    /// Returns the seed's cluster and matches, with restarts as the faults. In half of the seeds a
    /// host is destroyed first. In the others, some hosts come back on old disks.
    pub fn with_restarts(seed: u64) -> Scenario {
        let (rng, drawn) = (&mut Rng::with_seed(!seed).fork(), Scenario::from_seed(seed));
        let (mut faults, mut kinds, mut at) = (Vec::new(), PROVABLE.to_vec(), ms(4000));
        let any_replica = |rng: &mut Rng| Target::Replica { room: 0, rank: rng.usize(..3) };
        if rng.bool() {
            let target = any_replica(rng);
            faults.push(Planned { at, lasts: Duration::ZERO, target, fault: Fault::Destroy });
        } else {
            kinds.extend(DECEPTIVE);
            kinds.push(Fault::Reboot);
        }
        let (spacing_ms, longest_ms) = (500 << rng.u32(..5), 100 << rng.u32(..6));
        loop {
            at += ms(rng.u64(..spacing_ms));
            if at >= drawn.heal_at {
                return Scenario { fault_mode: FaultMode::Overlapping, faults, ..drawn };
            }
            let (lasts, fault) = (ms(rng.u64(..longest_ms)), kinds[rng.usize(..kinds.len())]);
            faults.push(Planned { at, lasts, target: any_replica(rng), fault });
        }
    }
}

impl Sim<'_> {
    /// Notes whether a fault that is about to hit the machine `at` will make an operator necessary.
    pub fn weigh_need_for_operator(&mut self, fault: Fault, at: usize, lasts: Duration) {
        use Fault::*;
        let (hosts, now) = (&self.machines[..self.world.scenario.hosts], self.world.events.now);
        let is_one_gone = hosts.iter().any(Machine::is_lost);
        let hits_a_host = hosts.get(at).is_some_and(|machine| !machine.is_lost());
        let need = &mut self.world.operator.need;
        let is_final = fault == Destroy || (lasts == Planned::FOR_EVER && fault.disables());
        let ends_a_proof = matches!(fault, PowerCutOfAll | Outage | RestoreAll { .. })
            || hits_a_host
                && (fault.harms_disk()
                    || matches!(fault, PowerLoss | Reboot | MoveAway | MoveBack));
        if hits_a_host && is_final {
            let census = Census::take(hosts);
            let mut others =
                (0..hosts.len()).filter(|&other| other != at && !hosts[other].is_lost());
            need.for_accept_loss |= now < need.last_reboot_at
                || census.shares_a_group(at, Machine::is_lost)
                || !others.all(|other| census.is_current(other));
        } else if is_one_gone && ends_a_proof {
            // Once the lost host has been replaced, it is waited for only after two such faults, or
            // beside a second lost host.
            let census = Census::take(hosts);
            need.for_accept_loss |= now < need.last_reboot_at
                || census.counts_on_a_lost_host()
                || matches!(fault, PowerCutOfAll | Outage)
                    && hosts.iter().filter(|it| it.is_lost()).count() > 1
                || census.leaving().any(|(_, host)| hosts[machine_of(host)].is_lost())
                || census.has_a_proposal() && !census.is_founded()
                || census.missing_copy(|_| true).is_some();
        }
        need.was_met |= fault == AcceptLoss;
        if fault == Reboot {
            need.last_reboot_at = now + DRAIN_TIME + ms(1);
        }
        if is_one_gone && hits_a_host && matches!(fault, Kill | Drain) {
            let unaided = u64::from(!need.for_accept_loss);
            self.world
                .oracle
                .tally
                .add("restarts beside a dead host that need no operator", unaided);
        }
    }

    /// Acts as the operator: once the faults are over, it does what the rule allows it to.
    pub fn help_if_needed(&mut self) {
        let (hosts, need) = (self.world.scenario.hosts, &self.world.operator.need);
        if need.for_accept_loss && !need.was_met {
            for at in 0..hosts {
                if self.machines[at].is_lost() {
                    // The runbook has a host stopped before its loss is accepted.
                    self.switch_off(at);
                    self.world.oracle.tally.add(tally::CALLS_FOR_AN_OPERATOR, 1);
                    self.call_at_every_host(Call::AcceptLoss(node(at)));
                }
            }
        }
        // A host that is not current must hear from every other member, so a link to one is mended.
        for (from, to) in std::mem::take(&mut self.world.operator.cut_links) {
            let census = Census::take(&self.machines[..hosts]);
            let are_current =
                to >= hosts || from >= hosts || census.is_current(from) && census.is_current(to);
            if are_current {
                self.world.operator.cut_links.push((from, to));
            } else {
                self.world.oracle.tally.add("links mended by an operator", 1);
                self.undo(Undo::Mend(vec![(from, to)]));
            }
        }
    }

    /// Runs `init` for a new cell that a lasting fault keeps from hearing all its hosts.
    pub fn init_if_needed(&mut self) {
        let (hosts, world) = (&self.machines[..self.world.scenario.hosts], &self.world);
        let is_one_unheard =
            hosts.iter().any(Machine::is_lost) || !world.operator.cut_links.is_empty();
        let are_the_rest_up = hosts[..world.roster()].iter().all(|it| it.is_lost() || it.is_up());
        if let Some(at) = world.operator.awaits_init(hosts)
            && world.events.now >= Time::ZERO + INIT_AFTER
            && is_one_unheard
            && are_the_rest_up
            && !Census::take(hosts).is_founded()
        {
            self.world.oracle.tally.add(tally::CALLS_FOR_INIT, 1);
            // A cell whose working disks have all been erased asks for the command just as a new one does.
            self.world.operator.losses.are_keys_given_up |= self.world.scenario.harm
                == Harm::Anything
                && self.world.oracle.has_seen_a_key_group();
            self.world.builds.founder = Some(at);
            self.call_as_operator(at, Call::Init);
            // A founder whose disk is full holds the others up until it is stopped.
            if self.machines[0].lasting_fault == Some(Fault::DiskFull) {
                self.switch_off(0);
            }
        }
    }

    pub fn switch_off(&mut self, at: usize) {
        self.machines[at].stop(MachineState::Off, &mut self.world);
        self.machines[at].gone = true;
    }
}
