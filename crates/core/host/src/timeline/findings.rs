//! Says what went wrong in a match. Every stall, absence and lag of its timeline is part of exactly one finding, so
//! a match with no findings has had none.

use super::data::Timeline;
use super::episodes::{Episode, SeatView, usual_round_trip_ms};
use super::note::{Lag, Leadership, Wait};
use super::roster::Roster;
use super::troubles::LAG_TOLD_WITHIN_MS;
use ironfield_protocol::line::SAMPLE_EVERY;
use ironfield_protocol::timeline::{Cause, Finding, FindingKind as Kind, SeatSpan};
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// A failover takes no longer than this, unless the match has lost its majority.
const FAILOVER_MS_MAX: u64 = 3000;
const LOSSY_PERCENT: f64 = 1.0;
const LONG_ROUND_TRIP_MS: u32 = 250;
const SAMPLE_MS: u64 = SAMPLE_EVERY.as_millis() as u64;

/// A player notices a game that is this far behind.
pub(crate) const NOTICED_LAG_MS: u64 = 1000;

/// A timeline begins when its match is created. Its first note may still be this much after the start, because the
/// start is dated in whole seconds, and perhaps by another host's clock.
const FIRST_NOTE_WITHIN_MS: u64 = 2000;

/// The findings, with the most costly first. `end_ms` is the present, or the match's end.
pub(super) fn find(
    timeline: &Timeline,
    roster: &Roster,
    seats: &[SeatView],
    standing_since_ms: Option<u64>,
    end_ms: u64,
) -> Vec<Finding> {
    let started_ms = roster.started_unix_s.map(|at_s| 1000 * at_s);
    let played_ms = started_ms.map_or(0, |at_ms| end_ms.saturating_sub(at_ms));
    let mut all = room_findings(timeline, seats);
    all.extend(standing_since_ms.map(|since_ms| Finding {
        from_unix_ms: Some(since_ms),
        ..finding(Kind::StandingStill, end_ms.saturating_sub(since_ms))
    }));
    let began_ms = timeline.began_ms();
    if began_ms
        .zip(started_ms)
        .is_some_and(|(began, started)| began > started + FIRST_NOTE_WITHIN_MS)
    {
        all.push(Finding { until_unix_ms: began_ms, ..finding(Kind::RecordLost, 0) });
    }
    for seat in seats {
        all.extend(seat.findings(roster.turn_hz, played_ms));
    }

    // Findings of one kind about one player become one, which describes the worst.
    all.sort_by_key(|it| Reverse(it.cost_ms));
    let mut grouped = BTreeMap::<_, Finding>::new();
    for it in all {
        // A player who is still away must not hide behind a longer absence that has ended.
        let key =
            (it.seat, it.player.clone(), it.kind, it.server_fault, it.until_unix_ms.is_some());
        grouped
            .entry(key)
            .and_modify(|worst| {
                (worst.times, worst.cost_ms) = (worst.times + 1, worst.cost_ms + it.cost_ms);
            })
            .or_insert(it);
    }
    let mut findings = Vec::from_iter(grouped.into_values());
    findings.sort_by_key(|it| (it.kind != Kind::StandingStill, Reverse(it.cost_ms)));
    findings
}

fn finding(kind: Kind, cost_ms: u64) -> Finding {
    use Kind::*;
    let server_fault =
        matches!(kind, StandingStill | Failover | Handover | SlowHosts | Outage | RecordLost);
    Finding { kind, server_fault, times: 1, cost_ms, ..Finding::default() }
}

fn finding_of(wait: Wait, kind: Kind) -> Finding {
    let (from_unix_ms, until_unix_ms) = (Some(wait.from_ms), Some(wait.until_ms));
    Finding { from_unix_ms, until_unix_ms, ..finding(kind, wait.len_ms()) }
}

