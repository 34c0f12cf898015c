//! Hosts that are decommissioned while other faults strike, and whose ids are then used again.
//!
//! The operator here does what the API's background task does, and takes the same [`Step`]s.

use crate::census::Census;
use crate::clock::ms;
use crate::disk::Files;
use crate::fault::{Fault, Planned, Target, Undo};
use crate::net::MachineState;
use crate::scenario::{Scenario, pick};
use crate::sim::Sim;
use crate::wire::node;
use fastrand::Rng;
use ironfield_core_control::decommission::Step;
use ironfield_core_host::Call;
use ironfield_protocol::format::{Format, Needs};
use std::time::Duration;

impl Scenario {
    /// Hosts leave in waves, some of them dead, while another is asked to drain. The cell gets
    /// two more hosts if it has none to spare.
    pub(crate) fn add_departures(&mut self, rng: &mut Rng) {
        self.hosts = self.hosts.max(5);
        // A generator of their own leaves each seed the other faults that it had without them.
        let drains = &mut Rng::with_seed(self.seed);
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
            let (target, lasts) =
                (Target::Machine(drains.usize(..self.hosts)), ms(drains.u64(..500)));
            self.faults.push(Planned {
                at: at + ms(drains.u64(..2500)),
                lasts,
                target,
                fault: Fault::AskToDrain,
            });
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
            if has_halted {
                machine.stop_twin();
                machine.stop(MachineState::NoProcess, world);
                machine.disk.files = Files::default();
                world.oracle.tally.add("hosts that stopped for their removal", 1);
                world.operator.departures.away.entry(at).or_insert(now);
            }
            let departures = &mut world.operator.departures;
            if departures.away.get(&at).is_some_and(|&due| due <= now || is_healed) {
                departures.away.remove(&at);
                departures.unlisted.remove(&at);
                if !machine.is_up() && !machine.has_a_double() && world.events.one_in(2) {
                    machine.disk.files = Files::default();
                }
                world.oracle.tally.add("ids used again", machine.disk.files.log.is_empty().into());
                self.undo(Undo::Start(at));
            }
        }
    }

    /// Returns whether the host is removed. If it is not, this gives the command that is due, if it `may_act`.
    fn remove_if_safe(&mut self, at: usize, may_act: bool) -> bool {
        let (host, format) = (node(at), Needs::met_by(Format::NEWEST).expect("it is 2 or later"));
        let inquiry = self.inquire(at);
        let (case, step) = (inquiry.case(), inquiry.next_step(false));
        if case.is_recorded() || !may_act {
            return case.is_recorded();
        }
        if !case.is_requested() {
            self.call_at_every_host(Call::AsOf(
                inquiry.evidence.version_of(host),
                Box::new(Call::Decommission(format, host)),
            ));
        } else if step == Step::Drain {
            self.ask_to_drain(at, Duration::ZERO);
        } else if step == Step::Record {
            let (call, is_dead) = (case.call(format), !case.cores.contains_key(&host));
            let census = Census::take(&self.machines[..self.world.scenario.hosts]);
            let is_proven = !case.has_nothing_to_lose();
            let needing = census.group_that_needs(at).filter(|_| is_proven);
            let on_old_disks = &mut self.world.operator.departures.on_old_disks;
            on_old_disks.remove(&at);
            on_old_disks.extend(is_proven.then_some((at, false)));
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
