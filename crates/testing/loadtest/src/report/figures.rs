//! The keys of `report.json`, for the whole evening or for one population.

use super::failover::{self, FaultFigures};
use super::strikes::Groups;
use super::{Evening, Shard};
use crate::clock::RunMs;
use crate::plan::MatchKey;
use crate::tally::{ClientLog, Counts, ServerLog, Violations};
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

const MINUTE_MS: u32 = 60_000;
/// Over less, one late turn would look like a slow match.
const PACE_SPAN_MIN_MS: f64 = 10_000.0;
const MEGABYTE: f64 = 1e6;

macro_rules! figures {
    ($($key:ident: $type:ty,)*) => {
        /// `workloads/README.md` says what each means.
        #[derive(Clone, Debug, Default, Serialize)]
        pub struct Figures { $(pub $key: $type,)* }

        impl Figures {
            pub fn list(&self) -> Vec<(&'static str, Option<f64>)> {
                vec![$((stringify!($key), serde_json::json!(self.$key).as_f64()),)*]
            }
        }
    };
}

figures! {
    violations: u64,
    matches: u64,
    players: u64,
    spectators: u64,
    command_p50_ms: Option<f64>,
    command_p99_ms: Option<f64>,
    command_p999_ms: Option<f64>,
    smooth_share: Option<f64>,
    slots_closed_min: Option<f64>,
    inputs_offered: u64,
    inputs_delivered: u64,
    inputs_refused: u64,
    clients_dropped: u64,
    failover_gap_p99_ms: Option<f64>,
    failover_gap_max_ms: Option<f64>,
    reconnects_max: Option<f64>,
    bystander_gap_max_ms: Option<f64>,
    bystander_command_p99_ms: Option<f64>,
    unplanned_elections: u64,
    join_p99_ms: Option<f64>,
    joins_failed: u64,
    joins_from_snapshot: u64,
    snapshot_age_turns_p99: Option<f64>,
    divergences_planted: u64,
    divergences_missed: u64,
    flag_turns_max: Option<f64>,
    replays_checked: u64,
    server_cpu_us_per_match_turn: Option<f64>,
    matches_per_core: Option<f64>,
    server_rss_mb: Option<f64>,
    server_disk_mb: Option<f64>,
    fsync_p99_ms: Option<f64>,
    bot_cores: Option<f64>,
}

impl Figures {
    pub fn has(key: &str) -> bool {
        Figures::default().list().iter().any(|(name, _)| *name == key)
    }

    pub fn get(&self, key: &str) -> Option<f64> {
        self.list().into_iter().find(|(name, _)| *name == key)?.1
    }
}

/// The clients and sums that one set of figures is about. Failed machines have no part in its times.
pub struct Scope<'a> {
    pub evening: &'a Evening,
    groups: &'a Groups,
    pub counts: Counts,
    pub clients: Vec<&'a ClientLog>,
    pub faults: Vec<FaultFigures>,
    /// For each planted divergence, how many turns its flag took.
    flags: Vec<Option<u32>>,
}

/// The match in which a player waited longest for a turn.
#[derive(Serialize)]
pub struct WorstMatch {
    pub name: String,
    pub population: String,
    pub gap_ms: u32,
    pub at_s: f64,
}

/// One match, as the best placed of its honest players saw it.
#[derive(Default)]
struct Played {
    turns: u32,
    slots_closed: Option<f64>,
}

