//! `ironfield league merge` makes one report and one history from the results of many shards, and
//! from a list of the faults that the user injected. If the machines had witnesses, it makes a second
//! report and history, in which the stalls and silences that they saw are faults too, and the times of
//! bots whose own machine was starved are set aside.

use crate::history::Clock;
use crate::placement::{Layout, Placement, host_of};
use crate::plan::{MatchKey, Plan};
use crate::remote::{HISTORY_FILE, ShardFile, TALLY_FILE};
use crate::report::{
    self, InjectedFault, Machines, RunResults, Shard, Source, Witnesses, returned, starved,
};
use crate::tally::{self, Violations};
use crate::witness::entry::LOG_FILE;
use crate::witness::record::Record;
use crate::witness::rule::Testimony;
use crate::workload::Workload;
use anyhow::{Context, Result, ensure};
use ironfield_protocol::NodeId;
use serde::Deserialize;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

/// The folder, within the output, for the report that applies the witnesses' rule.
const RULE_FOLDER: &str = "rule";

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The shards' folders, or folders that hold them at any depth
    #[arg(required = true, value_name = "DIR")]
    shards: Vec<PathBuf>,
    /// The folder for the report and the history
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The faults that were injected: see deploy/league/README.md
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Machines that were lost for good, though no fault was injected. Each is judged as a fault
    #[arg(long, value_name = "K,K", value_delimiter = ',')]
    lost: Vec<u32>,
}

#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Faults {
    /// The most by which a fault's times can be wrong. It covers the error of the injector's clock
    /// and the time that injecting takes.
    err_ms: f64,
    fault: Vec<Fault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Fault {
    kind: String,
    at_unix_s: f64,
    until_unix_s: Option<f64>,
    /// The failed machines, each named by the index of its shard. Machine K also runs the host
    /// whose id is K + 1.
    #[serde(default)]
    machines: Vec<u32>,
    /// The hosts and gateways of one machine that has no shard.
    #[serde(default)]
    nodes: Vec<NodeId>,
}

impl Default for Faults {
    fn default() -> Faults {
        Faults { err_ms: 50.0, fault: Vec::new() }
    }
}

pub fn run(options: &Options) -> Result<bool> {
    let mut faults = options.faults.as_deref().map(read_faults).transpose()?.unwrap_or_default();
    let mut found = BTreeMap::new();
    for file in find_files(&options.shards, TALLY_FILE)? {
        let shard: ShardFile = tally::read_packed(&file)?;
        found.insert(shard.index, (file.with_file_name(HISTORY_FILE), shard));
    }
    let (_, first) = found.values().next().context("no shard's tally was found")?;
    let (layout, start_unix_s) = (first.layout.clone(), first.start_unix_s);
    let same_run = |it: &ShardFile| (&it.layout, it.start_unix_s) == (&layout, start_unix_s);
    ensure!(found.values().all(|(_, it)| same_run(it)), "the shards are not all from one run");
    let workload: Workload = serde_json::from_str(&first.workload)?;

    let records = read_records(&options.shards, start_unix_s)?;
    let testimony = Testimony { layout: layout.clone(), records };
    for &machine in &options.lost {
        ensure!(machine < layout.shards, "there is no machine {machine} among {}", layout.shards);
        let at_unix_s = start_unix_s + testimony.last_heard_ms(machine).unwrap_or(0.0) / 1e3;
        let (kind, machines) = ("loss".into(), vec![machine]);
        faults.fault.push(Fault { kind, at_unix_s, until_unix_s: None, machines, nodes: vec![] });
    }
    let mut failed: BTreeSet<_> = faults.fault.iter().flat_map(|it| it.machines.clone()).collect();
    let mut violations = Violations::default();
    for index in (0..layout.shards).filter(|index| !found.contains_key(index)) {
        if failed.insert(index) {
            violations.note(format!("shard {index} left no tally, and no fault explains that"));
        }
    }
    let (mut machines, excluded) = losses(&workload, &layout, &failed)?;
    report::clear(&options.out)?;
    let (mut shards, mut history_files) = (Vec::new(), 1);
    for (index, (history, ShardFile { mut tally, .. })) in found {
        let copy = options.out.join(format!("history/shard-{index}.jsonl"));
        history_files += u32::from(unpack_history(&history, &copy, &excluded)?);
        tally.rooms.retain(|(key, _)| !excluded.contains(&key.to_string()));
        shards.push(Shard { index, tally, is_lost: failed.contains(&index) });
    }
    let mut results = RunResults {
        injected_faults: faults
            .fault
            .iter()
            .flat_map(|it| it.injected_faults(start_unix_s))
            .collect(),
        clock: Clock { name: "faults".into(), err_ms: faults.err_ms, origin_ns: 0 },
        start_t: 0.0,
        machines: None,
        starved: BTreeMap::new(),
        workload,
        shards,
        violations,
        history_files,
    };
    testimony.correct_times(&mut results.injected_faults);
    for position in 0..results.shards.len() {
        let Shard { index, is_lost, .. } = results.shards[position];
        if let Some(back_ms) = last_return_of(index, &results.injected_faults).filter(|_| is_lost) {
            returned::count_from(&mut results, position, back_ms);
            machines.returned.push(index);
        }
    }
    results.machines = Some(machines);
    if testimony.records.is_empty() {
        return report::publish(&results, None, &options.out);
    }
    publish_both(results, &testimony, &options.out)
}

