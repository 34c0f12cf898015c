//! What must hold of every saved turn and record, whatever the rules that made them.
//!
//! Tests and the simulator check this at each step. A server does not, since all replicas apply the same records, and so
//! would all stop together.

use crate::state::MatchState;
use ironfield_protocol::api::Phase;
use ironfield_protocol::turn::{Item, Turn};
use ironfield_protocol::{MatchSpec, SeatSet};

/// The fuzz targets damage records on purpose.
const ARE_CHECKED: bool = cfg!(all(debug_assertions, not(fuzzing)));

impl MatchState {
    /// Checks a turn that is about to be added.
    #[inline]
    pub(crate) fn check_turn(&self, bytes: &[u8]) {
        if !ARE_CHECKED {
            return;
        }
        let Ok(turn) = Turn::parse(bytes) else { return };
        assert_ne!(self.phase, Phase::Ended, "a turn follows the last");
        assert_eq!(turn.number(), self.turns, "a turn is skipped or repeated");
        assert!(turn.follows(self.link), "a turn does not follow from the one before");
        let mut last_seq = self.last_seq.clone();
        for item in turn.items() {
            if let Item::Input(input) = item {
                let last = last_seq[input.seat].replace(input.seq);
                assert!(last < Some(input.seq), "an input is repeated or out of order");
            }
        }
    }

    /// Checks the state after a record.
    #[inline]
    pub(crate) fn check_state(&self, spec: &MatchSpec) {
        if !ARE_CHECKED {
            return;
        }
        let seats = &self.roster;
        let named = seats.played | seats.left | seats.dropped | seats.open | seats.removed;
        let all = SeatSet::all(spec.seats);
        assert!(all.covers(named | self.attendance.seen), "a seat does not exist");
        assert!(seats.played.covers(seats.playing), "a seat plays, and has never played");
        assert!(
            (seats.playing & (seats.left | seats.dropped)).is_empty(),
            "a seat plays, and is gone"
        );
        assert!(self.ending.is_none_or(|(turn, _)| turn < self.turns), "the ending is in no turn");
        assert!(self.phase != Phase::Ending || self.ending.is_some(), "it is ending for no reason");
    }
}
