//! Who had each of a result's seats at an earlier turn, and how a replay holds that.

use crate::occupant::{Exit, Occupant};
use crate::{MatchResult, Seat, SeatResult, TurnNumber};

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
                removed: before(at).is_some_and(|it| it.exit == Some(Exit::Removed)),
                open: at == 0,
                ..SeatResult::default()
            };
        }
    }
}

#[test]
fn a_match_goes_on_with_whoever_had_the_seat_at_that_turn() {
    let occupant = |player: &str, from, exit| Occupant {
        player: Some(player.into()),
        from_turn: Some(from),
        exit,
        no_show: false,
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