/// Publishes a report without the rule and one with it, and returns the verdict of the second.
fn publish_both(mut results: RunResults, testimony: &Testimony, out: &Path) -> Result<bool> {
    let under_rule = out.join(RULE_FOLDER);
    report::clear(&under_rule)?;
    for entry in std::fs::read_dir(out.join("history"))? {
        let entry = entry?;
        std::fs::hard_link(entry.path(), under_rule.join("history").join(entry.file_name()))?;
    }
    let witnessed = testimony.faults(&results.injected_faults, results.clock.err_ms);
    let witnesses = Witnesses::new(&results, testimony, &witnessed);
    println!("With only the injected faults:");
    report::publish(&results, Some(witnesses.clone()), out)?;
    println!("\nUnder the rule:");
    results.injected_faults.extend(witnessed);
    starved::set_aside(&mut results, testimony);
    report::publish(&results, Some(Witnesses { rule_applied: true, ..witnesses }), &under_rule)
}

fn read_records(folders: &[PathBuf], start_unix_s: f64) -> Result<BTreeMap<u32, Record>> {
    let mut records = BTreeMap::new();
    for file in find_files(folders, LOG_FILE)? {
        let bytes =
            std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
        records.extend(Record::parse(&String::from_utf8_lossy(&bytes), start_unix_s));
    }
    Ok(records)
}

fn read_faults(file: &Path) -> Result<Faults> {
    let read = || anyhow::Ok(toml::from_str(&ironfield_server_net::text::read(file)?)?);
    read().with_context(|| format!("cannot use the faults in {}", file.display()))
}

/// Returns when a machine came back for good, or `None` if it never failed or never came back.
fn last_return_of(machine: u32, faults: &[InjectedFault]) -> Option<f64> {
    let its = faults.iter().filter(|fault| fault.nodes.contains(&host_of(machine)));
    let returns: Option<Vec<_>> = its.map(|fault| fault.until_ms).collect();
    returns?.into_iter().reduce(f64::max)
}

