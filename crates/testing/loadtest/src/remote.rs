//! One shard of a league that is spread over many machines, against a cluster that is running.
//!
//! Nobody coordinates. Every shard is given the same workload, list of hosts and start time, and
//! leaves a tally and its part of the history in its own folder, for `merge`.

use crate::api::{Access, Api};
use crate::cli::Run;
use crate::clock;
use crate::history::Clock;
use crate::local::ProgressLine;
use crate::placement::Layout;
use crate::shard::{self, Assignment, Edges, Ramp, Stage};
use crate::tally::{self, Tally};
use crate::watch::Watcher;
use anyhow::{Context, Result, ensure};
use ironfield_server_net::{Keys, keys};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

pub const TALLY_FILE: &str = "tally.zst";
pub const HISTORY_FILE: &str = "history.jsonl.zst";

/// The record of an old match takes about 3 MB, and a whole league's results should fit in 60.
const SAMPLE: usize = 16;

/// Of the time before the start. In the rest, the last players replay their logs and settle.
const CREATING_SHARE: f64 = 0.6;
const START_TIMEOUT_SHARE: f64 = 0.35;

#[derive(Debug, clap::Args)]
#[group(id = "remote")]
pub struct Options {
    /// Which shard this is, from 0, and how many there are
    #[arg(long, value_name = "K/N", value_parser = parse_shard, requires_all = ["hosts", "keys", "start_at"])]
    pub shard: Option<(u32, u32)>,
    /// A file with the API of each host, one to a line, cell by cell: a URL, or HOST:PORT for plain HTTP
    #[arg(long, value_name = "FILE", requires = "shard")]
    hosts: Option<PathBuf>,
    /// The cluster's keys
    #[arg(long, value_name = "DIR", requires = "shard")]
    keys: Option<PathBuf>,
    /// When the measured time starts, in Unix seconds: the same for every shard
    #[arg(long, value_name = "SECONDS", requires = "shard")]
    start_at: Option<f64>,
    /// How long before that the matches begin to be created
    #[arg(long, default_value_t = 90.0)]
    ramp_s: f64,
    /// Hosts and shards are both split into this many equal runs. A match's players stay in its cell
    #[arg(long, default_value_t = 1)]
    cells: u32,
    /// Which edge bots dial first
    #[arg(long, value_enum, default_value_t = Edges::Leader)]
    edges: Edges,
    /// Shards whose machines will be made to fail. Sampled matches are near them but have no bot there
    #[arg(long, value_name = "K,K", value_delimiter = ',')]
    failing: Vec<u32>,
    /// How many matches the whole league records
    #[arg(long, default_value_t = SAMPLE)]
    sample: usize,
    /// Threads of bots. One carries about 3,000
    #[arg(long, default_value_t = 1)]
    bot_threads: usize,
    /// A server process on this machine, whose CPU and memory count in the report
    #[arg(long, value_name = "PID")]
    server_pid: Vec<u32>,
    /// A server's data on this machine, whose size counts in the report
    #[arg(long, value_name = "DIR")]
    server_data: Vec<PathBuf>,
    /// The most by which this machine's clock can be wrong
    #[arg(long, default_value_t = 50.0)]
    clock_err_ms: f64,
}

/// What a shard leaves for `merge`.
#[derive(Serialize, Deserialize)]
pub struct ShardFile {
    pub index: u32,
    pub layout: Layout,
    pub start_unix_s: f64,
    /// As JSON, after scaling.
    pub workload: String,
    pub tally: Tally,
}

fn parse_shard(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(k, n)| k.parse().ok().zip(n.parse().ok()));
    numbers.filter(|(index, count)| index < count).ok_or("expected K/N, with K from 0 to N - 1")
}

