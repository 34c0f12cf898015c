//! Sets the players' hitches against the faults: who was hit, who stood by, and how each fared.

use super::Evening;
use super::strikes::{Groups, Strike};
use crate::histogram::Histogram;
use crate::late_turns::ON_TIME_OVER_PERIOD_MS;
use crate::tally::{ClientLog, Counts};
use serde::Serialize;
use std::ops::Range;

/// How long bystanders are watched after a fault, and those it hit after it is undone.
const AFTERMATH_MS: f64 = 5000.0;
/// A hitch begins at the last turn before its fault, which is up to a second earlier.
const HITCH_LEAD_MS: f64 = 1000.0;
/// P8, on top of one period.
const FAILOVER_MS: f64 = 2000.0;
/// How long after a fault or its end an election may still be its doing.
const ELECTIONS_EXPLAINED_MS: f64 = 5000.0;
const RECOVERY_MS: f64 = 30_000.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct FaultFigures {
    pub fault: String,
    pub at_s: f64,
    pub until_s: Option<f64>,
    pub majority: bool,
    pub players_hit: u64,
    pub gap_p99_ms: Option<f64>,
    pub gap_max_ms: Option<f64>,
    /// Players that waited longer than P8 allows for one machine's failure.
    pub players_late: u64,
    pub reconnects: u64,
    pub bystander_gap_max_ms: Option<f64>,
    pub bystander_command_p99_ms: Option<f64>,
}

/// A fault, and the times that are put down to it.
struct Case<'a> {
    strike: &'a Strike,
    majority: bool,
    /// From the earliest that it can have begun until its aftermath, or the next fault.
    span: Range<f64>,
    aftermath: Range<f64>,
}

