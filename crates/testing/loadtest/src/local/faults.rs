//! Injects the workload's faults on schedule. It chooses each fault's target just before it is due,
//! and records exactly when the fault was in force. `action` carries each one out.

use super::action::{self, FaultAction};
use super::thief;
use super::workers::{LABEL_PREFIX, Workers};
use crate::api;
use crate::clock;
use crate::cluster::{Cluster, Node, Role};
use crate::monitor::ServerMonitor;
use crate::plan::{self, Plan, RandomStream};
use crate::report::{InjectedFault, Source};
use crate::tally::Violations;
use crate::workload::{Fault, FaultKind, Target, word};
use anyhow::{Context, Result};
use fastrand::Rng;
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{NodeId, Time};
use std::collections::BTreeSet;
use std::thread::Scope;
use std::time::Duration;

const OLD_DISK_AGE_S: f64 = 10.0;
/// How many seconds before a fault its target is chosen, since asking the cluster who leads takes
/// time.
const CHOOSE_TARGET_LEAD_S: f64 = 0.15;
/// How long a signal may take to stop every thread of its process.
const SIGNAL_TIME_MS: f64 = 50.0;

pub struct Injector<'a> {
    plan: &'a Plan,
    cluster: &'a Cluster,
    workers: &'a Workers,
    monitor: &'a ServerMonitor<'a>,
    most_watched: u32,
    rng: Rng,
    /// What each fault does, once its target is chosen. Like `injected_faults`, it is indexed by
    /// the fault's position in the workload.
    actions: Vec<Option<FaultAction>>,
    in_force: Vec<usize>,
    injected_faults: Vec<Option<InjectedFault>>,
    violations: Violations,
}

#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Step {
    BackUp,
    ChooseTarget,
    Inject,
    Undo,
}

