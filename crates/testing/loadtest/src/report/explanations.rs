//! Looks for the cause of each late turn that no injected fault excuses.
//!
//! A turn is late here if a player waited for it more than one period and 150 ms. An explanation is
//! something that coincided with the wait in the player's cell. It excuses nothing.

use super::results::{InjectedFault, RunResults, Shard};
use crate::placement::machine_of;
use crate::witness::record::{STARVED_SHARE, Span, overlap};
use crate::witness::rule::Testimony;
use ironfield_protocol::smoothness::STALL_OVER_PERIOD;
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::BTreeMap;

const LISTED_MAX: usize = 300;
/// How long before the witness's own sync the disk can have stopped.
const SYNC_MARGIN_MS: f64 = 250.0;
/// A machine is full in a second if this share of its time is stolen or busy. That delays its threads
/// again and again, though never long enough for a stall.
pub const FULL_SHARE: f64 = 0.9;

/// The number of late turns with each explanation. A turn counts under the first that fits.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Explanations {
    pub stall: u64,
    pub silence: u64,
    pub slow_sync: u64,
    pub bot_lag: u64,
    pub starved: u64,
    pub full: u64,
    pub none: u64,
    /// The seconds with the longest unexplained waits, in order of time.
    pub unexplained: Vec<Unexplained>,
    pub unexplained_not_listed: usize,
}

/// The unexplained waits that began in one second, among the bots of one machine.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Unexplained {
    pub machine: u32,
    pub at_s: u32,
    pub turns: u64,
    pub gap_max_ms: u32,
}

pub fn find(
    results: &RunResults,
    testimony: &Testimony,
    witnessed: &[InjectedFault],
) -> Explanations {
    let (mut found, mut unexplained) = (Explanations::default(), BTreeMap::new());
    for shard in results.shards.iter().filter(|shard| !shard.is_lost) {
        let cell = testimony.layout.cell_of(shard.index);
        let excused = |faults: &[InjectedFault], kind: Option<&str>| -> Vec<Span> {
            let in_cell = |&node| testimony.layout.cell_of(machine_of(node)) == cell;
            let here = faults.iter().filter(|it| it.nodes.iter().any(in_cell));
            let here = here.filter(|it| kind.is_none_or(|kind| it.kind == kind));
            here.flat_map(|it| it.excused(results.clock.err_ms)).collect()
        };
        let injected = excused(&results.injected_faults, None);
        let [stalls, silences] = ["stall", "silence"].map(|kind| excused(witnessed, Some(kind)));
        let syncs = testimony.of_cell(cell).flat_map(|(_, record)| &record.syncs);
        let syncs: Vec<_> = syncs.map(|it| it.start - SYNC_MARGIN_MS..it.end).collect();
        let seconds = |is: fn(f64, f64) -> bool| -> Vec<Span> {
            let all = testimony.of_cell(cell).flat_map(|(_, record)| &record.seconds);
            let picked = all.filter(|&&(_, [busy, stolen])| is(busy, stolen));
            picked.map(|&(end, _)| end - 1000.0..end).collect()
        };
        let starved = seconds(|_, stolen| stolen >= STARVED_SHARE);
        let full = seconds(|busy, stolen| busy + stolen >= FULL_SHARE);
        for client in &shard.tally.clients {
            for (at_ms, gap_ms) in client.stalls() {
                let wait = f64::from(at_ms)..f64::from(at_ms) + f64::from(gap_ms);
                let during = |spans: &[Span]| spans.iter().any(|span| overlap(span, &wait));
                let excess_ms = f64::from(gap_ms) - results.period_ms(client.key);
                if excess_ms <= STALL_OVER_PERIOD.as_millis() as f64 || during(&injected) {
                    continue;
                }
                *match () {
                    _ if during(&stalls) => &mut found.stall,
                    _ if during(&silences) => &mut found.silence,
                    _ if during(&syncs) => &mut found.slow_sync,
                    _ if 2.0 * lag_ms(shard, wait.end) >= excess_ms => &mut found.bot_lag,
                    _ if during(&starved) => &mut found.starved,
                    _ if during(&full) => &mut found.full,
                    _ => {
                        let (turns, longest): &mut (u64, u32) =
                            unexplained.entry((at_ms / 1000, shard.index)).or_default();
                        (*turns, *longest) = (*turns + 1, gap_ms.max(*longest));
                        &mut found.none
                    }
                } += 1;
            }
        }
    }
    let listed = unexplained.into_iter().map(|((at_s, machine), (turns, gap_max_ms))| {
        Unexplained { machine, at_s, turns, gap_max_ms }
    });
    found.unexplained = listed.collect();
    found.unexplained.sort_by_key(|it| Reverse(it.gap_max_ms));
    found.unexplained_not_listed = found.unexplained.len().saturating_sub(LISTED_MAX);
    found.unexplained.truncate(LISTED_MAX);
    found.unexplained.sort_by_key(|it| (it.at_s, it.machine));
    found
}

/// Returns the longest that a shard's bots can have left a turn unread which they read at `at_ms`.
fn lag_ms(shard: &Shard, at_ms: f64) -> f64 {
    // The lag is filed a moment before the turn is read.
    let seconds = (at_ms - 50.0) as usize / 1000..at_ms as usize / 1000 + 1;
    f64::from(shard.tally.lag.playing_max(seconds).unwrap_or(0)) / 10.0
}
