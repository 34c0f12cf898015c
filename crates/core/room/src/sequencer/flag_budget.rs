//! Keeps liars from filling a large match with flags, each of which would list every seat's hash.
//!
//! It is not saved. A new leader begins again, but no seat can bring one about.

use super::turn_reports::TurnReports;
use ironfield_protocol::SeatSet;

/// Flags list every reporter until they have taken this many bytes, a tenth of what a match may have.
const FREE_BYTES: usize = 32 << 20;

#[derive(Debug, Default)]
pub(super) struct FlagBudget {
    bytes: usize,
}

impl FlagBudget {
    /// The seats whose hashes a flag is to list. A turn `is_crowded` if it may not hold all that are owed.
    pub fn listed(&self, reports: &TurnReports, is_crowded: bool) -> SeatSet {
        let is_large = reports.reporters.bits().is_none();
        match is_large && (is_crowded || self.bytes >= FREE_BYTES) {
            true => reports.essential_reporters(),
            false => reports.reporters,
        }
    }

    /// Counts a flag of `len` bytes.
    pub fn spend(&mut self, len: usize) {
        self.bytes += len;
    }
}
