//! Runs the workload's faults: chooses each one's target when its time comes, and notes exactly
//! when it was in force. `harm` does the damage.

use super::harm::{self, Harm};
use super::workers::Workers;
use crate::api;
use crate::clock;
use crate::cluster::{Cluster, Node, Role};
use crate::plan::{self, Draw, Plan};
use crate::report::Strike;
use crate::tally::Violations;
use crate::watch::Watcher;
use crate::workload::{Fault, FaultKind, Target, word};
use anyhow::{Context, Result};
use fastrand::Rng;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{NodeId, Time};
use std::time::Duration;

const OLD_DISK_AGE_S: f64 = 10.0;
/// Asking who leads takes time, so it is done this long before the fault is due.
const AIM_S: f64 = 0.15;
/// A signal is sent at once, but takes a moment to stop every thread.
const SIGNAL_TIME_MS: f64 = 50.0;

pub struct Injector<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    workers: &'a Workers,
    watcher: &'a Watcher<'a>,
    most_watched: u32,
    rng: Rng,
    /// By the fault's place in the workload, as are `strikes`.
    harms: Vec<Option<Harm>>,
    in_force: Vec<usize>,
    strikes: Vec<Option<Strike>>,
    violations: Violations,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    BackUp,
    Aim,
    Inject,
    Undo,
}

