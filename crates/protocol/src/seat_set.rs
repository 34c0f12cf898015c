//! A set of a match's seats, and its encodings.
//!
//! A set is a string of bits, in which bit `n % 8` of byte `n / 8` stands for seat `n`.
//!
//! | Where | A set within seats 0 to 7 | Any other |
//! |---|---|---|
//! | A turn | One byte | Its event is a wide one (`turn.rs`) |
//! | Format 1 | One byte | An error |
//! | Later formats | A length, and the bytes up to the last that is not 0 | The same |
//! | JSON | That byte, as a number | A list of seats |

use crate::Seat;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de, ser};
use std::fmt;
use std::ops::{BitAnd, BitOr, Sub};

/// A set of a match's seats. In JSON it is a number in which bit n is seat n, or a list if a seat above 7 is among them.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
#[cfg_attr(feature = "internal", schemars(with = "crate::api::schema::SeatsInJson"))]
pub struct SeatSet([u64; 4]);

impl SeatSet {
    /// The set with no seats.
    pub const EMPTY: SeatSet = SeatSet([0; 4]);

    /// The length of [`to_bytes`](SeatSet::to_bytes).
    pub const BYTES: usize = 32;

    /// Every seat of a match that has `seats` of them.
    pub fn all(seats: u8) -> SeatSet {
        SeatSet(std::array::from_fn(|word| {
            let count = u32::from(seats).saturating_sub(64 * word as u32);
            1u64.checked_shl(count).map_or(u64::MAX, |bit| bit - 1)
        }))
    }

    /// The set of seats from 0 to 7 in which bit `n` stands for seat `n`.
    pub const fn from_bits(bits: u8) -> SeatSet {
        SeatSet([bits as u64, 0, 0, 0])
    }

    /// The set as [`from_bits`](SeatSet::from_bits) takes it, unless it has a seat above 7.
    pub fn bits(self) -> Option<u8> {
        SeatSet::from_bits(u8::MAX).covers(self).then_some(self.0[0] as u8)
    }

    /// The set as bytes, in which bit `n % 8` of byte `n / 8` stands for seat `n`.
    pub fn to_bytes(self) -> [u8; SeatSet::BYTES] {
        std::array::from_fn(|at| self.0[at / 8].to_le_bytes()[at % 8])
    }

    /// The set whose [`to_bytes`](SeatSet::to_bytes) are these and then zeros, unless they are too many.
    pub(crate) fn from_bytes(bytes: &[u8]) -> Option<SeatSet> {
        let mut set = SeatSet::EMPTY;
        for (at, &byte) in bytes.iter().enumerate() {
            *set.0.get_mut(at / 8)? |= u64::from(byte) << (at % 8 * 8);
        }
        Some(set)
    }

    /// How many of its bytes there are up to the last that is not 0.
    pub(crate) fn byte_len(self) -> usize {
        self.to_bytes().iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)
    }

    /// Whether `seat` is in the set.
    pub fn contains(self, seat: Seat) -> bool {
        self.0[seat.index() / 64] & (1 << (seat.0 % 64)) != 0
    }

    /// Adds `seat` to the set.
    pub fn insert(&mut self, seat: Seat) {
        self.0[seat.index() / 64] |= 1 << (seat.0 % 64);
    }

    /// Takes `seat` out of the set.
    pub fn remove(&mut self, seat: Seat) {
        self.0[seat.index() / 64] &= !(1 << (seat.0 % 64));
    }

    /// How many seats the set has.
    pub fn len(self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    /// Whether the set has no seats.
    pub fn is_empty(self) -> bool {
        self == SeatSet::EMPTY
    }

    /// Whether every seat of `other` is in this set.
    pub fn covers(self, other: SeatSet) -> bool {
        (other - self).is_empty()
    }

    /// The set's seats, lowest first. It takes one step for each.
    pub fn iter(mut self) -> impl Iterator<Item = Seat> {
        std::iter::from_fn(move || {
            let (at, word) = self.0.iter_mut().enumerate().find(|(_, word)| **word != 0)?;
            let seat = Seat((64 * at as u32 + word.trailing_zeros()) as u8);
            *word &= *word - 1;
            Some(seat)
        })
    }

    fn combine(self, other: SeatSet, words: impl Fn(u64, u64) -> u64) -> SeatSet {
        SeatSet(std::array::from_fn(|at| words(self.0[at], other.0[at])))
    }
}

