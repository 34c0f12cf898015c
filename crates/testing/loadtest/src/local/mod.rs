//! Runs a whole workload on this machine: it starts a cluster and some shards, and injects the
//! faults.

mod action;
mod allocation;
mod faults;
mod thief;
mod workers;

pub use workers::work;

use crate::api::{Access, Api, retry_for};
use crate::clock::{self, MeasuredWindow};
use crate::cluster::{Cluster, Cores, Launch, Role, disk};
use crate::context::{Assignment, Edges, Ramp};
use crate::history::Clock;
use crate::monitor::ServerMonitor;
use crate::placement::Layout;
use crate::plan::Plan;
use crate::progress_line::ProgressLine;
use crate::report::{self, InjectedFault, RunResults, Shard};
use crate::run_options::RunOptions;
use crate::tally::{ServerLog, Violations};
use crate::workload::Target;
use allocation::CoreAllocation;
use anyhow::{Context, Result, bail};
use ironfield_protocol::Time;
use std::path::PathBuf;
use std::time::Duration;
use workers::Workers;

const MATCHES_CREATED_PER_S: f64 = 1000.0;
/// How long a match waits for its players. It is enough to replay any log, and the run gives up
/// sooner if starting makes no progress.
const START_TIMEOUT_S: u32 = 3600;
const STARTING_STALL_MAX: Duration = Duration::from_secs(120);
/// The pause between the last player's arrival and the start of the measured time.
const SETTLE: Duration = Duration::from_millis(1500);
const SAMPLE_MAX: usize = 40;

#[derive(Debug, clap::Args)]
#[group(id = "local", conflicts_with = "shard")]
pub struct Options {
    /// One more argument for every host, such as --host-flag=--rooms-per-group=1
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    host_flag: Vec<String>,
    /// One more argument for every gateway and sidecar
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    gateway_flag: Vec<String>,
    /// The `ironfield` program that the servers run, if not this one
    #[arg(long, value_name = "FILE")]
    servers: Option<PathBuf>,
    /// Keep the servers' data and the archive afterwards
    #[arg(long)]
    keep_data: bool,
    /// Let bots and servers share all the cores, where a large run would give each side half
    #[arg(long)]
    share_cores: bool,
}

pub fn run(run: &RunOptions, options: &Options) -> Result<bool> {
    let plan = Plan::new(run.workload.clone(), START_TIMEOUT_S)?;
    report::clear(&run.out)?;
    let players: usize = (0..plan.slot_count()).map(|slot| usize::from(plan.seats(slot))).sum();
    let bots = players + plan.spectators().len();
    let extra = |slot| {
        let turn_hz = plan.workload.matches[plan.population_of(slot)].turn_hz;
        allocation::extra_work(plan.seats(slot), turn_hz)
    };
    let work = bots + (0..plan.slot_count()).map(extra).sum::<usize>();
    let allocation = CoreAllocation::new(bots, work, Cores::allowed()?, !options.share_cores);
    if let Some(Cores(cores)) = allocation.for_servers() {
        println!("The servers have {} cores to themselves, and the bots the rest.", cores.len());
    }
    let launch = Launch {
        servers: options.servers.clone(),
        cores: allocation.for_servers(),
        shape: run.workload.cluster,
        etcd: run.workload.fault.iter().any(|fault| fault.target == Target::Registry),
        host_flags: options.host_flag.clone(),
        gateway_flags: options.gateway_flag.clone(),
        ..Launch::new(std::env::current_exe()?, run.out.join("cluster"))
    };
    let results = Cluster::start(launch.clone())
        .context("cannot start the cluster")
        .and_then(|cluster| if launch.etcd { init(cluster) } else { Ok(cluster) })
        .and_then(|cluster| play(run, &plan, &cluster, &allocation));
    if !options.keep_data {
        launch.clean()?;
    }
    disk::wipe(&run.out.join(workers::FOLDER))?;
    report::publish(&results?, None, &run.out)
}

/// Tells a cell that has begun with etcd that it is its cluster's first.
fn init(cluster: Cluster) -> Result<Cluster> {
    let api = Api::new(cluster.access())?;
    retry_for(Duration::from_secs(60), || api.init()).context("cannot list the cell in etcd")?;
    Ok(cluster)
}

