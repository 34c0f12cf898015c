//! Keeps a seat for the game that was started last.
//!
//! A game's *login* is the `first_seq` of its first `Welcome`, and those only rise. It counts once the game
//! has named it, so a `Hello` that was given up and arrives late locks nobody out.

use super::Sequencer;
use crate::record::Note;
use ironfield_protocol::api::Phase;
use ironfield_protocol::{InputSeq, Seat};

impl Sequencer {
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
