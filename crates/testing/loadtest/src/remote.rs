//! Runs one shard of a load test that is spread over many machines, against a cluster that is
//! already running.
//!
//! There is no coordinator. Every shard is given the same workload, list of hosts and start time.
//! It leaves its tally and its part of the history in its own folder, for `merge` to combine.

use crate::api::{Access, Api};
use crate::clock;
use crate::context::{Assignment, Edges, Ramp, ShardContext};
use crate::feed;
use crate::history::Clock;
use crate::keyed_creates;
use crate::monitor::ServerMonitor;
use crate::placement::Layout;
use crate::progress_line::ProgressLine;
use crate::run_options::RunOptions;
use crate::shard;
use crate::tally::{self, Tally};
use anyhow::{Context, Result, ensure};
use ironfield_protocol::CellId;
use ironfield_server_net::{Keys, keys};
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

pub const TALLY_FILE: &str = "tally.zst";
pub const HISTORY_FILE: &str = "history.jsonl.zst";

/// The default number of recorded matches. The history of an old match takes about 3 MB, and a
/// whole run's results should fit in 60 MB.
const SAMPLE: usize = 16;

/// The share of the ramp-up in which matches are created. In the rest of it, the last players
/// replay their logs.
const CREATING_SHARE: f64 = 0.6;
const START_TIMEOUT_SHARE: f64 = 0.35;

#[derive(Debug, clap::Args)]
#[group(id = "remote")]
pub struct Options {
    /// Which shard this is, from 0, and how many there are
    #[arg(long, value_name = "K/N", value_parser = parse_shard, requires_all = ["hosts", "keys", "start_at"])]
    pub shard: Option<(u32, u32)>,
    /// A file with the API of each host, one to a line, cell by cell: a URL, or HOST:PORT for plain
    /// HTTP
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
    /// Hosts and shards are both split into this many equal runs. A match's players stay in its
    /// cell
    #[arg(long, default_value_t = 1)]
    cells: u32,
    /// Which edge bots dial first
    #[arg(long, value_enum, default_value_t = Edges::Leader)]
    edges: Edges,
    /// With `--edges local`, `nearest` or `home`, at least this share of the players dial their leader's machine all the
    /// same, and keep a standby
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u32).range(..=100))]
    roaming_percent: u32,
    /// This often, also create a match that has an idempotency key and names no cell
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u16).range(1..))]
    keyed_create_every_s: Option<u16>,
    /// Follow the results feed, so that the report can check that every ended match is in it
    #[arg(long, conflicts_with = "anywhere")]
    read_feed: bool,
    /// Leave each match's cell to the cluster, and have bots follow their passes. There must be only one shard
    #[arg(long, requires = "shard", conflicts_with_all = ["cells", "edges", "keyed_create_every_s"])]
    anywhere: bool,
    /// A cell that will be lost. Its matches are played, but not judged
    #[arg(long, value_name = "N", requires = "anywhere")]
    lost_cell: Option<CellId>,
    /// Shards whose machines will be made to fail. Sampled matches are near them but have no bot
    /// there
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
    /// The most that the experiment adds to these bots' round trips, for the history to record
    #[arg(long, default_value_t = 0)]
    added_delay_ms: u32,
}

/// What a shard leaves for `merge`.
#[derive(Serialize, Deserialize)]
pub struct ShardFile {
    pub index: u32,
    pub layout: Layout,
    pub start_unix_s: f64,
    /// The workload as JSON, after scaling.
    pub workload: String,
    pub tally: Tally,
}

fn parse_shard(text: &str) -> Result<(u32, u32), &'static str> {
    let numbers = text.split_once('/').and_then(|(k, n)| k.parse().ok().zip(n.parse().ok()));
    numbers.filter(|(index, count)| index < count).ok_or("expected K/N, with K from 0 to N - 1")
}

