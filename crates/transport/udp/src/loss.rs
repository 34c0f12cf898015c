//! Counts the packets that one connection loses in each direction, for its server to add up.

use crate::congestion::RoundTrip;
use crate::wire::{MISSED_SHIFT, StreamHeader};
use ironfield_protocol::Time;
use std::time::Duration;

/// A client's count of missed packets wraps around at this.
const MISSED_MODULUS: u8 = 1 << (u8::BITS - MISSED_SHIFT);
/// That count falls when a skipped packet arrives after all. A change of up to this much below zero
/// is read as such a fall. So is a rise by more packets than have been reported since.
const REORDERED_MAX: u8 = 2;

/// What became of a run of packets in one direction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Loss {
    /// When the run before this one was accounted for.
    pub since: Time,
    /// About when the last of them, which got through, left or reached this end.
    pub passed_at: Time,
    pub packets: u32,
    /// This is negative if more packets of earlier runs turned up than this one missed.
    pub missed: i32,
    /// How long the last of them waited in queues, if that is known.
    pub queueing: Option<Duration>,
}

/// The losses that one packet has shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Losses {
    pub inbound: Loss,
    pub outbound: Loss,
}

#[derive(Default)]
pub struct LossCounter {
    /// How many packets have been skipped and have not arrived since, modulo 256.
    missed: u8,
    /// How many have been lost in both directions together. It wraps around.
    lost: u16,
    /// The same count and the newest packet, as the other end last reported them.
    reported_missed: u8,
    reported_newest: u32,
    reported_at: Time,
}

impl LossCounter {
    /// Notes that packet `number` has arrived, when the highest before it was `newest`.
    pub fn on_arrival(&mut self, now: Time, number: u32, newest: u32) -> Loss {
        let packets = number.saturating_sub(newest);
        let missed = packets.min(u8::MAX.into()) as i32 - 1;
        self.missed = self.missed.wrapping_add(missed as u8);
        self.lost = self.lost.wrapping_add(missed as u16);
        Loss { since: now, passed_at: now, packets, missed, queueing: None }
    }

    /// The packets in both directions whose fate is known, if `newest` has arrived, and those that were lost.
    pub fn totals(&self, newest: u32) -> (u32, u16) {
        (newest.wrapping_add(self.reported_newest), self.lost)
    }

    /// The bits by which a client's flags report how many packets it has missed.
    pub fn flags(&self) -> u8 {
        self.missed << MISSED_SHIFT
    }

    /// Notes a client's header, and takes the queueing that its acknowledgement showed.
    pub fn on_report(
        &mut self,
        now: Time,
        header: &StreamHeader,
        round_trip: &mut RoundTrip,
    ) -> Loss {
        // The smoothed round trip can be far off for seconds, and would date a packet within an outage.
        let age = round_trip.latest() + Duration::from_millis(header.ack.delay_ms.into());
        let (missed, newest) = (header.flags >> MISSED_SHIFT, header.ack.newest);
        let change = missed.wrapping_sub(self.reported_missed).wrapping_add(REORDERED_MAX);
        let change = i32::from(change % MISSED_MODULUS) - i32::from(REORDERED_MAX);
        let packets = newest.saturating_sub(self.reported_newest);
        let is_a_fall = i64::from(change) > i64::from(packets);
        let loss = Loss {
            since: self.reported_at,
            passed_at: now - age,
            packets,
            missed: change - if is_a_fall { MISSED_MODULUS.into() } else { 0 },
            queueing: round_trip.take_queueing(),
        };
        self.lost = self.lost.wrapping_add(loss.missed as u16);
        (self.reported_missed, self.reported_newest, self.reported_at) = (missed, newest, now);
        loss
    }
}
