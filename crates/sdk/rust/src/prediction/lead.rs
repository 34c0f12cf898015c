//! Learns the *lead*: how long before a turn arrives an input for that turn must leave.
//!
//! It is the shortest round trip plus a margin. A late input raises the margin, and every other lowers it a little, so it
//! settles where under one in a hundred is late. More would make rollbacks deeper, and the player slower than its rivals.

use ironfield_protocol::InputSeq;
use std::time::Duration;

const FIRST_MARGIN: Duration = Duration::from_millis(40);
const MARGIN_MAX: Duration = Duration::from_millis(500);
/// What one late input adds. It doubles while inputs are late in a row, as when the path has become longer.
const STEP: Duration = Duration::from_millis(4);
/// The first late input adds this instead, the second half of it, and so on. A player sends too few to learn in small steps.
const FIRST_STEP: Duration = Duration::from_millis(40);
const DOUBLINGS_MAX: u32 = 4;
/// So many inputs that are in time undo one step. That pace doubles after each run of as many, as when the path has become shorter.
const IN_TIME_PER_STEP: u32 = 200;

pub(super) struct Lead {
    round_trip: Option<Duration>,
    margin: Duration,
    raises: u32,
    late_in_a_row: u32,
    in_time_in_a_row: u32,
    /// The inputs up to this one left before the margin was last raised, so they say nothing about it.
    raised_after: Option<InputSeq>,
}

impl Default for Lead {
    fn default() -> Lead {
        Lead {
            round_trip: None,
            margin: FIRST_MARGIN,
            raises: 0,
            late_in_a_row: 0,
            in_time_in_a_row: 0,
            raised_after: None,
        }
    }
}

impl Lead {
    /// The lead, given the round trip that is now known, if one is.
    pub fn get(&mut self, round_trip: Option<Duration>) -> Duration {
        self.round_trip = self.round_trip.into_iter().chain(round_trip).min();
        self.round_trip.unwrap_or_default() + self.margin
    }

    pub fn was_late(&mut self, seq: InputSeq, newest_sent: InputSeq) {
        if Some(seq) > self.raised_after {
            self.raises += 1;
            let step =
                (STEP * (1 << self.late_in_a_row.min(DOUBLINGS_MAX))).max(FIRST_STEP / self.raises);
            self.margin = (self.margin + step).min(MARGIN_MAX);
            (self.late_in_a_row, self.in_time_in_a_row) = (self.late_in_a_row + 1, 0);
            self.raised_after = Some(newest_sent);
        }
    }

    pub fn was_in_time(&mut self) {
        let doublings = (self.in_time_in_a_row / IN_TIME_PER_STEP).min(DOUBLINGS_MAX);
        self.margin = self.margin.saturating_sub(STEP * (1 << doublings) / IN_TIME_PER_STEP);
        (self.late_in_a_row, self.in_time_in_a_row) = (0, self.in_time_in_a_row + 1);
    }
}
