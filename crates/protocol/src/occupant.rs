//! The players who have had a seat, one after another.

use crate::{MatchResult, Seat, SeatResult, TurnNumber};
use serde::{Deserialize, Serialize};

/// One of the players who have had a seat.
///
/// The order of the fields is part of a replay's layout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Occupant {
    /// The backend's id for the player, if it gave one.
    pub player: Option<String>,
    /// The first turn in which the seat was this player's, or `None` if the match was created so. The
    /// seat is the next occupant's from that one's `from_turn`.
    pub from_turn: Option<TurnNumber>,
    /// How the player came to lose the seat, or `None` for the last occupant.
    pub exit: Option<Exit>,
    /// Whether the player was a no-show.
    pub no_show: bool,
    /// Whether an official removed a former occupant after it had gone, which `exit` does not show.
    #[serde(with = "added_in_3")]
    pub removed_after_exit: bool,
}

/// How a player came to lose its seat to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

/// What a replay holds of a seat that is open or has changed hands.
pub(crate) type Occupancy = (Seat, bool, Vec<Occupant>);

impl MatchResult {
    /// The result without the assignments that the first `turns` turns do not hold. It says who plays
    /// in a match that goes on from those turns.
    pub fn as_of(mut self, turns: TurnNumber) -> MatchResult {
        self.seats.iter_mut().for_each(|seat| seat.undo_assignments_from(turns));
        self
    }

    pub(crate) fn occupancies(&self) -> Vec<Occupancy> {
        let seats = (0..=u8::MAX).map(Seat).zip(&self.seats);
        let unusual = seats.filter(|(_, it)| it.open || !it.occupants.is_empty());
        unusual.map(|(seat, it)| (seat, it.open, it.occupants.clone())).collect()
    }

    /// The seat and the place of each occupant who was removed after its exit.
    pub(crate) fn late_removals(&self) -> Vec<(Seat, usize)> {
        let seats = (0..=u8::MAX).map(Seat).zip(&self.seats);
        let all = seats.flat_map(|(seat, it)| (0..).map(move |at| (seat, at)).zip(&it.occupants));
        all.filter(|(_, it)| it.removed_after_exit).map(|(who, _)| who).collect()
    }

    /// Returns `None` if one of them is not listed.
    pub(crate) fn set_late_removals(&mut self, removals: Vec<(Seat, usize)>) -> Option<()> {
        for (seat, at) in removals {
            self.seats.get_mut(seat.index())?.occupants.get_mut(at)?.removed_after_exit = true;
        }
        Some(())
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

impl SeatResult {
    fn undo_assignments_from(&mut self, turn: TurnNumber) {
        let before = |at: usize| self.occupants[..at].last();
        let is_later_assignment = |&at: &usize| {
            self.occupants[at].from_turn >= Some(turn)
                && before(at).is_none_or(|it| it.exit != Some(Exit::Substituted))
        };
        if let Some(at) = (0..self.occupants.len()).find(is_later_assignment) {
            *self = SeatResult {
                player: before(at).and_then(|it| it.player.clone()),
                removed: before(at)
                    .is_some_and(|it| it.exit == Some(Exit::Removed) || it.removed_after_exit),
                open: at == 0,
                occupants: self.occupants[..at].to_vec(),
                ..SeatResult::default()
            };
            if let Some(last) = self.occupants.last_mut()
                && !std::mem::take(&mut last.removed_after_exit)
            {
                last.exit = None;
            }
        }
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

/// The same for a field that format 2 lacks too.
pub(crate) mod added_in_3 {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    fn is_in_format() -> bool {
        #[cfg(feature = "internal")]
        return crate::format::Needs::<3>::met_by_scope().is_some();
        #[cfg(not(feature = "internal"))]
        false
    }

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || is_in_format() {
            value.serialize(to)
        } else {
            to.serialize_unit()
        }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if from.is_human_readable() || is_in_format() {
            T::deserialize(from)
        } else {
            Ok(T::default())
        }
    }
}

#[test]
fn a_match_goes_on_with_whoever_had_the_seat_at_that_turn() {
    let occupant = |player: &str, from, exit| Occupant {
        player: Some(player.into()),
        from_turn: Some(from),
        exit,
        ..Occupant::default()
    };
    let occupants = vec![
        occupant("ann", 10, Some(Exit::Substituted)),
        occupant("bob", 20, Some(Exit::Removed)),
        occupant("cat", 30, None),
    ];
    let seat = SeatResult { player: Some("cat".into()), occupants, ..SeatResult::default() };
    let result = MatchResult { seats: vec![seat], ..MatchResult::default() };
    let at = |turns| {
        let seat = result.clone().as_of(turns).seats.remove(0);
        (seat.player, seat.open, seat.removed)
    };
    assert_eq!(at(10), (None, true, false));
    assert_eq!(at(11), (Some("bob".into()), false, true));
    assert_eq!(at(30), (Some("bob".into()), false, true));
    assert_eq!(at(31), (Some("cat".into()), false, false));
}
