//! Who has each seat. The [`Roster`] is the only owner of that, and other code can only read it.
//!
//! Two logs change it. The turns say who is in play, and the [ledger](ironfield_protocol::ledger) says the rest. A fork
//! gets a prefix of each, so it has the seats that its parent had at that turn.
//!
//! A match gets its ledger with the first change of a seat in format 4. Until then it has a [`Summary`], which is all
//! that format 3 can store.

mod format_3;
mod later_orders;
pub(crate) mod ledger;

pub(crate) use format_3::MatchState as MatchStateInFormat3;

use crate::players::Players;
use crate::results::GivenOutcome;
use crate::state::MatchState;
use format_3::Summary;
use ironfield_protocol::format::Format;
use ironfield_protocol::ledger::{Ledger, LedgerEntry, SeatChange, Transfer};
use ironfield_protocol::registration::{InheritedSeat, Registration};
use ironfield_protocol::turn::Event;
use ironfield_protocol::{Exit, Occupant, Seat, SeatSet, TurnNumber};
use ledger::{SUBSTITUTES_LISTED, SeatState};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The seats after all the turns and entries so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Seats {
    /// The seats that are in play, according to the turns so far.
    pub playing: SeatSet,
    /// The seats of which a turn has said `Left`.
    pub left: SeatSet,
    /// The seats that have been in play at some time.
    pub played: SeatSet,
    pub dropped: SeatSet,
    /// The seats that have no player.
    pub open: SeatSet,
    pub removed: SeatSet,
    /// The seats whose players went from the parent after the last of the recorded turns.
    pub departed: SeatSet,
    /// Whether the last seat to go out of play left, and was neither dropped nor removed.
    pub was_last_exit_chosen: bool,
    /// The turn that holds `Left`, for each seat in `left`.
    pub left_at: Vec<(Seat, TurnNumber)>,
    pub players: Players,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[repr(C)]
pub(crate) struct Roster {
    now: Seats,
    ledger: Option<Ledger>,
    summary: Summary,
    /// How many substitutes this match has listed.
    substitutes: u32,
    /// What the seats take over once the recorded turns are loaded.
    inherited: BTreeMap<Seat, InheritedSeat>,
}

impl std::ops::Deref for Roster {
    type Target = Seats;

    #[inline]
    fn deref(&self) -> &Seats {
        &self.now
    }
}

impl Roster {
    /// The seats of a new match.
    pub fn new(registration: Registration) -> Roster {
        let open = registration.open_seats();
        let Registration { players, removed, inherited, ledger, .. } = registration;
        let players = SeatSet::all(u8::MAX).iter().zip(players).filter(|(_, id)| !id.is_empty());
        let now = Seats { open, removed, players: players.collect(), ..Seats::default() };
        Roster { now, ledger: ledger.map(|it| *it), inherited, ..Roster::default() }
    }

    pub fn ledger(&self) -> Option<&Ledger> {
        self.ledger.as_ref()
    }

    /// The ids of all who have had a seat. One may come several times.
    pub fn all_players(&self) -> impl Iterator<Item = &String> + Clone {
        let entries = self.ledger.iter().flat_map(|it| it.0.values().flatten());
        let listed = entries.filter_map(|it| it.change.player());
        self.players.values().chain(listed).chain(self.summary.players())
    }

    /// Everybody who has had the seat, or nobody if it has never changed hands and its player has no exit.
    pub fn occupants(&self, seat: Seat, no_show: bool) -> Vec<Occupant> {
        match &self.ledger {
            Some(it) => SeatState::after(ledger::entries(it, seat)).occupants(no_show),
            None => self.summary.occupants(seat, self.players.get(&seat), no_show),
        }
    }

    /// The first turn in which the seat was its present player's, unless it has always been.
    pub fn occupied_from(&self, seat: Seat) -> Option<TurnNumber> {
        self.occupants(seat, false).last()?.from_turn
    }

    /// The seats that their present player took over when the match had so many `turns`.
    pub fn taken_over_at(&self, turns: TurnNumber) -> SeatSet {
        let arrival = |all: &[LedgerEntry]| ledger::last_arrival(all).map(|at| all[at].turn);
        let seats = self.ledger.iter().flat_map(|it| &it.0);
        seats.filter(|(_, all)| arrival(all) == Some(turns)).map(|(&seat, _)| seat).collect()
    }

    pub fn has_former_occupant(&self, seat: Seat) -> bool {
        self.occupants(seat, false).len() > 1
    }

    /// Whether `seat` left the match in a turn earlier than `turn`.
    pub fn had_left_before(&self, seat: Seat, turn: TurnNumber) -> bool {
        self.left.contains(seat) && self.left_at.iter().any(|&(who, at)| who == seat && at < turn)
    }

    /// Applies an event of this turn.
    pub fn follow(&mut self, turn: TurnNumber, event: &Event, format: Format) {
        let now = &mut self.now;
        match *event {
            Event::Started { present } => {
                (now.playing, now.dropped) = (present, now.dropped - present);
                now.was_last_exit_chosen = false;
                // Play in a recorded log counts only for the seats that left it, which cannot come.
                now.played = present | (now.played & now.left);
            }
            Event::Joined { seat } => {
                now.playing.insert(seat);
                now.played.insert(seat);
                now.dropped.remove(seat);
            }
            Event::Left { seat } => {
                if now.playing.contains(seat) {
                    now.was_last_exit_chosen = !now.removed.contains(seat);
                }
                now.playing.remove(seat);
                if !now.left.contains(seat) {
                    now.left_at.push((seat, turn));
                }
                now.left.insert(seat);
            }
            Event::Dropped { seat } => {
                now.playing.remove(seat);
                now.dropped.insert(seat);
                now.was_last_exit_chosen = false;
            }
            Event::Assigned { seat, .. } => {
                now.forget_play(seat);
                // Before format 3, an assignment in a recorded log filled a seat that the match had left open.
                if format < Format(3) {
                    now.open.remove(seat);
                }
            }
            _ => {}
        }
    }

    /// Changes the id of the seat's player, and lists no new occupant.
    pub fn rename(&mut self, seat: Seat, player: String) {
        if let Some(it) = &mut self.ledger {
            ledger::rename(it.0.entry(seat).or_default(), Some(player.clone()));
        }
        self.now.players.extend([(seat, player)]);
    }

    fn apply(&mut self, turn: TurnNumber, seat: Seat, change: SeatChange) {
        match &mut self.ledger {
            Some(it) => {
                ledger::append(it.0.entry(seat).or_default(), turn, change.clone());
                change.is_arrival().then(|| ledger::trim(it));
            }
            None => self.summary.apply(turn, seat, &change, self.now.players.get(&seat)),
        }
        let now = &mut self.now;
        match change {
            SeatChange::Removed => now.removed.insert(seat),
            SeatChange::Passed { by: Transfer::Substitution, .. } => self.substitutes += 1,
            SeatChange::Passed { player, .. } => {
                // The seat is the newcomer's at once, though a pause may hold back the turn that says so.
                now.forget_play(seat);
                now.open.remove(seat);
                now.removed.remove(seat);
                if self.ledger.is_some() {
                    now.departed.remove(seat);
                }
                now.players.remove(&seat);
                now.players.extend(player.map(|id| (seat, id)));
            }
            _ => {}
        }
    }
}

impl Seats {
    /// Forgets what the turns have said of the seat's former occupant.
    fn forget_play(&mut self, seat: Seat) {
        for seats in [&mut self.playing, &mut self.played, &mut self.dropped, &mut self.left] {
            seats.remove(seat);
        }
        self.left_at.retain(|&(leaver, _)| leaver != seat);
        self.was_last_exit_chosen = false;
    }
}

impl MatchState {
    /// Records a change that a command of this `format` makes.
    pub fn change_seat(&mut self, seat: Seat, change: SeatChange, format: Format) {
        if format >= Format(4) && self.roster.ledger.is_none() {
            self.roster.ledger = Some(self.summary_as_ledger());
            self.roster.summary = Summary::default();
        }
        self.roster.apply(self.turns, seat, change);
    }

    fn summary_as_ledger(&self) -> Ledger {
        let roster = &self.roster;
        let going = self.attendance.leaving | roster.removed;
        let named = SeatSet::from_iter(roster.players.keys().copied());
        let entries = |seat| {
            let in_a_turn = roster.left_at.iter().find(|it| it.0 == seat).map(|it| it.1);
            let left_at = in_a_turn.or(going.contains(seat).then_some(self.turns));
            (seat, ledger::from_result(&self.seat_result(seat, false), left_at))
        };
        let seats = named | roster.open | roster.left | going | roster.summary.seats();
        Ledger(seats.iter().map(entries).collect())
    }

    /// Records that the seat's player has left, and what it has said of the game. A removed player's words count for
    /// nothing, and no fork includes what happens once the match is suspended or ending.
    pub fn note_leaver(&mut self, seat: Seat, format: Format) {
        if (self.attendance.leaving - self.roster.removed).contains(seat)
            && !self.is_closed_to_officials()
        {
            let outcome = self.results.outcomes.get(&seat).map(|it| (it.outcome.clone(), it.turns));
            for change in ledger::farewell(self.attendance.finished.contains(seat), outcome) {
                self.change_seat(seat, change, format);
            }
        }
    }

    /// How the player of a vacant seat has lost it.
    pub fn exit(&self, seat: Seat) -> Exit {
        match self.roster.occupants(seat, false).last().and_then(|it| it.exit) {
            Some(had_gone) => had_gone,
            None if self.roster.removed.contains(seat) => Exit::Removed,
            None if (self.roster.left | self.attendance.leaving).contains(seat) => Exit::Left,
            None => Exit::Dropped,
        }
    }

    /// Records that a vacant seat is assigned.
    pub fn list_newcomer(&mut self, seat: Seat, player: Option<String>, format: Format) {
        let former =
            (!self.roster.open.contains(seat)).then(|| (self.exit(seat), self.is_no_show(seat)));
        self.change_seat(
            seat,
            SeatChange::Passed { by: Transfer::Assignment, player, former },
            format,
        );
    }

    /// Records that the seat gets a substitute, whom the reissue that follows will [name](Roster::rename).
    pub fn list_substitute(&mut self, seat: Seat, format: Format) {
        if self.roster.substitutes < SUBSTITUTES_LISTED {
            let (by, former) =
                (Transfer::Substitution, Some((Exit::Substituted, self.is_no_show(seat))));
            self.change_seat(seat, SeatChange::Passed { by, player: None, former }, format);
        }
    }

    /// Gives the seats what they inherit, now that the recorded turns are loaded.
    pub fn inherit_seats(&mut self) {
        let roster = &mut self.roster;
        // The first new turn says `Left` for a removed seat, if no recorded one does.
        self.attendance.leaving = roster.removed - roster.left;
        for (seat, inherited) in std::mem::take(&mut roster.inherited) {
            let InheritedSeat { player, occupants, has_departed, has_finished, outcome } =
                inherited;
            roster.now.players.extend(player.map(|id| (seat, id)));
            if roster.ledger.is_none() {
                roster.summary.inherit(seat, occupants);
            }
            if has_departed {
                roster.now.departed.insert(seat);
                self.attendance.leaving.insert(seat);
            }
            if has_finished {
                self.attendance.finished.insert(seat);
            }
            if let Some((outcome, turns)) = outcome {
                self.results.outcomes.insert(seat, GivenOutcome::new(outcome, turns, None));
            }
        }
    }
}
