//! The run itself: events in order of time, first under faults and then until all is well.

use crate::agenda::{Agenda, Event, ms};
use crate::bot::Bot;
use crate::fault::{Planned, Target, Undo};
use crate::machine::{Machine, node};
use crate::matchmaker::Matchmaker;
use crate::net::{Net, Owner, Packet, Socket};
use crate::operator::Operator;
use crate::oracle::{LOSS_REPORTED, Oracle, Violation};
use crate::scenario::{Scenario, Weather};
use crate::tally::Tally;
use crate::upgrade::Builds;
use ironfield_core_host::Call;
use ironfield_protocol::{Seat, Time};
use std::time::Duration;

const ROUNDS_EVERY: Duration = ms(100);
const ROUNDS_PER_OVERVIEW: u32 = 5;
const ROUNDS_PER_BACKUP: u32 = 20;

/// How long a run goes on after the faults, if they have destroyed every copy of something.
const AFTER_A_LOSS: Duration = Duration::from_secs(10);

/// A hundred times what a run needs: something is spinning.
const EVENTS_MAX: u32 = 10_000_000;

/// What machines, bots and matchmakers share.
pub struct World<'a> {
    pub scenario: &'a Scenario,
    pub agenda: Agenda,
    pub net: Net,
    pub oracle: Oracle,
    pub operator: Operator,
    pub builds: Builds,
    pub archive_down: bool,
    pub a_disk_has_filled: bool,
    /// How far every server's clock has leapt, by [`Fault::SkipTime`](crate::Fault::SkipTime).
    pub skipped: Duration,
    /// A fault that waits for a [`Target::Busy`].
    pub trap: Option<Planned>,
}

impl World<'_> {
    /// How many of the hosts are in the roster by now.
    pub fn roster(&self) -> usize {
        self.scenario.hosts - usize::from(self.agenda.now < Time::ZERO + self.scenario.last_host_at)
    }

    /// For a new connection. A few are slow in a storm, so that messages overtake each other.
    pub fn upstream_delay(&mut self) -> Duration {
        let stormy = self.scenario.weather == Weather::Storm;
        let slow = stormy && self.agenda.one_in(12);
        self.scenario.upstream_delay
            + if slow { self.agenda.some_ms(0..60) } else { Duration::ZERO }
    }

    pub fn spring_trap(&mut self, machine: usize) {
        let at = self.agenda.now + self.agenda.some_ms(0..4);
        if let Some(planned) = self.trap.take().filter(|_| at < Time::ZERO + self.scenario.heal_at)
        {
            self.agenda
                .at(at, Event::Fault(Planned { target: Target::Machine(machine), ..planned }));
        }
    }
}

pub struct Sim<'a> {
    pub world: World<'a>,
    pub machines: Vec<Machine>,
    pub matchmakers: Vec<Matchmaker>,
    pub heal_at: Time,
    pub bots: Vec<Bot>,
    /// Who has yet to join which match, and when: a seat, or a spectator.
    arrivals: Vec<(Time, usize, Option<Seat>)>,
    rounds: u32,
    pub finished: bool,
}

