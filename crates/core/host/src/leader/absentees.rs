//! What a leader keeps of the players who have no connection to it. `absences.rs` acts on it.

use crate::group::state::Hosted;
use crate::timeline::note::Absence;
use ironfield_protocol::{Seat, SeatSet};
use std::collections::BTreeMap;

/// The players of one room who have no connection to this leader.
#[derive(Default)]
pub(super) struct Absentees {
    pub gone: BTreeMap<Seat, Gone>,
    /// The seats that have not connected since this leader took over, and the absence of one that never does.
    pub unseen: SeatSet,
    pub at_takeover: Absence,
    /// The seats that were missing even then.
    pub missing_at_takeover: SeatSet,
    /// The connection that each seat's newest one replaced, and when. Its edge has yet to say whether it was dead.
    pub replaced: BTreeMap<Seat, (u64, u64)>,
}

pub(super) struct Gone {
    /// The connection, unless the player had it under an earlier leader.
    pub conn: Option<u64>,
    pub absence: Absence,
    /// What was last noted of the absence.
    pub noted: Option<Absence>,
}

impl Absentees {
    /// The state of a new leader, whose room last had a turn at `since_ms`.
    pub fn at_takeover(hosted: &Hosted, since_ms: u64, now_ms: u64) -> Absentees {
        let (seats, turn) = (hosted.room.whereabouts(), hosted.room.turns());
        let from_ms = if hosted.expects_turns() { since_ms } else { now_ms };
        Absentees {
            unseen: seats.expected,
            missing_at_takeover: seats.missing,
            at_takeover: Absence { from_ms, turn, noticed_ms: now_ms, ..Absence::default() },
            ..Absentees::default()
        }
    }

    /// Ends the watch on a seat whose pass is revoked. Its player is not expected back with that pass.
    pub fn forget(&mut self, seat: Seat) {
        self.gone.remove(&seat);
        self.replaced.remove(&seat);
        self.unseen.remove(seat);
    }
}