/// One finding for each time that the room or its leader made players wait. A quick failover is no stall of the room,
/// but it still interrupts the players whose edge was on the lost host.
fn room_findings(timeline: &Timeline, seats: &[SeatView]) -> Vec<Finding> {
    // Each incident has the wait that stands for it, and whether the room itself measured that.
    let mut incidents = Vec::from_iter(timeline.stalls.iter().map(|&wait| (wait, true)));
    let felt = seats.iter().flat_map(|seat| &seat.episodes);
    for &Episode { wait, .. } in felt.filter(|it| it.cause == Cause::Room && !it.is_own_finding()) {
        match incidents.iter_mut().find(|(it, _)| it.overlap_ms(&wait) > 0 || it.began_with(&wait))
        {
            Some((longest, false)) if wait.len_ms() > longest.len_ms() => *longest = wait,
            Some(_) => {}
            None => incidents.push((wait, false)),
        }
    }
    let explain = |(wait, _): (Wait, bool)| {
        let changes = || timeline.leaders.iter().rev().filter(|it| it.is_around(&wait));
        let next = changes().find(|it| it.is_failover).or(changes().next());
        let kind = match next {
            _ if wait.len_ms() > FAILOVER_MS_MAX => Kind::Outage,
            Some(Leadership { is_failover: true, .. }) => Kind::Failover,
            Some(_) => Kind::Handover,
            None => Kind::SlowHosts,
        };
        Finding { node: next.map(|it| it.host), ..finding_of(wait, kind) }
    };
    incidents.into_iter().map(explain).collect()
}

impl Episode<'_> {
    /// Whether it says more than that the room stalled: the player stayed away, was dropped or was waited for.
    fn is_own_finding(&self) -> bool {
        self.cause != Cause::Room
            || !self.is_over
            || self.absence.is_some_and(|it| {
                it.dropped_ms.is_some()
                    || it.has_paused_the_match
                    || !self.is_reported && self.wait.len_ms() > FAILOVER_MS_MAX
            })
    }
}

