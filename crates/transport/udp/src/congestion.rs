//! A sender's estimates of its path: the round-trip time (RFC 6298) and the congestion window. The
//! window follows NewReno (RFC 9002), with the gentler decrease and the matching slower increase of
//! RFC 9438.

use crate::wire::PACKET_MAX;
use ironfield_protocol::Time;
use std::time::Duration;

const WINDOW_FIRST: usize = 10 * PACKET_MAX;
const WINDOW_MIN: usize = 4 * PACKET_MAX;

/// The least margin in a timeout. An edge looks at its timers only about this often, so a smaller
/// one would cause needless retransmissions.
const GRANULARITY: u64 = 10 * MILLISECOND;
const MILLISECOND: u64 = 1_000_000;

/// Times here are in nanoseconds, which take half the room of a `Duration` and need no carrying.
#[derive(Clone, Copy)]
pub struct RoundTrip {
    smoothed: u64,
    least: u64,
    latest: u64,
    /// It follows a lower sample at once, and a higher one slowly. So a queue raises it, and jitter hardly does.
    floor: u64,
    variation: u64,
    is_latest_new: bool,
    /// Whether only the handshake has been timed, which one lost packet makes several times as long.
    is_a_guess: bool,
}

impl RoundTrip {
    pub fn new(first: Duration) -> RoundTrip {
        let first = first.as_nanos() as u64;
        RoundTrip {
            smoothed: first,
            least: first,
            latest: first,
            floor: first,
            variation: first / 4,
            is_latest_new: false,
            is_a_guess: true,
        }
    }

    pub fn sample(&mut self, sample: Duration) {
        if self.is_a_guess && sample < self.smoothed() {
            *self = RoundTrip::new(sample);
        }
        self.is_a_guess = false;
        let sample = sample.as_nanos() as u64;
        (self.least, self.latest, self.is_latest_new) = (self.least.min(sample), sample, true);
        self.variation = (self.variation * 3 + self.smoothed.abs_diff(sample)) / 4;
        self.floor = sample.min((self.floor * 7 + sample) / 8);
        self.smoothed = (self.smoothed * 7 + sample) / 8;
    }

    pub fn smoothed(&self) -> Duration {
        Duration::from_nanos(self.smoothed)
    }

    pub fn least(&self) -> Duration {
        Duration::from_nanos(self.least)
    }

    pub fn latest(&self) -> Duration {
        Duration::from_nanos(self.latest)
    }

    /// About the most by which a round trip differs from the usual one.
    pub fn jitter(&self) -> Duration {
        Duration::from_nanos(self.variation * 4)
    }

    /// How far the latest sample was above the least, unless that has been taken already.
    pub fn take_queueing(&mut self) -> Option<Duration> {
        std::mem::take(&mut self.is_latest_new)
            .then(|| Duration::from_nanos(self.latest - self.least))
    }

    /// Whether packets are waiting on the way, by more than jitter would explain.
    pub fn shows_a_queue(&self) -> bool {
        self.floor > self.least + (self.least / 4).max(GRANULARITY).max(self.variation * 2)
    }

    /// How long to wait for an immediate acknowledgement before probing.
    pub fn timeout_ns(&self) -> u64 {
        self.smoothed + (self.variation * 4).max(GRANULARITY)
    }

    /// The age at which a packet counts as lost, and not merely reordered, once a later one has
    /// been acknowledged.
    pub fn loss_threshold(&self) -> Duration {
        Duration::from_nanos(
            self.smoothed + (self.smoothed / 4).max(self.variation * 4).max(MILLISECOND),
        )
    }
}

/// The congestion window, which limits the bytes in flight.
pub struct Window {
    pub bytes: usize,
    threshold: usize,
    /// When the window was last reduced. Packets sent before then belong to that loss, and do not
    /// change the window again.
    recovered: Option<Time>,
    /// How much is usually in flight once all that was written has been sent, which is what the turns alone need.
    at_rest: usize,
}

impl Window {
    pub fn new() -> Window {
        Window { bytes: WINDOW_FIRST, threshold: usize::MAX, recovered: None, at_rest: 0 }
    }

    /// Grows the window for acknowledged bytes. It grows only while at least half of it is in use,
    /// since otherwise its size has not been tested.
    pub fn delivered(&mut self, bytes: usize, sent: Time, in_flight: usize) {
        if Some(sent) > self.recovered && in_flight * 2 >= self.bytes {
            let steady = bytes * PACKET_MAX / self.bytes / 2;
            self.bytes += if self.bytes < self.threshold { bytes } else { steady };
        }
    }

    /// Notes how much is in flight now that all that was written has been sent.
    pub fn note_rest(&mut self, in_flight: usize) {
        self.at_rest = (self.at_rest * 15 + in_flight) / 16;
    }

    /// Turns come at their match's rate whatever the window is, so one that is too small for them only makes them late.
    /// They keep twice their usual room, up to the first window, unless the path `has_a_queue`.
    pub fn lost(&mut self, now: Time, sent: Time, has_a_queue: bool) {
        if Some(sent) > self.recovered {
            let kept = if has_a_queue { 0 } else { (2 * self.at_rest).min(WINDOW_FIRST) };
            self.threshold = (self.bytes * 7 / 10).max(kept.min(self.bytes)).max(WINDOW_MIN);
            (self.bytes, self.recovered) = (self.threshold, Some(now));
        }
    }

    /// Falls to the minimum window, because nothing is getting through.
    pub fn collapse(&mut self) {
        self.bytes = WINDOW_MIN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lost_packet_of_the_handshake_does_not_delay_later_repairs() {
        let mut round_trip = RoundTrip::new(Duration::from_millis(400));
        round_trip.sample(Duration::from_millis(80));
        assert!(round_trip.loss_threshold() <= Duration::from_millis(160));
    }
}
