//! The players who have had a seat, one after another.

use crate::TurnNumber;
use serde::{Deserialize, Serialize};

/// One of the players who have had a seat.
// The order of the fields is part of a replay's layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[serde(default)]
pub struct Occupant {
    /// The backend's id for the player, if it gave one.
    #[cfg_attr(feature = "internal", schemars(length(min = 1, max = crate::limits::PLAYER_ID_BYTES_MAX)))]
    pub player: Option<String>,
    /// The first turn in which the seat was this player's, or `None` if the match was created so. The
    /// seat is the next occupant's from that one's `from_turn`.
    pub from_turn: Option<TurnNumber>,
    /// How the player came to lose the seat, or `None` for the last occupant.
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
    /// An official removed it.
    Removed,
    /// An official reissued the seat to a substitute, which no turn shows.
    Substituted,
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
