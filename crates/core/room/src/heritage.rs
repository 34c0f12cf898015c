//! Works out what a match takes over from the one whose turns it begins with.
//!
//! Turns name no players and hold no outcomes, and a match that stands still has no turn to say who has left. So a
//! fork, or a match from a replay, is told those things in its registration.

use crate::{PreloadError, Room};
use ironfield_protocol::api::{Presence, RoomStatus};
use ironfield_protocol::format::Format;
use ironfield_protocol::registration::{InheritedSeat, Registration};
use ironfield_protocol::turn::{EndReason, Event, Turn};
use ironfield_protocol::{
    Exit, MatchResult, MatchSpec, Occupant, PassGeneration, PerSeat, Seat, SeatResult, SeatSet,
    TurnNumber,
};
use std::collections::BTreeMap;

/// Why a match cannot go on from those turns with those players.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum HeritageError {
    /// A new player of such a seat could only watch, and would be taken for the quitter.
    #[error("`players` cannot fill seat {0}, whose player has left: assign that seat in the fork")]
    SeatGone(Seat),
    /// The match's result does not go back as far as the assignment in this turn.
    #[error(
        "the match does not say who had seat {0} before turn {1}: ask for more `turns` than that, or fork the match that played them"
    )]
    UnknownPlayer(Seat, TurnNumber),
}

/// Reads all the turns of a match, of which a new one is to have the first.
pub struct LogReader {
    /// The new match, with no players. It refuses the turns that its replicas would.
    room: Room,
    wanted: TurnNumber,
    /// What the turns after the cut say, once there is one.
    sequel: Option<Sequel>,
}

#[derive(Default)]
struct Sequel {
    /// Whether there was more play after the cut.
    plays_on: bool,
    /// The seats that left while the match stood still at the cut, if that binds them.
    departed: SeatSet,
    /// The turn of each seat's first assignment.
    assigned_at: BTreeMap<Seat, TurnNumber>,
}

impl LogReader {
    /// The cut comes after `wanted` turns, or before the turn in which the match began to end. `spec` must be valid.
    pub fn new(spec: MatchSpec, wanted: TurnNumber) -> LogReader {
        LogReader { room: Room::new(spec, true), wanted, sequel: None }
    }

    /// Takes the next turn, and returns whether it comes before the cut.
    pub fn read(&mut self, turn: &Turn) -> Result<bool, PreloadError> {
        if self.sequel.is_none() && self.room.turns() < self.wanted && !is_end(turn) {
            return self.room.preload(turn.bytes(), Format::NEWEST).map(|()| true);
        }
        let sequel = self.sequel.get_or_insert_with(|| Sequel {
            plays_on: !is_end(turn),
            departed: departed_before(turn),
            assigned_at: BTreeMap::new(),
        });
        for event in turn.events() {
            if let Event::Assigned { seat, .. } = event {
                sequel.assigned_at.entry(seat).or_insert(turn.number());
            }
        }
        Ok(false)
    }

    /// The seats as they were at the cut, given the match's result so far, and its status if there is one.
    pub fn finish(self, result: &MatchResult, status: Option<&RoomStatus>) -> Heritage {
        let (state, all) = (&self.room.state, SeatSet::all(self.room.spec().seats));
        let turns = state.turns;
        let Sequel { plays_on, mut departed, mut assigned_at } = self.sequel.unwrap_or_else(|| {
            Sequel { departed: status.map(departing).unwrap_or_default(), ..Sequel::default() }
        });
        let (seats, mut removed) = (result.clone().as_of(turns).seats, SeatSet::EMPTY);
        for ((seat, then), now) in all.iter().zip(&seats).zip(&result.seats) {
            let (earlier, later) = now.occupants.split_at(then.occupants.len());
            let next_from = later.first().and_then(|it| it.from_turn);
            // An assignment at the cut is undone, and so is the `Left` that it wrote for a dropped player.
            match earlier.last().and_then(|it| it.exit).filter(|_| next_from == Some(turns)) {
                Some(Exit::Left) if !plays_on => departed.insert(seat),
                Some(Exit::Dropped) => departed.remove(seat),
                _ => {}
            }
            if then.removed && (!plays_on || (state.left | departed).contains(seat)) {
                removed.insert(seat);
            }
            if then.open || assigned_at.get(&seat) == next_from.as_ref() {
                assigned_at.remove(&seat);
            }
        }
        let mut first_passes = PerSeat::default();
        all.iter()
            .for_each(|it| first_passes[it] = PassGeneration::first_after(state.last_seq[it]));
        Heritage {
            turns,

            first_passes,
            seats,
            left: state.left,
            departed: (departed & all) - state.left - removed,
            removed,
            unlisted: assigned_at,
        }
    }
}

fn is_end(turn: &Turn) -> bool {
    turn.events().any(|event| matches!(event, Event::Ending { .. } | Event::Ended { .. }))
}

