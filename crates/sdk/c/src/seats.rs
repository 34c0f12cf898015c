//! Sets of seats, as C sees them.

use ironfield_client::protocol::SeatSet;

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

#[test]
fn a_set_has_exactly_its_seats() {
    use ironfield_client::protocol::Seat;
    let chosen = [0, 7, 8, 63, 64, 249];
    let seats = SeatSet::from_iter(chosen.map(Seat)).into();
    assert!((0..=u8::MAX).filter(|&seat| ironfield_has_seat(&seats, seat)).eq(chosen));
}