impl<'a> Scope<'a> {
    /// `late` has, for each population, the violations that no shard could see alone.
    pub fn new(
        evening: &'a Evening,
        groups: &'a Groups,
        population: Option<usize>,
        late: &[Violations],
    ) -> Scope<'a> {
        let wanted = |index: &usize| population.is_none_or(|it| it == *index);
        let (mut counts, mut clients) = (Counts::default(), Vec::new());
        for index in (0..late.len()).filter(wanted) {
            counts.violations.add(&late[index]);
            for Shard { tally, failed, .. } in &evening.shards {
                let theirs = &tally.populations[index];
                if *failed { counts.violations.add(&theirs.violations) } else { counts.add(theirs) }
            }
        }
        for shard in evening.shards.iter().filter(|shard| !shard.failed) {
            clients.extend(
                shard.tally.clients.iter().filter(|it| wanted(&evening.population_of(it.key))),
            );
        }
        let faults = failover::judge(evening, groups, &clients, &counts);
        for it in faults.iter().filter(|fault| fault.players_late > 0) {
            let first = vec![format!(
                "P8: {} players waited too long after the {}",
                it.players_late, it.fault
            )];
            counts.violations.add(&Violations { count: it.players_late, first });
        }
        // Seats that act in concert plant one divergence between them.
        let mut flags = BTreeMap::new();
        for &(key, turn, flag) in &counts.divergences {
            let known: &mut Option<u32> = flags.entry((key, turn)).or_default();
            *known = known.or(flag);
        }
        for ((key, turn), _) in flags.iter().filter(|(_, flag)| flag.is_none()) {
            counts
                .violations
                .note(format!("P17: turn {turn} of match {key} diverged with no flag"));
        }
        Scope { evening, groups, counts, clients, faults, flags: flags.into_values().collect() }
    }

    pub fn figures(&self) -> Figures {
        let Scope { counts, clients, .. } = self;
        let worst = |figure: fn(&FaultFigures) -> Option<f64>| {
            self.faults.iter().filter(|fault| fault.majority).filter_map(figure).reduce(f64::max)
        };
        let spans = |players: bool| {
            let these = clients.iter().filter(move |it| it.seat.is_some() == players);
            these.map(|it| (it.from_ms, it.until_ms))
        };
        let paces = played(self.evening, clients.iter().copied())
            .into_values()
            .filter_map(|it| it.slots_closed);
        Figures {
            violations: counts.violations.count,
            matches: most_at_once(match_spans(clients.iter().copied())),
            players: most_at_once(spans(true)),
            spectators: most_at_once(spans(false)),
            command_p50_ms: counts.commands.quantile_ms(0.5),
            command_p99_ms: counts.commands.quantile_ms(0.99),
            command_p999_ms: counts.commands.quantile_ms(0.999),
            smooth_share: smooth_share(clients.iter().copied()),
            slots_closed_min: paces.reduce(f64::min).map(round_down),
            inputs_offered: counts.inputs_offered,
            inputs_delivered: counts.inputs_delivered,
            inputs_refused: counts.inputs_refused,
            clients_dropped: clients.iter().filter(|client| client.dropped).count() as u64,
            failover_gap_p99_ms: worst(|fault| fault.gap_p99_ms),
            failover_gap_max_ms: worst(|fault| fault.gap_max_ms),
            reconnects_max: self
                .faults
                .iter()
                .map(|fault| fault.reconnects as f64)
                .reduce(f64::max),
            bystander_gap_max_ms: worst(|fault| fault.bystander_gap_max_ms),
            bystander_command_p99_ms: worst(|fault| fault.bystander_command_p99_ms),
            join_p99_ms: counts.joins.quantile_ms(0.99),
            joins_failed: counts.joins_failed,
            joins_from_snapshot: counts.snapshot_ages.count(),
            snapshot_age_turns_p99: counts.snapshot_ages.quantile(0.99),
            divergences_planted: self.flags.len() as u64,
            divergences_missed: self.flags.iter().filter(|flag| flag.is_none()).count() as u64,
            flag_turns_max: self.flags.iter().flatten().max().map(|&turns| turns.into()),
            replays_checked: counts.replays_checked,
            ..self.costs()
        }
    }

    /// Servers do not spend by population, so these are the whole evening's in every scope.
    fn costs(&self) -> Figures {
        let Evening { shards, workload, .. } = self.evening;
        let each = |figure: fn(&ServerLog) -> Option<f64>| {
            shards.iter().filter_map(move |it| figure(&it.tally.servers))
        };
        let sum = |figure| each(figure).reduce(|a, b| a + b);
        let clients = || shards.iter().flat_map(|shard| &shard.tally.clients);
        let turns: f64 =
            played(self.evening, clients()).values().map(|it| f64::from(it.turns)).sum();
        let match_s: f64 =
            match_spans(clients()).map(|(from, until)| f64::from(until - from) / 1e3).sum();
        let cpu_s = sum(|log| log.cpu_s).filter(|&cpu_s| cpu_s > 0.0 && turns > 0.0);
        let bot_cpu_s: f64 = shards.iter().map(|shard| shard.tally.bot_cpu_s).sum();
        Figures {
            unplanned_elections: failover::unplanned_elections(self.evening, self.groups),
            server_cpu_us_per_match_turn: cpu_s.map(|cpu_s| round(cpu_s * 1e6 / turns)),
            matches_per_core: cpu_s.map(|cpu_s| (match_s / cpu_s).round()),
            server_rss_mb: sum(|log| Some(log.rss_bytes? as f64 / MEGABYTE)).map(round),
            server_disk_mb: sum(|log| Some(log.disk_bytes? as f64 / MEGABYTE)).map(round),
            fsync_p99_ms: each(|log| log.fsync_p99_ms).reduce(f64::max).map(round),
            bot_cores: Some(round(bot_cpu_s / workload.duration_s)),
            ..Figures::default()
        }
    }

    pub fn worst_match(&self) -> Option<WorstMatch> {
        let hitches = self.clients.iter().flat_map(|it| it.hitches().map(|hitch| (it.key, hitch)));
        let (key, (at_ms, gap_ms)) = hitches.max_by_key(|(_, (_, gap_ms))| *gap_ms)?;
        let population =
            self.evening.workload.matches[self.evening.population_of(key)].name.clone();
        Some(WorstMatch { name: key.to_string(), population, gap_ms, at_s: f64::from(at_ms) / 1e3 })
    }
}

