//! Counts the commands that missed the bound on latency, by what was the matter in the second in which each was sent.

use super::explanations::FULL_SHARE;
use super::results::RunResults;
use crate::late_turns::ON_TIME_OVER_PERIOD_MS;
use crate::placement::machine_of;
use crate::witness::record::{Record, overlap};
use crate::witness::rule::Testimony;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// A command counts under the first that fits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    OwnMachineStarved,
    /// A machine of the cell has just been made to fail, or has just returned.
    InjectedFault,
    OwnMachineFull,
    TwoOthersStarved,
    AnotherStarved,
    AnotherFull,
    None,
}

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Class {
    pub cause: Cause,
    pub commands: u64,
    /// Those that took over one period and 30 ms.
    pub slow: u64,
}

pub fn classify(results: &RunResults, testimony: &Testimony) -> Vec<Class> {
    let mut classes = BTreeMap::new();
    for shard in results.shards.iter().filter(|shard| !shard.is_lost) {
        let causes = causes(shard.index, results, testimony);
        let mut counts = vec![(0, 0); causes.len()];
        for client in &shard.tally.clients {
            let period = (results.period_ms(client.key) * 10.0).ceil() as u32;
            for (second, wait, count) in client.commands.iter(period) {
                let Some((commands, slow)) = counts.get_mut(second as usize) else { continue };
                *commands += u64::from(count);
                *slow += u64::from(wait > period + 10 * ON_TIME_OVER_PERIOD_MS);
            }
        }
        for (cause, (commands, slow)) in causes.into_iter().zip(counts) {
            let class = classes.entry(cause).or_insert(Class { cause, commands: 0, slow: 0 });
            (class.commands, class.slow) = (class.commands + commands, class.slow + slow);
        }
    }
    classes.into_values().collect()
}

/// Returns the cause for each second of this machine's bots.
fn causes(machine: u32, results: &RunResults, testimony: &Testimony) -> Vec<Cause> {
    let cell = testimony.layout.cell_of(machine);
    let in_cell = |&node| testimony.layout.cell_of(machine_of(node)) == cell;
    let faults = results.injected_faults.iter().filter(|it| it.nodes.iter().any(in_cell));
    let failovers = Vec::from_iter(faults.flat_map(|it| it.excused(results.clock.err_ms)));
    let each = |seconds: fn(&Record) -> BTreeSet<u32>| {
        Vec::from_iter(testimony.of_cell(cell).map(|(&it, record)| (it, seconds(record))))
    };
    let (starved, full) = (each(Record::starved_seconds), each(full_seconds));
    let cause = |second: u32| {
        let [starved, full] = [&starved, &full].map(|machines| {
            Vec::from_iter(machines.iter().filter(|it| it.1.contains(&second)).map(|it| it.0))
        });
        let span = f64::from(second) * 1e3..f64::from(second + 1) * 1e3;
        match () {
            _ if starved.contains(&machine) => Cause::OwnMachineStarved,
            _ if failovers.iter().any(|it| overlap(it, &span)) => Cause::InjectedFault,
            _ if full.contains(&machine) => Cause::OwnMachineFull,
            _ if starved.len() > 1 => Cause::TwoOthersStarved,
            _ if !starved.is_empty() => Cause::AnotherStarved,
            _ if !full.is_empty() => Cause::AnotherFull,
            _ => Cause::None,
        }
    };
    (0..results.workload.duration_s.ceil() as u32).map(cause).collect()
}

fn full_seconds(record: &Record) -> BTreeSet<u32> {
    let full = record.seconds.iter().filter(|(_, [busy, stolen])| busy + stolen >= FULL_SHARE);
    full.flat_map(|(end, _)| (end / 1e3 - 1.0) as u32..(end / 1e3).ceil() as u32).collect()
}