/// Runs the shard, and returns whether it saw no violation. The workload's bounds are checked
/// later, by `merge`.
pub fn run(run: RunOptions, (index, shards): (u32, u32), options: &Options) -> Result<bool> {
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
    let Options { roaming_percent, anywhere, lost_cell, .. } = *options;
    ensure!(
        !anywhere || shards == 1 && run.workload.matches.iter().all(|it| it.age_turns == [0, 0]),
        "--anywhere takes one shard, and no matches with age_turns"
    );
    std::fs::create_dir_all(&run.out)
        .with_context(|| format!("cannot write to {}", run.out.display()))?;
    // Wait as long as possible, because the hosts may still be starting and the shard reads the
    // cell's membership only once.
    clock::sleep_until(start - clock::seconds(options.ramp_s + 2.0));
    let layout = Layout {
        shards,
        cells,
        scattered: !anywhere,
        failing,
        sample,
        roaming_percent,
        anywhere,
        lost_cell,
    };
    let workload = serde_json::to_string(&run.workload)?;
    let (context, history) = shard::prepare(Assignment {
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
        added_delay_ms: options.added_delay_ms,
        history: run.out.join(HISTORY_FILE),
        history_files: 0,
        clock: Clock {
            name: format!("shard-{index}"),
            err_ms: options.clock_err_ms,
            origin_ns: start.as_nanos(),
        },
    })?;
    context.window.begin_at(start);
    let monitor = monitor(&context, options)?;
    let tally = std::thread::scope(|scope| {
        let (servers, bots) =
            (scope.spawn(|| monitor.run()), scope.spawn(|| shard::run(&context, history)));
        let creates = scope.spawn(|| {
            let period = options.keyed_create_every_s.map(|it| Duration::from_secs(it.into()));
            period.map_or(Vec::new(), |period| keyed_creates::run(&context, period))
        });
        let feed = scope.spawn(|| options.read_feed.then(|| feed::follow(&context)).flatten());
        let mut line = ProgressLine::default();
        while !bots.is_finished() {
            let run_s = (clock::now() >= start).then(|| (clock::now() - start).as_secs_f64());
            line.show(context.progress.status().line(run_s, context.plan.workload.duration_s));
            std::thread::sleep(Duration::from_millis(500));
        }
        let servers = servers.join().expect("a panic has been reported already");
        let keyed_creates = creates.join().expect("a panic has been reported already");
        let mut tally = bots.join().expect("a panic has been reported already")?;
        let feed = feed.join().expect("a panic has been reported already");
        tally.keyed_creates.extend(keyed_creates);
        anyhow::Ok(Tally { servers, feed, ..tally })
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
    let text = ironfield_server_net::text::read(list)
        .with_context(|| format!("cannot read {}", list.display()))?;
    let url =
        |host: &str| if host.contains("://") { host.into() } else { format!("http://{host}") };
    Ok(Access {
        urls: text.split_whitespace().map(url).collect(),
        key: Keys::open(dir)?.api_key(),
        trust_pem: ironfield_server_net::text::read(&dir.join(keys::TRUST_FILE))?,
    })
}

/// Returns the monitor for this shard's share of its cell's hosts.
fn monitor<'a>(context: &'a ShardContext, options: &'a Options) -> Result<ServerMonitor<'a>> {
    let Assignment { layout, index, access, .. } = &context.assignment;
    let (api, cell, rank) = (Api::new(access)?, layout.cell_of(*index), layout.rank(*index));
    let hosts = layout.members(cell, access.urls.len() as u32).skip(rank as usize);
    let ours = hosts.step_by(layout.members(cell, layout.shards).len());
    Ok(ServerMonitor {
        cell: context.api_of(*index, rank),
        hosts: ours.map(|host| api.only(host as usize)).collect(),
        gateways: Vec::new(),
        pids: Box::new(|| options.server_pid.clone()),
        folders: options.server_data.clone(),
        every: Duration::from_secs(3),
        window: &context.window,
        seen: Default::default(),
    })
}
