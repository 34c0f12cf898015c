//! One value for each seat of a match.

use crate::Seat;
use crate::limits::SMALL_MATCH_SEATS;
use crate::seat_set::is_format_wide;
use serde::{Deserialize, Deserializer, Serialize, Serializer, ser};
use std::ops::{Index, IndexMut};

const INLINE: usize = SMALL_MATCH_SEATS as usize;

/// One value for each seat. That of a seat which has not been given one is the default.
///
/// The first eight are held in place, so a small match allocates nothing and follows no pointer.
/// Format 1 has those alone, and later formats add a list of the rest.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[repr(C)]
pub struct PerSeat<T> {
    first: [T; INLINE],
    rest: Box<[T]>,
    unset: T,
}

impl<T: Clone + Default> PerSeat<T> {
    /// `value` for each of the first `seats` seats, and for the first eight in any case.
    pub fn filled(seats: u8, value: T) -> PerSeat<T> {
        let first = std::array::from_fn(|_| value.clone());
        let rest = vec![value; usize::from(seats).saturating_sub(INLINE)].into();
        PerSeat { first, rest, unset: T::default() }
    }

    #[cold]
    fn grow_to(&mut self, seat: Seat) {
        let mut rest = std::mem::take(&mut self.rest).into_vec();
        rest.resize(seat.index() + 1 - INLINE, T::default());
        self.rest = rest.into();
    }
}

impl<T> PerSeat<T> {
    /// The values in the order of their seats, up to the last that has been given one.
    pub fn values(&self) -> impl Iterator<Item = &T> {
        self.first.iter().chain(&self.rest)
    }

    /// The same values, to be changed.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.first.iter_mut().chain(&mut self.rest)
    }

    /// The same values, each with its seat.
    pub fn iter(&self) -> impl Iterator<Item = (Seat, &T)> {
        (0..=u8::MAX).map(Seat).zip(self.values())
    }

    /// The same values, each with its seat, to be changed.
    pub fn iter_mut(&mut self) -> impl Iterator<Item = (Seat, &mut T)> {
        (0..=u8::MAX).map(Seat).zip(self.values_mut())
    }
}

impl<T> Index<Seat> for PerSeat<T> {
    type Output = T;
    fn index(&self, seat: Seat) -> &T {
        match seat.index().checked_sub(INLINE) {
            None => &self.first[seat.index()],
            Some(at) => self.rest.get(at).unwrap_or(&self.unset),
        }
    }
}

impl<T: Clone + Default> IndexMut<Seat> for PerSeat<T> {
    fn index_mut(&mut self, seat: Seat) -> &mut T {
        let Some(at) = seat.index().checked_sub(INLINE) else {
            return &mut self.first[seat.index()];
        };
        if at >= self.rest.len() {
            self.grow_to(seat);
        }
        &mut self.rest[at]
    }
}

impl<T: Serialize> Serialize for PerSeat<T> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match is_format_wide() {
            true => (&self.first, &self.rest).serialize(to),
            false if self.rest.is_empty() => self.first.serialize(to),
            false => Err(ser::Error::custom("format 1 has no room for a ninth seat")),
        }
    }
}

impl<'de, T: Deserialize<'de> + Default> Deserialize<'de> for PerSeat<T> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<PerSeat<T>, D::Error> {
        let (first, rest) = match is_format_wide() {
            true => Deserialize::deserialize(from)?,
            false => (Deserialize::deserialize(from)?, Box::default()),
        };
        Ok(PerSeat { first, rest, unset: T::default() })
    }
}

#[test]
fn format_1_has_eight_values_and_later_ones_have_them_all() {
    use crate::format::Format;
    let mut values = PerSeat::filled(2, 7u8);
    assert_eq!((values[Seat(7)], values[Seat(249)]), (7, 0));
    assert_eq!(Format::FIRST.tagged(&values), Format::FIRST.tagged(&[7u8; 8]));
    values[Seat(249)] = 9;
    assert_eq!(values.iter().last(), Some((Seat(249), &9)));
    assert!(Format::FIRST.try_tagged(&values).is_err());
    assert_eq!(Format(2).read_tagged(&Format(2).tagged(&values)), Ok((Format(2), values)));
}
