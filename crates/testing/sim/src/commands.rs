//! Operators' commands about hosts, which race each other and the faults, on both sides of any cut.
//!
//! Each is given at some host, and takes the steps that the API takes there, by the same [`OrderCase`]. A call or its
//! answer may be lost, a call may arrive long after its command has given up, and the command dies with its host.

use crate::event_queue::{Event, ms};
use crate::fault::{Fault, Planned, Target};
use crate::host::Caller;
use crate::losses::Harm;
use crate::machine::{machine_of, node};
use crate::oracle::Outcome;
use crate::scenario::{Scenario, pick};
use crate::sim::Sim;
use fastrand::Rng;
use ironfield_core_host::inspect::DiskState;
use ironfield_core_host::{Call, OrderAnswers, OrderCase, OrderFailure, Overview, Refusal, Reply};
use ironfield_protocol::NodeId;
use std::collections::BTreeMap;
use std::time::Duration;

const OVERVIEW_TIMEOUT: Duration = ms(300);
const ORDER_TIMEOUT: Duration = ms(2500);

/// This long after the faults every command is over, and every disk has what any other has.
const SETTLED_AFTER: Duration = ms(5000);

/// What an operator may order about a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HostOrder {
    GiveUp,
    TakeBack,
    AcceptLoss,
    /// Only the request. [`Fault::Decommission`] goes on to the removal.
    Decommission,
}

pub enum CommandEvent {
    Arrival(usize, Call),
    Answer(usize, Result<Reply, Refusal>),
    Timeout,
}

/// What a command is asking the hosts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Version,
    Evidence,
    Arbiter,
    Rest,
    WhoIsHeard,
    Over,
}

pub struct Command {
    order: HostOrder,
    subject: usize,
    /// The machine at which it was given, and the run of that.
    at: (usize, u32),
    step: Step,
    asked: Vec<NodeId>,
    replies: OrderAnswers,
    call: Call,
    evidence: BTreeMap<NodeId, Overview>,
    answers: OrderAnswers,
}

impl Scenario {
    /// Bursts of commands, mostly about one host, each with a fault of its own.
    pub(crate) fn add_commands(&mut self, rng: &mut Rng) {
        use Fault::{CutOneLink, Deafen, Freeze, IsolateZone, Kill, Mute, PowerCutOfAll, Split};
        use HostOrder::*;
        (self.hosts, self.harm) = (self.hosts.max(4), self.harm.max(Harm::WrongOrders));
        self.faults.retain(|it| !matches!(it.fault, Fault::GiveUp | Fault::AcceptLoss));
        for _ in 0..rng.u32(1..5) {
            let (at, subject) = (self.some_time(rng), rng.usize(..self.hosts));
            let faults = [
                Split,
                Split,
                IsolateZone,
                CutOneLink,
                Mute,
                Deafen,
                Freeze,
                Kill,
                Kill,
                PowerCutOfAll,
            ];
            for count in 0..rng.u32(3..7) {
                let order = pick(rng, &[GiveUp, TakeBack, AcceptLoss, Decommission]);
                let fault = if count < 2 { pick(rng, &faults) } else { Fault::Command(order) };
                let other = rng.usize(..self.hosts);
                let target = Target::Machine(pick(rng, &[subject, subject, other]));
                let spread_ms = pick(rng, &[50, 400, 3000]);
                let (at, lasts) = (at + ms(rng.u64(..spread_ms)), ms(rng.u64(..6000)));
                self.faults.extend((at < self.heal_at).then_some(Planned {
                    at,
                    lasts,
                    target,
                    fault,
                }));
            }
        }
    }
}

