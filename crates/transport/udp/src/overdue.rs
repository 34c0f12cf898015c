//! Lets a client tell its server that a turn has not come.
//!
//! A server learns of a loss from the gap before a later packet, which takes a period. If that packet is lost too,
//! two periods and a round trip are more than P10 (keeps the rate) allows. So a client that has had data at a steady
//! pace acknowledges at once when the next is overdue. That costs nothing while turns are on time.

use crate::cadence::BRISK_GAP_MAX;
use ironfield_protocol::Time;
use std::time::Duration;

/// Data is overdue once it is this late.
const OVERDUE_AFTER: Duration = Duration::from_millis(40);

/// A gap that is within this of the usual one keeps the pace. Data that follows other data this soon is of the same turn.
pub const JITTER_MAX: Duration = Duration::from_millis(25);

/// The pace is steady after this many such gaps in a row.
const STEADY_AFTER: u8 = 3;

/// A turn may be late because its server is busy. So a path that has lost nothing reports only one in this time.
const REPORTS_APART: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pace {
    last: Time,
    gap: Duration,
    steady_gaps: u8,
    quiet_until: Time,
}

impl Pace {
    /// Notes that more of the stream has arrived.
    pub fn on_data(&mut self, now: Time) {
        let gap = now - self.last;
        if gap <= JITTER_MAX {
            return;
        }
        self.last = now;
        (self.gap, self.steady_gaps) = match gap.abs_diff(self.gap) <= JITTER_MAX {
            true => ((self.gap * 3 + gap) / 4, self.steady_gaps.saturating_add(1)),
            false => (gap, 0),
        };
    }

    /// When to report that the next data has not come. Among brisk turns, the next one shows a loss as soon.
    pub fn overdue_at(&self) -> Time {
        let is_expected = self.steady_gaps >= STEADY_AFTER && self.gap > BRISK_GAP_MAX;
        if is_expected && self.last >= self.quiet_until {
            self.last + self.gap + OVERDUE_AFTER
        } else {
            Time::NEVER
        }
    }

    pub fn on_reported(&mut self, now: Time, is_lossy: bool) {
        (self.steady_gaps, self.quiet_until) =
            (0, if is_lossy { now } else { now + REPORTS_APART });
    }
}
