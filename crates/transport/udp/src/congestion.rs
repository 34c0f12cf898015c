//! What a sender believes about its path: the round trip (RFC 6298) and how much may be in flight
//! (NewReno as in RFC 9002, with the gentler step down and matching slower step up of RFC 9438).

use crate::wire::PACKET_MAX;
use ironfield_protocol::Time;
use std::time::Duration;

const WINDOW_FIRST: usize = 10 * PACKET_MAX;
const WINDOW_MIN: usize = 4 * PACKET_MAX;

/// An edge looks at its timers about this often, so a shorter timeout would only guess wrong.
const GRANULARITY: Duration = Duration::from_millis(10);

#[derive(Clone, Copy)]
pub struct RoundTrip {
    pub smoothed: Duration,
    pub least: Duration,
    variation: Duration,
}

impl RoundTrip {
    pub fn new(first: Duration) -> RoundTrip {
        RoundTrip { smoothed: first, least: first, variation: first / 4 }
    }

    pub fn sample(&mut self, sample: Duration) {
        self.least = self.least.min(sample);
        self.variation = (self.variation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }

    /// When an answer that was to be sent at once is overdue.
    pub fn timeout(&self) -> Duration {
        self.smoothed + (self.variation * 4).max(GRANULARITY)
    }

    /// The age at which a packet that a later one has overtaken is lost, and not just late.
    pub fn overtaken_for_good(&self) -> Duration {
        self.smoothed + (self.smoothed / 4).max(self.variation * 2).max(Duration::from_millis(1))
    }
}

pub struct Window {
    pub bytes: usize,
    threshold: usize,
    /// Packets sent up to this moment were part of the last loss, and move the window no further.
    recovered: Option<Time>,
}

impl Window {
    pub fn new() -> Window {
        Window { bytes: WINDOW_FIRST, threshold: usize::MAX, recovered: None }
    }

    /// A window that is not being filled has proved nothing, and does not grow.
    pub fn delivered(&mut self, bytes: usize, sent: Time, in_flight: usize) {
        if Some(sent) > self.recovered && in_flight * 2 >= self.bytes {
            let steady = bytes * PACKET_MAX / self.bytes / 2;
            self.bytes += if self.bytes < self.threshold { bytes } else { steady };
        }
    }

    pub fn lost(&mut self, now: Time, sent: Time) {
        if Some(sent) > self.recovered {
            self.threshold = (self.bytes * 7 / 10).max(WINDOW_MIN);
            (self.bytes, self.recovered) = (self.threshold, Some(now));
        }
    }

    /// Nothing at all is getting through.
    pub fn collapse(&mut self) {
        self.bytes = WINDOW_MIN;
    }
}
