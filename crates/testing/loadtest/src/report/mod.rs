//! Judges the results of a run, and writes `report.json`, `report.html`, its plots and the history's
//! file of faults.

mod audit;
mod chains;
mod cost;
mod document;
mod explanations;
mod failover;
mod groups;
mod html;
mod injected_faults;
mod reach;
pub mod results;
pub mod returned;
mod scope;
mod slow_commands;
pub mod starved;
#[cfg(test)]
mod tests;
mod witnesses;

pub use results::{InjectedFault, Machines, RunResults, Shard, Source};
pub use witnesses::Witnesses;

use crate::cluster::disk;
use crate::metrics::{Metrics, spread};
use crate::tally::Violations;
use crate::workload::{Bound, Workload};
use crate::{feed, keyed_creates};
use anyhow::{Context, Result};
use document::{BoundCheck, MachineReport, Report};
use failover::FaultMetrics;
use groups::Groups;
use scope::Scope;
use std::collections::BTreeMap;
use std::path::Path;

/// The most witnessed faults that a report lists. Its figures count them all.
const WITNESSED_LISTED_MAX: usize = 100;

/// Makes `out` ready for a run, removing only what an earlier run wrote there.
pub fn clear(out: &Path) -> Result<()> {
    let clear = || {
        disk::wipe(&out.join("history"))?;
        for name in ["report.json", "report.html"].iter().chain(&html::PLOT_FILES) {
            let _ = std::fs::remove_file(out.join(name));
        }
        std::fs::create_dir_all(out.join("history"))
    };
    clear().with_context(|| format!("cannot write to {}", out.display()))
}

/// Writes the report into `out`, prints it, and returns whether every promise and bound held.
pub fn publish(results: &RunResults, witnesses: Option<Witnesses>, out: &Path) -> Result<bool> {
    let groups = Groups::new(results);
    injected_faults::record(results, &groups, &out.join("history"))?;
    let mut late = vec![Violations::default(); results.workload.matches.len()];
    let chains = chains::compare(results, &mut late);
    let (history_check, mut violations) = audit::run(&out.join("history"));
    violations.add(&results.violations);
    let keyed_creates = judge_keyed_creates(results, &mut violations);
    let tallies = results.shards.iter().map(|shard| &shard.tally);
    let feed = feed::check(tallies, &mut violations);

    let scope = |population| Scope::new(results, &groups, population, &late);
    let whole = scope(None);
    violations.add(&whole.counts.violations);
    let metrics = Metrics { violations: violations.count, ..whole.metrics() };
    let names = results.workload.matches.iter().map(|population| population.name.clone());
    let populations: BTreeMap<_, _> =
        names.zip(0..).map(|(name, index)| (name, scope(Some(index)).metrics())).collect();
    let bounds = check_bounds(&results.workload, &metrics, &populations);
    let roaming_players = whole.roaming_players();
    let report = Report {
        roaming_players,
        roaming_share: roaming_players as f64 / metrics.players.max(1) as f64,
        ok: violations.count == 0 && bounds.iter().all(|bound| bound.held),
        keyed_creates,
        feed,
        monthly_cost: cost::of(results),
        populations,
        first_violations: violations.first,
        faults: listed(&whole.faults),
        worst_match: whole.worst_match(),
        machines: results.machines.clone().map(|summary| machine_report(results, summary)),
        witnesses,
        metrics,
        bounds,
        chains,
        history_check,
    };
    std::fs::write(out.join("report.json"), serde_json::to_string_pretty(&report)? + "\n")?;
    let plots = html::plots(&whole);
    std::fs::write(out.join("report.html"), html::page(&report, &plots))?;
    for (name, plot) in html::PLOT_FILES.iter().zip(plots) {
        std::fs::write(out.join(name), plot + "\n")?;
    }
    report.print(out);
    Ok(report.ok)
}

/// Of the creates that a failed machine asked for, only those that got a wrong answer count.
fn judge_keyed_creates(
    results: &RunResults,
    violations: &mut Violations,
) -> Option<keyed_creates::Summary> {
    let counted = results.shards.iter().flat_map(|shard| {
        shard.tally.keyed_creates.iter().filter(|it| !shard.is_lost || it.is_duplicate)
    });
    for it in counted.clone().filter(|it| it.is_duplicate) {
        violations.note(format!("a repeated create made a second match, at {} ms", it.at_ms));
    }
    keyed_creates::Summary::of(counted)
}

/// Judges the workload's bounds: `min` and `max` for the whole run, and `over_period` for each population.
fn check_bounds(
    workload: &Workload,
    whole: &Metrics,
    populations: &BTreeMap<String, Metrics>,
) -> Vec<BoundCheck> {
    let mut checks = Vec::new();
    for (key, &Bound { min, max, over_period }) in &workload.expect {
        if min.is_some() || max.is_some() || over_period.is_none() {
            checks.push(BoundCheck::new(key, None, [min, max], whole));
        }
        let Some(margin_ms) = over_period else { continue };
        for it in workload.matches.iter().filter(|it| it.count > 0) {
            let max = (10_000.0 / f64::from(it.turn_hz)).round() / 10.0 + margin_ms;
            let metrics = &populations[&it.name];
            checks.push(BoundCheck::new(key, Some(&it.name), [None, Some(max)], metrics));
        }
    }
    checks
}

fn machine_report(results: &RunResults, summary: Machines) -> MachineReport {
    let working = results.shards.iter().filter(|shard| !shard.is_lost);
    let each: BTreeMap<_, _> =
        working.map(|it| (it.index, scope::of_machine(results, it))).collect();
    let mut values: BTreeMap<_, Vec<f64>> = BTreeMap::new();
    each.values().flatten().for_each(|(key, value)| values.entry(*key).or_default().push(*value));
    let spread = values.into_iter().filter_map(|(key, all)| Some((key, spread(all)?)));
    let p99s = each.iter().filter_map(|(index, it)| Some((*index, *it.get("command_p99_ms")?)));
    let mut p99s: Vec<_> = p99s.collect();
    p99s.sort_by(|a, b| a.1.total_cmp(&b.1));
    let [worst, median] = [p99s.last(), p99s.get(p99s.len() / 2)].map(|it| Some(it?.0));
    MachineReport { summary, spread: spread.collect(), worst, median, each }
}

fn listed(faults: &[FaultMetrics]) -> Vec<FaultMetrics> {
    let (mut witnessed, injected): (Vec<_>, Vec<_>) = faults.iter().partition(|it| it.witnessed);
    let gap = |it: &FaultMetrics| it.gap_max_ms.unwrap_or(0.0);
    witnessed.sort_by(|a, b| gap(b).total_cmp(&gap(a)));
    witnessed.truncate(WITNESSED_LISTED_MAX);
    injected.into_iter().chain(witnessed).cloned().collect()
}
