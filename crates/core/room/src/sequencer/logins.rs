//! Keeps a seat for the game that was started last.
//!
//! A game's *login* is the `first_seq` of its first `Welcome`, and those only rise. It counts once the game
//! has named it, so a `Hello` that was given up and arrives late locks nobody out.

use super::Sequencer;
use crate::record::Note;
use ironfield_protocol::api::Phase;

use ironfield_protocol::{InputSeq, Seat, TurnNumber};

/// A game that has lost its seat unawares finds that out within this time, since its edge is silent.
const UNAWARE_S: TurnNumber = 15;

impl Sequencer {
    /// Whether the seat's last game may still be playing through its standby, which names no login.
    pub(super) fn may_have_two_games(&self, seat: Seat) -> bool {
        self.had_two_games_at(seat).is_some_and(|turn| self.is_recent(turn))
    }

    /// An older SDK notices no silence while its game is far behind, and its standby's reports show that.
    pub(super) fn note_report_by_standby(&mut self, seat: Seat, turn: TurnNumber) {
        if self.had_two_games_at(seat).is_some() && !self.is_recent(turn) {
            self.note_two_games(seat);
        }
    }

    fn is_recent(&self, turn: TurnNumber) -> bool {
        let unaware = UNAWARE_S * TurnNumber::from(self.spec.turn_hz);
        self.record.state.turns < turn.saturating_add(unaware)
    }

    fn had_two_games_at(&self, seat: Seat) -> Option<TurnNumber> {
        let at = self.record.state.seating.two_games.get(&seat).copied();
        at.filter(|&at| at > self.passes_revoked_at(seat))
    }

    fn passes_revoked_at(&self, seat: Seat) -> TurnNumber {
        let state = &self.record.state;
        let reissued_at = state.results.reissued_at.get(&seat).copied().unwrap_or(0);
        reissued_at.max(state.seating.held_from(seat))
    }

    fn note_two_games(&mut self, seat: Seat) {
        let state = &self.record.state;
        if state.seating.two_games.get(&seat) != Some(&(state.turns + 1)) {
            self.record.note(Note::TwoGames(seat));
        }
    }

    /// Whether a game that was started later than the one with this login has had the seat.
    pub fn is_superseded(&self, seat: Seat, login: InputSeq) -> bool {
        self.record.state.logins.get(&seat) > Some(&login)
    }

    /// Takes the login of the connection that holds the seat. One that was never given out is ignored.
    pub fn log_in(&mut self, seat: Seat, login: InputSeq) {
        let state = &self.record.state;
        if self.is_superseded(seat, login) || Some(login) > state.first_seq[seat] {
            return;
        }
        let former = state.logins.get(&seat).copied();
        if former != Some(login) && state.phase != Phase::Ended {
            self.record.note(Note::LoggedIn(seat, login));
            self.detector.note_new_game(seat, &mut self.record);
            // A game that names no login is known only by its reports.
            let reported_below = self.detector.new_games.get(&seat);
            if former.is_some() || reported_below > Some(&self.passes_revoked_at(seat)) {
                self.note_two_games(seat);
            }
        }
    }
}
