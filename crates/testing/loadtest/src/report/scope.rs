//! Computes the report's metrics, for the whole run or for one population.

use super::failover::{self, FaultMetrics};
use super::groups::Groups;
use super::results::{Placed, RunResults, Shard};
use crate::clock::RunMs;
use crate::histogram::Histogram;
use crate::metrics::Metrics;
use crate::plan::MatchKey;
use crate::tally::{ClientLog, Counts, ServerLog, Violations};
use ironfield_protocol::smoothness;
use rustc_hash::FxHashMap;
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// The shortest time over which a match's pace is judged. Over less, one late turn would look like
/// a slow match.
const PACE_SPAN_MIN_MS: f64 = 10_000.0;
const MEGABYTE: f64 = 1e6;

/// The clients and totals from which one set of metrics is computed. A shard on a failed machine
/// contributes its violations, and its times only if the machine came back.
pub struct Scope<'a> {
    pub results: &'a RunResults,
    groups: &'a Groups,
    pub counts: Counts,
    pub clients: Vec<&'a ClientLog>,
    pub faults: Vec<FaultMetrics>,
    /// For each planted divergence, how many turns its flag took, or `None` if it never came.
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

/// How far and how fast one match ran, according to the honest player that saw the most of it.
#[derive(Default)]
struct Played {
    turns: u32,
    slots_closed: Option<f64>,
}

