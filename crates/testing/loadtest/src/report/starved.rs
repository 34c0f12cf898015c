//! Sets aside the times that bots measured while their own machine was starved.
//!
//! No server can hurry a bot that is not running. Only times are set aside, and only those of that
//! machine's bots. Their wrong answers, lost inputs, failed joins and dropped connections still count.

use super::results::RunResults;
use crate::histogram::Histogram;
use crate::tally::{Second, Tally};
use crate::witness::rule::Testimony;
use std::collections::BTreeSet;

pub fn set_aside(results: &mut RunResults, testimony: &Testimony) {
    for position in 0..results.shards.len() {
        let index = results.shards[position].index;
        let record = testimony.records.get(&index);
        if let Some(seconds) = record.map(|it| it.starved_seconds()).filter(|it| !it.is_empty()) {
            let mut tally = std::mem::take(&mut results.shards[position].tally);
            forget(&mut tally, &seconds, results);
            results.shards[position].tally = tally;
            results.starved.insert(index, seconds);
        }
    }
}

/// The commands' latencies are rebuilt from the other seconds, which round them up.
fn forget(tally: &mut Tally, starved: &BTreeSet<u32>, results: &RunResults) {
    for counts in &mut tally.populations {
        counts.commands = Histogram::default();
        for (number, second) in (0..).zip(&mut counts.seconds) {
            if starved.contains(&number) {
                *second = Second { joins_failed: second.joins_failed, ..Second::default() };
            }
            counts.commands.add(&second.commands);
        }
    }
    let is_kept = |&(at_ms, gap_ms): &(u32, u32)| {
        starved.range(at_ms / 1000..=at_ms.saturating_add(gap_ms) / 1000).next().is_none()
    };
    for client in &mut tally.clients {
        client.late_turns.retain(is_kept);
        client.commands.forget(|second| starved.contains(&second));
        let counts = &mut tally.populations[results.population_of(client.key)];
        for disruption in &mut client.disruptions {
            disruption.stalls.retain(is_kept);
            disruption.commands.retain(|(at_ms, _)| !starved.contains(&(at_ms / 1000)));
            disruption.commands.iter().for_each(|(_, ms)| counts.commands.record(ms * 10));
        }
    }
}
