//! Sets of seats, and how each seat is doing, as C sees them.

use crate::IronfieldClient;
use ironfield_client::protocol::{Seat, SeatSet};

/// A set of seats. Ask `ironfield_has_seat` whether it has one.
#[repr(C)]
pub struct IronfieldSeats {
    /// Bit `n % 8` of byte `n / 8` stands for seat `n`.
    pub bytes: [u8; 32],
}

impl From<SeatSet> for IronfieldSeats {
    fn from(seats: SeatSet) -> IronfieldSeats {
        IronfieldSeats { bytes: seats.to_bytes() }
    }
}

/// Whether `seat` is one of `seats`.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_has_seat(seats: &IronfieldSeats, seat: u8) -> bool {
    seats.bytes[usize::from(seat / 8)] & (1 << (seat % 8)) != 0
}

/// How one seat's player is doing. It is renewed every 5 s.
#[repr(C)]
pub struct IronfieldSeatStats {
    /// The round trip between that player and its edge, or 0 if it is not connected.
    pub ping_ms: u32,
    /// How far its game is behind the match. It is 0 for a game that keeps up.
    pub lag_ms: u32,
}

/// Returns the ping and lag of a seat, this client's own included. A spectator is told of none.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_seat_stats(client: &IronfieldClient, seat: u8) -> IronfieldSeatStats {
    let stats = client.client.seat_stats(Seat(seat));
    IronfieldSeatStats {
        ping_ms: stats.ping.unwrap_or_default().as_millis() as u32,
        lag_ms: stats.lag.as_millis() as u32,
    }
}

#[test]
fn a_set_has_exactly_its_seats() {
    let chosen = [0, 7, 8, 63, 64, 249];
    let seats = SeatSet::from_iter(chosen.map(Seat)).into();
    assert!((0..=u8::MAX).filter(|&seat| ironfield_has_seat(&seats, seat)).eq(chosen));
}