impl<'a> Scope<'a> {
    /// Gathers one `population`, or all of them if it is `None`. `late` holds, for each population,
    /// the violations that were found only by comparing shards.
    pub fn new(
        results: &'a RunResults,
        groups: &'a Groups,
        population: Option<usize>,
        late: &[Violations],
    ) -> Scope<'a> {
        let wanted = |index: &usize| population.is_none_or(|it| it == *index);
        let (mut counts, mut clients) = (Counts::default(), Vec::new());
        for index in (0..late.len()).filter(wanted) {
            counts.violations.add(&late[index]);
            for shard in &results.shards {
                let theirs = &shard.tally.populations[index];
                if shard.is_lost {
                    counts.violations.add(&theirs.violations)
                } else {
                    counts.add(theirs)
                }
            }
        }
        for shard in results.shards.iter().filter(|shard| !shard.is_lost) {
            clients.extend(shard.clients().filter(|it| wanted(&results.population_of(it.log.key))));
        }
        let faults = failover::judge(results, groups, &clients, &counts);
        let clients = clients.into_iter().map(|it| it.log).collect();
        for it in faults.iter().filter(|fault| fault.players_late > 0) {
            let first = vec![format!(
                "P8: {} players waited too long after the {}",
                it.players_late, it.fault
            )];
            counts.violations.add(&Violations { count: it.players_late, first });
        }
        // Seats that misbehave together plant a single divergence, so count each match and turn
        // once.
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
        Scope { results, groups, counts, clients, faults, flags: flags.into_values().collect() }
    }

    pub fn metrics(&self) -> Metrics {
        let Scope { counts, clients, .. } = self;
        let worst = |metric: fn(&FaultMetrics) -> Option<f64>| {
            self.faults.iter().filter(|fault| fault.majority).filter_map(metric).reduce(f64::max)
        };
        let spans = |players: bool| {
            let these = clients.iter().filter(move |it| it.seat.is_some() == players);
            these.map(|it| (it.from_ms, it.until_ms))
        };
        let paces = played(self.results, clients.iter().copied())
            .into_values()
            .filter_map(|it| it.slots_closed);
        let mut joins = Histogram::default();
        counts.seconds.iter().for_each(|second| joins.add(&second.joins));
        let aimed = counts.inputs_on_target + counts.inputs_misplaced;
        Metrics {
            violations: counts.violations.count,
            matches: most_at_once(match_spans(clients.iter().copied())),
            matches_refused: counts.matches_refused,
            players: most_at_once(spans(true)),
            spectators: most_at_once(spans(false)),
            // Once seconds are set aside, only the high quantiles are known.
            command_p50_ms: counts
                .commands
                .quantile_ms(0.5)
                .filter(|_| self.results.starved.is_empty()),
            command_p99_ms: counts.commands.quantile_ms(0.99),
            command_p999_ms: counts.commands.quantile_ms(0.999),
            aimed_command_p99_ms: counts.aimed_commands.quantile_ms(0.99),
            key_to_frame_p50_ms: counts.keys.quantile_ms(0.5),
            key_to_frame_p99_ms: counts.keys.quantile_ms(0.99),
            misplaced_share: (aimed > 0).then(|| counts.inputs_misplaced as f64 / aimed as f64),
            turns_ahead_p50: counts.turns_ahead.quantile(0.5),
            smooth_share: smooth_share(clients.iter().copied()),
            slots_closed_min: paces.reduce(f64::min).map(round_down),
            inputs_offered: counts.inputs_offered,
            inputs_delivered: counts.inputs_delivered,
            inputs_refused: counts.inputs_refused,
            clients_dropped: clients.iter().filter(|client| client.dropped).count() as u64,
            failover_gap_p99_ms: worst(|fault| fault.gap_p99_ms),
            failover_gap_max_ms: worst(|fault| fault.gap_max_ms),
            hit_command_p99_ms: worst(|fault| fault.hit_command_p99_ms),
            reconnects_max: self
                .faults
                .iter()
                .map(|fault| fault.reconnects as f64)
                .reduce(f64::max),
            bystander_gap_max_ms: worst(|fault| fault.bystander_gap_max_ms),
            bystander_command_p99_ms: worst(|fault| fault.bystander_command_p99_ms),
            bystander_worst_second_p99_ms: worst(|fault| fault.bystander_worst_second_p99_ms),
            return_gap_max_ms: worst(|fault| fault.return_gap_max_ms),
            join_p99_ms: joins.quantile_ms(0.99),
            joins_failed: counts.seconds.iter().map(|second| second.joins_failed).sum(),
            joins_from_snapshot: counts.snapshot_ages.count(),
            snapshot_age_turns_p99: counts.snapshot_ages.quantile(0.99),
            divergences_planted: self.flags.len() as u64,
            divergences_missed: self.flags.iter().filter(|flag| flag.is_none()).count() as u64,
            flag_turns_max: self.flags.iter().flatten().max().map(|&turns| turns.into()),
            replays_checked: counts.replays_checked,
            ..self.costs()
        }
    }

    /// Returns the metrics of resource use. It cannot be split by population, so every scope
    /// reports the whole run's.
    fn costs(&self) -> Metrics {
        let RunResults { shards, workload, .. } = self.results;
        let each = |metric: fn(&ServerLog) -> Option<f64>| {
            shards.iter().filter_map(move |it| metric(&it.tally.servers))
        };
        let sum = |metric| each(metric).reduce(|a, b| a + b);
        let clients = || shards.iter().flat_map(|shard| &shard.tally.clients);
        let turns: f64 =
            played(self.results, clients()).values().map(|it| f64::from(it.turns)).sum();
        let match_s: f64 =
            match_spans(clients()).map(|(from, until)| f64::from(until - from) / 1e3).sum();
        let cpu_s = sum(|log| log.cpu_s).filter(|&cpu_s| cpu_s > 0.0 && turns > 0.0);
        let bot_cpu_s: f64 = shards.iter().map(|shard| shard.tally.bot_cpu_s).sum();
        let traffic = shards.iter().map(|it| it.tally.servers.traffic).reduce(|a, b| a + b);
        let (traffic, lag) = (traffic.unwrap_or_default(), self.results.lag());
        Metrics {
            unplanned_elections: failover::unplanned_elections(self.results, self.groups),
            health_passes_after_s: failover::health_passes_after_s(self.results).map(round),
            server_cpu_us_per_match_turn: cpu_s.map(|cpu_s| round(cpu_s * 1e6 / turns)),
            matches_per_core: cpu_s.map(|cpu_s| (match_s / cpu_s).round()),
            egress_bytes_per_player_turn: traffic.egress_bytes_per_player_turn().map(round),
            peer_bytes_per_match_turn: traffic.peer_bytes_per_match_turn().map(round),
            server_rss_mb: sum(|log| Some(log.rss_bytes? as f64 / MEGABYTE)).map(round),
            server_disk_mb: sum(|log| Some(log.disk_bytes? as f64 / MEGABYTE)).map(round),
            fsync_p99_ms: each(|log| log.fsync_p99_ms).reduce(f64::max).map(round),
            bot_cores: Some(round(bot_cpu_s / workload.duration_s)),
            bot_lag_p99_ms: lag.playing.quantile_ms(0.99),
            bot_lag_max_ms: lag.playing.quantile_ms(1.0),
            bot_reconnect_lag_max_ms: Some(f64::from(lag.reconnecting_max) / 10.0),
            bot_replay_lag_max_ms: Some(f64::from(lag.replaying_max) / 10.0),
            ..Metrics::default()
        }
    }

    /// Returns the most roaming players that were in their matches at once.
    pub fn roaming_players(&self) -> u64 {
        most_at_once(self.clients.iter().filter(|it| it.roams).map(|it| (it.from_ms, it.until_ms)))
    }

    pub fn worst_match(&self) -> Option<WorstMatch> {
        let stalls = self.clients.iter().flat_map(|it| it.stalls().map(|stall| (it.key, stall)));
        let (key, (at_ms, gap_ms)) = stalls.max_by_key(|(_, (_, gap_ms))| *gap_ms)?;
        let population =
            self.results.workload.matches[self.results.population_of(key)].name.clone();
        Some(WorstMatch { name: key.to_string(), population, gap_ms, at_s: f64::from(at_ms) / 1e3 })
    }
}

