//! Counts the bots of a failed machine from the time when that machine is back.
//!
//! What they measured while they were frozen or cut off says nothing about the servers. What they
//! measure afterwards does, and nobody else may see it: a host that returns and then collapses stalls
//! only its own clients.

use super::results::{FAILOVER_MS, RunResults};
use crate::bot::timings::NEVER_ARRIVED;
use crate::clock::RunMs;
use crate::histogram::tenths_of_ms;
use crate::tally::{ClientLog, Counts, Second, Violations};

/// How long the bots get to reconnect and catch up before they count again.
const SETTLE_MS: f64 = 5000.0;

/// Makes shard `position` count from soon after `back_ms`, and notes each of its players that still
/// stalls for longer than P8 allows before any other fault begins.
pub fn count_from(results: &mut RunResults, position: usize, back_ms: f64) {
    // Commands and joins are kept by the second.
    let from_ms = ((back_ms + SETTLE_MS) as RunMs).next_multiple_of(1000);
    let mut tally = std::mem::take(&mut results.shards[position].tally);
    tally.lag = Default::default();
    tally.keyed_creates.retain(|it| it.at_ms >= from_ms || it.is_duplicate);
    tally.populations.iter_mut().for_each(|counts| restart_counts(counts, from_ms));
    for client in &mut tally.clients {
        forget_before(client, from_ms);
        let counts = &mut tally.populations[results.population_of(client.key)];
        let commands = client.disruptions.iter().flat_map(|disruption| &disruption.commands);
        commands.for_each(|(_, wait_ms)| counts.commands.record(wait_ms * 10));
    }
    for counts in &mut tally.populations {
        counts.inputs_offered = counts.commands.count();
        counts.inputs_delivered = counts.commands.count_below(tenths_of_ms(NEVER_ARRIVED));
    }

    let starts = results.injected_faults.iter().map(|fault| fault.from_ms);
    let next_fault_ms = starts.filter(|&at| at > back_ms).fold(f64::INFINITY, f64::min);
    let is_late = |client: &&ClientLog| {
        let allowed = results.period_ms(client.key) + FAILOVER_MS;
        let mut stalls = client.stalls().map(|(at, gap)| (f64::from(at), f64::from(gap)));
        stalls.any(|(at, gap)| gap > allowed && at + allowed < next_fault_ms)
    };
    let count = tally.clients.iter().filter(is_late).count() as u64;
    let shard = &mut results.shards[position];
    if count > 0 {
        let what =
            format!("P8: {count} players still stalled after machine {} returned", shard.index);
        results.violations.add(&Violations { count, first: vec![what] });
    }
    (shard.tally, shard.is_lost) = (tally, false);
}

/// Keeps the violations, the planted divergences, and the seconds from `from_ms` on. The commands' latencies are rebuilt from
/// those seconds, which round short ones up.
fn restart_counts(counts: &mut Counts, from_ms: RunMs) {
    let Counts { violations, divergences, mut seconds, .. } = std::mem::take(counts);
    seconds.iter_mut().take(from_ms as usize / 1000).for_each(|it| *it = Second::default());
    seconds.iter().for_each(|second| counts.commands.add(&second.commands));
    (counts.violations, counts.divergences, counts.seconds) = (violations, divergences, seconds);
}

/// A stall that was still going on at `from_ms` keeps the part that came after.
fn forget_before(client: &mut ClientLog, from_ms: RunMs) {
    client.dropped &= client.until_ms > from_ms;
    client.from_ms = client.from_ms.max(from_ms).min(client.until_ms);
    client.late_turns.forget_before(from_ms);
    client.commands.forget_before(from_ms);
    for disruption in &mut client.disruptions {
        disruption.commands.retain(|&(at, _)| at >= from_ms);
        disruption.stalls.retain_mut(|(at, gap)| {
            let end = at.saturating_add(*gap);
            *at = from_ms.max(*at);
            *gap = end.saturating_sub(*at);
            end > from_ms
        });
    }
}
