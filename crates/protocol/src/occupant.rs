//! The players who have had a seat, one after another.

use crate::{MatchResult, Seat, TurnNumber};
use serde::{Deserialize, Serialize};

/// One of the players who have had a seat.
// The order of the fields is part of a replay's layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(default)]
pub struct Occupant {
    /// The backend's id for the player, if it gave one.
    #[cfg_attr(feature = "internal", schemars(transform = crate::api::schema::player_id))]
    pub player: Option<String>,
    /// The first turn in which the seat was this player's, or `None` if the match was created so. The
    /// seat is the next occupant's from that one's `from_turn`.
    pub from_turn: Option<TurnNumber>,
    /// How the player came to lose the seat, or `None` for the last occupant, unless it had gone before a removal
    /// dropped its outcome.
    pub exit: Option<Exit>,
    /// Whether the player was a no-show.
    pub no_show: bool,
}

/// How a player came to lose its seat to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Exit {
    /// It left.
    Left,
    /// It was dropped, and the seat was assigned before it came back.
    Dropped,
    /// An official removed it, or a fork left its seat open.
    Removed,
    /// An official or a fork gave the seat to a substitute, which no turn shows.
    Substituted,
}

/// What a replay holds of a seat that is open or has changed hands.
pub(crate) type Occupancy = (Seat, bool, Vec<Occupant>);

impl MatchResult {
    pub(crate) fn occupancies(&self) -> Vec<Occupancy> {
        let seats = (0..=u8::MAX).map(Seat).zip(&self.seats);
        let unusual = seats.filter(|(_, it)| it.open || !it.occupants.is_empty());
        unusual.map(|(seat, it)| (seat, it.open, it.occupants.clone())).collect()
    }

    /// Returns `None` if one of them is of a seat that the match does not have.
    pub(crate) fn set_occupancies(&mut self, occupancies: Vec<Occupancy>) -> Option<()> {
        for (seat, open, occupants) in occupancies {
            let seat = self.seats.get_mut(seat.index())?;
            (seat.open, seat.occupants) = (open, occupants);
        }
        Some(())
    }
}

/// For a field of a [`SeatResult`] that a replay holds elsewhere, and that format 1 lacks.
pub(crate) mod added {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        match to.is_human_readable() || crate::seat_set::is_format_wide() {
            true => value.serialize(to),
            false => to.serialize_unit(),
        }
    }

    pub fn deserialize<'de, T, D>(from: D) -> Result<T, D::Error>
    where
        T: Deserialize<'de> + Default,
        D: Deserializer<'de>,
    {
        match from.is_human_readable() || crate::seat_set::is_format_wide() {
            true => T::deserialize(from),
            false => Ok(T::default()),
        }
    }
}
