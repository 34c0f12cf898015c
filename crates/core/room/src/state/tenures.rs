//! How a seat changes hands, and what the result says of those who have had it.

use crate::announcements::{Announcement, Waiting};
use crate::seating::Tenure;
use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::limits::WINDOW_INPUTS;
use ironfield_protocol::{Exit, InputSeq, Occupant, Seat, SeatSet, TurnNumber};

/// The most substitutes that a result lists. Each further one takes the place of the one before.
const SUBSTITUTES_LISTED: u32 = 500;

/// How many input numbers each pass of an assigned seat may skip. That is enough to reconnect 1,000 times in one pause.
const NUMBERS_TO_SKIP: u32 = 1 << 19;

impl MatchState {
    /// The seats that can be assigned.
    pub fn vacant(&self) -> SeatSet {
        // Until the match starts, `dropped` is as a recorded log has left it.
        let dropped = if self.phase == Phase::Waiting { SeatSet::EMPTY } else { self.dropped };
        self.seating.open | self.left | self.attendance.leaving | dropped
    }

    /// Whether the seat was somebody else's at `turn`.
    pub fn came_after(&self, seat: Seat, turn: TurnNumber) -> bool {
        turn < self.seating.held_from(seat)
    }

    /// The highest number that the seat's next input may have. The players of an assigned seat share its numbers
    /// with all who come later, so they get them no faster than turns can hold inputs.
    pub fn last_input(&self, seat: Seat) -> InputSeq {
        let generation = self.officials.pass_generation(seat);
        let tenure = (generation.0 > 0).then(|| self.seating.tenures.get(&seat)).flatten();
        let Some(&Tenure { from, earlier_numbers: Some((used, revoked)), .. }) = tenure else {
            return generation.last_input();
        };
        let earned = (self.turns - from).saturating_mul(WINDOW_INPUTS as u32);
        let spare = (generation.0 - revoked.0).saturating_mul(NUMBERS_TO_SKIP);
        generation.last_input().min(used.saturating_add(earned).saturating_add(spare))
    }

    /// Applies the note of an announcement. A player that it assigns in mid-match has `grace` turns to come.
    pub fn announce(&mut self, key: u64, announcement: Announcement, grace: TurnNumber) {
        let leaver =
            announcement.seat().filter(|&it| !(self.left | self.seating.open).contains(it));
        if let Announcement::Assignment { seat, player, .. } = &announcement {
            self.assign(*seat, player.clone(), key, grace);
        }
        self.announcements.add(key, self.turns, Waiting { announcement, leaver });
    }

    /// How the player of a vacant seat has lost it.
    fn exit(&self, seat: Seat) -> Exit {
        if self.officials.removed.contains(seat) {
            Exit::Removed
        } else if (self.left | self.attendance.leaving).contains(seat) {
            Exit::Left
        } else {
            Exit::Dropped
        }
    }

    /// Keeps the removal that follows from excusing a player who has gone already.
    pub fn settle_exit(&mut self, seat: Seat) {
        self.seating.exits.insert(seat, self.exit(seat));
    }

    /// Hands the seat over at once, though a pause may hold back the turn that says so.
    fn assign(&mut self, seat: Seat, player: Option<String>, key: u64, grace: TurnNumber) {
        let exit = self.seating.exits.remove(&seat).unwrap_or(self.exit(seat));
        self.list_next_occupant(seat, exit);
        self.seating.former_reissues.extend(self.results.reissued_at.remove_entry(&seat));
        let has_started = self.phase != Phase::Waiting;
        if !has_started {
            self.waited_ms = 0;
        }
        let tenure = Tenure {
            from: self.turns,
            due: has_started.then_some(self.turns.saturating_add(grace)),
            earlier_input_bytes: if has_started { self.input_bytes[seat] } else { 0 },
            earlier_numbers: Some((
                self.last_seq[seat].max(self.first_seq[seat]).unwrap_or(0),
                self.officials.pass_generation(seat),
            )),
        };
        self.seating.tenures.insert(seat, tenure);
        self.results.outcomes.remove(&seat);
        self.results.players.remove(&seat);
        self.results.players.extend(player.map(|newcomer| (seat, newcomer)));
        self.officials.hand_over(seat, key);
        self.logins.remove(&seat);
        self.absent_at[seat] = None;
        self.clear_seat(seat);
    }

    /// Forgets what the turns have said of the seat's former occupant.
    pub fn clear_seat(&mut self, seat: Seat) {
        let MatchState { playing, played, dropped, left, seating, .. } = self;
        for seats in [playing, played, dropped, left, &mut seating.open] {
            seats.remove(seat);
        }
        self.left_at.retain(|&(leaver, _)| leaver != seat);
        self.was_last_exit_chosen = false;
    }

    /// Notes that the seat is about to be reissued to another player.
    pub fn substitute(&mut self, seat: Seat) {
        if self.seating.substitutes < SUBSTITUTES_LISTED {
            self.seating.substitutes += 1;
            self.list_next_occupant(seat, Exit::Substituted);
        }
    }

    fn list_next_occupant(&mut self, seat: Seat, exit: Exit) {
        let former = Occupant { exit: Some(exit), ..self.present_occupant(seat) };
        let occupants = self.seating.occupants.entry(seat).or_default();
        occupants.pop();
        occupants.extend((!self.seating.open.contains(seat)).then_some(former));
        occupants.push(Occupant { from_turn: Some(self.turns), ..Occupant::default() });
    }

    fn present_occupant(&self, seat: Seat) -> Occupant {
        let listed = self.seating.occupants.get(&seat).and_then(|all| all.last());
        Occupant {
            player: self.results.players.get(&seat).cloned(),
            from_turn: listed.and_then(|it| it.from_turn),
            exit: None,
            no_show: self.no_shows(seat.0.saturating_add(1)).contains(seat),
        }
    }

    /// Everybody who has had the seat, or nobody if it has never changed hands.
    pub fn occupants(&self, seat: Seat) -> Vec<Occupant> {
        let mut occupants = self.seating.occupants.get(&seat).cloned().unwrap_or_default();
        if let Some(last) = occupants.last_mut() {
            *last = self.present_occupant(seat);
        }
        occupants
    }
}
