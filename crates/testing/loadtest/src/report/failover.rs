//! Attributes the players' stalls to faults.
//!
//! A player is *hit* by a fault that takes its match's leader or its own edge. Every other player
//! is a *bystander*. The two are measured separately.

use super::injected_faults::Groups;
use super::results::{InjectedFault, RunResults};
use crate::histogram::Histogram;
use crate::late_turns::ON_TIME_OVER_PERIOD_MS;
use crate::tally::{ClientLog, Counts};
use serde::Serialize;
use std::ops::Range;

/// How long bystanders are measured after a fault begins, and hit players after it is undone.
const AFTERMATH_MS: f64 = 5000.0;
/// How long before its fault a stall can begin. It begins at the last turn received, and a period
/// can be a second long.
const STALL_LEAD_MS: f64 = 1000.0;
/// The longest wait, on top of one period, that P8 (failover in 2 s) allows.
const FAILOVER_MS: f64 = 2000.0;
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
    pub majority: bool,
    pub players_hit: u64,
    /// Those of them that could move to another edge, and their longest wait.
    pub roaming_players_hit: u64,
    pub roaming_gap_max_ms: Option<f64>,
    pub gap_p99_ms: Option<f64>,
    pub gap_max_ms: Option<f64>,
    /// Players that waited longer than P8 allows for one machine's failure.
    pub players_late: u64,
    pub reconnects: u64,
    pub bystander_gap_max_ms: Option<f64>,
    pub bystander_command_p99_ms: Option<f64>,
    pub return_gap_max_ms: Option<f64>,
    /// How late the bots themselves were, while bystanders were measured.
    pub bot_lag_max_ms: Option<f64>,
}

/// A fault, and the spans of time whose waits are attributed to it.
struct FaultImpact<'a> {
    injected: &'a InjectedFault,
    majority: bool,
    /// The span in which hit players are measured. It runs from the earliest moment at which the
    /// fault can have begun until a while after it is undone, or until the next fault nearby.
    span: Range<f64>,
    /// The span in which bystanders are measured.
    aftermath: Range<f64>,
}

