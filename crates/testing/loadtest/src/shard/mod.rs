//! One process's part of the evening: a matchmaker that talks to the API, and crowds of bots.

mod agenda;
mod crowd;
mod matchmaker;
mod prefetch;
mod progress;
mod replays;
mod stage;
mod steering;

pub use matchmaker::Job;
pub use progress::Status;
pub use stage::{Finished, Stage};
pub use steering::Edges;

use crate::api::Access;
use crate::clock;
use crate::history::{Clock, Writing};
use crate::placement::Layout;
use crate::tally::Tally;
use crate::workload::Workload;
use crate::{bot, lock, watch};
use anyhow::Result;
use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::time::Duration;

/// Calls wait for a majority's disks, so many are made at once. The threads mostly sleep.
const MATCHMAKER_THREADS: usize = 32;
/// After the last bot has given up, for the sampled replays.
const WIND_DOWN: Duration = Duration::from_secs(20);

/// Everything that a shard is told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assignment {
    pub workload: Workload,
    pub layout: Layout,
    pub index: u32,
    pub access: Access,
    pub edges: Edges,
    /// Begins every label, and so keeps this run's matches apart from any others.
    pub run: String,
    pub ramp: Ramp,
    pub threads: usize,
    /// How long a crowd sleeps between looks at its sockets. It adds to the times measured.
    pub tick: Duration,
    pub history: PathBuf,
    pub history_files: u32,
    pub clock: Clock,
}

/// When the first matches are created.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ramp {
    pub from_ns: u64,
    pub length: Duration,
    pub start_timeout_s: u32,
}

/// Plays until the measured time is over and everyone has left. Someone else says when it begins.
pub fn run(stage: &Stage, history: Writing) -> Result<Tally> {
    // Every bot has a socket, and the usual soft limit is 1,024.
    ironfield_server_net::Descriptors::shares();
    let crowds = (0..stage.assignment.threads).map(|_| crowd::Crowd::new(stage));
    let crowds = crowds.collect::<Result<Vec<_>>>()?;
    let mut tally = Tally::new(stage.plan.slots.len());
    std::thread::scope(|scope| {
        let thread = || std::thread::Builder::new().name("crowd".into());
        let crowds = crowds.into_iter().map(|crowd| thread().spawn_scoped(scope, || crowd.run()));
        let crowds = crowds.collect::<Result<Vec<_>, _>>()?;
        for _ in 0..MATCHMAKER_THREADS {
            scope.spawn(|| matchmaker::serve(stage));
        }
        tally.bot_cpu_s = conduct(stage);
        stage.close();
        for crowd in crowds {
            tally.absorb(crowd.join().expect("a panic has been reported already")?);
        }
        anyhow::Ok(())
    })?;
    tally.absorb(std::mem::take(&mut lock(&stage.tally)));
    tally.clients.sort_by_key(|client| (client.key, client.seat));
    history.finish()?;
    Ok(tally)
}

/// Returns the CPU seconds that this process used in the measured time.
fn conduct(stage: &Stage) -> f64 {
    let cpu_s = || watch::usage(std::process::id()).map_or(0.0, |(cpu_s, _)| cpu_s);
    stage.timetable.wait_for(0.0);
    let before = cpu_s();
    matchmaker::plan_measured_time(stage);
    clock::sleep_until(stage.timetable.end());
    let used = cpu_s() - before;
    // Let the last measured inputs land first.
    std::thread::sleep(Duration::from_millis(1200));
    matchmaker::end_sampled_matches(stage);
    let deadline = stage.timetable.end() + bot::GIVE_UP_AFTER + WIND_DOWN;
    while !(stage.agenda.is_idle() && stage.progress.bots() == 0) && clock::now() < deadline {
        std::thread::sleep(Duration::from_millis(50));
    }
    used
}
