//! Judges an evening, and writes `report.json`, `report.html` and the history's faults.

mod audit;
mod chains;
mod failover;
mod figures;
mod html;
mod strikes;
#[cfg(test)]
mod tests;

pub use figures::Figures;
pub use strikes::Strike;

use crate::cluster::disk;
use crate::history::Clock;
use crate::plan::MatchKey;
use crate::tally::{Tally, Violations};
use crate::workload::Workload;
use anyhow::{Context, Result};
use failover::FaultFigures;
use figures::Scope;
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;
use strikes::Groups;

/// Everything that was seen and done.
pub struct Evening {
    pub workload: Workload,
    pub shards: Vec<Shard>,
    pub strikes: Vec<Strike>,
    /// Any that no shard knows of.
    pub violations: Violations,
    /// The clock of the strikes, and where on it the measured time starts.
    pub clock: Clock,
    pub start_t: f64,
    pub history_files: u32,
    /// `None` if all was on one machine.
    pub machines: Option<Machines>,
}

pub struct Shard {
    pub index: u32,
    pub tally: Tally,
    /// Its own machine was made to fail, so its times say nothing about the servers.
    pub failed: bool,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Machines {
    pub count: u32,
    pub failed: Vec<u32>,
    /// Bots on failed machines. They are in no timing figure.
    pub bots_left_out: u64,
    /// Sampled matches that had a client on a failed machine, and so have no whole record.
    pub samples_left_out: u64,
}

#[derive(Serialize)]
struct Report {
    ok: bool,
    #[serde(flatten)]
    figures: Figures,
    populations: BTreeMap<String, Figures>,
    first_violations: Vec<String>,
    bounds: Vec<BoundCheck>,
    faults: Vec<FaultFigures>,
    chains: chains::Coverage,
    /// What `check-history` made of the record, or why it could not be run.
    history_check: serde_json::Value,
    worst_match: Option<figures::WorstMatch>,
    #[serde(skip_serializing_if = "Option::is_none")]
    machines: Option<MachineReport>,
}

#[derive(Serialize)]
struct BoundCheck {
    key: String,
    min: Option<f64>,
    max: Option<f64>,
    value: Option<f64>,
    held: bool,
}

#[derive(Serialize)]
struct MachineReport {
    #[serde(flatten)]
    summary: Machines,
    /// The least, the median and the greatest over the machines that did not fail.
    spread: BTreeMap<&'static str, [f64; 3]>,
    /// By command p99.
    worst: Option<u32>,
    each: BTreeMap<u32, BTreeMap<&'static str, f64>>,
}

impl Evening {
    fn population_of(&self, key: MatchKey) -> usize {
        let mut end = 0;
        let holds = |it: &crate::workload::Population| {
            end += it.count;
            key.slot < end
        };
        self.workload.matches.iter().position(holds).unwrap_or(0)
    }

    fn period_ms(&self, key: MatchKey) -> f64 {
        1e3 / f64::from(self.workload.matches[self.population_of(key)].turn_hz)
    }
}

/// Makes `out` ready for a run, removing only what an earlier run wrote there.
pub fn clear(out: &Path) -> Result<()> {
    let clear = || {
        disk::wipe(&out.join("history"))?;
        for name in ["report.json", "report.html"] {
            let _ = std::fs::remove_file(out.join(name));
        }
        std::fs::create_dir_all(out.join("history"))
    };
    clear().with_context(|| format!("cannot write to {}", out.display()))
}

/// Returns whether every promise and bound held.
pub fn publish(evening: &Evening, out: &Path) -> Result<bool> {
    let groups = Groups::new(evening);
    strikes::record(evening, &groups, &out.join("history/faults.jsonl"))?;
    let mut late = vec![Violations::default(); evening.workload.matches.len()];
    let chains = chains::compare(evening, &mut late);
    let (history_check, mut violations) = audit::run(&out.join("history"));
    violations.add(&evening.violations);

    let scope = |population| Scope::new(evening, &groups, population, &late);
    let whole = scope(None);
    violations.add(&whole.counts.violations);
    let figures = Figures { violations: violations.count, ..whole.figures() };
    let names = evening.workload.matches.iter().map(|population| population.name.clone());
    let populations = names.zip(0..).map(|(name, index)| (name, scope(Some(index)).figures()));
    let bounds = evening.workload.expect.iter().map(|(key, bound)| {
        let (min, max, value) = (bound.min, bound.max, figures.get(key));
        let within = |it: f64| min.is_none_or(|min| min <= it) && max.is_none_or(|max| it <= max);
        BoundCheck { key: key.clone(), min, max, value, held: value.is_some_and(within) }
    });
    let bounds: Vec<_> = bounds.collect();
    let report = Report {
        ok: violations.count == 0 && bounds.iter().all(|bound| bound.held),
        populations: populations.collect(),
        first_violations: violations.first,
        faults: whole.faults.clone(),
        worst_match: whole.worst_match(),
        machines: evening.machines.clone().map(|summary| machine_report(evening, summary)),
        figures,
        bounds,
        chains,
        history_check,
    };
    std::fs::write(out.join("report.json"), serde_json::to_string_pretty(&report)? + "\n")?;
    std::fs::write(out.join("report.html"), html::page(&report, &whole))?;
    report.print(out);
    Ok(report.ok)
}

fn machine_report(evening: &Evening, summary: Machines) -> MachineReport {
    let working = evening.shards.iter().filter(|shard| !shard.failed);
    let each: BTreeMap<_, _> =
        working.map(|it| (it.index, figures::of_machine(evening, it))).collect();
    let mut values: BTreeMap<_, Vec<f64>> = BTreeMap::new();
    each.values().flatten().for_each(|(key, value)| values.entry(*key).or_default().push(*value));
    let spread = values.into_iter().map(|(key, mut all)| {
        all.sort_by(f64::total_cmp);
        (key, [all[0], all[all.len() / 2], all[all.len() - 1]])
    });
    let p99s = each.iter().filter_map(|(index, it)| Some((*index, *it.get("command_p99_ms")?)));
    let worst = p99s.max_by(|a, b| a.1.total_cmp(&b.1)).map(|(index, _)| index);
    MachineReport { summary, spread: spread.collect(), worst, each }
}

fn show(value: Option<f64>) -> String {
    value.map_or("null".into(), |value| value.to_string())
}

impl BoundCheck {
    fn limits(&self) -> String {
        let limits = [("at least", self.min), ("at most", self.max)];
        let limits =
            limits.iter().filter_map(|(words, limit)| Some(format!("{words} {}", (*limit)?)));
        limits.collect::<Vec<_>>().join(" and ")
    }
}

impl Report {
    fn print(&self, out: &Path) {
        for (key, value) in self.figures.list() {
            match self.bounds.iter().find(|bound| bound.key == key) {
                Some(bound) => {
                    let verdict = if bound.held { "held" } else { "MISSED" };
                    println!("{key:30}{:>12}  {verdict}: {}", show(value), bound.limits());
                }
                None if value.is_some() => println!("{key:30}{:>12}", show(value)),
                None => {}
            }
        }
        println!("{}", audit::summary(&self.history_check));
        self.first_violations.iter().for_each(|violation| println!("VIOLATION {violation}"));
        let verdict = if self.ok { "Every promise and bound held" } else { "FAILED" };
        println!("{verdict}: see {}", out.join("report.html").display());
    }
}
