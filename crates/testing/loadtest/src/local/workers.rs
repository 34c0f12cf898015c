//! Runs each shard as a child process, a *worker*, because one process may not be allowed a socket
//! for every bot.
//!
//! A worker reads two lines from its standard input: its assignment, and later the start of the
//! measured time. It prints its status as it goes, and leaves its tally in a file.

use super::allocation::CoreAllocation;
use crate::cluster::{ChildGuard, Cores};
use crate::context::{Assignment, Status};
use crate::lock;
use crate::shard;
use crate::tally::{self, Tally};
use anyhow::{Context, Result, ensure};
use ironfield_protocol::Time;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{ChildStdin, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Duration;

/// The prefix of every match's label in a local run.
pub const LABEL_PREFIX: &str = "league";
pub const FOLDER: &str = "tallies";
const STATUS_EVERY: Duration = Duration::from_millis(200);

pub struct Workers(Vec<Worker>);

struct Worker {
    process: Mutex<ChildGuard>,
    stdin: ChildStdin,
    status: Arc<Mutex<Option<Status>>>,
    tally: PathBuf,
}

impl Workers {
    pub fn start(
        assignments: &[Assignment],
        allocation: &CoreAllocation,
        out: &Path,
    ) -> Result<Workers> {
        std::fs::create_dir_all(out.join(FOLDER))?;
        let start = |it: &Assignment| {
            let tally = out.join(FOLDER).join(it.index.to_string());
            Worker::start(it, allocation.for_worker(it.index as usize), tally)
        };
        assignments.iter().map(start).collect::<Result<_>>().map(Workers)
    }

    pub fn begin_at(&mut self, start: Time) -> Result<()> {
        Ok(self.0.iter_mut().try_for_each(|it| writeln!(it.stdin, "{}", start.as_nanos()))?)
    }

    /// Returns the sum of the workers' statuses, and whether every worker has reported one yet.
    pub fn status(&self) -> Result<(Status, bool)> {
        let (mut sum, mut all_heard) = (Status::default(), true);
        for worker in &self.0 {
            let exit = lock(&worker.process).0.try_wait()?;
            ensure!(exit.is_none_or(|it| it.success()), "a process of bots failed ({exit:?})");
            match &*lock(&worker.status) {
                Some(status) => sum.add(status),
                None => all_heard = false,
            }
        }
        Ok((sum, all_heard))
    }

    pub fn have_finished(&self) -> bool {
        self.0.iter().all(|worker| !lock(&worker.process).is_running())
    }

    pub fn tallies(&self) -> Result<Vec<Tally>> {
        self.0.iter().map(|worker| tally::read_packed(&worker.tally)).collect()
    }
}

impl Worker {
    fn start(assignment: &Assignment, cores: Option<Cores>, tally: PathBuf) -> Result<Worker> {
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["league", "worker"]).stdin(Stdio::piped()).stdout(Stdio::piped());
        cores.iter().for_each(|cores| cores.confine(&mut command));
        let mut process = ChildGuard::spawn(command).context("cannot start a process of bots")?;
        let pipes = process.0.stdin.take().zip(process.0.stdout.take());
        let (mut stdin, reports) = pipes.expect("both were piped");
        writeln!(stdin, "{}", serde_json::to_string(&(assignment, &tally))?)?;
        let status = Arc::new(Mutex::new(None));
        let newest = status.clone();
        std::thread::spawn(move || {
            for line in BufReader::new(reports).lines().map_while(Result::ok) {
                *lock(&newest) = serde_json::from_str(&line).ok();
            }
        });
        Ok(Worker { process: Mutex::new(process), stdin, status, tally })
    }
}

/// The main function of a worker process.
pub fn work() -> Result<()> {
    let read_line =
        || std::io::stdin().lines().next().context("the league has gone")?.context("no orders");
    let (assignment, file): (Assignment, PathBuf) = serde_json::from_str(&read_line()?)?;
    let (context, history) = shard::prepare(assignment)?;
    let context = Arc::new(context);
    let (listener, speaker) = (context.clone(), context.clone());
    std::thread::spawn(move || {
        listener.window.begin_at(Time::from_nanos(read_line()?.parse()?));
        anyhow::Ok(())
    });
    std::thread::spawn(move || -> Result<()> {
        loop {
            writeln!(std::io::stdout(), "{}", serde_json::to_string(&speaker.progress.status())?)?;
            std::thread::sleep(STATUS_EVERY);
        }
    });
    tally::write_packed(&file, &shard::run(&context, history)?)
}