impl<'a> Case<'a> {
    fn new(strike: &'a Strike, evening: &Evening, groups: &Groups) -> Case<'a> {
        let from = strike.from_ms - 2.0 * evening.clock.err_ms;
        let over = strike.until_ms.unwrap_or(f64::INFINITY) + AFTERMATH_MS;
        let neighbours = groups.neighbours(&strike.nodes);
        let nearby =
            evening.strikes.iter().filter(|it| it.nodes.iter().any(|id| neighbours.contains(id)));
        let next = nearby
            .map(|it| it.from_ms - HITCH_LEAD_MS)
            .filter(|&at| at > strike.from_ms + FAILOVER_MS);
        Case {
            strike,
            majority: strike.leaves_majority(evening, groups),
            span: from..next.fold(over, f64::min),
            aftermath: from..strike.from_ms + AFTERMATH_MS,
        }
    }

    fn hit(&self, client: &ClientLog, groups: &Groups) -> bool {
        let leader = groups.at(client.group, self.span.start).map(|group| group.leader);
        let edge = client.edge_at(self.span.start.max(0.0) as u32);
        leader.into_iter().chain(edge).any(|node| self.strike.nodes.contains(&node))
    }
}

fn overlaps(span: &Range<f64>, from: f64, until: f64) -> bool {
    from < span.end && span.start < until
}

/// The longest of a player's waits that overlap `span`, if any of them was late.
fn longest_late_gap(client: &ClientLog, span: &Range<f64>) -> Option<u32> {
    let within =
        |&(at, gap): &(u32, u32)| overlaps(span, at.into(), f64::from(at) + f64::from(gap));
    client.hitches().chain(client.late_turns.iter()).filter(within).map(|(_, gap)| gap).max()
}

pub fn judge(
    evening: &Evening,
    groups: &Groups,
    clients: &[&ClientLog],
    counts: &Counts,
) -> Vec<FaultFigures> {
    let cases: Vec<_> = evening.strikes.iter().map(|it| Case::new(it, evening, groups)).collect();
    cases.iter().map(|case| judge_one(case, &cases, evening, groups, clients, counts)).collect()
}

fn judge_one(
    case: &Case,
    cases: &[Case],
    evening: &Evening,
    groups: &Groups,
    clients: &[&ClientLog],
    counts: &Counts,
) -> FaultFigures {
    let Case { strike, span, aftermath, .. } = case;
    let concurrent: Vec<_> = cases
        .iter()
        .filter(|it| overlaps(&it.aftermath, span.start, aftermath.end + HITCH_LEAD_MS))
        .collect();
    // Whole seconds, and no more than a tenth of one short at either end.
    let watched = (strike.from_ms + 100.0) as usize / 1000..(aftermath.end + 900.0) as usize / 1000;
    let seconds = counts.seconds.iter().take(watched.end).skip(watched.start);
    // A wait is filed under the second in which it began, which may be the one before the fault.
    let first_second = (span.start - HITCH_LEAD_MS).max(0.0) as usize / 1000;
    let gap_seconds = counts.seconds.iter().take(watched.end).skip(first_second);
    let anyones_gap = gap_seconds.map(|second| second.gap_max_ms).max();
    // Exact for a player that had a late turn, and an upper bound for one whose turns were on time.
    let longest_gap = |client: &ClientLog, span| {
        let on_time = evening.period_ms(client.key) as u32 + ON_TIME_OVER_PERIOD_MS;
        longest_late_gap(client, span).or(anyones_gap.map(|gap| gap.min(on_time)))
    };
    let (mut gaps, mut commands, mut bystander_gap) =
        (Histogram::default(), Histogram::default(), None);
    seconds.for_each(|second| commands.add(&second.commands));
    let mut figures = FaultFigures::default();
    for client in clients.iter().filter(|client| client.honest) {
        let mut welcomes = client.edges.iter().skip(1);
        figures.reconnects += u64::from(welcomes.any(|(at, _)| span.contains(&f64::from(*at))));
        if client.seat.is_none()
            || !overlaps(aftermath, client.from_ms.into(), client.until_ms.into())
        {
            continue;
        }
        if f64::from(client.from_ms) <= strike.from_ms && case.hit(client, groups) {
            let gap = longest_gap(client, span).unwrap_or(0);
            gaps.record(gap);
            figures.gap_max_ms = Some(figures.gap_max_ms.unwrap_or(0.0).max(gap.into()));
            figures.players_late +=
                u64::from(f64::from(gap) > evening.period_ms(client.key) + FAILOVER_MS);
        } else if !concurrent
            .iter()
            .any(|other| !std::ptr::eq(*other, case) && other.hit(client, groups))
        {
            bystander_gap = bystander_gap.max(longest_gap(client, aftermath));
            let disturbed = client.episodes.iter().flat_map(|episode| &episode.commands);
            let disturbed = disturbed.filter(|(at, _)| watched.contains(&(*at as usize / 1000)));
            disturbed.for_each(|(_, wait_ms)| commands.record(wait_ms * 10));
        }
    }
    let alone = cases.iter().filter(|it| overlaps(&it.span, span.start, span.end)).count() == 1;
    FaultFigures {
        fault: strike.title(),
        at_s: strike.from_ms.round() / 1e3,
        until_s: strike.until_ms.map(|ms| ms.round() / 1e3),
        majority: case.majority,
        players_hit: gaps.count(),
        gap_p99_ms: gaps.quantile(0.99).zip(figures.gap_max_ms).map(|(p99, max)| p99.min(max)),
        players_late: if alone && case.majority && strike.machines == 1 {
            figures.players_late
        } else {
            0
        },
        bystander_gap_max_ms: bystander_gap.map(f64::from),
        bystander_command_p99_ms: bystander_gap.and(commands.quantile_ms(0.99)),
        ..figures
    }
}

/// Elections won by a host that shares no group with a machine that had just failed or returned.
pub fn unplanned_elections(evening: &Evening, groups: &Groups) -> u64 {
    let excuse = |strike: &Strike| {
        let kept = strike.leaves_majority(evening, groups);
        let grace = if kept { ELECTIONS_EXPLAINED_MS } else { RECOVERY_MS };
        let span =
            strike.from_ms - evening.clock.err_ms..strike.until_ms.unwrap_or(f64::INFINITY) + grace;
        (span, groups.neighbours(&strike.nodes))
    };
    let excuses: Vec<_> = evening.strikes.iter().map(excuse).collect();
    let elections = evening.shards.iter().flat_map(|shard| &shard.tally.servers.elections);
    let excused =
        |at, host| excuses.iter().any(|(span, hosts)| span.contains(&at) && hosts.contains(&host));
    elections.filter(|(at, host, _)| !excused(f64::from(*at), *host)).map(|(_, _, won)| won).sum()
}
