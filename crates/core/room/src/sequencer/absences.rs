//! Measures how long each seat has been away, and saves when each absence began, so that the next leader counts on.

use super::record_builder::RecordBuilder;
use crate::record::Note;
use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{MatchSpec, PerSeat, Seat, SeatSet, Time};
use std::time::Duration;

/// A leader's own clock may have begun later than what it times.
#[derive(Clone, Copy, Debug, Default)]
struct Stopwatch {
    from: Time,
    earlier: Duration,
}

impl Stopwatch {
    fn started(from: Time) -> Stopwatch {
        Stopwatch { from, earlier: Duration::ZERO }
    }

    fn read(self, now: Time) -> Duration {
        self.earlier + (now - self.from)
    }
}

#[derive(Debug)]
pub(super) struct Absences {
    /// For a seat that has a connection, this is the time since it was attached.
    seats: PerSeat<Stopwatch>,
    /// The time since the match started, or since an official last held it.
    desertion: Stopwatch,
    unsaved: SeatSet,
    is_desertion_unsaved: bool,
}

impl Absences {
    /// Whatever has no saved start is counted from `now`.
    pub fn new(spec: &MatchSpec, state: &MatchState, now: Time) -> Absences {
        let resumed = |since_ms: u64| Stopwatch {
            from: now,
            earlier: state
                .timers
                .clock(spec, state.turns)
                .saturating_sub(Duration::from_millis(since_ms)),
        };
        let mut absences = Absences {
            seats: PerSeat::filled(spec.seats, Stopwatch::started(now)),
            desertion: state.timers.deserted_from_ms.map_or(Stopwatch::started(now), resumed),
            unsaved: SeatSet::all(spec.seats),
            is_desertion_unsaved: state.timers.deserted_from_ms.is_none(),
        };
        for (&seat, &since_ms) in &state.timers.away_since_ms {
            absences.seats[seat] = resumed(since_ms);
            absences.unsaved.remove(seat);
        }
        absences
    }

    pub fn of(&self, seat: Seat, now: Time) -> Duration {
        self.seats[seat].read(now)
    }

    pub fn desertion(&self, now: Time) -> Duration {
        self.desertion.read(now)
    }

    pub fn restart(&mut self, seat: Seat, now: Time) {
        self.seats[seat] = Stopwatch::started(now);
        self.unsaved.insert(seat);
    }

    pub fn restart_desertion(&mut self, now: Time) {
        (self.desertion, self.is_desertion_unsaved) = (Stopwatch::started(now), true);
    }

    /// Begins the absence of a seat whose connection was last heard at `heard`. That is before it was attached if it
    /// has come from another leader. Such a silence counts only as far as the seat's hashes are `overdue`, which leaves
    /// out any time in which the match had no leader.
    pub fn begin(&mut self, seat: Seat, heard: Time, overdue: Duration, now: Time) {
        let attached = self.seats[seat].from;
        let earlier = (attached - heard).min(overdue.saturating_sub(now - attached));
        self.seats[seat] = Stopwatch { from: heard.max(attached), earlier };
    }

    /// Has the seat's absence saved again, after a change of its pass has cleared that.
    pub fn save_again(&mut self, seat: Seat) {
        self.unsaved.insert(seat);
    }

    /// Leaves out a `gap` that has just ended.
    pub fn discount(&mut self, gap: Duration, now: Time) {
        for watch in self.seats.values_mut().chain([&mut self.desertion]) {
            watch.from = now.min(watch.from + gap);
        }
    }

    /// Forgets all but `kept` of the seat's absence so far.
    pub fn shorten(&mut self, seat: Seat, kept: Duration, now: Time) {
        if self.of(seat, now) > kept {
            self.seats[seat] = Stopwatch { from: now, earlier: kept };
            self.unsaved.insert(seat);
        }
    }

    /// Saves what has changed for the seats that are `away`, when the match's `clock` has this reading.
    pub fn save(&mut self, away: SeatSet, clock: Duration, now: Time, record: &mut RecordBuilder) {
        let Some(needs) = Needs::met_by(record.format) else { return };
        let start_ms = |watch: Stopwatch| clock.saturating_sub(watch.read(now)).as_millis() as u64;
        for seat in (self.unsaved & away).iter() {
            record.note(Note::Away(needs, seat, start_ms(self.seats[seat])));
            self.unsaved.remove(seat);
        }
        if record.state.phase != Phase::Waiting && std::mem::take(&mut self.is_desertion_unsaved) {
            record.note(Note::DesertedFrom(needs, start_ms(self.desertion)));
        }
    }
}
