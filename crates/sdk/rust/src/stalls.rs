//! Tells a path that loses TCP packets from servers that are overloaded.
//!
//! A lost packet holds up a turn for about a period and a round trip. Asking the standby once the
//! turn is late would be no quicker, so on such a path the standby carries every turn. That doubles
//! the player's traffic, which an overloaded edge's players must never do. Both causes make turns
//! late, but loss does so now and then, and overload again and again.

use ironfield_protocol::Time;
use std::time::Duration;

/// A turn that is this late shows some trouble, whatever the cause.
const LATE: Duration = Duration::from_millis(70);
/// A turn that is this late may have been lost. A busy edge holds one for less.
const STALL: Duration = Duration::from_millis(110);
/// A shorter path resends a lost packet before the player notices.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(20);
/// A stall counts as a loss only if no other turn is late for this long before and after it.
const CALM: Duration = Duration::from_secs(1);

/// How long a path is lossy after a loss, and after one that comes while it is lossy already.
const LOSSY_AT_FIRST_FOR: Duration = Duration::from_secs(60);
const LOSSY_FOR: Duration = Duration::from_secs(300);

/// This many late turns with no calm between them mean overload. No loss counts for a while then.
const OVERLOAD_LATE_TURNS: u32 = 4;
const OVERLOADED_FOR: Duration = Duration::from_secs(10);

/// The stalls of the connection that holds the seat.
#[derive(Default)]
pub(crate) struct Stalls {
    last_turn_at: Option<Time>,
    was_last_turn_late: bool,
    last_late_at: Time,
    /// How many turns have been late since the last calm.
    late_turns: u32,
    /// Whether the last late turn looks like a loss so far.
    may_be_loss: bool,
    overloaded_until: Time,
    lossy_until: Time,
}

impl Stalls {
    /// The connection has brought a live turn.
    pub fn turn_arrived(&mut self, now: Time, period: Duration, round_trip: Duration) {
        let Some(before) = self.last_turn_at.replace(now) else { return };
        // A loss holds up the next turn too. After an election or a pause, that takes a period.
        let is_late = now - before >= period + LATE;
        if std::mem::replace(&mut self.was_last_turn_late, is_late) && now - before >= period / 2 {
            self.may_be_loss = false;
        }
        if now - self.last_late_at >= CALM {
            self.late_turns = 0;
            if std::mem::take(&mut self.may_be_loss) && now >= self.overloaded_until {
                let span = if self.is_lossy(now) { LOSSY_FOR } else { LOSSY_AT_FIRST_FOR };
                self.lossy_until = now + span;
            }
        }
        if is_late {
            (self.last_late_at, self.late_turns) = (now, self.late_turns + 1);
            self.may_be_loss = now - before >= period + STALL && self.late_turns == 1;
            if self.late_turns >= OVERLOAD_LATE_TURNS {
                (self.overloaded_until, self.lossy_until) = (now + OVERLOADED_FOR, now);
            }
        }
        if round_trip < ROUND_TRIP_MIN {
            self.lossy_until = now;
        }
    }

    pub fn is_overloaded(&self, now: Time) -> bool {
        now < self.overloaded_until
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        now < self.lossy_until
    }
}