impl Sim<'_> {
    /// Gives the command at any running host.
    pub(crate) fn command(&mut self, order: HostOrder, subject: usize) {
        let running = self.machines.iter().filter(|it| it.is_running_host(&self.world));
        let running = Vec::from_iter(running.filter_map(|it| Some(it.host.as_ref()?.process)));
        let Some(process) = self.world.events.rng.choice(running) else { return };
        // The runbook has a host stopped before its loss is accepted. One that is plainly heard must be refused.
        let (net, at) = (&self.world.net, process.machine);
        let is_heard = net.reaches(at, subject) && net.reaches(subject, at);
        if order == HostOrder::AcceptLoss && self.machines[subject].is_up() && !is_heard {
            return;
        }
        tracing::warn!(
            "command {} is {order:?} {}, at node {}",
            self.commands.len(),
            node(subject),
            node(at)
        );
        self.world.oracle.on_command(order, node(subject));
        let (asked, replies, evidence, answers) = Default::default();
        let (at, step, call) = ((at, process.start), Step::Version, Call::Overview);
        self.commands.push(Command {
            order,
            subject,
            at,
            step,
            asked,
            replies,
            call,
            evidence,
            answers,
        });
        self.ask_everybody(self.commands.len() - 1, Step::Version);
    }

    pub(crate) fn on_command_event(&mut self, index: usize, step: Step, event: CommandEvent) {
        let (command, world) = (&mut self.commands[index], &mut self.world);
        match event {
            CommandEvent::Arrival(to, call) if world.net.reaches(command.at.0, to) => {
                self.call_as(Caller::Command { index, step }, to, call)
            }
            // It waits in a broken connection, for a while or until that is mended.
            CommandEvent::Arrival(..) if !world.events.one_in(20) => {
                world.events.after(ms(200), Event::Command(index, step, Box::new(event)))
            }
            CommandEvent::Answer(from, answer)
                if command.step == step && world.net.passes(from, command.at.0) =>
            {
                command.replies.insert(node(from), answer);
                if command.replies.len() == command.asked.len() {
                    self.take_next_step(index);
                }
            }
            CommandEvent::Timeout if command.step == step => self.take_next_step(index),
            _ => {}
        }
    }

    /// Judges what the commands have left, once that is settled.
    pub(crate) fn check_commands(&mut self) {
        if !self.commands.is_empty() && self.world.events.now > self.heal_at + SETTLED_AFTER {
            let disks = self.disk_states();
            self.world.oracle.on_commands_settled(&disks);
        }
    }

    fn disk_states(&self) -> Vec<DiskState> {
        self.machines[..self.world.scenario.hosts]
            .iter()
            .map(|it| it.disk.read_log().into())
            .collect()
    }

    fn ask_everybody(&mut self, index: usize, step: Step) {
        self.ask(index, step, self.world.listed().map(node).collect());
    }

    fn ask(&mut self, index: usize, step: Step, hosts: Vec<NodeId>) {
        let (command, events) = (&mut self.commands[index], &mut self.world.events);
        let (call, timeout) = match step {
            _ if hosts.is_empty() => (Call::Overview, Duration::ZERO),
            Step::Arbiter | Step::Rest => (command.call.clone(), ORDER_TIMEOUT),
            _ => (Call::Overview, OVERVIEW_TIMEOUT),
        };
        for &host in &hosts {
            let (delay, event) =
                (events.some_ms(0..30), CommandEvent::Arrival(machine_of(host), call.clone()));
            events.after(delay, Event::Command(index, step, Box::new(event)));
        }
        events.after(timeout, Event::Command(index, step, Box::new(CommandEvent::Timeout)));
        (command.step, command.asked) = (step, hosts);
    }

    fn take_next_step(&mut self, index: usize) {
        let command = &mut self.commands[index];
        let host = self.machines[command.at.0].host.as_ref();
        let Some(host) = host.filter(|it| it.process.start == command.at.1) else {
            return self.finish_command(index, Err(OrderFailure::InDoubt("its node died".into())));
        };
        let mut replies = std::mem::take(&mut command.replies);
        let overviews = BTreeMap::from_iter(replies.iter().filter_map(|(&host, it)| match it {
            Ok(Reply::Overview(overview)) => Some((host, overview.clone())),
            _ => None,
        }));
        match command.step {
            Step::Version => command.call = command.call_as_of(&overviews),
            Step::Evidence => command.evidence = overviews.clone(),
            Step::Arbiter | Step::Rest => {
                let answer =
                    |&it: &NodeId| (it, replies.remove(&it).unwrap_or(Err(Refusal::Unavailable)));
                command.answers.extend(command.asked.iter().map(answer));
            }
            Step::WhoIsHeard | Step::Over => {}
        }
        let (command, world) = (&self.commands[index], &self.world);
        let zones = Vec::from_iter((0..world.scenario.zones).map(|it| format!("z{it}")));
        let zone = |at: usize| Some(&zones[at % zones.len()][..]).filter(|_| zones.len() >= 3);
        let case = OrderCase {
            order: &command.call,
            hosts: world.listed().map(|at| (node(at), zone(at))).collect(),
            cores: command.evidence.iter().map(|(&host, it)| (host, it)).collect(),
            given_up: host.core.given_up(),
        };
        let mut missed = case.missed(&command.answers);
        match (command.step, case.check()) {
            (Step::Version, _) => self.ask_everybody(index, Step::Evidence),
            (Step::Evidence, Err(failure)) => self.finish_command(index, Err(failure)),
            (Step::Evidence, Ok(())) => {
                self.ask(index, Step::Arbiter, Vec::from_iter(case.arbiter()))
            }
            (Step::Arbiter, _) => self.ask(index, Step::Rest, case.rest(&command.answers)),
            (Step::Rest, _) if !missed.is_empty() => self.ask_everybody(index, Step::WhoIsHeard),
            _ => {
                let views = || overviews.values().flat_map(|it| &it.hosts);
                missed.retain(|&host| views().any(|it| it.id == host && it.heard));
                self.finish_command(index, case.outcome(&command.answers, &missed))
            }
        }
    }

    fn finish_command(&mut self, index: usize, outcome: Result<(), OrderFailure>) {
        let Command { call, answers, .. } = &self.commands[index];
        tracing::warn!(?call, ?answers, "command {index}: {outcome:?}");
        let outcome = match outcome {
            Ok(()) => Outcome::Done,
            Err(OrderFailure::Refused(_) | OrderFailure::Unheard(_)) => Outcome::Refused,
            Err(OrderFailure::InDoubt(_)) => Outcome::InDoubt,
        };
        let disks = self.disk_states();
        self.world.oracle.on_command_over(index, outcome, &disks);
        self.commands[index].step = Step::Over;
        if outcome == Outcome::InDoubt
            && self.world.events.now < self.heal_at
            && self.world.events.one_in(2)
        {
            self.command(self.commands[index].order, self.commands[index].subject);
        }
    }
}

impl Command {
    fn call_as_of(&self, overviews: &BTreeMap<NodeId, Overview>) -> Call {
        let host = node(self.subject);
        let call = match self.order {
            HostOrder::GiveUp => Call::GiveUp { host, given_up: true },
            HostOrder::TakeBack => Call::GiveUp { host, given_up: false },
            HostOrder::AcceptLoss => Call::AcceptLoss(host),
            HostOrder::Decommission => Call::Decommission(host),
        };
        let versions = overviews.values().flat_map(|it| &it.versions).filter(|it| it.0 == host);
        Call::AsOf(versions.map(|it| it.1).max().unwrap_or(0), Box::new(call))
    }
}
