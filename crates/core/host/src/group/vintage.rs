//! The mark in a match's id that says when its group gave it out.
//!
//! A group that is asked to create a match under an id that it does not know must tell a new id from
//! one whose match it has forgotten. The mark lets any of its leaders do so without the archive.

use crate::group::idempotency::KEY_LIFE_S;
use ironfield_protocol::{Digest, MatchId};
use serde::{Deserialize, Serialize};

const MARK_BYTES: usize = 3;

/// For how long a group may have gone on after a backup, for its ids to be recognised.
const BACKUP_AGE_HOURS_MAX: u32 = 31 * 24;

/// The id of a group's latest hold, and one hour of the group's age.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Vintage {
    hold: u64,
    hour: u32,
}

impl Vintage {
    pub fn new(hold: u64, age_s: u32) -> Vintage {
        Vintage { hold, hour: age_s / KEY_LIFE_S }
    }

    /// The id with this vintage's mark in place of its last random bytes.
    pub fn marked(self, mut id: MatchId) -> MatchId {
        let digest = Digest::of(&[&self.hold.to_be_bytes()[..], &self.hour.to_be_bytes()].concat());
        *id.0.last_chunk_mut::<MARK_BYTES>().unwrap() = *digest.0.first_chunk().unwrap();
        id
    }

    /// Whether the id was given out since this hold, and in this hour or the one before. That is less
    /// long ago than released ids are kept.
    pub fn is_recent(self, id: MatchId) -> bool {
        let before = Vintage { hour: self.hour.saturating_sub(1), ..self };
        self.marked(id) == id || before.marked(id) == id
    }

    /// Whether the id is recent, or was given out in a later hour, with no hold in between.
    pub fn is_recent_or_later(self, id: MatchId) -> bool {
        let mut hours = self.hour.saturating_sub(1)..=self.hour + BACKUP_AGE_HOURS_MAX;
        hours.any(|hour| Vintage { hour, ..self }.marked(id) == id)
    }
}
