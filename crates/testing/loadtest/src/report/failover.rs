//! Attributes the players' stalls to faults.
//!
//! A player is *hit* by a fault that takes its match's leader or its own edge. Every other player
//! is a *bystander*. The two are measured separately. A witnessed fault also hits the bots on its
//! machine, and only the clients that depended on that machine stand by.

use super::groups::Groups;
use super::reach::{self, Dependants};
use super::results::{FAILOVER_MS, InjectedFault, Placed, RunResults, Source};
use crate::command_waits::CommandSeconds;
use crate::histogram::Histogram;
use crate::lag::Lag;
use crate::late_turns::ON_TIME_OVER_PERIOD_MS;
use crate::tally::{ClientLog, Counts};
use ironfield_protocol::NodeId;
use rustc_hash::FxHashSet;
use serde::Serialize;
use std::collections::BTreeSet;
use std::ops::Range;

/// How long bystanders are measured after a fault begins, and hit players after it is undone.
const AFTERMATH_MS: f64 = 5000.0;
/// How long before its fault a stall can begin. It begins at the last turn received, and a period
/// can be a second long.
const STALL_LEAD_MS: f64 = 1000.0;
/// How long after a fault is undone an election is still attributed to it.
const ELECTIONS_EXPLAINED_MS: f64 = 5000.0;
/// The same, for a fault that cost a group its majority.
const RECOVERY_MS: f64 = 30_000.0;
/// How long everybody is measured after a fault is undone. Leaders and clients go home in that time.
const RETURN_MS: f64 = 30_000.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultMetrics {
    pub fault: String,
    pub at_s: f64,
    pub until_s: Option<f64>,
    /// When the injector said that it began, if `at_s` and `until_s` come from witnesses instead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub injector_at_s: Option<f64>,
    /// Whether it is a stall or a silence that nobody injected.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub witnessed: bool,
    pub majority: bool,
    pub players_hit: u64,
    /// Those of them that could move to another edge, and their longest wait.
    pub roaming_players_hit: u64,
    pub roaming_gap_max_ms: Option<f64>,
    /// The matches in which it left some hit players with a turn that others had not got.
    pub matches_split: u64,
    pub gap_p99_ms: Option<f64>,
    pub gap_max_ms: Option<f64>,
    /// The hit players' command p99, from 2 s after the fault began until it was undone.
    pub hit_command_p99_ms: Option<f64>,
    /// Players that waited longer than P8 allows for one machine's failure.
    pub players_late: u64,
    pub reconnects: u64,
    pub bystander_gap_max_ms: Option<f64>,
    /// This also counts the hit players whose wait was too short to be a stall.
    pub bystander_command_p99_ms: Option<f64>,
    /// The command p99 of bystanders alone, in their worst second.
    pub bystander_worst_second_p99_ms: Option<f64>,
    /// Each second of the run in which they were measured, with their command p99 in it.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub bystander_seconds_p99_ms: Vec<(u32, f64)>,
    pub return_gap_max_ms: Option<f64>,
    /// How late the bots themselves were, while bystanders were measured.
    pub bot_lag_max_ms: Option<f64>,
}

/// A fault, and the spans of time whose waits are attributed to it.
struct FaultImpact<'a> {
    injected: &'a InjectedFault,
    majority: bool,
    /// The hosts that share a group with its nodes.
    neighbours: FxHashSet<NodeId>,
    /// The span in which hit players are measured. It runs from the earliest moment at which the
    /// fault can have begun until a while after it is undone, or until the next fault nearby.
    span: Range<f64>,
    /// The span in which bystanders are measured.
    aftermath: Range<f64>,
}