impl Fault {
    /// Returns a separate fault for each machine. That is the stricter reading, since a single
    /// failure must be over in 2 s and a multiple one in 30 s.
    fn injected_faults(&self, start_unix_s: f64) -> Vec<InjectedFault> {
        let run_ms = |unix_s: f64| (unix_s - start_unix_s) * 1e3;
        let injected = |target: String, nodes| InjectedFault {
            kind: self.kind.clone(),
            target,
            nodes,
            machines: 1,
            from_ms: run_ms(self.at_unix_s),
            until_ms: self.until_unix_s.map(run_ms),
            certain_ms: None,
            counts_as_down: true,
            source: Source::Injector,
        };
        match (&self.machines[..], &self.nodes[..]) {
            ([], []) => vec![injected("no server".into(), Vec::new())],
            (_, [_, ..]) => vec![injected("a machine".into(), self.nodes.clone())],
            (machines, []) => machines
                .iter()
                .map(|it| injected(format!("machine {it}"), vec![host_of(*it)]))
                .collect(),
        }
    }
}

/// Returns the files with this name, at any depth in these folders.
fn find_files(folders: &[PathBuf], name: &str) -> Result<Vec<PathBuf>> {
    let (mut files, mut folders) = (Vec::new(), folders.to_vec());
    while let Some(folder) = folders.pop() {
        let entries = std::fs::read_dir(&folder);
        for entry in entries.with_context(|| format!("cannot read {}", folder.display()))? {
            match entry?.path() {
                path if path.is_dir() => folders.push(path),
                path if path.ends_with(name) => files.push(path),
                _ => {}
            }
        }
    }
    Ok(files)
}

/// Works out from the plan how many bots were lost with the failed machines. It also returns the
/// names of the sampled matches whose histories are therefore incomplete.
fn losses(
    workload: &Workload,
    layout: &Layout,
    failed: &BTreeSet<u32>,
) -> Result<(Machines, BTreeSet<String>)> {
    let mut workload = workload.clone();
    // Inputs play no part in who sits where, and their trace may not be on this machine.
    workload.matches.iter_mut().for_each(|population| population.inputs = Default::default());
    let plan = Plan::new(workload, 0)?;
    let spectators = plan.spectators();
    let placement = Placement::new(layout.clone(), &plan, &spectators);
    let players_lost =
        |slot| placement.players_of(&plan, slot).filter(|it| failed.contains(it)).count();
    let spectators_lost: Vec<_> =
        spectators.iter().filter(|it| failed.contains(&placement.of_spectator(it))).collect();
    let excluded = placement.sampled_slots().filter(|&slot| {
        players_lost(slot) > 0
            || spectators_lost.iter().any(|it| it.slot == slot && placement.records(it))
    });
    let excluded: BTreeSet<_> = excluded.map(|slot| MatchKey::first(slot).to_string()).collect();
    let machines = Machines {
        count: layout.shards,
        failed: failed.iter().copied().collect(),
        returned: Vec::new(),
        bots_left_out: ((0..plan.slot_count()).map(players_lost).sum::<usize>()
            + spectators_lost.len()) as u64,
        samples_left_out: excluded.len() as u64,
    };
    Ok((machines, excluded))
}

/// Unpacks a shard's history, leaving out the `excluded` matches. Returns whether any match remains
/// in it.
fn unpack_history(packed: &Path, copy: &Path, excluded: &BTreeSet<String>) -> Result<bool> {
    #[derive(Deserialize)]
    struct AnyLine<'a> {
        room: Option<&'a str>,
    }
    let unpack = || {
        let (mut out, mut has_rooms) = (BufWriter::new(File::create(copy)?), false);
        for line in BufReader::new(zstd::Decoder::new(File::open(packed)?)?).lines() {
            let line = line?;
            let room = serde_json::from_str::<AnyLine>(&line)?.room;
            if room.is_none_or(|room| !excluded.contains(room)) {
                has_rooms |= room.is_some();
                writeln!(out, "{line}")?;
            }
        }
        out.flush()?;
        if !has_rooms {
            std::fs::remove_file(copy)?;
        }
        anyhow::Ok(has_rooms)
    };
    unpack().with_context(|| format!("cannot unpack {}", packed.display()))
}
