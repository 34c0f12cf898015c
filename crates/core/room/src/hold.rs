//! Whom a room must hear before it plays on from a log that may be a backup's.

use crate::Room;
use ironfield_protocol::SeatSet;
use ironfield_protocol::api::Phase;

impl Room {
    /// The seats in play that have no reason to stay away.
    fn seats_that_should_return(&self) -> SeatSet {
        let state = &self.state;
        let done = state.attendance.finished | state.attendance.leaving;
        // Until the match starts, `playing` is as a recorded log has left it.
        let has_started = !matches!(state.phase, Phase::Loading | Phase::Waiting);
        if has_started {
            state.playing - done - state.seats_with_outcomes()
        } else {
            SeatSet::EMPTY
        }
    }

    /// The seats after whose claims a hold need wait for no more. If none is sure to return, that is
    /// every seat.
    pub fn seats_to_hear(&self) -> SeatSet {
        let returning = self.seats_that_should_return();
        if returning.is_empty() { SeatSet::all(self.spec().seats) } else { returning }
    }

    /// Whether all of its players may rightly have gone, so that a hold cannot expect to hear any.
    pub fn may_be_deserted(&self) -> bool {
        self.seats_that_should_return().is_empty()
            || self.state.officials.has_paused()
            || self.state.ending.is_some()
            || self.is_suspended()
            || !self.state.results.outcomes.is_empty()
    }
}
