//! The ledger of seats: who had each seat of a match from which turn, and how they lost it.
//!
//! It holds what the turns cannot say. They name no players, hold no outcomes, and stand still in a lobby or a pause.
//! Drops and returns are in the turns alone, so no player can make the ledger grow by coming and going.

use crate::{Exit, MatchResult, Outcome, Seat, TurnNumber, frame};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::collections::BTreeMap;

/// Each seat's entries, oldest first. A seat with none has always had one player, who has no id.
///
/// It is a hexadecimal string in JSON. The order of the fields and variants in this file is part of a replay's layout.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ledger(pub BTreeMap<Seat, Vec<LedgerEntry>>);

/// One change of a seat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LedgerEntry {
    /// How many turns the match had when it happened.
    pub turn: TurnNumber,
    /// What happened.
    pub change: SeatChange,
}

/// What can happen to a seat. The first two give it an occupant, and each of the others happens once to that occupant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SeatChange {
    /// The ledger's record of the seat begins. Unless that is at turn 0, its earlier occupants are not known.
    Began {
        /// The backend's id for the player.
        player: Option<String>,
        /// Whether the seat has no player.
        is_open: bool,
    },
    /// The seat changed hands.
    Passed {
        /// How it did.
        by: Transfer,
        /// The backend's id for the new player.
        player: Option<String>,
        /// How the former player lost it, and whether that player was a no-show. An open seat has no former player.
        former: Option<(Exit, bool)>,
    },
    /// The player left for good.
    Left,
    /// The player, who has left, had said that the game was over.
    Finished,
    /// The player, who has left, had given this outcome when the match had this many turns.
    GaveOutcome(Outcome, TurnNumber),
    /// The player had already gone in this way, so the removal that follows does not excuse it.
    HadGone(Exit),
    /// An official removed the player, and so discarded its outcome.
    Removed,
}

/// A way in which a seat changes hands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Transfer {
    /// The backend assigned the seat. The entry's turn holds `Assigned`.
    Assignment,
    /// A reissue, or a fork's `players`, put another player in the occupant's place in the game.
    Substitution,
    /// A fork's `players` gave an open seat a player.
    Filling,
    /// A fork's `players` left the seat open.
    Opening,
}

impl SeatChange {
    /// Stands for an outcome that a replay had no room for.
    pub const OMITTED_OUTCOME: SeatChange =
        SeatChange::GaveOutcome(Outcome(Vec::new()), TurnNumber::MAX);

    /// Whether the entries that follow are about another occupant.
    pub fn is_arrival(&self) -> bool {
        matches!(self, SeatChange::Began { .. } | SeatChange::Passed { .. })
    }

    /// Whether it records a leaver's outcome.
    pub fn is_outcome(&self) -> bool {
        matches!(self, SeatChange::GaveOutcome(..))
    }

    /// Whether both are the same kind of change.
    pub fn is_like(&self, other: &SeatChange) -> bool {
        std::mem::discriminant(self) == std::mem::discriminant(other)
    }

    /// The id of the player who arrives with this change.
    pub fn player(&self) -> Option<&String> {
        match self {
            SeatChange::Began { player, .. } | SeatChange::Passed { player, .. } => player.as_ref(),
            _ => None,
        }
    }
}

impl Ledger {
    /// The ledger without the outcomes that the `result` has too, or without `all` of them.
    pub(crate) fn abridged(&self, result: &MatchResult, all: bool) -> Ledger {
        let mut ledger = self.clone();
        for (&seat, entries) in &mut ledger.0 {
            if let Some(entry) = last_outcome(entries)
                && Some(&entry.change) == outcome_in(result, seat).as_ref()
            {
                entry.change = SeatChange::OMITTED_OUTCOME;
            }
            let others = entries.iter_mut().filter(|it| all && it.change.is_outcome());
            others.for_each(|it| it.change = SeatChange::OMITTED_OUTCOME);
        }
        ledger
    }

    /// Puts back the outcomes that the `result` has.
    pub(crate) fn completed(mut self, result: &MatchResult) -> Ledger {
        for (&seat, entries) in &mut self.0 {
            if let Some((entry, outcome)) = last_outcome(entries).zip(outcome_in(result, seat))
                && entry.change == SeatChange::OMITTED_OUTCOME
            {
                entry.change = outcome;
            }
        }
        self
    }
}

/// The entry with the outcome of a seat's last occupant.
fn last_outcome(entries: &mut [LedgerEntry]) -> Option<&mut LedgerEntry> {
    let mut own = entries.iter_mut().rev().take_while(|it| !it.change.is_arrival());
    own.find(|it| it.change.is_outcome())
}

fn outcome_in(result: &MatchResult, seat: Seat) -> Option<SeatChange> {
    let said = result.seats.get(seat.index())?;
    Some(SeatChange::GaveOutcome(said.outcome.clone()?, said.turns_at_outcome?))
}

impl Serialize for Ledger {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if !to.is_human_readable() {
            return self.0.serialize(to);
        }
        let mut bytes = Vec::new();
        frame::put_value(&mut bytes, &self.0);
        to.serialize_str(&hex::encode(bytes))
    }
}

impl<'de> Deserialize<'de> for Ledger {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Ledger, D::Error> {
        if !from.is_human_readable() {
            return BTreeMap::deserialize(from).map(Ledger);
        }
        let bytes = hex::decode(String::deserialize(from)?).map_err(de::Error::custom)?;
        frame::decode(&bytes).map(Ledger).map_err(de::Error::custom)
    }
}