impl FromIterator<Seat> for SeatSet {
    fn from_iter<I: IntoIterator<Item = Seat>>(seats: I) -> SeatSet {
        let mut set = SeatSet::EMPTY;
        seats.into_iter().for_each(|seat| set.insert(seat));
        set
    }
}

impl BitOr for SeatSet {
    type Output = SeatSet;
    fn bitor(self, other: SeatSet) -> SeatSet {
        self.combine(other, |ours, theirs| ours | theirs)
    }
}

impl BitAnd for SeatSet {
    type Output = SeatSet;
    fn bitand(self, other: SeatSet) -> SeatSet {
        self.combine(other, |ours, theirs| ours & theirs)
    }
}

impl Sub for SeatSet {
    type Output = SeatSet;
    fn sub(self, other: SeatSet) -> SeatSet {
        self.combine(other, |ours, theirs| ours & !theirs)
    }
}

impl fmt::Debug for SeatSet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_set().entries(self.iter().map(|seat| seat.0)).finish()
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "SeatSet")]
struct OneByte(u8);

#[derive(Deserialize)]
#[serde(untagged)]
enum InJson {
    Bits(u8),
    Seats(Vec<Seat>),
}

/// For a set that is one byte whatever the format: `#[serde(with = "one_byte")]`.
pub mod one_byte {
    use super::*;

    /// Writes the set. Serde calls this.
    pub fn serialize<S: Serializer>(set: &SeatSet, to: S) -> Result<S::Ok, S::Error> {
        match set.bits() {
            Some(bits) => OneByte(bits).serialize(to),
            None if to.is_human_readable() => to.collect_seq(set.iter()),
            None => Err(ser::Error::custom("a set of seats does not fit in one byte")),
        }
    }

    /// Reads the set. Serde calls this.
    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<SeatSet, D::Error> {
        if !from.is_human_readable() {
            return OneByte::deserialize(from).map(|byte| SeatSet::from_bits(byte.0));
        }
        Ok(match InJson::deserialize(from)? {
            InJson::Bits(bits) => SeatSet::from_bits(bits),
            InJson::Seats(seats) => seats.into_iter().collect(),
        })
    }
}

/// Whether the format being read or written has room for more than eight seats.
pub(crate) fn is_format_wide() -> bool {
    #[cfg(feature = "internal")]
    return crate::format::Format::current() > crate::format::Format::FIRST;
    #[cfg(not(feature = "internal"))]
    false
}

impl Serialize for SeatSet {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        if to.is_human_readable() || !is_format_wide() {
            return one_byte::serialize(self, to);
        }
        to.serialize_bytes(&self.to_bytes()[..self.byte_len()])
    }
}

impl<'de> Deserialize<'de> for SeatSet {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<SeatSet, D::Error> {
        if from.is_human_readable() || !is_format_wide() {
            return one_byte::deserialize(from);
        }
        SeatSet::from_bytes(Deserialize::deserialize(from)?)
            .ok_or_else(|| de::Error::custom("a set of seats is too long"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_set_holds_any_seat() {
        for seats in 0..=u8::MAX {
            let (all, last) = (SeatSet::all(seats), SeatSet::from_iter([Seat(seats)]));
            assert!(all.iter().eq((0..seats).map(Seat)) && all.len() == usize::from(seats));
            assert!(!all.covers(last) && (all & last).is_empty() && (all | last) - all == last);
            assert_eq!(SeatSet::from_bytes(&all.to_bytes()[..all.byte_len()]), Some(all));
            assert_eq!(all.bits().is_some(), seats <= 8);
        }
    }

    #[test]
    fn json_has_a_number_for_the_first_eight_seats_and_otherwise_a_list() {
        for (seats, json) in [([0, 7], "129"), ([0, 8], "[0,8]")] {
            let set = SeatSet::from_iter(seats.map(Seat));
            assert_eq!(serde_json::to_string(&set).unwrap(), json);
            assert_eq!(serde_json::from_str::<SeatSet>(json).unwrap(), set);
        }
    }

    #[cfg(feature = "internal")]
    #[test]
    fn format_1_has_one_byte_and_later_ones_have_any_set() {
        use crate::format::Format;
        assert_eq!(Format::FIRST.tagged(&SeatSet::all(8)), [1, 0xff]);
        assert!(Format::FIRST.try_tagged(&SeatSet::all(9)).is_err());
        for set in [0, 8, 9, 250].map(SeatSet::all) {
            assert_eq!(Format(2).read_tagged(&Format(2).tagged(&set)), Ok((Format(2), set)));
        }
    }
}
