//! How far each seat has got, for the leader's measures of what players feel.

use crate::Room;
use ironfield_protocol::{Seat, TurnNumber};

impl Room {
    pub fn started_unix_s(&self) -> Option<u64> {
        self.state.results.started_unix_s
    }

    pub fn is_in_play(&self, seat: Seat) -> bool {
        self.state.playing.contains(seat)
    }

    /// How many turns a seat in play is behind at the least, by its hash reports. A report gets two seconds to be saved.
    pub fn unreported_turns(&self, seat: Seat) -> TurnNumber {
        let Some(reported) = self.state.reported[seat].filter(|_| self.is_in_play(seat)) else {
            return 0;
        };
        let allowed = self.spec().hash_every_turns + 2 * TurnNumber::from(self.spec().turn_hz);
        self.state.turns.saturating_sub(reported.saturating_add(allowed))
    }
}
