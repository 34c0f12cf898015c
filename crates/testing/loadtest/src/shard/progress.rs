//! How a shard is getting on, for the progress line and for choosing a fault's target.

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
    /// As each crowd last said.
    crowds: Mutex<BTreeMap<usize, Status>>,
    crowds_made: AtomicU64,
    trouble: Mutex<Option<String>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// Of the first matches: all their seats, and those that are in a running match.
    pub seats: u64,
    pub seated: u64,
    pub bots: u64,
    /// By the bots that are still on their way in.
    pub turns_replayed: u64,
    pub connected: BTreeMap<NodeId, u64>,
    /// Of a recent second.
    pub commands: Histogram,
    pub violations: u64,
    /// The last thing that the API refused.
    pub trouble: Option<String>,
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

    pub fn new_crowd(&self) -> usize {
        self.crowds_made.fetch_add(1, Relaxed) as usize
    }

    pub fn crowd_says(&self, crowd: usize, status: Status) {
        lock(&self.crowds).insert(crowd, status);
    }

    pub fn trouble(&self, what: String) {
        *lock(&self.trouble) = Some(what);
    }

    pub fn status(&self) -> Status {
        let (seats, seated) = (self.seats.load(Relaxed), self.seated.load(Relaxed));
        let trouble = lock(&self.trouble).clone();
        let mut status = Status { seats, seated, bots: self.bots(), trouble, ..Status::default() };
        lock(&self.crowds).values().for_each(|crowd| status.add(crowd));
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
        self.trouble = self.trouble.take().or_else(|| other.trouble.clone());
    }

    /// `run_s` is `None` before the measured time.
    pub fn line(&self, run_s: Option<f64>, duration_s: f64) -> String {
        let Status { seats, seated, bots, violations, .. } = self;
        let connected: u64 = self.connected.values().sum();
        match run_s {
            None => {
                let trouble = self.trouble.as_ref().map(|it| format!(" (last refusal: {it})"));
                format!(
                    "starting: {seated} of {seats} players are in{}",
                    trouble.unwrap_or_default()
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
