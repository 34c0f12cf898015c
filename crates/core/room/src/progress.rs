//! How far each seat has got, for the leader's measures of what players feel.

use crate::Room;
use crate::officials::ImposedPause;
use ironfield_protocol::api::Phase;
use ironfield_protocol::{Seat, SeatSet, TurnNumber};

/// Where the players of a match are, by its saved records. Each set is part of `expected`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Whereabouts {
    /// The seats whose player has been in play, and has not left, finished or been removed.
    pub expected: SeatSet,
    /// Those that have had no connection for some seconds.
    pub missing: SeatSet,
    pub dropped: SeatSet,
    /// Those for which the match is paused.
    pub awaited: SeatSet,
}

impl Room {
    pub fn started_unix_s(&self) -> Option<u64> {
        self.state.results.started_unix_s
    }

    pub fn is_in_play(&self, seat: Seat) -> bool {
        self.state.roster.playing.contains(seat)
    }

    /// The id of the seat's present player.
    pub fn player(&self, seat: Seat) -> Option<&str> {
        self.state.roster.players.get(&seat).map(String::as_str)
    }

    /// Whether the seat has been in a flag's minority, so that its game may reload the majority's world.
    pub fn was_outvoted(&self, seat: Seat) -> bool {
        self.state.outvoted().contains(seat)
    }

    /// The newest turn for which the seat has reported a hash.
    pub fn reported_turn(&self, seat: Seat) -> Option<TurnNumber> {
        self.state.reported[seat]
    }

    pub fn whereabouts(&self) -> Whereabouts {
        let (state, attendance) = (&self.state, &self.state.attendance);
        if matches!(state.phase, Phase::Loading | Phase::Waiting) {
            return Whereabouts::default();
        }
        let out = state.roster.left
            | attendance.leaving
            | attendance.finished
            | state.seats_with_outcomes();
        let expected = (state.roster.played & attendance.seen) - out - state.roster.removed;
        let awaited = match state.officials.pause {
            Some(ImposedPause::Disconnection(seats)) => seats,
            _ => SeatSet::EMPTY,
        };
        Whereabouts {
            expected,
            missing: expected - attendance.connected,
            dropped: expected & state.roster.dropped,
            awaited: expected & awaited,
        }
    }

    /// The seats that are expected, and have [unreported turns](Room::unreported_turns).
    pub fn seats_with_overdue_hashes(&self) -> impl Iterator<Item = Seat> {
        let late = self.state.roster.playing.iter().filter(|&seat| self.unreported_turns(seat) > 0);
        late.filter(|&seat| self.whereabouts().expected.contains(seat))
    }

    /// How many turns a seat in play is behind at the least, by its hash reports. A report gets two seconds to be saved.
    pub fn unreported_turns(&self, seat: Seat) -> TurnNumber {
        if !self.is_in_play(seat) {
            return 0;
        }
        let reported = self.reported_turn(seat).unwrap_or(0);
        // A game leaves out one report after it has reloaded.
        let intervals = 1 + TurnNumber::from(self.state.outvoted().contains(seat));
        let allowed =
            intervals * self.spec().hash_every_turns + 2 * TurnNumber::from(self.spec().turn_hz);
        self.state.turns.saturating_sub(reported.saturating_add(allowed))
    }
}
