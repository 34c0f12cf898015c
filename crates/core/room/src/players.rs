//! The id of each seat's player, and which seats share one.

use ironfield_protocol::{Seat, SeatSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::collections::BTreeMap;

type Ids = BTreeMap<Seat, String>;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Players {
    ids: Ids,
    /// The seats of each player who has several. Every vote needs them, and a recorded log may have one in each turn.
    shared: Vec<SeatSet>,
}

impl Players {
    pub fn extend(&mut self, more: impl IntoIterator<Item = (Seat, String)>) {
        *self = std::mem::take(&mut self.ids).into_iter().chain(more).collect();
    }

    pub fn remove(&mut self, seat: &Seat) {
        *self = std::mem::take(&mut self.ids).into_iter().filter(|(it, _)| it != seat).collect();
    }

    /// The seats whose player also holds a lower seat, other than one in `left`.
    pub fn second_seats(&self, left: SeatSet) -> SeatSet {
        self.shared.iter().fold(SeatSet::EMPTY, |second, &seats| {
            let first = (seats - left).iter().next();
            first.map_or(second, |first| second | (seats - SeatSet::all(first.0 + 1)))
        })
    }
}

impl FromIterator<(Seat, String)> for Players {
    fn from_iter<I: IntoIterator<Item = (Seat, String)>>(ids: I) -> Players {
        let (ids, mut seats_of) = (Ids::from_iter(ids), BTreeMap::<&str, SeatSet>::new());
        ids.iter().for_each(|(&seat, id)| seats_of.entry(id).or_default().insert(seat));
        let shared = seats_of.into_values().filter(|seats| seats.len() > 1).collect();
        Players { ids, shared }
    }
}

impl std::ops::Deref for Players {
    type Target = Ids;

    fn deref(&self) -> &Ids {
        &self.ids
    }
}

impl Serialize for Players {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.ids.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Players {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Players, D::Error> {
        Ids::deserialize(from).map(Players::from_iter)
    }
}