impl SeatView<'_> {
    fn findings(&self, turn_hz: u8, played_ms: u64) -> Vec<Finding> {
        let lag_ms =
            |lag: &Lag| (1000 * u64::from(lag.turns)).checked_div(turn_hz.into()).unwrap_or(0);
        let mut lags = self.lags();
        let mut all = Vec::new();
        for episode in &self.episodes {
            // A game that gets no turns falls behind too.
            let is_its_effect = |lag: &mut Lag| {
                lag.from_ms <= episode.wait.until_ms + LAG_TOLD_WITHIN_MS
                    && lag.until_ms >= episode.wait.from_ms
                    && lag_ms(lag) <= episode.wait.len_ms() * 5 / 4 + NOTICED_LAG_MS
            };
            let behind_ms = lags.extract_if(.., is_its_effect).map(|it| lag_ms(&it)).max();
            if episode.is_own_finding() {
                all.push((episode.player, self.explain(episode, behind_ms)));
            }
        }
        for lag in lags.iter().filter(|it| lag_ms(it) >= NOTICED_LAG_MS) {
            let wait = Wait { from_ms: lag.from_ms, until_ms: lag.until_ms, turn: 0 };
            let found = match lag.is_told {
                true => Finding { cost_ms: lag_ms(lag), ..finding_of(wait, Kind::GameBehind) },
                false => finding_of(wait, Kind::Silent),
            };
            all.push((
                self.player_at(lag.until_ms),
                Finding { lag_ms: Some(lag_ms(lag)), ..found },
            ));
        }
        let mut players = Vec::from_iter(self.spans().filter_map(|it| self.player_of(&it)));
        players.sort_unstable();
        players.dedup();
        for player in players {
            let round_trip_ms = self.usual_round_trip_ms(player);
            if let Some(ms) = round_trip_ms.filter(|&ms| ms >= LONG_ROUND_TRIP_MS) {
                let found = finding(Kind::LongPath, ms.into());
                all.push((player, Finding { round_trip_ms, ..found }));
            }
        }
        for member in self.members.unwrap_or_default().iter().filter(|it| it.no_show) {
            let arrival = self.line.troubles.arrivals.iter().find(|it| it.player == member.player);
            let from_unix_ms = arrival.map(|it| it.at_ms);
            let found = Finding { from_unix_ms, ..finding(Kind::NeverCame, played_ms) };
            all.push((member.player.as_deref(), found));
        }
        let named = all.into_iter().map(|(player, it): (Option<&str>, _)| Finding {
            seat: Some(self.seat),
            player: player.map(String::from),
            ..it
        });
        named.collect()
    }

    /// Format 3 records no arrivals and no lags, but its spans have the lag.
    fn lags(&self) -> Vec<Lag> {
        let troubles = &self.line.troubles;
        let first_ms = troubles.arrivals.first().map_or(u64::MAX, |it| it.at_ms);
        let earlier =
            self.spans().filter(|it| it.lag_max_turns > 0 && it.until_unix_ms <= first_ms);
        let earlier = earlier.map(|it| Lag {
            from_ms: it.from_unix_ms,
            until_ms: it.until_unix_ms,
            turns: it.lag_max_turns,
            is_told: true,
        });
        earlier.chain(troubles.lags.iter().copied()).collect()
    }

    fn usual_round_trip_ms(&self, player: Option<&str>) -> Option<u32> {
        usual_round_trip_ms(self.spans().filter(|it| self.player_of(it) == Some(player)))
    }

    fn explain(&self, episode: &Episode, behind_ms: Option<u64>) -> Finding {
        let &Episode { player, wait, cause, absence, is_reported, is_over } = episode;
        let connection_at = |at_ms| self.line.connections.iter().rfind(|it| it.from_ms <= at_ms);
        let (before, after) = (connection_at(wait.from_ms), connection_at(wait.until_ms + 1000));
        let is_broken = absence.is_some() || before != after;

        let is_near = |it: &SeatSpan| {
            it.until_unix_ms > wait.from_ms && it.from_unix_ms <= wait.until_ms + SAMPLE_MS
        };
        let near = || self.spans().filter(is_near).filter(|it| self.player_of(it) == Some(player));
        let loss_percent = near().filter_map(|it| it.loss_percent).reduce(f64::max);
        let loss_percent = loss_percent.filter(|&it| it >= LOSSY_PERCENT);
        let usual_ms = self.usual_round_trip_ms(player).unwrap_or(0);
        let peak_ms = near().filter_map(|it| it.round_trip_max_ms).max().map(u32::from);
        let round_trip_ms = peak_ms.filter(|&it| it > 2 * usual_ms + 50);

        let is_more_than_a_wait = !is_over
            || absence.is_some_and(|it| it.dropped_ms.is_some() || it.has_paused_the_match);
        let kind = match cause {
            Cause::Edge if !is_more_than_a_wait => Kind::EdgeStall,
            Cause::Edge | Cause::Room => Kind::ConnectionLost,
            Cause::Unknown if absence.is_some() => Kind::ConnectionLost,
            Cause::Unknown if loss_percent.is_some() || round_trip_ms.is_some() => Kind::LineStall,
            Cause::Unknown if wait.len_ms() < NOTICED_LAG_MS => Kind::ShortStall,
            Cause::Unknown => Kind::LongStall,
        };
        let absence = absence.unwrap_or_default();
        let server_fault = cause != Cause::Unknown;
        Finding {
            from_unix_ms: (is_reported || !absence.began_earlier).then_some(wait.from_ms),
            until_unix_ms: is_over.then_some(wait.until_ms),
            node: before.map(|it| it.endpoint.edge),
            reconnected: is_broken && is_over,
            dropped_unix_ms: absence.dropped_ms,
            paused: absence.has_paused_the_match,
            loss_percent: loss_percent.filter(|_| !server_fault),
            round_trip_ms: round_trip_ms.filter(|_| !server_fault),
            lag_ms: behind_ms.filter(|&ms| ms >= NOTICED_LAG_MS && kind == Kind::LongStall),
            server_fault,
            ..finding_of(wait, kind)
        }
    }
}
