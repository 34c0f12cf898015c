//! Works out each time that a seat's player went without turns, with its cause and who that player was.

use super::data::{SeatTimeline, Timeline};
use super::note::{Absence, Comeback, SeatStall, Wait};
use super::roster::Member;
use ironfield_protocol::Seat;
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::timeline::{self as json, Cause};
use std::time::Duration;

/// One time that a player went without turns, as its client reported it, or the leader saw it, or both.
#[derive(Clone, Copy)]
pub(super) struct Episode<'a> {
    pub player: Option<&'a str>,
    pub wait: Wait,
    pub cause: Cause,
    pub absence: Option<Absence>,
    pub is_reported: bool,
    /// Whether it ended with this player's getting turns again.
    pub is_over: bool,
}

/// A seat's timeline, together with its players and its episodes.
pub(super) struct SeatView<'a> {
    pub seat: Seat,
    pub line: &'a SeatTimeline,
    /// It is `None` if the match's roster is not known.
    pub members: Option<&'a [Member]>,
    pub episodes: Vec<Episode<'a>>,
}

impl<'a> SeatView<'a> {
    /// The id of the player who had last connected by that time. Without a record of that, only a seat that has never
    /// changed hands has a known player.
    pub fn player_at(&self, at_ms: u64) -> Option<&'a str> {
        match (self.line.troubles.arrivals.iter().rfind(|it| it.at_ms <= at_ms), self.members) {
            (Some(arrival), _) => arrival.player.as_deref(),
            (None, Some([only])) => only.player.as_deref(),
            (None, _) => None,
        }
    }

    pub fn find_episodes(&mut self, timeline: &Timeline, end_ms: u64) {
        // Each has the leader's absence or the client's report, or both, and the stall that they amount to.
        let mut all: Vec<(Option<Absence>, SeatStall, bool)> = Vec::new();
        for &absence in &self.line.troubles.absences {
            match all.last_mut() {
                // Two leaders may each have noted the same absence.
                Some((Some(last), stall, _)) if last.covers(absence.from_ms) => {
                    last.absorb(absence);
                    *stall = last.stall(end_ms);
                }
                _ => all.push((Some(absence), absence.stall(end_ms), false)),
            }
        }
        for &report in &self.line.stalls {
            let is_same =
                |(absence, stall, is_reported): &&mut (Option<Absence>, SeatStall, bool)| {
                    !is_reported
                        && absence.is_some_and(|it| {
                            self.player_at(it.noticed_ms) == self.player_at(report.wait.until_ms)
                        })
                        && 2 * stall.wait.overlap_ms(&report.wait) > stall.wait.len_ms()
                };
            match all.iter_mut().find(is_same) {
                // The client knows best how long it waited. A leader that saw the stall begin knows best why.
                Some((absence, stall, is_reported)) => {
                    let saw_it_begin = absence.is_some_and(|it| it.witnessed_ms().is_some())
                        && stall.wait.turn <= report.wait.turn + 1;
                    if !saw_it_begin {
                        stall.absorb_faults(report);
                    }
                    (stall.wait, *is_reported) = (report.wait, true);
                    // A client that reports the gap has run through it.
                    absence.iter_mut().for_each(|it| it.comeback = Comeback::Resumed);
                }
                None => all.push((None, report, true)),
            }
        }
        for (absence, stall, is_reported) in all {
            // The leader notes a closed connection before it knows whether the player will be back in time.
            let len = Duration::from_millis(stall.wait.len_ms());
            let is_felt = absence.is_none_or(|it| {
                it.until_ms.is_none()
                    || it.has_paused_the_match
                    || is_stall(len, timeline.period(), it.comeback != Comeback::Resumed)
            });
            if !is_reported && !is_felt {
                continue;
            }
            let player = self.player_at(absence.map_or(stall.wait.until_ms, |it| it.noticed_ms));
            let back_ms = absence.and_then(|it| it.until_ms);
            self.episodes.push(Episode {
                player,
                wait: stall.wait,
                cause: cause(timeline, &stall, absence),
                absence,
                is_reported,
                is_over: is_reported || back_ms.is_some_and(|at| self.player_at(at) == player),
            });
        }
        self.episodes.sort_by_key(|it| it.wait);
    }

    pub fn spans(&self) -> impl Iterator<Item = json::SeatSpan> {
        self.line.spans.iter().map(|(time, span)| {
            let is_sampled = span.samples > 0;
            let mean = |sum: u32| is_sampled.then(|| f64::from(sum) / f64::from(span.samples));
            json::SeatSpan {
                from_unix_ms: time.start,
                until_unix_ms: time.end,
                round_trip_ms: mean(span.round_trip_sum_ms).map(|ms| ms.round() as u32),
                round_trip_max_ms: is_sampled.then_some(span.round_trip_max_ms),
                loss_percent: mean(span.lost_sum_per_mille).map(|it| it.round() / 10.0),
                lag_max_turns: span.lag_max_turns,
                stalls: span.stalls,
            }
        })
    }

    /// The player of a span, which is nobody if the seat changed hands during it.
    pub fn player_of(&self, span: &json::SeatSpan) -> Option<Option<&'a str>> {
        let last = self.player_at(span.until_unix_ms);
        let earlier =
            self.line.troubles.arrivals.first().is_some_and(|it| it.at_ms <= span.from_unix_ms);
        let first = if earlier { self.player_at(span.from_unix_ms) } else { last };
        (first == last).then_some(last)
    }
}

fn cause(timeline: &Timeline, stall: &SeatStall, absence: Option<Absence>) -> Cause {
    match absence {
        Some(it) if it.began_earlier && it.from_ms == stall.wait.from_ms => Cause::Unknown,
        // Nobody saw this one begin, and a game may have crashed or reloaded.
        Some(Absence { comeback: Comeback::WithoutWorld, is_inferred: true, .. }) => Cause::Unknown,
        _ => timeline.cause(stall, absence.and_then(|it| it.witnessed_ms())),
    }
}

/// The median over these spans.
pub(super) fn usual_round_trip_ms(spans: impl Iterator<Item = json::SeatSpan>) -> Option<u32> {
    let mut all = Vec::from_iter(spans.filter_map(|it| it.round_trip_ms));
    all.sort_unstable();
    all.get(all.len().saturating_sub(1) / 2).copied()
}
