//! One match's timeline, and the rules by which it grows and two copies of it merge.

use super::connection::Connection;
use super::lists::insert;
use super::minutes::{Mark, MinuteCounts, Minutes};
use super::note::{Leadership, Note, SeatStall, StartSecond, Wait};
use super::roster::Roster;
use super::spans::{Span, Spans};
use super::troubles::Troubles;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::line::SAMPLE_EVERY;
use ironfield_protocol::smoothness::{is_stall, minutes_of};
use ironfield_protocol::timeline::Cause;
use ironfield_protocol::{Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::ops::RangeInclusive;
use std::time::Duration;

/// A running match that has had no turn for this long *stands still*. That is more than the longest period and
/// the time for which a follower leaves turns unapplied.
pub(crate) const STANDS_STILL_AFTER: Duration = Duration::from_secs(2);

// The longest stalls are kept, and the newest of everything else.
const ROOM_STALLS_MAX: usize = 32;
const SEAT_STALLS_MAX: usize = 16;
const LEADERS_MAX: usize = 32;
const CONNECTIONS_MAX: usize = 16;
const STANDSTILLS_MAX: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timeline {
    /// Up to the highest seat that has been heard of.
    pub seats: Vec<SeatTimeline>,
    pub stalls: Vec<Wait>,
    pub leaders: Vec<Leadership>,
    standstills: Vec<Standstill>,
    start: Option<StartSecond>,
    /// It is added to a copy that is read or archived.
    #[serde(default, with = "OptionalSince::<4>")]
    pub roster: Option<Box<Roster>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatTimeline {
    pub minutes: Minutes,
    pub spans: Spans,
    pub connections: Vec<Connection>,
    /// How many connections it has had, including those that are no longer listed.
    pub connection_count: u32,
    pub stalls: Vec<SeatStall>,
    #[serde(default, with = "OptionalSince::<4>")]
    pub troubles: Troubles,
}

/// When a replica last saw a turn before the match stood still. A leader that has just restarted cannot know how
/// long its match has waited, but a replica that ran meanwhile does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Standstill {
    since_ms: u64,
    /// The least and the most turns that the match then had, counting those that were not known to be saved.
    turns: (TurnNumber, TurnNumber),
    /// The term in which the replica led, if it was deposed while the match waited. It closed no turn after `since_ms`.
    /// Its successor may have been frozen, and then takes the turns that it reads as it wakes for new.
    #[serde(default, with = "OptionalSince::<3>")]
    led_in: Option<u64>,
}

impl Standstill {
    /// How many turns may be unsaved, beside those of half a second.
    const TURNS_SPARE: TurnNumber = 2;

    pub(crate) fn new(since_ms: u64, turn: TurnNumber, turn_hz: u8, led_in: Option<u64>) -> Self {
        let most = turn + TurnNumber::from(turn_hz / 2) + Self::TURNS_SPARE;
        Standstill { since_ms, turns: (turn, most), led_in }
    }

    /// The longest period that the match can have, by how many of its turns may be unsaved.
    fn period_ms(&self) -> u64 {
        let in_half_a_second = (self.turns.1 - self.turns.0).saturating_sub(Self::TURNS_SPARE);
        1000u64.div_ceil((2 * in_half_a_second).max(1).into())
    }

    /// The stall that this was, if one of these leaders ended it. A replica that was only cut off has seen a
    /// standstill too, but its match has gone on, and so no leader began at that turn so much later.
    fn stall(&self, leaders: &[Leadership]) -> Option<Wait> {
        let Standstill { since_ms, turns: (least, most), led_in } = *self;
        let period = Duration::from_millis(self.period_ms());
        leaders.iter().find_map(|next| {
            let turn = next.turn.filter(|turn| (least..=most).contains(turn))?;
            let wait = Wait { from_ms: since_ms, until_ms: next.at_ms, turn };
            let len = Duration::from_millis(wait.len_ms());
            let is_certain = match led_in {
                Some(term) => next.term == term + 1 && is_stall(len, period, false),
                // The turns before that one may have been closed since.
                None => len >= STANDS_STILL_AFTER + period * (turn - least),
            };
            is_certain.then_some(wait)
        })
    }
}

impl Timeline {
    /// Returns the player-minutes that the note has added.
    pub(crate) fn apply(&mut self, note: Note) -> MinuteCounts {
        match note {
            Note::Sample { at_ms, seat, conn, sample, start } => {
                self.start = start.or(self.start);
                let seat = self.seat(seat);
                seat.add_connection(Connection {
                    id: conn,
                    endpoint: sample.endpoint,
                    from_ms: at_ms,
                    until_ms: at_ms,
                });
                seat.troubles.end_absences(&seat.connections);
                let span = Span {
                    samples: 1,
                    stalls: 0,
                    round_trip_max_ms: sample.round_trip_ms,
                    lag_max_turns: sample.lag_turns,
                    round_trip_sum_ms: sample.round_trip_ms.into(),
                    lost_sum_per_mille: sample.lost_per_mille.into(),
                };
                seat.spans.add(at_ms, span);
                let mark = |start| seat.minutes.mark(minutes(start, at_ms, at_ms), Mark::Played);
                start.map(mark).unwrap_or_default()
            }
            Note::SeatStalled { seat, stall, start } => {
                let mark = self.mark_of(&stall);
                let (seat, Wait { from_ms, until_ms, .. }) = (self.seat(seat), stall.wait);
                if seat.add_stall(stall) {
                    seat.spans.add(until_ms, Span { stalls: 1, ..Span::default() });
                }
                seat.minutes.mark(minutes(start, from_ms, until_ms), mark)
            }
            Note::Arrived(_, seat, arrival) => {
                self.seat(seat).troubles.add_arrival(*arrival);
                MinuteCounts::default()
            }
            Note::Absent { seat, absence, is_felt, .. } => {
                let stall = absence.stall(absence.noticed_ms);
                let (mark, start) = (self.mark_of(&stall), self.start);
                let seat = self.seat(seat);
                seat.troubles.add_absence(*absence);
                seat.troubles.end_absences(&seat.connections);
                let first = |start| minutes(start, absence.from_ms, absence.from_ms);
                let start = start.filter(|_| is_felt && !absence.began_earlier);
                start.map(|start| seat.minutes.mark(first(start), mark)).unwrap_or_default()
            }
            Note::Lagged(_, seat, lag) => {
                let seat = self.seat(seat);
                seat.troubles.add_lag(lag);
                seat.spans.add(lag.until_ms, Span { lag_max_turns: lag.turns, ..Span::default() });
                MinuteCounts::default()
            }
            Note::RoomStalled(wait) => self.add_stall(wait),
            Note::Led(leadership) => {
                // It is noted a second time, with its turn, once it is confirmed.
                let is_same = |it: &mut Leadership| {
                    (it.term, it.at_ms) == (leadership.term, leadership.at_ms)
                };
                let fuller = self.leaders.extract_if(.., is_same).fold(leadership, Leadership::max);
                insert(&mut self.leaders, fuller, LEADERS_MAX, |it| it.term);
                self.stalls.retain_mut(|wait| fuller.cut_short(wait));
                self.end_standstills()
            }
        }
    }

    pub(crate) fn add_standstill(&mut self, standstill: Standstill) {
        insert(&mut self.standstills, standstill, STANDSTILLS_MAX, |it| it.since_ms);
    }

    /// Adds what only the other copy knows. Returns the player-minutes that neither had counted.
    pub fn merge(&mut self, other: Timeline) -> MinuteCounts {
        self.start = self.start.or(other.start);
        self.roster = self.roster.take().into_iter().chain(other.roster).max_by_key(|it| it.turns);
        for (seat, theirs) in (0..=u8::MAX).map(Seat).zip(other.seats) {
            let ours = self.seat(seat);
            let count = ours.connection_count.max(theirs.connection_count);
            ours.minutes.merge(theirs.minutes);
            ours.spans.merge(theirs.spans);
            theirs.connections.into_iter().for_each(|it| ours.add_connection(it));
            theirs.stalls.into_iter().for_each(|it| _ = ours.add_stall(it));
            ours.troubles.merge(theirs.troubles);
            ours.troubles.end_absences(&ours.connections);
            ours.connection_count = count.max(ours.connections.len() as u32);
        }
        let mut counts = MinuteCounts::default();
        let stalls = other.stalls.into_iter().map(Note::RoomStalled);
        stalls
            .chain(other.leaders.into_iter().map(Note::Led))
            .for_each(|it| counts += self.apply(it));
        other.standstills.into_iter().for_each(|it| self.add_standstill(it));
        counts += self.end_standstills();
        counts
    }

    /// When the oldest of its notes was made, unless that one may have given way to newer ones.
    pub(super) fn began_ms(&self) -> Option<u64> {
        let led = self.leaders.iter().map(|it| it.at_ms).min()?;
        let sampled = self
            .seats
            .iter()
            .filter_map(|it| it.spans.iter().next())
            .map(|(time, _)| time)
            .min_by_key(|it| it.start);
        match sampled {
            Some(time) if self.leaders.len() == LEADERS_MAX || time.end <= led => Some(time.start),
            _ => (self.leaders.len() < LEADERS_MAX).then_some(led),
        }
    }

    fn mark_of(&self, stall: &SeatStall) -> Mark {
        match self.cause(stall, None) {
            Cause::Room | Cause::Edge => Mark::RoughByServers,
            Cause::Unknown => Mark::Rough,
        }
    }

    fn seat(&mut self, seat: Seat) -> &mut SeatTimeline {
        if self.seats.len() <= seat.index() {
            self.seats.reserve_exact(seat.index() + 1 - self.seats.len());
            self.seats.resize_with(seat.index() + 1, SeatTimeline::default);
        }
        &mut self.seats[seat.index()]
    }

    /// Makes a stall of each standstill that a new leader has ended.
    fn end_standstills(&mut self) -> MinuteCounts {
        let mut counts = MinuteCounts::default();
        for standstill in self.standstills.clone() {
            if let Some(wait) = standstill.stall(&self.leaders) {
                counts += self.add_stall(wait);
            }
        }
        counts
    }

    /// Adds a stall of the room, which every player has felt who was there when it began.
    fn add_stall(&mut self, mut wait: Wait) -> MinuteCounts {
        let new = wait;
        for same in self.stalls.extract_if(.., |it| it.turn == new.turn) {
            (wait.from_ms, wait.until_ms) =
                (wait.from_ms.min(same.from_ms), wait.until_ms.max(same.until_ms));
        }
        let mut counts = MinuteCounts::default();
        if !self.leaders.iter().all(|it| it.cut_short(&mut wait)) {
            return counts;
        }
        insert(&mut self.stalls, wait, ROOM_STALLS_MAX, Wait::len_ms);
        let Some(start) = self.start else { return counts };
        let was_there = |it: &Connection| {
            (it.from_ms..=it.until_ms + SAMPLE_EVERY.as_millis() as u64).contains(&wait.from_ms)
        };
        for seat in self.seats.iter_mut().filter(|seat| seat.connections.iter().any(was_there)) {
            counts += seat
                .minutes
                .mark(minutes(start, wait.from_ms, wait.until_ms), Mark::RoughByServers);
        }
        counts
    }
}

impl SeatTimeline {
    fn add_connection(&mut self, new: Connection) {
        let is_same = |it: &&mut Connection| (it.id, it.endpoint) == (new.id, new.endpoint);
        if let Some(known) = self.connections.iter_mut().rfind(is_same) {
            (known.from_ms, known.until_ms) =
                (known.from_ms.min(new.from_ms), known.until_ms.max(new.until_ms));
            return;
        }
        self.connection_count = self.connection_count.saturating_add(1);
        self.connections.reserve_exact(1);
        self.connections
            .insert(self.connections.partition_point(|it| it.from_ms <= new.from_ms), new);
        self.connections.drain(..self.connections.len().saturating_sub(CONNECTIONS_MAX));
    }

    /// Returns whether the stall is new. A report is dated by its arrival, so the first of two is the truer.
    fn add_stall(&mut self, stall: SeatStall) -> bool {
        let known = self.stalls.extract_if(.., |it| it.wait.turn == stall.wait.turn).min();
        let mut first = known.map_or(stall, |known| known.min(stall));
        known.into_iter().chain([stall]).for_each(|it| first.absorb_faults(it));
        insert(&mut self.stalls, first, SEAT_STALLS_MAX, |it| it.wait.len_ms());
        known.is_none()
    }
}

fn minutes(start: StartSecond, from_ms: u64, through_ms: u64) -> RangeInclusive<u64> {
    let shifted = |at_ms: u64| at_ms.saturating_sub(1000 * u64::from(start));
    minutes_of(shifted(from_ms), shifted(through_ms))
}
