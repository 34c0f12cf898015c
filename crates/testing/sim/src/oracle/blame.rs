//! Checks whom a timeline blames, against the faults and the misbehaviour that the run really had.

use crate::tally::Tally;
use ironfield_protocol::timeline::{Blame, Cause, TimelineReport};
use ironfield_protocol::{Seat, Time};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The servers may take this long to recover from a fault that is over, and a game to catch up.
const RECOVERY_MS: u64 = 5000;

/// A stall is dated by its report, and counts from the turn before it. So it may seem to miss its cause by this much.
const MISDATED_MS: u64 = 1500;

const LONG_MS: u64 = 1500;

/// Whose trouble it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Culprit {
    Servers,
    /// The line or the game of this seat in that match.
    Player(usize, Seat),
    /// The lines of all players.
    Lines,
}

/// Each trouble of a run, with its time in Unix milliseconds.
pub struct Troubles {
    start_unix_ms: u64,
    all: Vec<(Culprit, RangeInclusive<u64>)>,
}

impl Troubles {
    pub fn new(start_unix_ms: u64) -> Troubles {
        Troubles { start_unix_ms, all: Vec::new() }
    }

    pub fn add(&mut self, culprit: Culprit, from: Time, lasts: Duration) {
        let lasts_ms = lasts.as_millis().min(u32::MAX.into()) as u64;
        let from_ms = self.start_unix_ms + from.as_nanos() / 1_000_000;
        self.all.push((culprit, from_ms..=from_ms + lasts_ms + RECOVERY_MS));
    }

    fn has(&self, culprit: Culprit, time: &RangeInclusive<u64>) -> bool {
        self.all.iter().any(|(it, during)| {
            *it == culprit
                && during.start().saturating_sub(MISDATED_MS) <= *time.end()
                && time.start() <= during.end()
        })
    }
}

/// What a timeline says of one stall or finding.
struct Claim {
    /// It is `None` if the timeline says that it does not know.
    culprit: Option<Culprit>,
    time: RangeInclusive<u64>,
}

impl Troubles {
    /// Describes each stall or finding that names a party which had no trouble at the time. It counts them all if the report `is_new`.
    pub(super) fn wrong_blame(
        &self,
        room: usize,
        report: &TimelineReport,
        is_new: bool,
        tally: &mut Tally,
    ) -> Vec<String> {
        let mut wrong = Vec::new();
        for (seat, line) in (0..=u8::MAX).map(Seat).zip(&report.seats) {
            for stall in &line.stalls {
                let culprit = match stall.cause {
                    Cause::Room | Cause::Edge => Some(Culprit::Servers),
                    Cause::Player => Some(Culprit::Player(room, seat)),
                    Cause::Unknown => None,
                };
                let claim = Claim { culprit, time: stall.from_unix_ms..=stall.until_unix_ms };
                let is_right = self.is_right(&claim, report);
                let is_long = stall.until_unix_ms - stall.from_unix_ms > LONG_MS;
                tally.add("stalls of over 1.5 s", (is_new && is_long).into());
                let name = match culprit {
                    None if is_long => "stalls of over 1.5 s of unknown cause",
                    None => "shorter stalls of unknown cause",
                    Some(_) => "stalls with the right cause",
                };
                tally.add(name, (is_new && is_right).into());
                wrong.extend((!is_right).then(|| format!("{seat:?} of match {room}: {stall:?}")));
            }
        }
        for finding in &report.findings {
            let Some(seat) = finding.seat else { continue };
            let culprit = match finding.blame {
                Blame::Servers => Some(Culprit::Servers),
                Blame::Line | Blame::Device | Blame::Player => Some(Culprit::Player(room, seat)),
                Blame::Unknown => None,
            };
            let time =
                finding.from_unix_ms.unwrap_or(0)..=finding.until_unix_ms.unwrap_or(u64::MAX);
            let is_right = self.is_right(&Claim { culprit, time }, report);
            let name = match culprit {
                None => "findings about a seat with unknown blame",
                Some(_) => "findings about a seat with the right blame",
            };
            tally.add(name, (is_new && is_right).into());
            wrong.extend((!is_right).then(|| format!("{seat:?} of match {room}: {finding:?}")));
        }
        tally.add("verdicts that blame the wrong side", u64::from(is_new) * wrong.len() as u64);
        wrong
    }

    fn is_right(&self, Claim { culprit, time }: &Claim, report: &TimelineReport) -> bool {
        let has = |culprit| self.has(culprit, time);
        match *culprit {
            None => true,
            // Servers also hand over and stall with no fault. `invents_no_stall` checks the room's stalls.
            Some(Culprit::Servers) => {
                let changes = report.leaders.iter().skip(1).map(|it| it.from_unix_ms);
                let mut own = changes.chain(report.stalls.iter().map(|it| it.until_unix_ms));
                let around = time.start().saturating_sub(MISDATED_MS)..=*time.end();
                has(Culprit::Servers) || own.any(|at_ms| around.contains(&at_ms))
            }
            Some(player) => has(player) || has(Culprit::Lines),
        }
    }
}
