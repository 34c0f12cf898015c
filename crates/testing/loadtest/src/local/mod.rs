//! A whole evening on this machine: a cluster, some shards, and the faults.

mod division;
mod faults;
mod harm;
mod workers;

pub use workers::work;

use crate::api::Api;
use crate::cli::Run;
use crate::clock::{self, Timetable};
use crate::cluster::{Cluster, Cores, Launch, Role, disk};
use crate::history::Clock;
use crate::placement::Layout;
use crate::plan::Plan;
use crate::report::{self, Evening, Shard, Strike};
use crate::shard::{Assignment, Edges, Ramp};
use crate::tally::{ServerLog, Violations};
use crate::watch::Watcher;
use crate::workload::Target;
use anyhow::{Context, Result, bail};
use division::Division;
use ironfield_protocol::Time;
use std::io::IsTerminal;
use std::time::Duration;
use workers::Workers;

const MATCHES_CREATED_PER_S: f64 = 1000.0;
/// Long enough for any log to be replayed. Starting gives up sooner if it gets nowhere.
const START_TIMEOUT_S: u32 = 3600;
const STARTING_STALL_MAX: Duration = Duration::from_secs(120);
/// Between the last player's arrival and the measured time.
const SETTLE: Duration = Duration::from_millis(1500);
const SAMPLE_MAX: usize = 40;
const RUN: &str = "league";

#[derive(Debug, clap::Args)]
#[group(id = "local", conflicts_with = "shard")]
pub struct Options {
    /// One more argument for every host, such as --host-flag=--rooms-per-group=1
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    host_flag: Vec<String>,
    /// One more argument for every gateway and sidecar
    #[arg(long, value_name = "FLAG", allow_hyphen_values = true)]
    gateway_flag: Vec<String>,
    /// Keep the servers' data and the archive afterwards
    #[arg(long)]
    keep_data: bool,
    /// Let bots and servers share all the cores, where a large run would give each side half
    #[arg(long)]
    share_cores: bool,
}

pub fn run(run: &Run, options: &Options) -> Result<bool> {
    let plan = Plan::new(run.workload.clone(), START_TIMEOUT_S)?;
    report::clear(&run.out)?;
    let players: usize = (0..plan.slot_count()).map(|slot| usize::from(plan.seats(slot))).sum();
    let bots = players + plan.viewers().len();
    let division = Division::new(bots, Cores::allowed()?, !options.share_cores);
    if let Some(Cores(cores)) = division.for_servers() {
        println!("The servers have {} cores to themselves, and the bots the rest.", cores.len());
    }
    let launch = Launch {
        cores: division.for_servers(),
        shape: run.workload.cluster,
        etcd: run.workload.fault.iter().any(|fault| fault.target == Target::Registry),
        host_flags: options.host_flag.clone(),
        gateway_flags: options.gateway_flag.clone(),
        ..Launch::new(std::env::current_exe()?, run.out.join("cluster"))
    };
    let evening = Cluster::start(launch.clone())
        .context("cannot start the cluster")
        .and_then(|cluster| play(run, &plan, &cluster, &division));
    if !options.keep_data {
        launch.clean()?;
    }
    disk::wipe(&run.out.join(workers::FOLDER))?;
    report::publish(&evening?, &run.out)
}

fn play(run: &Run, plan: &Plan, cluster: &Cluster, division: &Division) -> Result<Evening> {
    let clock = Clock { name: "machine".into(), err_ms: 0.0, origin_ns: clock::now().as_nanos() };
    let assignments = assignments(run, plan, cluster, &clock, division.workers as u32);
    let mut workers = Workers::start(&assignments, division, &run.out)?;
    await_players(&workers, cluster)?;
    let timetable = Timetable::new(run.workload.duration_s);
    timetable.begin_at(clock::now() + SETTLE);
    workers.begin_at(timetable.start())?;
    let (servers, strikes, violations) = measure(plan, cluster, &workers, &timetable)?;
    let shard = |(tally, index)| Shard { index, tally, failed: false };
    let mut shards: Vec<_> = workers.tallies()?.into_iter().zip(0..).map(shard).collect();
    shards[0].tally.servers = servers;
    Ok(Evening {
        workload: run.workload.clone(),
        history_files: shards.len() as u32 + 1,
        start_t: (timetable.start() - Time::from_nanos(clock.origin_ns)).as_secs_f64() * 1e3,
        shards,
        strikes,
        violations,
        clock,
        machines: None,
    })
}

fn assignments(
    run: &Run,
    plan: &Plan,
    cluster: &Cluster,
    clock: &Clock,
    shards: u32,
) -> Vec<Assignment> {
    let layout = Layout { shards, cells: 1, scattered: false, failing: vec![], sample: SAMPLE_MAX };
    let length = clock::seconds(f64::from(plan.slot_count()) / MATCHES_CREATED_PER_S);
    let assignment = |index| Assignment {
        workload: run.workload.clone(),
        layout: layout.clone(),
        index,
        access: cluster.access().clone(),
        edges: if run.workload.cluster.gateways > 0 { Edges::Gateways } else { Edges::Leader },
        run: RUN.into(),
        ramp: Ramp { from_ns: clock.origin_ns, length, start_timeout_s: START_TIMEOUT_S },
        threads: 1,
        tick: run.tick,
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

/// Returns when the shards have finished.
fn measure(
    plan: &Plan,
    cluster: &Cluster,
    workers: &Workers,
    timetable: &Timetable,
) -> Result<(ServerLog, Vec<Strike>, Violations)> {
    let api = Api::new(cluster.access())?;
    let hosts = || cluster.nodes().iter().filter(|node| node.role == Role::Host);
    let watcher = Watcher {
        cell: api.clone(),
        hosts: (0..hosts().count()).map(|host| api.only(host)).collect(),
        pids: Box::new(|| cluster.servers().filter_map(|node| cluster.pid(node.id)).collect()),
        folders: cluster.servers().map(|node| node.data.clone()).collect(),
        every: Duration::from_millis(500),
        timetable,
        seen: Default::default(),
    };
    let injector = faults::Injector::new(plan, cluster, workers, &watcher);
    std::thread::scope(|scope| {
        let (servers, injected) = (scope.spawn(|| watcher.run()), scope.spawn(|| injector.run()));
        let mut line = ProgressLine::default();
        while !workers.have_finished() {
            let run_s = f64::from(timetable.run_ms(clock::now())) / 1e3;
            line.show(workers.status()?.0.line(Some(run_s), plan.workload.duration_s));
            std::thread::sleep(Duration::from_millis(100));
        }
        let (strikes, mut violations) =
            injected.join().expect("a panic has been reported already")?;
        cluster
            .nodes()
            .iter()
            .filter_map(|node| cluster.crash(node.id))
            .for_each(|it| violations.note(it));
        Ok((servers.join().expect("a panic has been reported already"), strikes, violations))
    })
}

/// Rewritten in place on a terminal, and printed now and then to a log.
#[derive(Default)]
pub struct ProgressLine {
    next_at: Time,
}

impl ProgressLine {
    pub fn show(&mut self, text: String) {
        if std::io::stderr().is_terminal() {
            // The cursor goes back to the start, so that any other message replaces this one.
            eprint!("\x1b[K{text:.120}\r");
        } else if clock::now() >= self.next_at {
            self.next_at = clock::now() + Duration::from_secs(5);
            eprintln!("{text}");
        }
    }
}

impl Drop for ProgressLine {
    fn drop(&mut self) {
        if std::io::stderr().is_terminal() {
            eprint!("\x1b[K");
        }
    }
}
