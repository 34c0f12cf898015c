//! Keeps liars from filling a match with flags, each of which lists every seat's hash.
//!
//! It is not saved. A new leader begins again, but no seat can bring one about.

use ironfield_protocol::{Seat, SeatSet};
use std::collections::BTreeMap;

/// Every flag is raised until they have taken this many bytes, a tenth of what a match may have.
const FREE_BYTES: usize = 32 << 20;

/// After that each seat can cause only this many more.
const LAST_FLAGS: u8 = 16;

#[derive(Debug, Default)]
pub(super) struct FlagBudget {
    bytes: usize,
    caused: BTreeMap<Seat, u8>,
}

impl FlagBudget {
    /// Returns whether a flag of `len` bytes may be raised for the sake of these suspects, and counts it.
    pub fn admits(&mut self, len: usize, suspects: SeatSet) -> bool {
        if self.bytes < FREE_BYTES {
            self.bytes += len;
            return true;
        }
        let has_one_left = |&seat: &Seat| {
            let caused = self.caused.entry(seat).or_default();
            *caused = caused.saturating_add(1);
            *caused <= LAST_FLAGS
        };
        suspects.iter().filter(has_one_left).count() > 0
    }

    /// Clears the count of a seat that has a new occupant.
    pub fn forgive(&mut self, seat: Seat) {
        self.caused.remove(&seat);
    }
}
