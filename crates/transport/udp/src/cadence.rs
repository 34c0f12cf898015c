//! Lets large turns that come in quick succession share an acknowledgement.
//!
//! A sender with much outstanding asks for one at once, so that it learns of a lost last packet. When the next turn
//! is about to follow, the gap before that shows the loss as soon, and the answer would only cost a packet.

use ironfield_protocol::Time;
use std::time::Duration;

/// This covers 30 turns a second, and their jitter.
pub const BRISK_GAP_MAX: Duration = Duration::from_millis(45);
/// A stream is brisk once this many bursts in a row have come within that gap. A join has fewer.
const BRISK_AFTER: u8 = 8;
const BURSTS_PER_ACK: u8 = 4;

#[derive(Default)]
pub struct Cadence {
    last_burst: Time,
    brisk_bursts: u8,
    bursts_since_ack: u8,
}

impl Cadence {
    /// Whether the last burst began too long ago for a packet to overtake it now.
    pub fn is_after_a_pause(&self, now: Time) -> bool {
        now > self.last_burst + BRISK_GAP_MAX
    }

    /// Notes that a burst begins, and returns whether it can do without an acknowledgement of its own.
    pub fn begin_burst(&mut self, now: Time) -> bool {
        let is_soon = now <= std::mem::replace(&mut self.last_burst, now) + BRISK_GAP_MAX;
        self.brisk_bursts = if is_soon { self.brisk_bursts.saturating_add(1) } else { 0 };
        self.bursts_since_ack = self.bursts_since_ack.saturating_add(1);
        self.brisk_bursts >= BRISK_AFTER && self.bursts_since_ack < BURSTS_PER_ACK
    }

    /// Notes that an acknowledgement has come, or has been asked for.
    pub fn note_ack(&mut self) {
        self.bursts_since_ack = 0;
    }
}
