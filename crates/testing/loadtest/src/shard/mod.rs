//! A shard is one process's part of a run. It has a pool of matchmaker threads that call the API,
//! and one or more threads of bots.

mod anywhere;
mod bot_thread;
mod matchmaker;
mod replays;

use crate::clock;
use crate::context::{Assignment, ShardContext};
use crate::history::WriterThread;
use crate::tally::Tally;
use crate::{bot, lock, monitor};
use anyhow::Result;
use std::time::Duration;

/// How many threads serve each of the matchmaker's queues. Each call waits for a majority's disks, so many are made at
/// once and the threads mostly sleep.
const MATCHMAKER_THREADS: usize = 32;
/// How long the shard waits for the replays of sampled matches after the last bot has given up.
const WIND_DOWN: Duration = Duration::from_secs(20);

/// Sets a shard up and schedules its first matches. Nothing happens until `run` is called.
pub fn prepare(assignment: Assignment) -> Result<(ShardContext, WriterThread)> {
    let (context, history) = ShardContext::new(assignment)?;
    matchmaker::plan_first_matches(&context);
    Ok((context, history))
}

/// Runs the shard until the measured time is over and every bot has left. The caller decides when
/// the measured time begins, through `ShardContext::window`.
pub fn run(context: &ShardContext, history: WriterThread) -> Result<Tally> {
    // Every bot has a socket, and the usual soft limit is 1,024.
    ironfield_server_net::Descriptors::shares();
    let bot_threads = (0..context.assignment.threads).map(|_| bot_thread::BotThread::new(context));
    let bot_threads = bot_threads.collect::<Result<Vec<_>>>()?;
    let mut tally = Tally::new(context.plan.slots.len());
    std::thread::scope(|scope| {
        let thread = || std::thread::Builder::new().name("bots".into());
        let bot_threads = bot_threads
            .into_iter()
            .map(|bot_thread| thread().spawn_scoped(scope, || bot_thread.run()));
        let bot_threads = bot_threads.collect::<Result<Vec<_>, _>>()?;
        for queue in &context.jobs.queues {
            for _ in 0..MATCHMAKER_THREADS {
                scope.spawn(|| matchmaker::serve(context, queue));
            }
        }
        tally.bot_cpu_s = supervise(context);
        context.close();
        for bot_thread in bot_threads {
            tally.absorb(bot_thread.join().expect("a panic has been reported already")?);
        }
        anyhow::Ok(())
    })?;
    tally.absorb(std::mem::take(&mut lock(&context.tally)));
    tally.clients.sort_by_key(|client| (client.key, client.seat));
    history.finish()?;
    Ok(tally)
}

/// Schedules the jobs of the measured time and waits until the shard is idle. Returns the CPU
/// seconds that this process used in the measured time.
fn supervise(context: &ShardContext) -> f64 {
    let cpu_s = || monitor::usage(std::process::id()).map_or(0.0, |(cpu_s, _)| cpu_s);
    context.window.wait_for(-f64::from(matchmaker::PREPARE_AHEAD_S.end));
    matchmaker::plan_preparations(context);
    context.window.wait_for(0.0);
    let before = cpu_s();
    matchmaker::plan_measured_time(context);
    clock::sleep_until(context.window.end());
    let used = cpu_s() - before;
    // Let the last measured inputs reach their turns before any match is ended.
    std::thread::sleep(Duration::from_millis(1200));
    matchmaker::end_sampled_matches(context);
    let deadline = context.window.end() + bot::GIVE_UP_AFTER + WIND_DOWN;
    while !(context.jobs.is_idle() && context.progress.bots() == 0) && clock::now() < deadline {
        std::thread::sleep(Duration::from_millis(50));
    }
    used
}