/// Returns whether this shard saw no violation. Bounds are for `merge` to judge.
pub fn run(run: Run, (index, shards): (u32, u32), options: &Options) -> Result<bool> {
    ensure!(
        run.workload.fault.is_empty(),
        "a shard injects no faults: give them to `league merge`"
    );
    let start_unix_s = options.start_at.context("--start-at is required")?;
    let start = clock::from_unix(start_unix_s);
    ensure!(clock::now() < start, "--start-at has passed");
    let access = access(options)?;
    let (cells, failing, sample) = (options.cells, options.failing.clone(), options.sample);
    ensure!(
        (1..=shards.min(access.urls.len() as u32)).contains(&cells),
        "every cell needs a host and a shard"
    );
    ensure!(
        failing.iter().all(|&it| it < shards) && sample > 0,
        "--failing or --sample is out of range"
    );
    std::fs::create_dir_all(&run.out)
        .with_context(|| format!("cannot write to {}", run.out.display()))?;
    // Hosts may be starting too, and the shard takes its picture of the cell only once.
    clock::sleep_until(start - clock::seconds(options.ramp_s + 2.0));
    let layout = Layout { shards, cells, scattered: true, failing, sample };
    let workload = serde_json::to_string(&run.workload)?;
    let (stage, history) = Stage::new(Assignment {
        workload: run.workload,
        layout: layout.clone(),
        index,
        access,
        edges: options.edges,
        run: format!("league{}", start_unix_s as u64),
        ramp: Ramp {
            from_ns: (start - clock::seconds(options.ramp_s)).as_nanos(),
            length: clock::seconds(options.ramp_s * CREATING_SHARE),
            start_timeout_s: (options.ramp_s * START_TIMEOUT_SHARE) as u32,
        },
        threads: options.bot_threads.max(1),
        tick: run.tick,
        history: run.out.join(HISTORY_FILE),
        history_files: 0,
        clock: Clock {
            name: format!("shard-{index}"),
            err_ms: options.clock_err_ms,
            origin_ns: start.as_nanos(),
        },
    })?;
    stage.timetable.begin_at(start);
    let watcher = watcher(&stage, options)?;
    let tally = std::thread::scope(|scope| {
        let (servers, bots) =
            (scope.spawn(|| watcher.run()), scope.spawn(|| shard::run(&stage, history)));
        let mut line = ProgressLine::default();
        while !bots.is_finished() {
            let run_s = (clock::now() >= start).then(|| (clock::now() - start).as_secs_f64());
            line.show(stage.progress.status().line(run_s, stage.plan.workload.duration_s));
            std::thread::sleep(Duration::from_millis(500));
        }
        let servers = servers.join().expect("a panic has been reported already");
        anyhow::Ok(Tally { servers, ..bots.join().expect("a panic has been reported already")? })
    })?;
    let violations = tally.populations.iter().flat_map(|counts| &counts.violations.first);
    let held = violations.inspect(|violation| eprintln!("VIOLATION {violation}")).count() == 0;
    tally::write_packed(
        &run.out.join(TALLY_FILE),
        &ShardFile { index, layout, start_unix_s, workload, tally },
    )?;
    eprintln!("shard {index} of {shards} is done");
    Ok(held)
}

fn access(options: &Options) -> Result<Access> {
    let (list, dir) = options
        .hosts
        .as_ref()
        .zip(options.keys.as_ref())
        .context("--hosts and --keys are required")?;
    let text =
        std::fs::read_to_string(list).with_context(|| format!("cannot read {}", list.display()))?;
    let url =
        |host: &str| if host.contains("://") { host.into() } else { format!("http://{host}") };
    Ok(Access {
        urls: text.split_whitespace().map(url).collect(),
        key: Keys::open(dir)?.api_key(),
        trust_pem: std::fs::read_to_string(dir.join(keys::TRUST_FILE))?,
    })
}

/// The shards of a cell share its hosts out between them.
fn watcher<'a>(stage: &'a Stage, options: &'a Options) -> Result<Watcher<'a>> {
    let Assignment { layout, index, access, .. } = &stage.assignment;
    let (api, cell, rank) = (Api::new(access)?, layout.cell_of(*index), layout.rank(*index));
    let hosts = layout.members(cell, access.urls.len() as u32).skip(rank as usize);
    let ours = hosts.step_by(layout.members(cell, layout.shards).len());
    Ok(Watcher {
        cell: stage.api_of(*index, rank),
        hosts: ours.map(|host| api.only(host as usize)).collect(),
        pids: Box::new(|| options.server_pid.clone()),
        folders: options.server_data.clone(),
        every: Duration::from_secs(3),
        timetable: &stage.timetable,
        seen: Default::default(),
    })
}
