//! Whom a room must hear before it plays on from a log that may be a backup's.

use crate::Room;
use crate::endings::{ENDING_MAX, Standing};
use ironfield_protocol::api::Phase;
use ironfield_protocol::{Seat, SeatSet, TurnNumber};

impl Room {
    /// Whether the match has closed a turn of its own.
    pub fn has_started(&self) -> bool {
        !matches!(self.state.phase, Phase::Loading | Phase::Waiting)
    }

    /// The seats with a player who has neither left nor asked to.
    fn seats_that_may_return(&self) -> SeatSet {
        let state = &self.state;
        SeatSet::all(self.spec().seats)
            - state.roster.left
            - state.attendance.leaving
            - state.roster.open
    }

    /// The seats in play that have no reason to stay away.
    fn seats_that_should_return(&self) -> SeatSet {
        let state = &self.state;
        let done = state.attendance.finished | state.attendance.leaving;
        // Until the match starts, `playing` is as a recorded log has left it.
        if self.has_started() {
            state.roster.playing - done - state.seats_with_outcomes()
        } else {
            SeatSet::EMPTY
        }
    }

    /// The seats after whose claims a hold need wait for no more. If none is sure to return, those are
    /// all that may. If none may, any could have been assigned in a history that is lost.
    pub fn seats_to_hear(&self) -> SeatSet {
        let candidates = [self.seats_that_should_return(), self.seats_that_may_return()];
        candidates.into_iter().find(|it| !it.is_empty()).unwrap_or(SeatSet::all(self.spec().seats))
    }

    /// Whether all of its players may rightly have gone, so that their silence is no reason to cut it off.
    pub fn may_be_deserted(&self) -> bool {
        self.seats_that_should_return().is_empty()
            || self.state.officials.has_paused()
            || self.state.ending.is_some()
            || self.is_suspended()
            || self.would_finish(self.state.roster.playing)
    }

    /// Whether nobody has a reason to return: its `known_turns` end the game and no seat owes a final hash, or it
    /// runs though no player has ever come.
    pub fn expects_nobody(&self, known_turns: TurnNumber) -> bool {
        let state = &self.state;
        let staying = state.attendance.connected & self.seats_that_may_return();
        match state.ending {
            Some((turn, _)) if turn < known_turns => self.is_ended() || staying.is_empty(),
            _ => {
                self.has_started()
                    && state.attendance.seen.is_empty()
                    && !state.officials.has_paused()
            }
        }
    }

    /// Whether the absence of the seats that are not `back` would itself end the match, or forfeit it.
    pub fn would_end_with_only(&self, back: SeatSet) -> bool {
        let state = &self.state;
        if self.has_started() {
            return self.would_finish(state.roster.playing & back)
                && !self.would_finish(state.roster.playing);
        }
        let loading =
            (state.attendance.connected & self.seats_that_may_return()) - state.attendance.ready;
        state.policy.end_on_no_show && !back.covers(loading)
    }

    /// Whether some rule would end the match, if these seats were in play.
    fn would_finish(&self, playing: SeatSet) -> bool {
        let (state, with_outcomes) = (&self.state, self.state.seats_with_outcomes());
        let standing = Standing {
            seats: self.spec().seats,
            playing,
            left: state.roster.left,
            with_outcomes,
            done: (state.attendance.finished & state.roster.played) | with_outcomes,
            ..Standing::default()
        };
        standing.rules().next().is_some()
    }

    /// Whether one of the first `turns` says that the seat's present occupant has left.
    pub fn has_left_within(&self, seat: Seat, turns: TurnNumber) -> bool {
        self.state.roster.had_left_before(seat, turns)
    }

    /// The most turns that any history can have which begins with its `known_turns`.
    pub fn turns_max(&self, known_turns: TurnNumber) -> TurnNumber {
        // The turn with `Ending` counts too, and a period is rounded down.
        let turns_to_end = ENDING_MAX.as_secs() as u32 * u32::from(self.spec().turn_hz) + 2;
        let ending = self.state.ending.filter(|&(turn, _)| turn < known_turns);
        ending.map_or(TurnNumber::MAX, |(turn, _)| turn.saturating_add(turns_to_end))
    }
}
