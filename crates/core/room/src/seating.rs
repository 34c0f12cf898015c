//! Which seats are open, and who has had those that changed hands.
//!
//! An assignment draws a line at one turn. Whatever the seat says of earlier turns is its former
//! occupant's, and stands: its hashes, its flags and its backing of snapshots. The new occupant has no
//! say about those turns, and inherits nothing but the seat's input numbers.

use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{Exit, InputSeq, Occupant, PassGeneration, Seat, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Seating {
    /// The seats that have never had a player.
    pub open: SeatSet,
    /// Whether the backend has said to start without waiting for anybody.
    pub is_start_ordered: bool,
    /// The turn at which `start_timeout_s` would then have run out.
    pub start_due: TurnNumber,
    /// The last assignment of each seat, if only in a recorded log.
    pub(crate) tenures: BTreeMap<Seat, Tenure>,
    /// The occupants of each seat that has changed hands. Only the `from_turn` of the last is kept up to date.
    pub(crate) occupants: BTreeMap<Seat, Vec<Occupant>>,
    pub(crate) substitutes: u32,
    /// How a player had gone, whose seat was then removed so as to discard its outcome.
    pub(crate) exits: BTreeMap<Seat, Exit>,
    /// The last reissue of each former occupant.
    pub former_reissues: Vec<(Seat, TurnNumber)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Tenure {
    /// The turn that holds `Assigned`.
    pub(crate) from: TurnNumber,
    /// If that was after the start, the turn by which the player must have come.
    pub(crate) due: Option<TurnNumber>,
    /// How many bytes of inputs the seat's earlier occupants have sent.
    pub(crate) earlier_input_bytes: u32,
    /// The highest input number that they had or were given, and the generation of their last pass.
    pub(crate) earlier_numbers: Option<(InputSeq, PassGeneration)>,
}

impl Seating {
    pub fn former_players(&self) -> impl Iterator<Item = &String> + Clone {
        self.occupants.values().flatten().flat_map(|occupant| &occupant.player)
    }

    /// The seats that were assigned after the start, and whose players are due after `turn`.
    pub fn due_after(&self, turn: TurnNumber) -> SeatSet {
        self.tenures.iter().filter(|(_, it)| it.due > Some(turn)).map(|(&seat, _)| seat).collect()
    }

    /// The first turn of the seat's present occupant, substitutes apart.
    pub fn held_from(&self, seat: Seat) -> TurnNumber {
        self.tenures.get(&seat).map_or(0, |it| it.from)
    }

    /// Notes an `Assigned` in `turn`. One in a recorded log has had no note.
    pub fn note_assigned(&mut self, seat: Seat, turn: TurnNumber) {
        if self.held_from(seat) < turn {
            self.tenures.insert(seat, Tenure { from: turn, ..Tenure::default() });
        }
    }

    pub fn earlier_input_bytes(&self, seat: Seat) -> u32 {
        self.tenures.get(&seat).map_or(0, |it| it.earlier_input_bytes)
    }

    /// The withdrawal as edges are told it. A new occupant never vouched for that snapshot, but may have loaded it.
    pub fn for_present_occupants(&self, withdrawal: Withdrawal) -> Withdrawal {
        let backers = withdrawal.backers.iter().filter(|&it| self.held_from(it) <= withdrawal.turn);
        Withdrawal { backers: backers.collect(), ..withdrawal }
    }
}
