//! Works out each time that a seat's player went without turns, with its cause and who that player was.

use super::data::{SeatTimeline, Timeline};
use super::note::{Absence, Wait};
use super::roster::Member;
use ironfield_protocol::Seat;
use ironfield_protocol::timeline::{self as json, Cause};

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
        for &absence in &self.line.troubles.absences {
            // Two leaders may each have noted the same absence.
            if let Some(Episode { absence: Some(last), .. }) = self.episodes.last_mut()
                && last.covers(absence.from_ms)
            {
                last.absorb(absence);
                continue;
            }
            let stall = absence.stall(end_ms);
            let player = self.player_at(absence.noticed_ms);
            self.episodes.push(Episode {
                player,
                wait: stall.wait,
                cause: if absence.began_earlier { Cause::Player } else { timeline.cause(&stall) },
                absence: Some(absence),
                is_reported: false,
                is_over: absence.until_ms.is_some_and(|at_ms| self.player_at(at_ms) == player),
            });
        }
        for stall in &self.line.stalls {
            let (wait, cause) = (stall.wait, timeline.cause(stall));
            let player = self.player_at(wait.until_ms);
            let is_same = |it: &&mut Episode| {
                !it.is_reported
                    && it.player == player
                    && 2 * it.wait.overlap_ms(&wait) > it.wait.len_ms()
            };
            match self.episodes.iter_mut().find(is_same) {
                // The client knows best how long it waited. Either witness may know of a fault of the servers.
                Some(seen) => {
                    (seen.wait, seen.is_reported, seen.is_over) = (wait, true, true);
                    seen.cause = seen.cause.min(cause);
                }
                None => self.episodes.push(Episode {
                    player,
                    wait,
                    cause,
                    absence: None,
                    is_reported: true,
                    is_over: true,
                }),
            }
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

/// The median over these spans.
pub(super) fn usual_round_trip_ms(spans: impl Iterator<Item = json::SeatSpan>) -> Option<u32> {
    let mut all = Vec::from_iter(spans.filter_map(|it| it.round_trip_ms));
    all.sort_unstable();
    all.get(all.len().saturating_sub(1) / 2).copied()
}
