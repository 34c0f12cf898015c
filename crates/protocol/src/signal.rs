//! Signals: small messages from one player to chosen seats, which are in no turn.

use crate::{SeatSet, Time};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use std::time::Duration;

/// The longest payload of a signal.
pub const SIGNAL_BYTES_MAX: usize = 256;

/// What a signal costs its seat, for each [`SEATS_PER_COST`] that it is for.
const COST: Duration = Duration::from_millis(100);
const SEATS_PER_COST: usize = 32;

/// The seats that a signal is for. They are a length and bytes, whatever the format.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipients(pub SeatSet);

impl Serialize for Recipients {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        to.serialize_bytes(&self.0.to_bytes()[..self.0.byte_len()])
    }
}

impl<'de> Deserialize<'de> for Recipients {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Recipients, D::Error> {
        let seats = SeatSet::from_bytes(<&[u8]>::deserialize(from)?);
        seats.map(Recipients).ok_or_else(|| de::Error::custom("not a set of seats"))
    }
}

/// Limits one seat's signals to ten a second. One for over 32 seats counts as several.
#[derive(Clone, Copy, Debug, Default)]
pub struct SignalRate {
    /// When the signals so far will have been paid for.
    paid_at: Time,
}

impl SignalRate {
    /// How far a client runs ahead of the rate at most.
    pub const CLIENT_BURST: Duration = Duration::from_secs(2);
    /// How far the room lets it. That is more, since the network may bunch signals up.
    pub const ROOM_BURST: Duration = Duration::from_secs(3);

    /// Charges a signal for these seats, or returns `false` if it is over the rate.
    pub fn accept(&mut self, now: Time, to: SeatSet, burst: Duration) -> bool {
        let cost = COST * to.len().div_ceil(SEATS_PER_COST).max(1) as u32;
        let paid_at = self.paid_at.max(now) + cost;
        let is_within = paid_at <= now + burst;
        if is_within {
            self.paid_at = paid_at;
        }
        is_within
    }
}

#[test]
fn a_seat_has_a_burst_and_then_ten_signals_a_second() {
    let mut rate = SignalRate::default();
    let mut accepted = |second, seats| {
        let (now, to) = (Time::ZERO + Duration::from_secs(second), SeatSet::all(seats));
        (0..100).filter(|_| rate.accept(now, to, SignalRate::CLIENT_BURST)).count()
    };
    assert_eq!(
        [accepted(0, 32), accepted(1, 0), accepted(60, 33), accepted(90, 250)],
        [20, 10, 10, 2]
    );
}