impl<'a> Injector<'a> {
    pub fn new(
        plan: &'a Plan,
        cluster: &'a Cluster,
        workers: &'a Workers,
        watcher: &'a Watcher,
    ) -> Injector<'a> {
        let faults = plan.workload.fault.len();
        Injector {
            most_watched: plan::by_audience(&plan.viewers()).first().copied().unwrap_or(0),
            rng: plan.rng(Draw::Faults, 0, 0),
            harms: vec![None; faults],
            in_force: Vec::new(),
            strikes: vec![None; faults],
            violations: Violations::default(),
            plan,
            cluster,
            workers,
            watcher,
        }
    }

    pub fn run(mut self) -> Result<(Vec<Strike>, Violations)> {
        let (cluster, timetable) = (self.cluster, self.watcher.timetable);
        std::thread::scope(|scope| {
            for (run_s, index, step) in self.steps() {
                timetable.wait_for(0.0);
                clock::sleep_until(timetable.at(run_s));
                match step {
                    Step::BackUp => drop(scope.spawn(move || harm::back_up(cluster, index))),
                    Step::Aim => self.aim(index)?,
                    Step::Inject => self.inject(index)?,
                    Step::Undo => self.undo(index)?,
                }
            }
            anyhow::Ok(())
        })?;
        clock::sleep_until(timetable.end());
        // What is never undone stays, unless the sampled matches could then not be ended and fetched.
        let is_host = |id: &NodeId| cluster.node(*id).role == Role::Host;
        let left: Vec<_> = self.in_force.iter().filter_map(|&it| self.harms[it].as_ref()).collect();
        let hosts_hit = left.iter().flat_map(|harm| &harm.nodes).filter(|id| is_host(id)).count();
        if hosts_hit > 1 || left.iter().any(|harm| harm.is_archive) {
            self.in_force.clone().into_iter().try_for_each(|index| self.undo(index))?;
        }
        Ok((self.strikes.into_iter().flatten().collect(), self.violations))
    }

    fn steps(&self) -> Vec<(f64, usize, Step)> {
        let (mut steps, duration_s) = (Vec::new(), self.plan.workload.duration_s);
        for (index, fault) in
            self.plan.workload.fault.iter().enumerate().filter(|it| it.1.at_s < duration_s)
        {
            let backup = (fault.at_s - OLD_DISK_AGE_S, index, Step::BackUp);
            steps.extend((fault.kind == FaultKind::OldDisk).then_some(backup));
            steps.extend([
                (fault.at_s - AIM_S, index, Step::Aim),
                (fault.at_s, index, Step::Inject),
            ]);
            let undo_s = fault.for_s.map(|for_s| fault.at_s + for_s).filter(|&it| it <= duration_s);
            steps.extend(undo_s.map(|undo_s| (undo_s, index, Step::Undo)));
        }
        steps.sort_by(|a, b| a.partial_cmp(b).expect("the workload was checked"));
        steps
    }

    fn fault(&self, index: usize) -> Fault {
        self.plan.workload.fault[index]
    }

    fn run_ms(&self, time: Time) -> f64 {
        (time - self.watcher.timetable.start()).as_secs_f64() * 1e3
    }

    fn aim(&mut self, index: usize) -> Result<()> {
        let Fault { target, kind, .. } = self.fault(index);
        let with_role = |role| self.cluster.nodes().iter().filter(move |node| node.role == role);
        let mut is_archive = target == Target::Archive;
        let nodes = match target {
            Target::Same => {
                let before =
                    self.harms[index - 1].as_ref().context("\"same\" is aimed at a later fault")?;
                is_archive = before.is_archive;
                before.nodes.clone()
            }
            Target::Archive => Vec::new(),
            Target::Registry => with_role(Role::Registry).map(|node| node.id).collect(),
            Target::All => with_role(Role::Host).flat_map(|host| self.machine(host.id)).collect(),
            Target::Gateway if with_role(Role::Gateway).next().is_none() => {
                self.busiest(Role::Sidecar, |id| vec![id])?
            }
            Target::Gateway => self.busiest(Role::Gateway, |id| vec![id])?,
            Target::Busiest => self.busiest(Role::Host, |id| self.machine(id))?,
            Target::Random | Target::Leader | Target::Follower => {
                let hosts = self.hosts_for(target);
                self.rng.choice(hosts).map_or(Vec::new(), |host| self.machine(host))
            }
        };
        self.harms[index] = Some(Harm { index, kind, nodes, is_archive });
        Ok(())
    }

    fn machine(&self, host: NodeId) -> Vec<NodeId> {
        self.cluster
            .nodes()
            .iter()
            .filter(|node| node.machine == host)
            .map(|node| node.id)
            .collect()
    }

    /// Those of `role` that run and are under no fault, or taken by one that is about to strike.
    fn live(&self, role: Role) -> Vec<NodeId> {
        let pending =
            |index: &usize| self.in_force.contains(index) || self.strikes[*index].is_none();
        let harms =
            || (0..self.harms.len()).filter(pending).filter_map(|it| self.harms[it].as_ref());
        let is_live =
            |node: &&Node| node.role == role && !harms().any(|it| it.nodes.contains(&node.id));
        self.cluster.nodes().iter().filter(is_live).map(|node| node.id).collect()
    }

    fn busiest(&self, role: Role, with: impl Fn(NodeId) -> Vec<NodeId>) -> Result<Vec<NodeId>> {
        let connected = self.workers.status()?.0.connected;
        let clients =
            |nodes: &Vec<NodeId>| nodes.iter().filter_map(|id| connected.get(id)).sum::<u64>();
        Ok(self.live(role).into_iter().map(with).max_by_key(clients).unwrap_or_default())
    }

    /// The hosts that fit `target`. If the most watched match has nobody to answer for it, any live one.
    fn hosts_for(&self, target: Target) -> Vec<NodeId> {
        let live = self.live(Role::Host);
        let status = (target != Target::Random).then(|| self.most_watched_match()).flatten();
        let fits = status.map_or(Vec::new(), |MatchStatus { leader, replicas, .. }| match target {
            Target::Leader => leader.into_iter().collect(),
            _ => {
                replicas.into_iter().filter(|id| Some(*id) != leader && live.contains(id)).collect()
            }
        });
        if fits.is_empty() { live } else { fits }
    }

    fn most_watched_match(&self) -> Option<MatchStatus> {
        let prefix = format!("{}-{}.", super::RUN, self.most_watched);
        let look = |_| {
            let found =
                api::persist(Duration::from_secs(1), || self.watcher.cell.search(&prefix)).ok()?;
            let newest = found.into_iter().max_by_key(|it| (it.label.len(), it.label.clone()));
            newest.or_else(|| {
                std::thread::sleep(Duration::from_millis(200));
                None
            })
        };
        (0..5).find_map(look)
    }

    fn note_crashes(&mut self, nodes: &[NodeId]) {
        nodes
            .iter()
            .filter_map(|&id| self.cluster.crash(id))
            .for_each(|it| self.violations.note(it));
    }

    fn inject(&mut self, index: usize) -> Result<()> {
        let (fault, harm) =
            (self.fault(index), self.harms[index].clone().expect("it was aimed first"));
        self.note_crashes(&harm.nodes);
        self.watcher.meter();
        let from_ms = self.run_ms(clock::now());
        harm.inflict(self.cluster, &self.others(index))?;
        let sure_from_ms = self.run_ms(clock::now()) + SIGNAL_TIME_MS;
        let servers = harm
            .nodes
            .iter()
            .map(|&id| self.cluster.node(id))
            .filter(|it| it.role != Role::Registry);
        let mut machines: Vec<_> = servers.clone().map(|node| node.machine).collect();
        machines.dedup();
        let strike = Strike {
            kind: word(fault.kind),
            target: word(fault.target),
            nodes: servers.map(|node| node.id).collect(),
            machines: machines.len().max(1),
            from_ms,
            until_ms: None,
            certain_ms: fault.kind.stops_saving().then_some((sure_from_ms, f64::INFINITY)),
            counts_as_down: fault.kind != FaultKind::ClockJump,
        };
        eprintln!("{:6.1} s: {}", from_ms / 1e3, strike.title());
        self.strikes[index] = Some(strike);
        self.in_force.push(index);
        Ok(())
    }

    fn undo(&mut self, index: usize) -> Result<()> {
        let harm = self.harms[index].clone().expect("it was aimed first");
        self.note_crashes(&harm.nodes);
        self.watcher.meter();
        self.in_force.retain(|&it| it != index);
        let sure_until_ms = self.run_ms(clock::now());
        let others = self.others(index);
        harm.heal(self.cluster, &others, &mut self.rng)?;
        let until_ms = self.run_ms(clock::now());
        let strike = self.strikes[index].as_mut().expect("it was injected first");
        strike.until_ms = Some(until_ms);
        strike.certain_ms.iter_mut().for_each(|span| span.1 = sure_until_ms);
        eprintln!("{:6.1} s: undone: {}", until_ms / 1e3, strike.title());
        Ok(())
    }

    fn others(&self, index: usize) -> Vec<Harm> {
        self.in_force
            .iter()
            .filter(|&&it| it != index)
            .filter_map(|&it| self.harms[it].clone())
            .collect()
    }
}