impl<'a> FaultImpact<'a> {
    fn new(injected: &'a InjectedFault, results: &RunResults, groups: &Groups) -> FaultImpact<'a> {
        let from = injected.from_ms - 2.0 * injected.err_ms(results.clock.err_ms);
        let until = injected.until_ms.unwrap_or(f64::INFINITY);
        let neighbours = groups.neighbours(&injected.nodes);
        let nearby = results
            .injected_faults
            .iter()
            .filter(|it| !it.is_witnessed() && it.nodes.iter().any(|id| neighbours.contains(id)));
        let next = nearby
            .map(|it| it.from_ms - STALL_LEAD_MS)
            .filter(|&at| at > injected.from_ms + FAILOVER_MS);
        let (span_end, aftermath_end) = match injected.source {
            Source::Rule => (until + FAILOVER_MS, until + FAILOVER_MS),
            _ => (next.fold(until + AFTERMATH_MS, f64::min), injected.from_ms + AFTERMATH_MS),
        };
        FaultImpact {
            injected,
            majority: injected.leaves_majority(results, groups),
            neighbours,
            span: from..span_end,
            aftermath: from..aftermath_end,
        }
    }

    fn hit(&self, client: Placed, groups: &Groups) -> bool {
        let leader = groups.at(client.log.group, self.span.start).map(|group| group.leader);
        let edge = client.log.edge_at(self.span.start.max(0.0) as u32);
        let is_witnessed = self.injected.is_witnessed();
        let own = is_witnessed.then_some(client.beside);
        leader.into_iter().chain(edge).chain(own).any(|node| self.injected.nodes.contains(&node))
            && (!is_witnessed || reach::touches(self.injected, &[client], groups))
    }

    /// Whether `other` can have lengthened this fault's failover, so that P8 does not bound it. One
    /// that took no server cannot, nor one among other groups, and a witnessed one is not let to.
    fn is_compounded_by(&self, other: &FaultImpact) -> bool {
        let (ours, theirs) = (&self.neighbours, &other.neighbours);
        let is_elsewhere = !ours.is_empty() && !theirs.is_empty() && ours.is_disjoint(theirs);
        overlaps(&other.span, self.span.start, self.span.end)
            && !(is_elsewhere || other.injected.nodes.is_empty() || other.injected.is_witnessed())
    }
}

/// What the judging of each fault needs.
struct Evidence<'a> {
    results: &'a RunResults,
    clients: &'a [Placed<'a>],
    counts: &'a Counts,
    lag: Lag,
    impacts: Vec<FaultImpact<'a>>,
    dependants: Dependants,
    /// For each client, the positions in `impacts` of the faults that hit it.
    hits: Vec<Vec<usize>>,
}

/// Returns the longest wait that any player began after `injected` was undone, and before the next
/// fault. A wait that a player began earlier belongs to the failover.
fn return_gap(
    injected: &InjectedFault,
    results: &RunResults,
    clients: &[Placed],
    counts: &Counts,
) -> Option<u32> {
    let from = injected.until_ms.filter(|_| !injected.is_witnessed())?;
    let others = results.injected_faults.iter().filter(|it| !it.is_witnessed());
    let later = others.map(|it| it.from_ms).filter(|&at| at > from);
    let span = from..later.map(|at| at - STALL_LEAD_MS).fold(from + RETURN_MS, f64::min);
    let waits = clients.iter().flat_map(|it| it.log.stalls().chain(it.log.late_turns.iter()));
    let late = waits.filter(|&(at, _)| span.contains(&at.into())).map(|(_, gap)| gap);
    let seconds = counts.seconds.iter().take(span.end as usize / 1000);
    late.chain(seconds.skip(from as usize / 1000 + 1).map(|second| second.gap_max_ms)).max()
}

/// Returns the seconds in which bystanders' commands are judged one by one. They run from the fault until
/// `RETURN_MS` after it is undone, or until the next fault, and always cover the aftermath.
fn bystanders_seconds(impact: &FaultImpact, results: &RunResults) -> Range<u32> {
    let FaultImpact { injected, aftermath, .. } = impact;
    if injected.is_witnessed() {
        return 0..0;
    }
    let others = results.injected_faults.iter().filter(|it| !it.is_witnessed());
    let later = others.map(|it| it.from_ms - STALL_LEAD_MS).filter(|&at| at > injected.from_ms);
    let settled = injected.until_ms.unwrap_or(f64::INFINITY) + RETURN_MS;
    let end = later.fold(settled, f64::min).max(aftermath.end);
    let end = end.min(results.workload.duration_s * 1e3);
    injected.from_ms as u32 / 1000..(end + 900.0) as u32 / 1000
}

/// Returns the whole seconds from the end of the failover until the fault is undone. The first may begin up to
/// a tenth of a second early.
fn seconds_after_failover(injected: &InjectedFault, results: &RunResults) -> Range<u32> {
    let until = injected.until_ms.unwrap_or(results.workload.duration_s * 1e3);
    let seconds = (injected.from_ms + FAILOVER_MS + 900.0) as u32 / 1000..until as u32 / 1000;
    if injected.is_witnessed() { 0..0 } else { seconds }
}

fn overlaps(span: &Range<f64>, from: f64, until: f64) -> bool {
    from < span.end && span.start < until
}

/// Returns the longest of a player's late waits that overlap `span`, if there is one.
fn longest_late_gap(client: &ClientLog, span: &Range<f64>) -> Option<u32> {
    let within =
        |&(at, gap): &(u32, u32)| overlaps(span, at.into(), f64::from(at) + f64::from(gap));
    client.stalls().chain(client.late_turns.iter()).filter(within).map(|(_, gap)| gap).max()
}

