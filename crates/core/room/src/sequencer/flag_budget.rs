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
    /// Whether a flag may be raised for the sake of these suspects.
    pub fn allows(&self, suspects: SeatSet) -> bool {
        self.bytes < FREE_BYTES
            || suspects.iter().any(|seat| self.caused.get(&seat) < Some(&LAST_FLAGS))
    }

    /// Counts such a flag, of `len` bytes.
    pub fn spend(&mut self, len: usize, suspects: SeatSet) {
        if self.bytes < FREE_BYTES {
            return self.bytes += len;
        }
        for seat in suspects.iter() {
            let caused = self.caused.entry(seat).or_default();
            *caused = caused.saturating_add(1);
        }
    }

    /// Clears the count of a seat that has a new occupant.
    pub fn forgive(&mut self, seat: Seat) {
        self.caused.remove(&seat);
    }
}
