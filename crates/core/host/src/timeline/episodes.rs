//! Works out each time that a seat's player went without turns, with its cause and who that player was.

use super::cause::Onset;
use super::data::{SeatTimeline, Timeline};
use super::note::{Absence, Comeback, SeatStall, Wait};
use super::roster::Member;
use ironfield_protocol::Seat;
use ironfield_protocol::smoothness::is_stall;
use ironfield_protocol::timeline::{self as json, Cause};
use std::time::Duration;

pub(super) const LOSSY_PERCENT: f64 = 1.0;

/// A client may give up a connection that is younger than this because of the fault that it has just fled.
const SETTLED_AFTER_MS: u64 = 3000;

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
                cause: self.cause(timeline, &stall, absence, player),
                absence,
                is_reported,
                is_over: is_reported || back_ms.is_some_and(|at| self.player_at(at) == player),
            });
        }
        self.episodes.sort_by_key(|it| it.wait);
    }

    fn cause(
        &self,
        timeline: &Timeline,
        stall: &SeatStall,
        absence: Option<Absence>,
        player: Option<&str>,
    ) -> Cause {
        if absence.is_some_and(|it| it.began_earlier && it.from_ms == stall.wait.from_ms) {
            return Cause::Unknown;
        }
        let witnessed_ms = absence.and_then(|it| it.witnessed_ms());
        // A client also closes its connection when it has waited in vain, to reload, or to leave an edge that it has just tried.
        let just_before = stall.wait.from_ms.saturating_sub(SETTLED_AFTER_MS)..=stall.wait.from_ms;
        let began_by_closing = witnessed_ms.is_some()
            && !self.line.connections.iter().any(|it| just_before.contains(&it.from_ms))
            && absence.is_some_and(|it| {
                let waited = Duration::from_millis(it.from_ms.saturating_sub(stall.wait.from_ms));
                it.comeback != Comeback::WithoutWorld && !is_stall(waited, timeline.period(), false)
            });
        let is_long = timeline.is_long(&stall.wait, began_by_closing);
        let is_room_sound = || {
            timeline.onset(&SeatStall { is_edge_at_fault: false, ..*stall }, None) == Onset::Sound
        };
        match absence {
            // No fault of the servers ends a game, and nobody gives up on one so soon.
            Some(Absence { comeback: Comeback::NewGame, .. }) if !is_long && is_room_sound() => {
                return Cause::Player;
            }
            // A game also reloads when another player's snapshot was bad.
            Some(Absence { comeback: Comeback::WithoutWorld, is_inferred: true, .. }) => {
                return Cause::Unknown;
            }
            _ => {}
        }
        // A brief fault of an edge can pass unnoticed, so a short stall needs a sign on the player's side.
        let is_players = || {
            (is_long || self.is_usually_lossy(timeline, player))
                && !self.shares_with_a_neighbour(timeline, &stall.wait)
        };
        match timeline.onset(stall, witnessed_ms) {
            Onset::Fault(cause) => cause,
            Onset::Sound if is_players() => Cause::Player,
            Onset::Sound | Onset::Unclear => Cause::Unknown,
        }
    }

    /// Whether most of the player's spans show loss. One fault of its edge shows as loss too, but in two spans at most.
    /// An overloaded edge loses packets for longer, so a span does not count if an edge stalled any player in it.
    fn is_usually_lossy(&self, timeline: &Timeline, player: Option<&str>) -> bool {
        let own = self.spans().filter(|it| self.player_of(it) == Some(player));
        let sampled = Vec::from_iter(own.filter(|it| it.loss_percent.is_some()));
        let has_edge_fault = |span: &json::SeatSpan| {
            timeline.seats.iter().flat_map(|it| &it.stalls).any(|it| {
                it.is_edge_at_fault
                    && it.wait.from_ms < span.until_unix_ms
                    && it.wait.until_ms >= span.from_unix_ms
            })
        };
        let lossy = sampled.iter().filter(|it| it.loss_percent >= Some(LOSSY_PERCENT));
        let lossy = lossy.filter(|it| !has_edge_fault(it)).count();
        lossy > 2 && 2 * lossy > sampled.len()
    }

    /// Whether another player at the same edge began to wait together with this one, and for about as long. The fault
    /// may then be in that edge's network, or on a line that the two share.
    fn shares_with_a_neighbour(&self, timeline: &Timeline, wait: &Wait) -> bool {
        let edge_of = |line: &SeatTimeline| {
            let connection = line.connections.iter().rfind(|it| it.from_ms <= wait.from_ms)?;
            Some((connection.endpoint.cell, connection.endpoint.edge))
        };
        let others = timeline.seats.iter().filter(|&it| !std::ptr::eq(it, self.line));
        others.filter(|it| edge_of(it) == edge_of(self.line)).any(|line| {
            let absences = line.troubles.absences.iter().map(|it| it.stall(wait.until_ms).wait);
            let mut waits = line.stalls.iter().map(|it| it.wait).chain(absences);
            waits.any(|it| it.began_with(wait) && 2 * it.overlap_ms(wait) > wait.len_ms())
        })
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

/// The median over these spans.
pub(super) fn usual_round_trip_ms(spans: impl Iterator<Item = json::SeatSpan>) -> Option<u32> {
    let mut all = Vec::from_iter(spans.filter_map(|it| it.round_trip_ms));
    all.sort_unstable();
    all.get(all.len().saturating_sub(1) / 2).copied()
}