/// Returns the lowest byte of the first turn for which a fault kept a player waiting.
fn first_awaited(client: &ClientLog, fault: &InjectedFault, results: &RunResults) -> Option<u8> {
    let margin = results.period_ms(client.key) + fault.err_ms(results.clock.err_ms);
    let begins_near = |it: &&(u32, u8)| (f64::from(it.0) - fault.from_ms).abs() <= margin;
    client.awaited.iter().find(begins_near).map(|it| it.1)
}

pub fn judge(
    results: &RunResults,
    groups: &Groups,
    clients: &[Placed],
    counts: &Counts,
) -> Vec<FaultMetrics> {
    let impacts: Vec<_> =
        results.injected_faults.iter().map(|it| FaultImpact::new(it, results, groups)).collect();
    let dependants = Dependants::new(&results.injected_faults, clients, groups);
    let mut hits = vec![Vec::new(); clients.len()];
    for (index, impact) in impacts.iter().enumerate() {
        let near = dependants.of(impact.injected).into_iter();
        near.filter(|&it| impact.hit(clients[it], groups)).for_each(|it| hits[it].push(index));
    }
    let evidence =
        Evidence { results, clients, counts, lag: results.lag(), impacts, dependants, hits };
    // Each injected fault looks at every client, and a large run has a million.
    let indices = Vec::from_iter(0..evidence.impacts.len());
    let (evidence, threads) =
        (&evidence, std::thread::available_parallelism().map_or(1, usize::from));
    let judge_together = |indices: &[usize]| -> Vec<_> {
        std::thread::scope(|scope| {
            let judges =
                indices.iter().map(|&index| scope.spawn(move || judge_one(index, evidence)));
            let judges = Vec::from_iter(judges).into_iter();
            judges.map(|it| it.join().expect("a panic has been reported already")).collect()
        })
    };
    indices.chunks(threads).flat_map(judge_together).collect()
}

fn judge_one(index: usize, evidence: &Evidence) -> FaultMetrics {
    let Evidence { results, clients, counts, lag, impacts, dependants, hits } = evidence;
    let impact @ FaultImpact { injected, span, aftermath, .. } = &impacts[index];
    let is_concurrent = |other: usize| {
        other != index
            && overlaps(&impacts[other].aftermath, span.start, aftermath.end + STALL_LEAD_MS)
    };
    let witnessed = injected.is_witnessed();
    let judged = if witnessed { dependants.of(injected) } else { (0..clients.len()).collect() };
    // Latencies are kept by the second, so take the whole seconds that cover the span, short of at
    // most a tenth of a second at either end.
    let watched =
        (injected.from_ms + 100.0) as usize / 1000..(aftermath.end + 900.0) as usize / 1000;
    let seconds = counts.seconds.iter().take(watched.end).skip(watched.start);
    // A wait is filed under the second in which it began, which may be the one before the fault.
    let first_second = (span.start - STALL_LEAD_MS).max(0.0) as usize / 1000;
    let gap_seconds = counts.seconds.iter().take(watched.end).skip(first_second);
    let anyones_gap = gap_seconds.map(|second| second.gap_max_ms).max();
    // The result is exact for a player that had a late turn, and an upper bound for one whose turns
    // were all on time.
    let longest_gap = |client: &ClientLog, span| {
        let on_time = results.period_ms(client.key) as u32 + ON_TIME_OVER_PERIOD_MS;
        longest_late_gap(client, span).or(anyones_gap.map(|gap| gap.min(on_time)))
    };
    let (mut gaps, mut commands, mut bystander_gap) =
        (Histogram::default(), Histogram::default(), None);
    seconds.for_each(|second| commands.add(&second.commands));
    let mut bystanders = CommandSeconds::new(bystanders_seconds(impact, results));
    let mut hit = CommandSeconds::new(seconds_after_failover(injected, results));
    let period = |client: &ClientLog| (results.period_ms(client.key) * 10.0).ceil() as u32;
    let (mut metrics, mut awaited) = (FaultMetrics::default(), BTreeSet::new());
    let judged = judged.into_iter().map(|it| (clients[it].log, &hits[it]));
    for (client, hits) in judged.filter(|(client, _)| client.honest) {
        let mut welcomes = client.edges.iter().skip(1);
        metrics.reconnects += u64::from(welcomes.any(|(at, _)| span.contains(&f64::from(*at))));
        if client.seat.is_none()
            || !overlaps(aftermath, client.from_ms.into(), client.until_ms.into())
        {
            continue;
        }
        if f64::from(client.from_ms) <= injected.from_ms && hits.contains(&index) {
            let gap = longest_gap(client, span).unwrap_or(0);
            gaps.record(gap);
            awaited.extend(first_awaited(client, injected, results).map(|turn| (client.key, turn)));
            hit.add(&client.commands, period(client));
            if client.roams {
                metrics.roaming_players_hit += 1;
                metrics.roaming_gap_max_ms =
                    Some(metrics.roaming_gap_max_ms.unwrap_or(0.0).max(gap.into()));
            }
            metrics.gap_max_ms = Some(metrics.gap_max_ms.unwrap_or(0.0).max(gap.into()));
            metrics.players_late +=
                u64::from(f64::from(gap) > results.period_ms(client.key) + FAILOVER_MS);
        } else if !hits.iter().copied().any(is_concurrent) {
            bystander_gap = bystander_gap.max(longest_gap(client, aftermath));
            bystanders.add(&client.commands, period(client));
            let disturbed = client.disruptions.iter().flat_map(|disruption| &disruption.commands);
            let disturbed = disturbed.filter(|(at, _)| watched.contains(&(*at as usize / 1000)));
            disturbed.for_each(|(_, wait_ms)| commands.record(wait_ms * 10));
        }
    }
    let alone = (0..impacts.len()).all(|it| it == index || !impact.is_compounded_by(&impacts[it]));
    let p99s = bystanders.p99s_ms();
    FaultMetrics {
        fault: injected.title(),
        at_s: injected.from_ms.round() / 1e3,
        until_s: injected.until_ms.map(|ms| ms.round() / 1e3),
        injector_at_s: match injected.source {
            Source::Peers { injected_ms } => Some(injected_ms.round() / 1e3),
            _ => None,
        },
        witnessed,
        majority: impact.majority,
        players_hit: gaps.count(),
        matches_split: Vec::from_iter(awaited)
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|it| it.len() > 1)
            .count() as u64,
        gap_p99_ms: gaps.quantile(0.99).zip(metrics.gap_max_ms).map(|(p99, max)| p99.min(max)),
        hit_command_p99_ms: hit.p99_ms(),
        players_late: if alone && impact.majority && injected.machines == 1 {
            metrics.players_late
        } else {
            0
        },
        bystander_gap_max_ms: bystander_gap.map(f64::from),
        bystander_command_p99_ms: bystander_gap
            .and(commands.quantile_ms(0.99))
            .filter(|_| !witnessed),
        bystander_worst_second_p99_ms: p99s.iter().map(|it| it.1).reduce(f64::max),
        bystander_seconds_p99_ms: p99s,
        return_gap_max_ms: return_gap(injected, results, clients, counts).map(f64::from),
        bot_lag_max_ms: lag.playing_max(watched).map(|tenths| f64::from(tenths) / 10.0),
        ..metrics
    }
}