impl<'a> FaultImpact<'a> {
    fn new(injected: &'a InjectedFault, results: &RunResults, groups: &Groups) -> FaultImpact<'a> {
        let from = injected.from_ms - 2.0 * results.clock.err_ms;
        let over = injected.until_ms.unwrap_or(f64::INFINITY) + AFTERMATH_MS;
        let neighbours = groups.neighbours(&injected.nodes);
        let nearby = results
            .injected_faults
            .iter()
            .filter(|it| it.nodes.iter().any(|id| neighbours.contains(id)));
        let next = nearby
            .map(|it| it.from_ms - STALL_LEAD_MS)
            .filter(|&at| at > injected.from_ms + FAILOVER_MS);
        FaultImpact {
            injected,
            majority: injected.leaves_majority(results, groups),
            span: from..next.fold(over, f64::min),
            aftermath: from..injected.from_ms + AFTERMATH_MS,
        }
    }

    fn hit(&self, client: &ClientLog, groups: &Groups) -> bool {
        let leader = groups.at(client.group, self.span.start).map(|group| group.leader);
        let edge = client.edge_at(self.span.start.max(0.0) as u32);
        leader.into_iter().chain(edge).any(|node| self.injected.nodes.contains(&node))
    }
}

/// Returns the longest wait that any player began after `injected` was undone, and before the next
/// fault. A wait that a player began earlier belongs to the failover.
fn return_gap(
    injected: &InjectedFault,
    results: &RunResults,
    clients: &[&ClientLog],
    counts: &Counts,
) -> Option<u32> {
    let from = injected.until_ms?;
    let later = results.injected_faults.iter().map(|it| it.from_ms).filter(|&at| at > from);
    let span = from..later.map(|at| at - STALL_LEAD_MS).fold(from + RETURN_MS, f64::min);
    let waits = clients.iter().flat_map(|it| it.stalls().chain(it.late_turns.iter()));
    let late = waits.filter(|&(at, _)| span.contains(&at.into())).map(|(_, gap)| gap);
    let seconds = counts.seconds.iter().take(span.end as usize / 1000);
    late.chain(seconds.skip(from as usize / 1000 + 1).map(|second| second.gap_max_ms)).max()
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

pub fn judge(
    results: &RunResults,
    groups: &Groups,
    clients: &[&ClientLog],
    counts: &Counts,
) -> Vec<FaultMetrics> {
    let impacts: Vec<_> =
        results.injected_faults.iter().map(|it| FaultImpact::new(it, results, groups)).collect();
    impacts
        .iter()
        .map(|impact| judge_one(impact, &impacts, results, groups, clients, counts))
        .collect()
}

fn judge_one(
    impact: &FaultImpact,
    impacts: &[FaultImpact],
    results: &RunResults,
    groups: &Groups,
    clients: &[&ClientLog],
    counts: &Counts,
) -> FaultMetrics {
    let FaultImpact { injected, span, aftermath, .. } = impact;
    let concurrent: Vec<_> = impacts
        .iter()
        .filter(|it| overlaps(&it.aftermath, span.start, aftermath.end + STALL_LEAD_MS))
        .collect();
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
    let mut metrics = FaultMetrics::default();
    for client in clients.iter().filter(|client| client.honest) {
        let mut welcomes = client.edges.iter().skip(1);
        metrics.reconnects += u64::from(welcomes.any(|(at, _)| span.contains(&f64::from(*at))));
        if client.seat.is_none()
            || !overlaps(aftermath, client.from_ms.into(), client.until_ms.into())
        {
            continue;
        }
        if f64::from(client.from_ms) <= injected.from_ms && impact.hit(client, groups) {
            let gap = longest_gap(client, span).unwrap_or(0);
            gaps.record(gap);
            if client.roams {
                metrics.roaming_players_hit += 1;
                metrics.roaming_gap_max_ms =
                    Some(metrics.roaming_gap_max_ms.unwrap_or(0.0).max(gap.into()));
            }
            metrics.gap_max_ms = Some(metrics.gap_max_ms.unwrap_or(0.0).max(gap.into()));
            metrics.players_late +=
                u64::from(f64::from(gap) > results.period_ms(client.key) + FAILOVER_MS);
        } else if !concurrent
            .iter()
            .any(|other| !std::ptr::eq(*other, impact) && other.hit(client, groups))
        {
            bystander_gap = bystander_gap.max(longest_gap(client, aftermath));
            let disturbed = client.disruptions.iter().flat_map(|disruption| &disruption.commands);
            let disturbed = disturbed.filter(|(at, _)| watched.contains(&(*at as usize / 1000)));
            disturbed.for_each(|(_, wait_ms)| commands.record(wait_ms * 10));
        }
    }
    let alone = impacts.iter().filter(|it| overlaps(&it.span, span.start, span.end)).count() == 1;
    FaultMetrics {
        fault: injected.title(),
        at_s: injected.from_ms.round() / 1e3,
        until_s: injected.until_ms.map(|ms| ms.round() / 1e3),
        majority: impact.majority,
        players_hit: gaps.count(),
        gap_p99_ms: gaps.quantile(0.99).zip(metrics.gap_max_ms).map(|(p99, max)| p99.min(max)),
        players_late: if alone && impact.majority && injected.machines == 1 {
            metrics.players_late
        } else {
            0
        },
        bystander_gap_max_ms: bystander_gap.map(f64::from),
        bystander_command_p99_ms: bystander_gap.and(commands.quantile_ms(0.99)),
        return_gap_max_ms: return_gap(injected, results, clients, counts).map(f64::from),
        bot_lag_max_ms: results.lag().playing_max(watched).map(|tenths| f64::from(tenths) / 10.0),
        ..metrics
    }
}

/// Counts the elections that no fault explains: those won by a host that shares no group with a
/// machine that had just failed or returned.
pub fn unplanned_elections(results: &RunResults, groups: &Groups) -> u64 {
    let excuse = |injected: &InjectedFault| {
        let kept = injected.leaves_majority(results, groups);
        let grace = if kept { ELECTIONS_EXPLAINED_MS } else { RECOVERY_MS };
        let span = injected.from_ms - results.clock.err_ms
            ..injected.until_ms.unwrap_or(f64::INFINITY) + grace;
        (span, groups.neighbours(&injected.nodes))
    };
    let excuses: Vec<_> = results.injected_faults.iter().map(excuse).collect();
    let elections = results.shards.iter().flat_map(|shard| &shard.tally.servers.elections);
    let excused =
        |at, host| excuses.iter().any(|(span, hosts)| span.contains(&at) && hosts.contains(&host));
    elections.filter(|(at, host, _)| !excused(f64::from(*at), *host)).map(|(_, _, won)| won).sum()
}
