//! Notices a path that drops large packets, such as a tunnel within a tunnel. Anybody could forge the
//! ICMP error that says so, and many paths send none, so losses are the only evidence.

use crate::wire::{OVERHEAD_MAX, PACKET_MAX};
use ironfield_protocol::Time;
use std::time::Duration;

/// With IPv4 and UDP headers, this is the 576 bytes that every host must accept.
const SMALL_PACKET_MAX: usize = 548;
const SMALL_DATA_MAX: u64 = (SMALL_PACKET_MAX - OVERHEAD_MAX) as u64;

/// Packets are kept small once so many large ones are lost, and none of their size has arrived.
const LOSSES_MAX: u8 = 3;
/// Large ones are tried again after this long.
const SMALL_FOR: Duration = Duration::from_secs(10);
/// For this long after a packet has arrived, no loss is blamed on a size up to its own.
const PROVEN_FOR: Duration = Duration::from_secs(1);

/// Sizes here are those of a packet's data.
#[derive(Default)]
pub struct PacketSize {
    /// The largest size that has lately arrived, and until when that counts.
    proven: u16,
    proven_until: Time,
    /// How many losses their size may have caused, and the least of those sizes.
    losses: u8,
    least_lost: u16,
    small_until: Time,
}

impl PacketSize {
    pub fn arrived(&mut self, now: Time, len: u64) {
        if len >= self.least_lost.into() {
            self.losses = 0;
        }
        if len >= self.safe(now) {
            (self.proven, self.proven_until) = (len as u16, now + PROVEN_FOR);
        }
    }

    pub fn lost(&mut self, now: Time, len: u64) {
        if len <= self.safe(now) {
            return;
        }
        let len = len as u16;
        self.least_lost = if self.losses == 0 { len } else { self.least_lost.min(len) };
        self.losses += 1;
        if self.losses == LOSSES_MAX {
            (self.losses, self.small_until) = (0, now + SMALL_FOR);
        }
    }

    /// The largest size that is not in doubt.
    pub fn safe(&self, now: Time) -> u64 {
        if now < self.proven_until { self.proven.into() } else { SMALL_DATA_MAX }
    }

    /// How much of a full packet's `room` for data may be used.
    pub fn limit(&self, now: Time, room: u64) -> u64 {
        if now < self.small_until { room - (PACKET_MAX - SMALL_PACKET_MAX) as u64 } else { room }
    }
}