/// Returns the metrics of one machine in a run on many: those of its bots and of its own servers.
pub fn of_machine(results: &RunResults, shard: &Shard) -> BTreeMap<&'static str, f64> {
    let (mut counts, tally) = (Counts::default(), &shard.tally);
    tally.populations.iter().for_each(|it| counts.add(it));
    let cores = |cpu_s: f64| round(cpu_s / results.workload.duration_s);
    let ordinary_gaps = counts.seconds.iter().map(|second| second.gap_max_ms);
    let gaps =
        tally.clients.iter().flat_map(ClientLog::stalls).map(|(_, gap)| gap).chain(ordinary_gaps);
    let metrics = [
        (
            "clients",
            Some(most_at_once(tally.clients.iter().map(|it| (it.from_ms, it.until_ms))) as f64),
        ),
        ("command_p99_ms", counts.commands.quantile_ms(0.99)),
        ("gap_max_ms", gaps.max().map(f64::from)),
        ("smooth_share", smooth_share(tally.clients.iter())),
        ("away_share", away_share(shard).map(round)),
        ("bot_cores", Some(cores(tally.bot_cpu_s))),
        ("bot_lag_max_ms", tally.lag.playing.quantile_ms(1.0)),
        ("server_cores", tally.servers.cpu_s.map(cores)),
        ("machine_busy", tally.servers.machine_busy.map(round)),
        ("server_rss_mb", tally.servers.rss_bytes.map(|bytes| round(bytes as f64 / MEGABYTE))),
        ("fsync_p99_ms", tally.servers.fsync_p99_ms.map(round)),
    ];
    metrics.into_iter().filter_map(|(key, value)| Some((key, value?))).collect()
}

/// Of the time of the players that began at their own machine's edge, returns the share that they spent at others.
fn away_share(shard: &Shard) -> Option<f64> {
    let (mut seconds, mut away) = (0, 0);
    for Placed { beside, log } in
        shard.clients().filter(|it| it.log.seat.is_some() && !it.log.roams)
    {
        for at_ms in (log.from_ms..log.until_ms).step_by(1000) {
            seconds += 1;
            away += u32::from(log.edge_at(at_ms) != Some(beside));
        }
    }
    (seconds > 0).then(|| f64::from(away) / f64::from(seconds))
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

/// Rounds a share down, so that rounding never lifts it over its bound.
fn round_down(share: f64) -> f64 {
    (share * 1e6).floor() / 1e6
}

fn played<'a>(
    results: &RunResults,
    clients: impl Iterator<Item = &'a ClientLog>,
) -> FxHashMap<MatchKey, Played> {
    let span_min_ms = PACE_SPAN_MIN_MS.min(results.workload.duration_s * 500.0);
    let mut matches: FxHashMap<_, Played> = FxHashMap::default();
    for &ClientLog { key, pace: (turns, ms), .. } in clients {
        let played = matches.entry(key).or_default();
        played.turns = played.turns.max(turns);
        if f64::from(ms) >= span_min_ms {
            let closed = f64::from(turns) * results.period_ms(key) / f64::from(ms);
            played.slots_closed = Some(played.slots_closed.map_or(closed, |best| best.max(closed)));
        }
    }
    matches
}

/// Returns the span in which each match was live. It begins when the first player is in, and ends
/// when the last leaves or the slot's next match begins.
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

fn smooth_share<'a>(clients: impl Iterator<Item = &'a ClientLog>) -> Option<f64> {
    let (mut minutes, mut rough) = (0, 0);
    for it in clients.filter(|it| it.honest && it.seat.is_some() && it.from_ms < it.until_ms) {
        let played = |at: RunMs| u64::from(at.clamp(it.from_ms, it.until_ms - 1) - it.from_ms);
        let minutes_of = |from, until| smoothness::minutes_of(played(from), played(until));
        let stalled = it.stalls().flat_map(|(at, gap)| minutes_of(at, at.saturating_add(gap)));
        minutes += minutes_of(it.from_ms, it.until_ms).count() as u64;
        rough += stalled.collect::<BTreeSet<_>>().len() as u64;
    }
    smoothness::smooth_share(minutes, rough).map(round_down)
}
