//! The part of a report that says what the machines' witnesses saw.

use super::explanations::{self, Explanations};
use super::groups::Groups;
use super::results::{InjectedFault, Placed, RunResults, Source};
use super::{reach, slow_commands};
use crate::metrics::spread;
use crate::placement::machine_of;
use crate::witness::record::{Record, Span, overlap};
use crate::witness::rule::Testimony;
use serde::Serialize;
use std::collections::BTreeMap;

#[derive(Clone, Debug, Serialize)]
pub struct Witnesses {
    /// Whether this report judges the witnessed faults as faults.
    pub rule_applied: bool,
    /// The witnessed faults, those of the ramp-up included, and those of the measured time alone.
    pub faults: usize,
    pub faults_measured: usize,
    /// The share of the players' measured time that those faults excuse under the rule.
    pub player_time_share: f64,
    /// How many injected faults have their times from the witnesses, and not from the injector.
    pub injected_faults_timed: usize,
    pub late_turns: Explanations,
    /// All commands and the slow ones, by what was the matter when they were sent.
    pub commands: Vec<slow_commands::Class>,
    /// The share of the machines' measured seconds in which the rule sets their bots' times aside.
    pub starved_share: f64,
    /// The largest offset between the clocks of two machines of one cell.
    pub clock_offset_max_ms: Option<f64>,
    pub tallies_missing: Vec<u32>,
    pub records_missing: Vec<u32>,
    /// The machines whose witnesses missed over a tenth of the measured time.
    pub records_partial: Vec<u32>,
    /// The machines whose witnesses lacked real-time priority, and so gave no faults.
    pub not_real_time: Vec<u32>,
    /// The least, median and greatest of the machines' shares.
    pub busy: Option<[f64; 3]>,
    pub stolen: Option<[f64; 3]>,
    pub each: BTreeMap<u32, Shares>,
}

/// How a machine's cores spent the measured time.
#[derive(Clone, Debug, Serialize)]
pub struct Shares {
    pub busy: f64,
    pub stolen: f64,
    /// The stolen share of its worst second.
    pub stolen_max: f64,
    pub starved_seconds: usize,
    pub seconds: usize,
}

impl Witnesses {
    /// `results` must hold only the injected faults.
    pub fn new(results: &RunResults, testimony: &Testimony, witnessed: &[InjectedFault]) -> Self {
        let Testimony { layout, records } = testimony;
        let duration_s = results.workload.duration_s;
        let measured = 0.0..duration_s * 1e3;
        let shares = |(&machine, record)| Some((machine, Shares::new(record, &measured)?));
        let each: BTreeMap<_, _> = records.iter().filter_map(shares).collect();
        let those = |test: &dyn Fn(&u32) -> bool| (0..layout.shards).filter(test).collect();
        let seconds = |machine: &u32| each.get(machine).map_or(0, |it| it.seconds) as f64;
        let is_measured = |it: &&InjectedFault| {
            overlap(&(it.from_ms..it.until_ms.unwrap_or(f64::INFINITY)), &measured)
        };
        let sources = results.injected_faults.iter().map(|it| it.source);
        Witnesses {
            rule_applied: false,
            faults: witnessed.len(),
            faults_measured: witnessed.iter().filter(is_measured).count(),
            player_time_share: player_time_share(results, testimony, witnessed),
            injected_faults_timed: sources.filter(|it| *it != Source::Injector).count(),
            late_turns: explanations::find(results, testimony, witnessed),
            commands: slow_commands::classify(results, testimony),
            starved_share: each.values().map(|it| it.starved_seconds as f64).sum::<f64>()
                / (duration_s * f64::from(layout.shards)),
            clock_offset_max_ms: records
                .values()
                .filter_map(|it| it.offset_max_ms)
                .reduce(f64::max),
            tallies_missing: those(&|&k| results.shards.iter().all(|shard| shard.index != k)),
            records_missing: those(&|k| !records.contains_key(k)),
            records_partial: those(&|k| records.contains_key(k) && seconds(k) < 0.9 * duration_s),
            not_real_time: those(&|k| records.get(k).is_some_and(|it| it.was_ordinary)),
            busy: spread(each.values().map(|it| it.busy).collect()),
            stolen: spread(each.values().map(|it| it.stolen).collect()),
            each,
        }
    }

