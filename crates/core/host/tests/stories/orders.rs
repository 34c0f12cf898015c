//! Orders that are given as the API gives them: raced, across cuts, and with answers that get lost.

use crate::cell::Cell;
use ironfield_core_host::{
    Call, Health, HostView, OrderAnswers, OrderCase, OrderFailure, Overview, Refusal,
};
use ironfield_protocol::NodeId;
use std::collections::{BTreeMap, BTreeSet};

/// One command, at a node that reaches only the hosts whose `reports` it has.
struct Command {
    order: Call,
    hosts: Vec<NodeId>,
    reports: BTreeMap<NodeId, Overview>,
    answers: OrderAnswers,
    to_tell: Vec<NodeId>,
}

impl Command {
    fn new(cell: &mut Cell, reached: &[NodeId], order: Call) -> Command {
        let reports = reached.iter().map(|&it| (it, cell.overview(it))).collect();
        let hosts = cell.disks.keys().copied().collect();
        Command { order, hosts, reports, answers: OrderAnswers::new(), to_tell: Vec::new() }
    }

    fn case(&self) -> OrderCase<'_> {
        OrderCase {
            order: &self.order,
            hosts: self.hosts.iter().map(|&it| (it, None)).collect(),
            cores: self.reports.iter().map(|(&host, it)| (host, it)).collect(),
            given_up: Vec::new(),
        }
    }

    /// Tells one more host, and returns the outcome if that was the last. The order or its answer may be lost.
    fn step(
        &mut self,
        cell: &mut Cell,
        mut is_lost: impl FnMut() -> bool,
    ) -> Option<Result<(), OrderFailure>> {
        if let Err(failure) = self.case().check() {
            return Some(Err(failure));
        }
        let host = self.to_tell.pop().or(self.case().arbiter()).unwrap();
        let answer = (!is_lost()).then(|| cell.call(host, self.order.clone()));
        self.answers
            .insert(host, answer.filter(|_| !is_lost()).unwrap_or(Err(Refusal::Unavailable)));
        if self.answers.len() == 1 {
            self.to_tell = self.case().rest(&self.answers);
        }
        let case = self.case();
        self.to_tell.is_empty().then(|| case.outcome(&self.answers, &case.missed(&self.answers)))
    }

    fn run(mut self, cell: &mut Cell) -> Result<(), OrderFailure> {
        std::iter::repeat_with(|| self.step(cell, || false)).flatten().next().unwrap()
    }
}

fn decommission(host: NodeId) -> Call {
    Call::Decommission(host)
}

fn is_in_effect(order: &Call, at: &Overview) -> bool {
    let view = |host| -> &HostView { at.hosts.iter().find(|it| it.id == host).unwrap() };
    match *order {
        Call::GiveUp { host, .. } => view(host).health == Health::GivenUp,
        Call::AcceptLoss(host) => at.versions.iter().any(|it| it.0 == host),
        Call::Decommission(host) => at.departures.requested.contains(&host),
        _ => unreachable!(),
    }
}