/// One machine of many: its bots, and its own servers.
pub fn of_machine(evening: &Evening, shard: &Shard) -> BTreeMap<&'static str, f64> {
    let (mut counts, tally) = (Counts::default(), &shard.tally);
    tally.populations.iter().for_each(|it| counts.add(it));
    let cores = |cpu_s: f64| round(cpu_s / evening.workload.duration_s);
    let ordinary_gaps = counts.seconds.iter().map(|second| second.gap_max_ms);
    let gaps =
        tally.clients.iter().flat_map(ClientLog::hitches).map(|(_, gap)| gap).chain(ordinary_gaps);
    let figures = [
        (
            "clients",
            Some(most_at_once(tally.clients.iter().map(|it| (it.from_ms, it.until_ms))) as f64),
        ),
        ("command_p99_ms", counts.commands.quantile_ms(0.99)),
        ("gap_max_ms", gaps.max().map(f64::from)),
        ("smooth_share", smooth_share(tally.clients.iter())),
        ("bot_cores", Some(cores(tally.bot_cpu_s))),
        ("server_cores", tally.servers.cpu_s.map(cores)),
        ("machine_busy", tally.servers.machine_busy.map(round)),
        ("server_rss_mb", tally.servers.rss_bytes.map(|bytes| round(bytes as f64 / MEGABYTE))),
        ("fsync_p99_ms", tally.servers.fsync_p99_ms.map(round)),
    ];
    figures.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// For a share, which rounding must not lift over its bound.
fn round_down(share: f64) -> f64 {
    (share * 1e6).floor() / 1e6
}

fn played<'a>(
    evening: &Evening,
    clients: impl Iterator<Item = &'a ClientLog>,
) -> FxHashMap<MatchKey, Played> {
    let span_min_ms = PACE_SPAN_MIN_MS.min(evening.workload.duration_s * 500.0);
    let mut matches: FxHashMap<_, Played> = FxHashMap::default();
    for &ClientLog { key, pace: (turns, ms), .. } in clients {
        let played = matches.entry(key).or_default();
        played.turns = played.turns.max(turns);
        if f64::from(ms) >= span_min_ms {
            let closed = f64::from(turns) * evening.period_ms(key) / f64::from(ms);
            played.slots_closed = Some(played.slots_closed.map_or(closed, |best| best.max(closed)));
        }
    }
    matches
}

/// A match is live from when its first player is in until the next one in its slot is.
fn match_spans<'a>(
    clients: impl Iterator<Item = &'a ClientLog>,
) -> impl Iterator<Item = (RunMs, RunMs)> {
    let mut spans: BTreeMap<MatchKey, (RunMs, RunMs)> = BTreeMap::new();
    for it in clients.filter(|it| it.seat.is_some() && it.from_ms < it.until_ms) {
        let span = spans.entry(it.key).or_insert((it.from_ms, it.until_ms));
        *span = (span.0.min(it.from_ms), span.1.max(it.until_ms));
    }
    let until_replaced = |(key, &(from, until)): (&MatchKey, &(RunMs, RunMs))| {
        (from, spans.get(&key.next()).map_or(until, |next| next.0.clamp(from, until)))
    };
    spans.iter().map(until_replaced).collect::<Vec<_>>().into_iter()
}

fn most_at_once(spans: impl Iterator<Item = (RunMs, RunMs)>) -> u64 {
    let mut changes: BTreeMap<RunMs, i64> = BTreeMap::new();
    for (from, until) in spans.filter(|(from, until)| from < until) {
        *changes.entry(from).or_default() += 1;
        *changes.entry(until).or_default() -= 1;
    }
    let (_, most) =
        changes.values().fold((0, 0), |(live, most), by| (live + by, most.max(live + by)));
    most as u64
}

/// A minute that has begun counts as a minute.
fn smooth_share<'a>(clients: impl Iterator<Item = &'a ClientLog>) -> Option<f64> {
    let (mut minutes, mut rough) = (0, 0);
    for it in clients.filter(|it| it.honest && it.seat.is_some() && it.from_ms < it.until_ms) {
        let minute = |at: RunMs| (at.clamp(it.from_ms, it.until_ms - 1) - it.from_ms) / MINUTE_MS;
        let spoilt = it.hitches().flat_map(|(at, gap)| minute(at)..=minute(at.saturating_add(gap)));
        minutes += u64::from(minute(it.until_ms)) + 1;
        rough += spoilt.collect::<BTreeSet<_>>().len() as u64;
    }
    (minutes > 0).then(|| round_down(1.0 - rough as f64 / minutes as f64))
}
