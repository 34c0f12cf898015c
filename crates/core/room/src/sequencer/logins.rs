//! Keeps a seat for the game that was started last.
//!
//! A game's *login* is the `first_seq` of its first `Welcome`, and those only rise. It counts once the game
//! has named it, so a `Hello` that was given up and arrives late locks nobody out.

use super::Sequencer;
use crate::record::Note;
use ironfield_protocol::api::Phase;
use ironfield_protocol::{InputSeq, Seat, TurnNumber};

/// A game that has lost its seat unawares finds that out within this time of its last report, since its edge is silent.
const UNAWARE_S: TurnNumber = 15;

impl Sequencer {
    /// Whether the seat's last game may still be playing through its standby, which names no login.
    pub(super) fn may_have_two_games(&self, seat: Seat) -> bool {
        let unaware = UNAWARE_S * TurnNumber::from(self.spec.turn_hz);
        let state = &self.record.state;
        let revoked_at = state.results.reissued_at.get(&seat).copied().unwrap_or(0);
        let revoked_at = revoked_at.max(state.seating.held_from(seat));
        let from = self.detector.new_games.get(&seat).filter(|&&from| from > revoked_at);
        from.is_some_and(|from| state.turns < from.saturating_add(unaware))
    }

    /// Whether a game that was started later than the one with this login has had the seat.
    pub fn is_superseded(&self, seat: Seat, login: InputSeq) -> bool {
        self.logins.get(&seat) > Some(&login)
    }

    /// Takes the login of the connection that holds the seat. One that was never given out is ignored.
    pub fn log_in(&mut self, seat: Seat, login: InputSeq) {
        let state = &self.record.state;
        if self.is_superseded(seat, login) || Some(login) > state.first_seq[seat] {
            return;
        }
        let is_new = self.logins.insert(seat, login) != Some(login);
        if state.logins.get(&seat) != Some(&login) && state.phase != Phase::Ended {
            self.record.note_since_2(|needs| Note::LoggedIn(needs, seat, login));
            if is_new {
                self.detector.note_new_game(seat, &mut self.record);
            }
        }
    }
}