#[test]
fn an_order_that_succeeds_is_in_effect_one_that_is_refused_is_not_and_any_other_can_be_repeated() {
    let mut seen = BTreeSet::new();
    for seed in 0..60 {
        let (mut cell, mut rng) = (Cell::new(5), fastrand::Rng::with_seed(seed));
        cell.idle_s(4);
        let mut hosts = Vec::from_iter(cell.disks.keys().copied());
        rng.shuffle(&mut hosts);
        let (dead, running) = hosts.split_at(rng.usize(..2));
        dead.iter().for_each(|&it| cell.stop(it));
        let (apart, most) = running.split_at(rng.usize(..3));
        cell.cut_links.extend(apart.iter().flat_map(|&a| most.iter().map(move |&b| [a, b])));
        cell.idle_s(1);

        let first = |order: &Call| Call::AsOf(0, Box::new(order.clone()));
        let mut commands = Vec::new();
        for host in rng.choose_multiple(hosts.iter().copied(), 3) {
            let orders =
                [Call::GiveUp { host, given_up: true }, Call::AcceptLoss(host), decommission(host)];
            let order = rng.choice(orders).unwrap();
            let side = if apart.is_empty() || rng.bool() { most } else { apart };
            commands.push((Command::new(&mut cell, side, first(&order)), order));
        }
        let mut outcomes = Vec::new();
        while !commands.is_empty() {
            let at = rng.usize(..commands.len());
            if let Some(outcome) = commands[at].0.step(&mut cell, || rng.u8(..12) == 0) {
                let (command, order) = commands.remove(at);
                let may_pass = command.reports.len() >= 3 || matches!(order, Call::AcceptLoss(_));
                assert!(may_pass || command.answers.is_empty(), "{seed}: a minority acted");
                outcomes.push((order, outcome));
            }
        }
        cell.cut_links.clear();
        cell.idle_s(4);

        for (order, outcome) in outcomes {
            let effects = |cell: &mut Cell| {
                BTreeSet::from_iter(
                    running.iter().map(|&it| is_in_effect(&order, &cell.overview(it))),
                )
            };
            let (kind, expected) = match outcome {
                Ok(()) => ("done", true),
                Err(OrderFailure::Refused(_)) => ("refused", false),
                Err(OrderFailure::Unheard(_)) => ("unheard", false),
                Err(OrderFailure::InDoubt(_)) => {
                    let had_effect = effects(&mut cell).contains(&true);
                    match Command::new(&mut cell, running, first(&order)).run(&mut cell) {
                        Ok(()) => ("repeated", true),
                        Err(OrderFailure::Refused(_)) => ("repeated", had_effect),
                        Err(failure) => panic!("{seed}: {order:?} stays {failure:?}"),
                    }
                }
            };
            assert_eq!(effects(&mut cell), [expected].into(), "{seed}: {order:?} was {kind}");
            seen.insert(kind);
        }
    }
    assert_eq!(seen.len(), 4, "{seen:?}");
}

#[test]
fn of_two_decommissionings_that_leave_too_few_hosts_one_is_refused_however_they_interleave() {
    for seed in 0..12 {
        let (mut cell, mut rng) = (Cell::new(4), fastrand::Rng::with_seed(seed));
        cell.idle_s(4);
        let all = Vec::from_iter(cell.disks.keys().copied());
        let pair = rng.choose_multiple(all.iter().copied(), 2);
        let mut commands = Vec::from_iter(
            pair.iter().map(|&it| (it, Command::new(&mut cell, &all, decommission(it)))),
        );
        let mut done = Vec::new();
        while !commands.is_empty() {
            let at = rng.usize(..commands.len());
            match commands[at].1.step(&mut cell, || false) {
                Some(Ok(())) => done.push(commands.remove(at).0),
                Some(Err(OrderFailure::Refused(_))) => drop(commands.remove(at)),
                outcome => assert_eq!(outcome, None),
            }
        }
        assert_eq!(done.len(), 1);
        all.iter().for_each(|&it| assert_eq!(cell.overview(it).departures.requested, done));
    }
}

#[test]
fn a_lone_host_accepts_every_loss_but_gains_no_say_by_it() {
    let (mut cell, lone) = (Cell::new(5), [NodeId(1)]);
    cell.idle_s(4);
    (2..=5).for_each(|host| cell.stop(NodeId(host)));
    cell.idle_s(1);
    let mut give = |order| Command::new(&mut cell, &lone, order).run(&mut cell);
    (2..=4).for_each(|host| give(Call::AcceptLoss(NodeId(host))).unwrap());
    let outcome = give(Call::GiveUp { host: NodeId(5), given_up: true });
    assert!(matches!(outcome, Err(OrderFailure::Unheard(_))), "{outcome:?}");
}
