//! Checks whom a timeline blames, against the faults and the misbehaviour that the run really had.

use super::Oracle;
use crate::edge::UNIX_S;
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
#[derive(Default)]
pub struct Troubles(Vec<(Culprit, RangeInclusive<u64>)>);

pub(super) fn unix_ms(time: Time) -> u64 {
    1000 * UNIX_S + time.as_nanos() / 1_000_000
}

impl Troubles {
    pub fn add(&mut self, culprit: Culprit, from: Time, lasts: Duration) {
        let lasts_ms = lasts.as_millis().min(u32::MAX.into()) as u64;
        self.0.push((culprit, unix_ms(from)..=unix_ms(from) + lasts_ms + RECOVERY_MS));
    }

    fn has(&self, culprit: Culprit, time: &RangeInclusive<u64>) -> bool {
        self.0.iter().any(|(it, during)| {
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

impl Oracle {
    /// Finds each stall or finding that names a party which had no trouble at the time.
    pub(super) fn check_blame(&mut self, room: usize, report: &TimelineReport, is_new: bool) {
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
                self.tally.add("stalls of over 1.5 s", (is_new && is_long).into());
                let name = match culprit {
                    None if is_long => "stalls of over 1.5 s of unknown cause",
                    None => "shorter stalls of unknown cause",
                    Some(_) => "stalls with the right cause",
                };
                self.tally.add(name, (is_new && is_right).into());
                self.judge_blame(is_right, (room, seat), stall, is_new);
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
            self.tally.add(name, (is_new && is_right).into());
            self.judge_blame(is_right, (room, seat), finding, is_new);
        }
    }

    fn is_right(&self, Claim { culprit, time }: &Claim, report: &TimelineReport) -> bool {
        let has = |culprit| self.troubles.has(culprit, time);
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

    fn judge_blame(
        &mut self,
        is_right: bool,
        (room, seat): (usize, Seat),
        claim: &impl std::fmt::Debug,
        is_new: bool,
    ) {
        self.tally.add("verdicts that blame the wrong side", (is_new && !is_right).into());
        self.expect("timeline-misjudges-a-stall", is_right || !self.judges_blame, || {
            format!(
                "a party that had no trouble is blamed, for {seat:?} of match {room}: {claim:?}"
            )
        });
    }
}
