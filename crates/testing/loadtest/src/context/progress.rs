//! Counts a shard's progress while it runs, for the progress line and for choosing a fault's
//! target.

use crate::histogram::Histogram;
use crate::lock;
use ironfield_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Default)]
pub struct Progress {
    seats: AtomicU64,
    seated: AtomicU64,
    bots: AtomicU64,
    /// The latest status of each thread of bots.
    bot_threads: Mutex<BTreeMap<usize, Status>>,
    bot_threads_made: AtomicU64,
    last_error: Mutex<Option<String>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The number of seats in the first matches.
    pub seats: u64,
    /// How many of those seats have a player in a running match.
    pub seated: u64,
    pub bots: u64,
    /// The turns replayed so far by the bots that are still catching up.
    pub turns_replayed: u64,
    pub connected: BTreeMap<NodeId, u64>,
    /// The command latencies of a recent second.
    pub commands: Histogram,
    pub violations: u64,
    /// The last error from the API.
    pub last_error: Option<String>,
}

impl Progress {
    pub fn expect_seats(&self, count: usize) {
        self.seats.fetch_add(count as u64, Relaxed);
    }

    pub fn seated(&self, counts: bool) {
        self.seated.fetch_add(counts.into(), Relaxed);
    }

    pub fn bot_came(&self) {
        self.bots.fetch_add(1, Relaxed);
    }

    pub fn bot_went(&self) {
        self.bots.fetch_sub(1, Relaxed);
    }

    pub fn bots(&self) -> u64 {
        self.bots.load(Relaxed)
    }

    pub fn register_bot_thread(&self) -> usize {
        self.bot_threads_made.fetch_add(1, Relaxed) as usize
    }

    pub fn report_status(&self, bot_thread: usize, status: Status) {
        lock(&self.bot_threads).insert(bot_thread, status);
    }

    pub fn last_error(&self, what: String) {
        *lock(&self.last_error) = Some(what);
    }

    pub fn status(&self) -> Status {
        let (seats, seated) = (self.seats.load(Relaxed), self.seated.load(Relaxed));
        let last_error = lock(&self.last_error).clone();
        let mut status =
            Status { seats, seated, bots: self.bots(), last_error, ..Status::default() };
        lock(&self.bot_threads).values().for_each(|bot_thread| status.add(bot_thread));
        status
    }
}

impl Status {
    pub fn add(&mut self, other: &Status) {
        self.seats += other.seats;
        self.seated += other.seated;
        self.bots += other.bots;
        self.turns_replayed += other.turns_replayed;
        other
            .connected
            .iter()
            .for_each(|(node, count)| *self.connected.entry(*node).or_default() += count);
        self.commands.add(&other.commands);
        self.violations += other.violations;
        self.last_error = self.last_error.take().or_else(|| other.last_error.clone());
    }

    /// Formats the progress line. `run_s` is `None` before the measured time.
    pub fn line(&self, run_s: Option<f64>, duration_s: f64) -> String {
        let Status { seats, seated, bots, violations, .. } = self;
        let connected: u64 = self.connected.values().sum();
        match run_s {
            None => {
                let last_error =
                    self.last_error.as_ref().map(|it| format!(" (last refusal: {it})"));
                format!(
                    "starting: {seated} of {seats} players are in{}",
                    last_error.unwrap_or_default()
                )
            }
            Some(run_s) if run_s > duration_s => {
                format!("finishing: {bots} bots have yet to leave")
            }
            Some(run_s) => {
                let p99 =
                    self.commands.quantile_ms(0.99).map_or("-".into(), |ms| format!("{ms:.0} ms"));
                format!(
                    "{run_s:4.0} of {duration_s} s: {connected} of {bots} bots connected, \
                     undisturbed command p99 {p99}, {violations} violations"
                )
            }
        }
    }
}