impl<'a> Sim<'a> {
    pub fn new(scenario: &'a Scenario) -> Sim<'a> {
        let mut world = World {
            scenario,
            agenda: Agenda::new(scenario.seed),
            net: Net::default(),
            oracle: Oracle::new(scenario.weather),
            operator: Operator::default(),
            builds: Builds::new(scenario.config.format_max),
            archive_down: false,
            a_disk_has_filled: false,
            skipped: Duration::ZERO,
            trap: None,
        };
        world.oracle.failing_gateway = scenario.load.failing_gateway.map(node);
        let heal_at = Time::ZERO + scenario.heal_at;
        let mut machines: Vec<_> = (0..scenario.machines()).map(Machine::new).collect();
        machines.iter_mut().for_each(|machine| machine.start(&mut world));
        let mut arrivals = Vec::new();
        for (room, plan) in scenario.matches.iter().enumerate() {
            arrivals.extend((0..plan.spec.seats).map(|seat| (Time::ZERO, room, Some(Seat(seat)))));
            let watching = plan.spectators_at.iter().chain([&scenario.heal_at]);
            arrivals.extend(watching.map(|&at| (Time::ZERO + at, room, None)));
        }
        for &planned in &scenario.faults {
            world.agenda.after(planned.at, Event::Fault(planned));
        }
        if !scenario.last_host_at.is_zero() {
            world.agenda.after(scenario.last_host_at, Event::Undo(Undo::Start(scenario.hosts - 1)));
        }
        world.agenda.at(Time::ZERO, Event::Rounds);
        world.agenda.at(heal_at + ms(1), Event::Heal);
        let matchmakers = (0..scenario.matches.len()).map(|room| Matchmaker::new(room, &mut world));
        let (matchmakers, bots) = (matchmakers.collect(), Vec::new());
        Sim { world, machines, matchmakers, heal_at, bots, arrivals, rounds: 0, finished: false }
    }

    pub fn run(mut self) -> Result<Tally, Violation> {
        while !self.finished && !self.world.oracle.has_failed() {
            let event = self.world.agenda.advance().expect("the rounds never stop");
            let (agenda, oracle) = (&self.world.agenda, &mut self.world.oracle);
            oracle.now = agenda.now;
            oracle.expect("progress", agenda.planned < EVENTS_MAX, || "something is spinning");
            let _span = tracing::info_span!("", ms = agenda.now.as_nanos() / 1_000_000).entered();
            self.handle(event);
        }
        self.world.operator.describe(&self.machines);
        let World { mut oracle, agenda, .. } = self.world;
        self.machines
            .iter()
            .flat_map(|machine| &machine.host)
            .for_each(|h| oracle.count(h.stats()));
        for stats in self.machines.iter().flat_map(|machine| &machine.edge).map(|e| e.core.stats())
        {
            oracle.tally.add("relays sought", stats.relays_sought);
            oracle.tally.add("turns relayed", stats.turns_relayed);
            oracle.tally.add("turns overdue at an edge", stats.turns_overdue);
            oracle.tally.add("callers evicted", stats.evicted);
        }
        oracle.tally.add("seeds", 1);
        oracle.tally.add("events", agenda.planned.into());
        oracle.tally.add("simulated seconds", (agenda.now - Time::ZERO).as_secs());
        oracle.verdict()
    }

    fn handle(&mut self, event: Event) {
        let world = &mut self.world;
        match event {
            Event::Arrival(socket) => {
                while let Some(packet) = self.world.net.receive(socket, &mut self.world.agenda) {
                    self.deliver(socket, packet);
                }
            }
            Event::Chore { machine, start, chore } => {
                let _span = tracing::info_span!("", node = node(machine).0).entered();
                self.machines[machine].on_chore(start, chore, world);
            }
            Event::Bot(bot) => self.bots[bot].wake(world),
            Event::Matchmaker(room, errand) => {
                self.matchmakers[room].on_errand(errand, &self.machines, world);
            }
            Event::Rounds => self.make_rounds(),
            Event::Fault(planned) => self.inject(planned),
            Event::Undo(undo) => self.undo(undo),
            Event::Heal => self.machines.iter_mut().for_each(|machine| machine.start(world)),
        }
    }

    fn deliver(&mut self, socket: Socket, packet: Packet) {
        match self.world.net.owner(socket) {
            Owner::Bot(bot) => self.bots[bot].on_packet(socket, packet, &mut self.world),
            owner => {
                let _span = tracing::info_span!("", node = node(owner.place()).0).entered();
                self.machines[owner.place()].on_packet(socket, packet, &mut self.world);
            }
        }
    }

    fn make_rounds(&mut self) {
        self.rounds += 1;
        self.world.agenda.after(ROUNDS_EVERY, Event::Rounds);
        for socket in self.world.net.timed_out(self.world.agenda.now) {
            self.world.net.close(socket, &mut self.world.agenda);
            self.deliver(socket, Packet::Closed);
        }
        self.machines.iter_mut().for_each(|machine| machine.make_rounds(&mut self.world));
        self.replace_refused_builds();
        self.admit_bots();
        if self.rounds.is_multiple_of(ROUNDS_PER_BACKUP) {
            self.machines.iter_mut().for_each(|machine| machine.disk.back_up());
        }
        if self.rounds.is_multiple_of(ROUNDS_PER_OVERVIEW) {
            self.look_after_the_cell();
        }
    }

    fn admit_bots(&mut self) {
        let world = &mut self.world;
        self.arrivals.retain(|&(at, room, seat)| {
            let due = Some(&self.matchmakers[room]).filter(|_| at <= world.agenda.now);
            let Some(pass) = due.and_then(|matchmaker| matchmaker.pass(seat, world)) else {
                return true;
            };
            self.bots.push(Bot::new(self.bots.len(), room, pass, world));
            false
        });
    }

    fn look_after_the_cell(&mut self) {
        let (hosts, healed) = (self.world.scenario.hosts, self.world.agenda.now > self.heal_at);
        let ailment = self.world.operator.ailment(&self.machines[..hosts]);
        if ailment.is_none() && !self.machines[..hosts].iter().any(Machine::is_lost) {
            self.world.operator.damaged = None;
        }
        (0..hosts).for_each(|at| self.tell(at, Call::Overview));
        self.accept_losses_if_needed(ailment.is_none(), healed);
        if healed && self.world.scenario.may_lose_data() && self.world.operator.sees_a_loss() {
            // The other groups play on for a while, in case one of them forks.
            self.finished = self.world.agenda.now > self.heal_at + AFTER_A_LOSS;
            self.world.oracle.tally.add(LOSS_REPORTED, self.finished.into());
        } else if healed {
            self.demand_progress(ailment);
        }
    }
}