    /// Says the same in a few sentences.
    pub fn sentences(&self) -> Vec<String> {
        let Explanations { stall, silence, slow_sync, bot_lag, starved, full, none, .. } =
            self.late_turns;
        let show = |spread: Option<[f64; 3]>| {
            let percent = |[_, median, most]: [f64; 3]| (median * 100.0, most * 100.0);
            spread.map(percent).map_or("unknown".into(), |(a, b)| format!("{a:.1}% and {b:.1}%"))
        };
        vec![
            format!(
                "The witnesses saw {} faults that nobody injected, {} of them in the measured time. \
                 They cover {:.3}% of player-time, and this report {}.",
                self.faults,
                self.faults_measured,
                self.player_time_share * 100.0,
                if self.rule_applied { "judges them as faults" } else { "ignores them" },
            ),
            format!(
                "Machines were starved in {:.1}% of their seconds, and this report {} their own bots' times in those.",
                self.starved_share * 100.0,
                if self.rule_applied { "sets aside" } else { "counts" },
            ),
            format!(
                "{} injected faults are timed by the witnesses, and the rest by the injector.",
                self.injected_faults_timed
            ),
            format!(
                "Late turns outside injected faults: {stall} at a stall, {silence} at a silence, \
                 {slow_sync} at a slow sync, {bot_lag} from the bots' lag, {starved} beside a \
                 starved machine, {full} beside a full one, and {none} unexplained."
            ),
            format!(
                "The median and the worst machine were busy for {}, and had {} stolen. Clocks \
                 differed by up to {} ms.",
                show(self.busy),
                show(self.stolen),
                self.clock_offset_max_ms.map_or("null".into(), |ms| ms.to_string()),
            ),
            format!(
                "Machines with no tally: {:?}; with no witness's record: {:?}; with a partial one: \
                 {:?}; with no real-time priority: {:?}.",
                self.tallies_missing,
                self.records_missing,
                self.records_partial,
                self.not_real_time
            ),
        ]
    }
}

impl Shares {
    fn new(record: &Record, measured: &Span) -> Option<Shares> {
        let within = record.seconds.iter().filter(|(at, _)| measured.contains(&(at - 500.0)));
        let (busy, stolen): (Vec<_>, Vec<_>) = within.map(|(_, it)| (it[0], it[1])).unzip();
        let mean = |all: &[f64]| (all.iter().sum::<f64>() / all.len() as f64 * 1e3).round() / 1e3;
        let stolen_max = stolen.iter().copied().reduce(f64::max)?;
        let starved_seconds = record.starved_seconds().range(..(measured.end / 1e3) as u32).count();
        Some(Shares {
            busy: mean(&busy),
            stolen: mean(&stolen),
            stolen_max,
            starved_seconds,
            seconds: busy.len(),
        })
    }
}

fn player_time_share(results: &RunResults, testimony: &Testimony, faults: &[InjectedFault]) -> f64 {
    let (groups, layout) = (Groups::new(results), &testimony.layout);
    let cell_of = |node| layout.cell_of(machine_of(node));
    let mut by_cell: BTreeMap<_, Vec<_>> = BTreeMap::new();
    faults.iter().for_each(|it| by_cell.entry(cell_of(it.nodes[0])).or_default().push(it));
    let counted = results.shards.iter().filter(|it| !it.is_lost).flat_map(|it| it.clients());
    let mut players: Vec<Placed> = counted.filter(|it| it.log.seat.is_some()).collect();
    players.sort_by_key(|it| it.log.key);
    let (mut covered_ms, mut all_ms) = (0.0, 0.0);
    for room in players.chunk_by(|a, b| a.log.key == b.log.key) {
        let near = by_cell.get(&cell_of(room[0].beside)).into_iter().flatten();
        let touching = near.filter(|fault| reach::touches(fault, room, &groups));
        let mut spans: Vec<_> = touching.flat_map(|it| it.excused(results.clock.err_ms)).collect();
        spans.sort_by(|a, b| a.start.total_cmp(&b.start));
        for Placed { log, .. } in room {
            let (mut done_ms, until_ms) = (f64::from(log.from_ms), f64::from(log.until_ms));
            all_ms += (until_ms - done_ms).max(0.0);
            for span in &spans {
                covered_ms += (span.end.min(until_ms) - span.start.max(done_ms)).max(0.0);
                done_ms = done_ms.max(span.end);
            }
        }
    }
    (covered_ms / all_ms.max(1.0) * 1e6).ceil() / 1e6
}