impl<'a> Injector<'a> {
    pub fn new(
        plan: &'a Plan,
        cluster: &'a Cluster,
        workers: &'a Workers,
        monitor: &'a ServerMonitor,
    ) -> Injector<'a> {
        let faults = plan.workload.fault.len();
        Injector {
            most_watched: plan::by_audience(&plan.spectators()).first().copied().unwrap_or(0),
            rng: plan.rng(RandomStream::Faults, 0, 0),
            actions: vec![None; faults],
            in_force: Vec::new(),
            injected_faults: vec![None; faults],
            violations: Violations::default(),
            plan,
            cluster,
            workers,
            monitor,
        }
    }

    pub fn run(mut self) -> Result<(Vec<InjectedFault>, Violations)> {
        let (cluster, window) = (self.cluster, self.monitor.window);
        std::thread::scope(|scope| {
            for (run_s, index, step) in self.steps() {
                window.wait_for(0.0);
                clock::sleep_until(window.at(run_s));
                match step {
                    Step::BackUp => drop(scope.spawn(move || action::back_up(cluster, index))),
                    Step::ChooseTarget => self.choose_target(index)?,
                    Step::Inject => {
                        self.inject(index)?;
                        self.start_thief(index, scope);
                    }
                    Step::Undo => self.undo(index)?,
                }
            }
            anyhow::Ok(())
        })?;
        clock::sleep_until(window.end());
        // A fault with no end stays in force after the run, unless it would keep the recorded
        // matches from being ended and their replays fetched.
        let is_host = |id: &NodeId| cluster.node(*id).role == Role::Host;
        let left: Vec<_> =
            self.in_force.iter().filter_map(|&it| self.actions[it].as_ref()).collect();
        let hosts_hit =
            left.iter().flat_map(|action| &action.nodes).filter(|id| is_host(id)).count();
        if hosts_hit > 1 || left.iter().any(|action| action.is_archive) {
            self.in_force.clone().into_iter().try_for_each(|index| self.undo(index))?;
        }
        Ok((self.injected_faults.into_iter().flatten().collect(), self.violations))
    }

    fn steps(&self) -> Vec<(f64, usize, Step)> {
        let (mut steps, duration_s) = (Vec::new(), self.plan.workload.duration_s);
        for (index, fault) in
            self.plan.workload.fault.iter().enumerate().filter(|it| it.1.at_s < duration_s)
        {
            let backup = (fault.at_s - OLD_DISK_AGE_S, index, Step::BackUp);
            steps.extend((fault.kind == FaultKind::OldDisk).then_some(backup));
            steps.extend([
                (fault.at_s - CHOOSE_TARGET_LEAD_S, index, Step::ChooseTarget),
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
        (time - self.monitor.window.start()).as_secs_f64() * 1e3
    }

    fn choose_target(&mut self, index: usize) -> Result<()> {
        let Fault { target, kind, .. } = self.fault(index);
        let with_role = |role| self.cluster.nodes().iter().filter(move |node| node.role == role);
        let mut is_archive = target == Target::Archive;
        let nodes = match target {
            Target::Same => {
                let before = self.actions[index - 1]
                    .as_ref()
                    .context("\"same\" is aimed at a later fault")?;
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
            Target::Zone => self.busiest(Role::Host, |id| self.zone(id))?,
            Target::Random | Target::Leader | Target::Follower => {
                let hosts = self.hosts_for(target);
                self.rng.choice(hosts).map_or(Vec::new(), |host| self.machine(host))
            }
        };
        self.actions[index] = Some(FaultAction { index, kind, nodes, is_archive });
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

    fn zone(&self, host: NodeId) -> Vec<NodeId> {
        let zone = self.cluster.node(host).zone;
        self.cluster.servers().filter(|node| node.zone == zone).map(|node| node.id).collect()
    }

    /// Returns the nodes of `role` that are neither under a fault nor already chosen for one.
    fn live(&self, role: Role) -> Vec<NodeId> {
        let pending =
            |index: &usize| self.in_force.contains(index) || self.injected_faults[*index].is_none();
        let actions =
            || (0..self.actions.len()).filter(pending).filter_map(|it| self.actions[it].as_ref());
        let is_live =
            |node: &&Node| node.role == role && !actions().any(|it| it.nodes.contains(&node.id));
        self.cluster.nodes().iter().filter(is_live).map(|node| node.id).collect()
    }

    fn busiest(&self, role: Role, with: impl Fn(NodeId) -> Vec<NodeId>) -> Result<Vec<NodeId>> {
        let connected = self.workers.status()?.0.connected;
        let clients =
            |nodes: &Vec<NodeId>| nodes.iter().filter_map(|id| connected.get(id)).sum::<u64>();
        Ok(self.live(role).into_iter().map(with).max_by_key(clients).unwrap_or_default())
    }

    /// Returns the hosts that fit `target`. If no host answers for the most watched match, any live
    /// host fits.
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
        let prefix = format!("{}-{}.", LABEL_PREFIX, self.most_watched);
        let look = |_| {
            let found =
                api::retry_for(Duration::from_secs(1), || self.monitor.cell.search(&prefix))
                    .ok()?;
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

    fn servers_of(&self, action: &FaultAction) -> impl Iterator<Item = &Node> {
        let nodes = action.nodes.iter().map(|&id| self.cluster.node(id));
        nodes.filter(|node| node.role != Role::Registry)
    }

    fn inject(&mut self, index: usize) -> Result<()> {
        let (fault, action) =
            (self.fault(index), self.actions[index].clone().expect("its target was chosen first"));
        self.note_crashes(&action.nodes);
        self.monitor.sample_usage();
        // Faults with the same time are injected one after another, but they are one event. They
        // share its start and its count of machines, or the first would be judged as a lone failure.
        let together: Vec<_> =
            (0..self.actions.len()).filter(|&it| self.fault(it).at_s == fault.at_s).collect();
        let first = self.injected_faults[together[0]].as_ref();
        let from_ms = first.map_or(self.run_ms(clock::now()), |first| first.from_ms);
        action.apply(self.cluster, &self.others(index))?;
        let sure_from_ms = self.run_ms(clock::now()) + SIGNAL_TIME_MS;
        let actions = together.iter().filter_map(|&it| self.actions[it].as_ref());
        // A zone is held to the promises for one machine.
        let unit = |node: &Node| node.zone.ok_or(node.machine);
        let machines: BTreeSet<_> = actions.flat_map(|it| self.servers_of(it)).map(unit).collect();
        let injected = InjectedFault {
            kind: word(fault.kind),
            target: word(fault.target),
            nodes: self.servers_of(&action).map(|node| node.id).collect(),
            machines: machines.len().max(1),
            from_ms,
            until_ms: None,
            certain_ms: fault.kind.stops_saving().then_some((sure_from_ms, f64::INFINITY)),
            counts_as_down: !matches!(fault.kind, FaultKind::ClockJump | FaultKind::Starve),
            source: Source::Injector,
        };
        eprintln!("{:6.1} s: {}", from_ms / 1e3, injected.title());
        self.injected_faults[index] = Some(injected);
        self.in_force.push(index);
        Ok(())
    }

    /// Starves the fault's nodes until it is to be undone, if that is its kind.
    fn start_thief<'scope>(&mut self, index: usize, scope: &'scope Scope<'scope, '_>)
    where
        'a: 'scope,
    {
        let Fault { stolen: Some(share), at_s, for_s, .. } = self.fault(index) else { return };
        let until_s = (at_s + for_s.unwrap_or(f64::INFINITY)).min(self.plan.workload.duration_s);
        let (cluster, until, rng) =
            (self.cluster, self.monitor.window.at(until_s), self.rng.fork());
        let nodes = self.actions[index].clone().expect("its target was chosen first").nodes;
        scope.spawn(move || thief::steal(cluster, &nodes, share, rng, || clock::now() < until));
    }

    fn undo(&mut self, index: usize) -> Result<()> {
        let action = self.actions[index].clone().expect("its target was chosen first");
        self.note_crashes(&action.nodes);
        self.monitor.sample_usage();
        self.in_force.retain(|&it| it != index);
        let sure_until_ms = self.run_ms(clock::now());
        let others = self.others(index);
        action.heal(self.cluster, &others, &mut self.rng)?;
        let until_ms = self.run_ms(clock::now());
        let injected = self.injected_faults[index].as_mut().expect("it was injected first");
        injected.until_ms = Some(until_ms);
        injected.certain_ms.iter_mut().for_each(|span| span.1 = sure_until_ms);
        eprintln!("{:6.1} s: undone: {}", until_ms / 1e3, injected.title());
        Ok(())
    }

    fn others(&self, index: usize) -> Vec<FaultAction> {
        self.in_force
            .iter()
            .filter(|&&it| it != index)
            .filter_map(|&it| self.actions[it].clone())
            .collect()
    }
}