/// The longest that `health` took to pass after a fault was undone. It is `None` if `health` once failed until the
/// next fault, or the end of the run.
pub fn health_passes_after_s(results: &RunResults) -> Option<f64> {
    let faults = results.injected_faults.iter().filter(|it| !it.is_witnessed());
    let passes = results.shards.iter().flat_map(|shard| &shard.tally.servers.healthy_at);
    let wait_s = |undone_ms: f64| {
        let later = faults.clone().map(|it| it.from_ms).filter(|&at| at > undone_ms);
        let span = undone_ms..later.fold(f64::INFINITY, f64::min);
        let within = passes.clone().map(|&at| f64::from(at)).filter(|at| span.contains(at));
        Some((within.reduce(f64::min)? - undone_ms) / 1e3)
    };
    let waits: Option<Vec<_>> = faults.clone().filter_map(|it| it.until_ms).map(wait_s).collect();
    waits?.into_iter().reduce(f64::max)
}

/// Counts the elections that no fault explains: those won by a host that shares no group with a
/// machine that had just failed or returned.
pub fn unplanned_elections(results: &RunResults, groups: &Groups) -> u64 {
    let excuse = |injected: &InjectedFault| {
        let kept = injected.leaves_majority(results, groups);
        let grace = if kept { ELECTIONS_EXPLAINED_MS } else { RECOVERY_MS };
        let span = injected.from_ms - injected.err_ms(results.clock.err_ms)
            ..injected.until_ms.unwrap_or(f64::INFINITY) + grace;
        (span, groups.neighbours(&injected.nodes))
    };
    let excuses: Vec<_> = results.injected_faults.iter().map(excuse).collect();
    let elections = results.shards.iter().flat_map(|shard| &shard.tally.servers.elections);
    let excused =
        |at, host| excuses.iter().any(|(span, hosts)| span.contains(&at) && hosts.contains(&host));
    elections.filter(|(at, host, _)| !excused(f64::from(*at), *host)).map(|(_, _, won)| won).sum()
}
