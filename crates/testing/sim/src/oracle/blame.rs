//! Checks each fault that a timeline puts down to the servers, against the faults that the run really had.

use ironfield_protocol::Time;
use ironfield_protocol::timeline::{Cause, TimelineReport};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The servers may take this long to recover from a fault that is over, and a game to catch up.
const RECOVERY_MS: u64 = 5000;

/// A stall is dated by its report, and counts from the turn before it. So it may seem to miss its cause by this much.
const MISDATED_MS: u64 = 1500;

/// The times at which a run's servers had trouble, in Unix milliseconds.
pub struct Troubles {
    start_unix_ms: u64,
    all: Vec<RangeInclusive<u64>>,
}

impl Troubles {
    pub fn new(start_unix_ms: u64) -> Troubles {
        Troubles { start_unix_ms, all: Vec::new() }
    }

    pub fn add(&mut self, from: Time, lasts: Duration) {
        let lasts_ms = lasts.as_millis().min(u32::MAX.into()) as u64;
        let from_ms = self.start_unix_ms + from.as_nanos() / 1_000_000;
        self.all.push(from_ms.saturating_sub(MISDATED_MS)..=from_ms + lasts_ms + RECOVERY_MS);
    }

    /// Describes each stall or finding of a seat that is put down to servers which had no trouble at the time.
    pub(super) fn wrong_blame(&self, report: &TimelineReport) -> Vec<String> {
        let stalls = report.seats.iter().flat_map(|it| &it.stalls).filter(|it| {
            it.cause != Cause::Unknown
                && !self.had_trouble(it.from_unix_ms, it.until_unix_ms, report)
        });
        let findings = report.findings.iter().filter(|it| {
            let (from_ms, until_ms) =
                (it.from_unix_ms.unwrap_or(0), it.until_unix_ms.unwrap_or(u64::MAX));
            it.seat.is_some() && it.server_fault && !self.had_trouble(from_ms, until_ms, report)
        });
        stalls.map(|it| format!("{it:?}")).chain(findings.map(|it| format!("{it:?}"))).collect()
    }

    fn had_trouble(&self, from_ms: u64, until_ms: u64, report: &TimelineReport) -> bool {
        // Servers also hand over and stall with no fault. `invents_no_stall` checks the room's stalls.
        let changes = report.leaders.iter().skip(1).map(|it| it.from_unix_ms);
        let mut own = changes.chain(report.stalls.iter().map(|it| it.until_unix_ms));
        self.all.iter().any(|during| *during.start() <= until_ms && from_ms <= *during.end())
            || own.any(|at_ms| (from_ms.saturating_sub(MISDATED_MS)..=until_ms).contains(&at_ms))
    }
}
