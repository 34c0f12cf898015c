//! The finished report, as it is written to `report.json` and printed.

use super::failover::FaultMetrics;
use super::results::Machines;
use super::witnesses::Witnesses;
use super::{audit, chains, cost, scope};
use crate::metrics::Metrics;
use crate::{feed, keyed_creates};
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;

/// A lag of the bots above this can decide a bound, so the printed report points it out.
const BOT_LAG_NOTED_MS: f64 = 50.0;

/// The contents of `report.json`.
#[derive(Serialize)]
pub struct Report {
    pub ok: bool,
    #[serde(flatten)]
    pub metrics: Metrics,
    /// The players that dialled the edge of their choice and kept a standby, and their share of all.
    pub roaming_players: u64,
    pub roaming_share: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub keyed_creates: Option<keyed_creates::Summary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub feed: Option<feed::Summary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub monthly_cost: Option<cost::Cost>,
    pub populations: BTreeMap<String, Metrics>,
    pub first_violations: Vec<String>,
    pub bounds: Vec<BoundCheck>,
    /// The injected faults, and then the witnessed ones with the longest gaps.
    pub faults: Vec<FaultMetrics>,
    pub chains: chains::Coverage,
    /// The verdict of `check-history` on the history, or why it could not be run.
    pub history_check: serde_json::Value,
    pub worst_match: Option<scope::WorstMatch>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub machines: Option<MachineReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub witnesses: Option<Witnesses>,
}

#[derive(Serialize)]
pub struct BoundCheck {
    pub key: String,
    /// The population that was judged, unless it was the whole run.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub population: Option<String>,
    pub min: Option<f64>,
    pub max: Option<f64>,
    pub value: Option<f64>,
    pub held: bool,
}

#[derive(Serialize)]
pub struct MachineReport {
    #[serde(flatten)]
    pub summary: Machines,
    /// The least, median and greatest value of each metric, over the machines whose bots count.
    pub spread: BTreeMap<&'static str, [f64; 3]>,
    /// The machine with the highest p99 of command latency.
    pub worst: Option<u32>,
    /// The machine with the median p99.
    pub median: Option<u32>,
    pub each: BTreeMap<u32, BTreeMap<&'static str, f64>>,
}

pub fn show(value: Option<f64>) -> String {
    value.map_or("null".into(), |value| value.to_string())
}

impl BoundCheck {
    pub fn new(
        key: &str,
        population: Option<&str>,
        [min, max]: [Option<f64>; 2],
        metrics: &Metrics,
    ) -> BoundCheck {
        let (value, population) = (metrics.get(key), population.map(String::from));
        let within = |it: f64| min.is_none_or(|min| min <= it) && max.is_none_or(|max| it <= max);
        BoundCheck { key: key.into(), population, min, max, value, held: value.is_some_and(within) }
    }

    /// The metric, and the population if the bound is for one.
    pub fn name(&self) -> String {
        self.population.as_ref().map_or(self.key.clone(), |it| format!("{} of {it}", self.key))
    }

    pub fn limits(&self) -> String {
        let limits = [("at least", self.min), ("at most", self.max)];
        let limits =
            limits.iter().filter_map(|(words, limit)| Some(format!("{words} {}", (*limit)?)));
        limits.collect::<Vec<_>>().join(" and ")
    }
}

impl Report {
    pub fn roaming(&self) -> String {
        let (count, percent) = (self.roaming_players, 100.0 * self.roaming_share);
        let hit: Vec<_> = self.faults.iter().map(|it| it.roaming_players_hit).collect();
        format!("{count} players ({percent:.2}%) roamed. The faults hit {hit:?} of them, in order.")
    }

    pub fn print(&self, out: &Path) {
        for (key, value) in self.metrics.list() {
            let bounds = || self.bounds.iter().filter(|bound| bound.key == key);
            if value.is_some() && bounds().all(|bound| bound.population.is_some()) {
                println!("{key:30}{:>12}", show(value));
            }
            for bound in bounds() {
                let (name, verdict) = (bound.name(), if bound.held { "held" } else { "MISSED" });
                println!("{name:30}{:>12}  {verdict}: {}", show(bound.value), bound.limits());
            }
        }
        if self.machines.is_some() {
            println!("{}", self.roaming());
        }
        self.keyed_creates.iter().for_each(|it| println!("{}", it.sentence()));
        self.feed.iter().for_each(|it| println!("{}", it.sentence()));
        println!("{}", audit::summary(&self.history_check));
        self.witnesses.iter().flat_map(Witnesses::sentences).for_each(|it| println!("{it}"));
        self.first_violations.iter().for_each(|violation| println!("VIOLATION {violation}"));
        if let Some(lag) = self.metrics.bot_lag_max_ms.filter(|&lag| lag > BOT_LAG_NOTED_MS) {
            println!("The bots themselves ran up to {lag} ms late, which the times above include.");
        }
        let verdict = if self.ok { "Every promise and bound held" } else { "FAILED" };
        println!("{verdict}: see {}", out.join("report.html").display());
    }
}
