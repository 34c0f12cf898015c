//! Tells a path that loses TCP packets from servers that are overloaded.
//!
//! A lost packet holds up a turn for about a period and a round trip. Asking the standby once the
//! turn is late would be no quicker, so on such a path the standby carries every turn. That doubles
//! the player's traffic, which an overloaded edge's players must never do. Both causes make turns
//! late, but loss does so now and then, and overload again and again.

use ironfield_protocol::Time;
use std::time::Duration;

/// A turn that is this late has stalled. A busy edge holds one for less.
const STALL: Duration = Duration::from_millis(110);
/// A shorter path resends a lost packet before the player notices.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(20);
/// A path is lossy for this long after a stall, if there was another at most this long before.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

/// This many stalls in a row, each within `IN_A_ROW` of the last, mean overload. No stall counts
/// for a while after them.
const OVERLOAD_STALLS: u32 = 3;
const IN_A_ROW: Duration = Duration::from_secs(1);
const OVERLOADED_FOR: Duration = Duration::from_secs(10);

/// The stalls of the connection that holds the seat.
#[derive(Default)]
pub(crate) struct Stalls {
    last_turn_at: Option<Time>,
    was_last_turn_late: bool,
    last_stall_at: Option<Time>,
    in_a_row: u32,
    overloaded_until: Time,
    lossy_until: Time,
}

impl Stalls {
    /// The connection has brought a live turn.
    pub fn turn_arrived(&mut self, now: Time, period: Duration, round_trip: Duration) {
        let gap = self.last_turn_at.replace(now).map_or(period, |at| now - at);
        let was_late = std::mem::replace(&mut self.was_last_turn_late, gap >= period + STALL);
        // A stall holds up the next turn too. After an election or a pause, that takes a period.
        if was_late && gap < period / 2 && round_trip >= ROUND_TRIP_MIN {
            self.stalled(now);
        }
    }

    fn stalled(&mut self, now: Time) {
        let since = self.last_stall_at.replace(now).map_or(Duration::MAX, |at| now - at);
        self.in_a_row = if since < IN_A_ROW { self.in_a_row + 1 } else { 1 };
        if self.in_a_row >= OVERLOAD_STALLS {
            (self.overloaded_until, self.lossy_until) = (now + OVERLOADED_FOR, now);
        } else if (IN_A_ROW..REMEMBERED_FOR).contains(&since) && now >= self.overloaded_until {
            self.lossy_until = now + REMEMBERED_FOR;
        }
    }

    pub fn is_lossy(&self, now: Time) -> bool {
        now < self.lossy_until
    }
}