/// The seats that left in a lobby which this turn starts, or in a pause in which the backend ended the match. If
/// players ended it by going, or went once it was suspended, they may all come back to finish the game.
fn departed_before(turn: &Turn) -> SeatSet {
    let (mut left, mut inherited) = (SeatSet::EMPTY, SeatSet::EMPTY);
    let (mut starts, mut resumes, mut ending) = (false, false, None);
    for event in turn.events() {
        match event {
            Event::Left { seat } => left.insert(seat),
            Event::Started { .. } => (starts, inherited) = (true, left),
            Event::Resumed => resumes = true,
            Event::Ending { reason } => ending = Some(reason),
            _ => {}
        }
    }
    let is_binding = match ending {
        None => starts,
        Some(reason) => (starts || resumes) && reason == EndReason::Requested && !turn.suspends(),
    };
    if is_binding { left } else { inherited }
}

/// The seats of which a match's next turn would say `Left`, or an earlier one has. None is vacant once it is
/// suspended or ending.
fn departing(status: &RoomStatus) -> SeatSet {
    let seats = SeatSet::all(u8::MAX).iter().zip(&status.seats);
    let others = [Presence::Open, Presence::Dropped];
    let departing = seats.filter(|(_, it)| it.vacant && !others.contains(&it.presence));
    departing.map(|(seat, _)| seat).collect()
}

/// A match's seats at the turn from which another goes on. The default is that of a match with no past.
#[derive(Clone, Debug, Default)]
pub struct Heritage {
    /// How many turns the new match begins with.
    pub turns: TurnNumber,

    /// The generation of each seat's first pass.
    pub first_passes: PerSeat<PassGeneration>,
    seats: Vec<SeatResult>,
    left: SeatSet,
    /// The seats that had left of their own accord, though none of the turns says so.
    departed: SeatSet,
    removed: SeatSet,
    /// The seats whose next assignment the result does not list, and its turn.
    unlisted: BTreeMap<Seat, TurnNumber>,
}

impl Heritage {
    /// The ids of the players, or of their substitutes: none, unless every seat has one or is open.
    pub fn players(&self) -> Result<Vec<Option<String>>, HeritageError> {
        match self.unlisted.first_key_value() {
            _ if !self.is_named() => Ok(Vec::new()),
            Some((&seat, &turn)) => Err(HeritageError::UnknownPlayer(seat, turn)),
            None => Ok(self.presumed_players()),
        }
    }

    /// The same, where a later player may stand in for one who is not known. Builds of format 2 take those.
    pub fn presumed_players(&self) -> Vec<Option<String>> {
        self.seats.iter().map(|it| it.player.clone()).collect()
    }

    fn is_named(&self) -> bool {
        !self.seats.is_empty() && self.seats.iter().all(|it| it.open || it.player.is_some())
    }

    /// Completes a registration that has its players. A seat that it leaves open has no past.
    pub fn pass_on(&self, registration: &mut Registration) -> Result<(), HeritageError> {
        let (open, gone) = (registration.open_seats(), self.left | self.departed | self.removed);
        registration.removed = self.removed;
        let keeps_names = registration.players.is_empty() && !self.is_named();
        for seat in (SeatSet::all(u8::MAX) - open).iter() {
            let SeatResult { player, mut occupants, outcome, turns_at_outcome, finished, .. } =
                self.seats.get(seat.index()).cloned().unwrap_or_default();
            if let Some(last) = occupants.last_mut().filter(|_| !self.removed.contains(seat)) {
                last.exit = None;
            }
            let heir = registration.players.get(seat.index());
            let is_replaced = heir.is_some() && heir != player.as_ref();
            if heir.is_none() && !keeps_names || self.unlisted.contains_key(&seat) {
                occupants.clear();
            } else if is_replaced && gone.contains(seat) {
                return Err(HeritageError::SeatGone(seat));
            } else if occupants.iter().all(|it| it.from_turn.is_none() && it.exit.is_none()) {
                occupants.clear();
            } else if let Some(last) = occupants.last_mut().filter(|_| is_replaced) {
                last.exit = Some(Exit::Substituted);
                occupants.push(Occupant { from_turn: Some(self.turns), ..Occupant::default() });
            }
            // A later substitute has the seat from the new match's start.
            occupants.iter_mut().for_each(|it| it.from_turn = it.from_turn.min(Some(self.turns)));
            // Whoever can come says again what it has to say.
            let is_bound = (gone - self.removed).contains(seat);
            let inherited = InheritedSeat {
                player: player.filter(|_| keeps_names),
                occupants,
                has_departed: self.departed.contains(seat),
                has_finished: finished && is_bound,
                outcome: outcome.zip(turns_at_outcome).filter(|it| is_bound && it.1 <= self.turns),
            };
            if inherited != InheritedSeat::default() {
                registration.inherited.insert(seat, inherited);
            }
        }
        Ok(())
    }
}
