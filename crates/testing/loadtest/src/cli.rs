//! The command line of `ironfield league`.

use crate::run_options::RunOptions;
use crate::workload::Workload;
use crate::{local, merge, remote, stall_monitor};
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

/// Plays a workload with bots, injects its faults and checks the promises.
///
/// Exits 0 if every promise and bound held, 1 if not, and 2 if it could not run.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct Args {
    #[command(subcommand)]
    command: Option<Command>,
    /// The workload: see workloads/README.md
    #[arg(required = true)]
    file: Option<PathBuf>,
    /// The folder for the report, the history and the servers' logs
    #[arg(long, required = true, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Overrides a key of the workload, such as cluster.transport=udp or matches.0.count=1250
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Multiplies the numbers of matches, spectators and replays
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// How long bots sleep between looks at their sockets. It adds to the times that they measure
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u64).range(1..=50))]
    tick_ms: u64,
    #[command(flatten, next_help_heading = "On this machine")]
    local: local::Options,
    #[command(flatten, next_help_heading = "As one shard of many, against a running cluster")]
    remote: remote::Options,
}

#[derive(Debug, clap::Subcommand)]
enum Command {
    /// Makes one report and one history from the shards' folders
    Merge(merge::Options),
    /// Records this machine's stalls and its peers' silences, for `merge` to judge
    #[command(name = "witness")]
    StallMonitor(stall_monitor::Options),
    /// Plays one part of a run on this machine, for the process that started it
    #[command(hide = true)]
    Worker,
}

pub fn run(args: Args) -> ExitCode {
    match dispatch(args) {
        Ok(true) => ExitCode::SUCCESS,
        Ok(false) => ExitCode::from(1),
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::from(2)
        }
    }
}

/// Runs the chosen command, and returns whether every promise and bound held.
fn dispatch(args: Args) -> anyhow::Result<bool> {
    let (file, out) = match (args.command, args.file, args.out) {
        (Some(Command::Merge(options)), ..) => return merge::run(&options),
        (Some(Command::StallMonitor(options)), ..) => {
            return stall_monitor::run(options).map(|()| true);
        }
        (Some(Command::Worker), ..) => return local::work().map(|()| true),
        (None, Some(file), Some(out)) => (file, out),
        _ => anyhow::bail!("a workload and --out are required"),
    };
    anyhow::ensure!(args.scale > 0.0 && args.scale.is_finite(), "--scale must be above 0");
    let mut workload = Workload::read(&file, &args.set)?;
    workload.scale(args.scale);
    let run = RunOptions { workload, out, tick: Duration::from_millis(args.tick_ms) };
    match args.remote.shard {
        Some(shard) => remote::run(run, shard, &args.remote),
        None => local::run(&run, &args.local),
    }
}