fn play(
    run: &RunOptions,
    plan: &Plan,
    cluster: &Cluster,
    allocation: &CoreAllocation,
) -> Result<RunResults> {
    let clock = Clock { name: "machine".into(), err_ms: 0.0, origin_ns: clock::now().as_nanos() };
    let assignments = assignments(run, plan, cluster, &clock, allocation.workers as u32);
    let mut workers = Workers::start(&assignments, allocation, &run.out)?;
    await_players(&workers, cluster)?;
    let window = MeasuredWindow::new(run.workload.duration_s);
    window.begin_at(clock::now() + SETTLE);
    workers.begin_at(window.start())?;
    let (servers, injected_faults, violations) = measure(plan, cluster, &workers, &window)?;
    let shard = |(tally, index)| Shard { index, tally, is_lost: false };
    let mut shards: Vec<_> = workers.tallies()?.into_iter().zip(0..).map(shard).collect();
    shards[0].tally.servers = servers;
    Ok(RunResults {
        starved: Default::default(),
        workload: run.workload.clone(),
        history_files: shards.len() as u32 + 1,
        start_t: (window.start() - Time::from_nanos(clock.origin_ns)).as_secs_f64() * 1e3,
        shards,
        injected_faults,
        violations,
        clock,
        machines: None,
    })
}

fn assignments(
    run: &RunOptions,
    plan: &Plan,
    cluster: &Cluster,
    clock: &Clock,
    shards: u32,
) -> Vec<Assignment> {
    let layout = Layout {
        shards,
        cells: 1,
        scattered: false,
        failing: vec![],
        sample: SAMPLE_MAX,
        roaming_percent: 0,
        anywhere: false,
        lost_cell: None,
    };
    let length = clock::seconds(f64::from(plan.slot_count()) / MATCHES_CREATED_PER_S);
    let assignment = |index| Assignment {
        workload: run.workload.clone(),
        layout: layout.clone(),
        index,
        access: cluster.access().clone(),
        edges: if run.workload.cluster.gateways > 0 { Edges::Gateways } else { Edges::Leader },
        run: workers::LABEL_PREFIX.into(),
        ramp: Ramp { from_ns: clock.origin_ns, length, start_timeout_s: START_TIMEOUT_S },
        threads: 1,
        tick: run.tick,
        added_delay_ms: run.workload.cluster.players.map_or(0, |it| it.round_trip_ms[1].into()),
        history: run.out.join(format!("history/bots-{index}.jsonl")),
        history_files: shards + 1,
        clock: clock.clone(),
    };
    (0..shards).map(assignment).collect()
}

fn await_players(workers: &Workers, cluster: &Cluster) -> Result<()> {
    let (mut line, mut before, mut moved_at) = (ProgressLine::default(), (0, 0), clock::now());
    loop {
        std::thread::sleep(Duration::from_millis(100));
        let (status, all_heard) = workers.status()?;
        line.show(status.line(None, 0.0));
        if let Some(crash) = cluster.nodes().iter().find_map(|node| cluster.crash(node.id)) {
            bail!(crash);
        }
        if all_heard && status.seated == status.seats {
            return Ok(());
        }
        let reached = (status.seated, status.turns_replayed);
        if std::mem::replace(&mut before, reached) != reached {
            moved_at = clock::now();
        } else if clock::now() > moved_at + STARTING_STALL_MAX {
            bail!("gave up while {}", status.line(None, 0.0));
        }
    }
}

/// Monitors the servers and injects the faults, and returns when the shards have finished.
fn measure(
    plan: &Plan,
    cluster: &Cluster,
    workers: &Workers,
    window: &MeasuredWindow,
) -> Result<(ServerLog, Vec<InjectedFault>, Violations)> {
    let api = Api::new(cluster.access())?;
    let hosts = || cluster.nodes().iter().filter(|node| node.role == Role::Host);
    let gateways = cluster.servers().filter(|node| node.role != Role::Host);
    let client_of =
        |url: &String| Api::new(&Access { urls: vec![url.clone()], ..cluster.access().clone() });
    let monitor = ServerMonitor {
        gateways: gateways.map(|node| client_of(&node.api)).collect::<Result<_>>()?,
        cell: api.clone(),
        hosts: (0..hosts().count()).map(|host| api.only(host)).collect(),
        pids: Box::new(|| cluster.servers().filter_map(|node| cluster.pid(node.id)).collect()),
        folders: cluster.servers().map(|node| node.data.clone()).collect(),
        every: Duration::from_millis(500),
        window,
        seen: Default::default(),
    };
    let injector = faults::Injector::new(plan, cluster, workers, &monitor);
    std::thread::scope(|scope| {
        let (servers, injected) = (scope.spawn(|| monitor.run()), scope.spawn(|| injector.run()));
        let mut line = ProgressLine::default();
        while !workers.have_finished() {
            let run_s = f64::from(window.run_ms(clock::now())) / 1e3;
            line.show(workers.status()?.0.line(Some(run_s), plan.workload.duration_s));
            std::thread::sleep(Duration::from_millis(100));
        }
        let (injected_faults, mut violations) =
            injected.join().expect("a panic has been reported already")?;
        cluster
            .nodes()
            .iter()
            .filter_map(|node| cluster.crash(node.id))
            .for_each(|it| violations.note(it));
        Ok((
            servers.join().expect("a panic has been reported already"),
            injected_faults,
            violations,
        ))
    })
}
