//! How late the next turn is, on whichever connection. That decides how much a failover must hurry.

use ironfield_protocol::Time;
use std::time::Duration;

/// No second attempt begins until a turn is this late. A dead edge's whole crowd is queueing for
/// handshakes, and each client that joined a second queue would only make them all longer.
const RACE_WHEN_LATE: Duration = Duration::from_millis(1400);
/// On a long path it begins sooner, so that it and a third can still keep P8 (failover within 2 s):
/// it is given `ATTEMPT_ROUND_TRIPS` before the turn is this late.
const WELCOME_WHEN_LATE: Duration = Duration::from_millis(1700);
const ATTEMPT_ROUND_TRIPS: u32 = 4;
/// Once a turn is this late and the edge has been gone for as long, P8 cannot be kept, and the cell is
/// probably overloaded. An attempt that has connected then runs alone for as long again.
pub(super) const OUTAGE: Duration = Duration::from_millis(2000);

pub(super) struct Lateness {
    /// When the next turn is due. While none is expected, it is when the edge was last heard.
    turn_due: Time,
    expects_turn: bool,
    /// When a connection that had been welcomed was last heard.
    last_heard: Time,
    /// Until when an attempt runs alone, however long that is.
    pub race_from: Time,
}

impl Lateness {
    pub fn new(now: Time, race_from: Time) -> Lateness {
        Lateness { turn_due: now, expects_turn: false, last_heard: now, race_from }
    }

    pub fn turn_due(&self) -> Time {
        self.turn_due
    }

    pub fn is_outage(&self, now: Time) -> bool {
        now >= self.turn_due.max(self.last_heard) + OUTAGE
    }

    /// Notes a live turn. `next_due` is `None` if it began a pause.
    pub fn turn_arrived(&mut self, now: Time, next_due: Option<Time>, round_trip: Duration) {
        self.expects_turn = next_due.is_some();
        self.count_from(next_due.unwrap_or(now), round_trip);
    }

    pub fn welcomed(&mut self, now: Time, round_trip: Duration) {
        if !self.expects_turn {
            self.count_from(now, round_trip);
        }
    }

    /// Notes that the current connection has been heard.
    pub fn heard(&mut self, now: Time, round_trip: Duration) {
        // An edge with no leader would have said `Bye` by now, so this is a pause whose start was not seen.
        self.expects_turn &= now < self.turn_due + OUTAGE;
        self.last_heard = now;
        if !self.expects_turn {
            self.count_from(now, round_trip);
        }
    }

    /// Sets the time from which a failover's delay is counted.
    pub fn count_from(&mut self, turn_due: Time, round_trip: Duration) {
        let in_time = WELCOME_WHEN_LATE.saturating_sub(ATTEMPT_ROUND_TRIPS * round_trip);
        (self.turn_due, self.race_from) = (turn_due, turn_due + RACE_WHEN_LATE.min(in_time));
    }

    pub fn check(&self) {
        debug_assert!(self.expects_turn || self.turn_due >= self.last_heard, "late in a pause");
    }
}
