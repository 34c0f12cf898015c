//! Keeps liars from filling a match with flags, each of which lists every seat's hash.
//!
//! It is not saved. A new leader begins again, but no seat can bring one about.

use ironfield_protocol::{Seat, SeatSet, TurnNumber};
use std::collections::BTreeMap;

/// Every flag is raised until they have taken this many bytes, a tenth of what a match may have.
const FREE_BYTES: usize = 32 << 20;

/// After that each seat can cause only this many more, until it has been no suspect for this many seconds.
const LAST_FLAGS: u8 = 16;
const FORGIVEN_AFTER_S: TurnNumber = 60;

#[derive(Debug, Default)]
pub(super) struct FlagBudget {
    bytes: usize,
    caused: BTreeMap<Seat, u8>,
    suspected_at: BTreeMap<Seat, TurnNumber>,
}

impl FlagBudget {
    /// Notes that a flag is owed for the sake of these suspects, in a match that now has `turns` turns.
    pub fn suspect(&mut self, suspects: SeatSet, turns: TurnNumber, turn_hz: u8) {
        for seat in suspects.iter() {
            let last = self.suspected_at.insert(seat, turns);
            if last.is_some_and(|last| turns - last >= FORGIVEN_AFTER_S * TurnNumber::from(turn_hz))
            {
                self.forgive(seat);
            }
        }
    }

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

    /// Clears a seat's count, as when it has a new occupant.
    pub fn forgive(&mut self, seat: Seat) {
        self.caused.remove(&seat);
    }
}
