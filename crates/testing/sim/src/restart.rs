//! Scenarios that are full of restarts, and the rule for when the guarantees allow a cell to wait
//! for an operator's `accept-loss`. In every other case the cell must recover by itself.
//!
//! The rule looks only at the faults, and never at what the hosts say that they wait for. Beside a
//! host that is gone for good, an operator is needed only if another host cannot prove its disk
//! current. Killing, draining, freezing or cutting off a host never brings that about.

use crate::disk::Damage;
use crate::event_queue::ms;
use crate::fault::{Fault, GOODBYE_TIME_MAX, Planned, Target};
use crate::machine::{Machine, node};
use crate::net::MachineState;
use crate::scenario::{FaultMode, Scenario};
use crate::sim::Sim;
use crate::tally;
use fastrand::Rng;
use ironfield_core_host::Call;
use ironfield_protocol::Time;
use std::time::Duration;

/// Faults after which a host can prove its disk current.
const PROVABLE: [Fault; 6] = [
    Fault::Kill,
    Fault::Kill,
    Fault::Drain,
    Fault::Reboot,
    Fault::Freeze,
    Fault::IsolateFromServers,
];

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
            // A reboot needs no operator only if nothing else happens meanwhile, so most seeds have
            // no reboots.
            let reboots = rng.u32(..3) == 0;
            kinds.retain(|&kind| reboots || kind != Fault::Reboot);
        } else {
            kinds.extend(DECEPTIVE);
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

#[derive(Default)]
pub struct Need {
    /// The cell has been seen whole since the last fault, so no host is still catching up.
    is_whole: bool,
    /// A reboot is under way. Its goodbye needs the other survivor to stay up and in touch.
    is_rebooting: bool,
    /// When the last drain ends. A cell looks whole while a host drains, though that host is about
    /// to stop.
    last_drain_ends: Time,
    for_accept_loss: bool,
    /// A script has had the loss accepted. That must be enough, whatever happens afterwards.
    was_met: bool,
}

impl Sim<'_> {
    /// Notes whether a fault that is about to hit the machine `at` will make an operator necessary.
    pub fn weigh_need_for_operator(&mut self, fault: Fault, at: usize, lasts: Duration) {
        use Fault::*;
        let hosts = &self.machines[..self.world.scenario.hosts];
        let is_one_gone = hosts.iter().any(Machine::is_lost);
        let hits_a_host = hosts.get(at).is_some_and(|machine| !machine.is_lost());
        // When the faults end, a host that is still draining is stopped at once, with no goodbye.
        let stops_at = self.world.events.now + self.time_to_stop(fault);
        let is_cut_short = stops_at > self.heal_at || self.slow_goodbye_time() > GOODBYE_TIME_MAX;
        let need = &mut self.world.operator.need;
        let was_whole = std::mem::take(&mut need.is_whole);
        let is_final = fault == Destroy || (lasts == Planned::FOR_EVER && fault.disables());
        need.for_accept_loss |= match fault {
            PowerCutOfAll => is_one_gone,
            _ if need.is_rebooting && is_one_gone => true,
            _ if !hits_a_host => false,
            _ if is_final => is_one_gone || !was_whole,
            PowerLoss | Damage(_) | Swap(_) | MoveAway | MoveBack | BitRot => is_one_gone,
            Reboot => is_one_gone && (!was_whole || is_cut_short),
            _ => false,
        };
        need.is_rebooting |= fault == Reboot;
        need.was_met |= fault == AcceptLoss;
        if matches!(fault, Drain | Reboot) {
            need.last_drain_ends = stops_at;
        }
        if is_one_gone && hits_a_host && matches!(fault, Kill | Drain | Reboot) {
            let unaided = u64::from(!need.for_accept_loss);
            self.world
                .oracle
                .tally
                .add("restarts beside a dead host that need no operator", unaided);
        }
    }

    /// Acts as the operator: once the faults are over, it accepts the losses that the rule allows
    /// it to.
    pub fn accept_losses_if_needed(&mut self, is_whole: bool, healed: bool) {
        // A host with a lasting fault may lag in a cell that counts as whole. But while it is
        // recovering, it needs the others as much as any host does.
        let is_whole = is_whole && !self.world.operator.sees_a_recovery();
        let need = &mut self.world.operator.need;
        need.is_whole = is_whole && self.world.events.now > need.last_drain_ends;
        need.is_rebooting &= !need.is_whole;
        if healed && need.for_accept_loss && !need.was_met {
            for at in 0..self.world.scenario.hosts {
                if self.machines[at].is_lost() {
                    // The runbook has a host stopped before its loss is accepted.
                    self.machines[at].stop(MachineState::Off, &mut self.world);
                    self.machines[at].gone = true;
                    self.world.oracle.tally.add(tally::CALLS_FOR_AN_OPERATOR, 1);
                    self.accept_loss(at);
                }
            }
        }
    }

    pub fn accept_loss(&mut self, lost: usize) {
        (0..self.world.scenario.hosts)
            .for_each(|at| self.call_as_operator(at, Call::AcceptLoss(node(lost))));
    }
}
