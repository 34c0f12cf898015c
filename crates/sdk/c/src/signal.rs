//! Signals, as C sees them.

use crate::error::set_error;
use crate::handle::IronfieldClient;
use crate::notice::IronfieldSend;
use crate::pointers::read_bytes;
use ironfield_client::SignalError;
use ironfield_client::protocol::Seat;
use std::mem::MaybeUninit;

/// A player's message for this seat. It is in no turn, so it must not change the game's world.
#[repr(C)]
pub struct IronfieldSignal {
    /// The seat that sent it.
    pub from: u8,
    /// The message, until the next call to `ironfield_next_signal` or `ironfield_close`.
    pub payload: *const u8,
    /// The length of `payload`.
    pub len: usize,
}

/// Sends up to 256 bytes to the players who now hold some seats, even in a pause or before the start.
/// A signal may be lost. The result is `BACKLOG` if this seat has sent over ten a second, and
/// `NOT_JOINED` between connections.
///
/// # Safety
///
/// `seats` must point to `seat_count` seats' numbers, and `payload` to `len` bytes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn ironfield_signal(
    client: &mut IronfieldClient,
    seats: *const u8,
    seat_count: usize,
    payload: *const u8,
    len: usize,
) -> IronfieldSend {
    // SAFETY: as the caller promises.
    let (seats, payload) = unsafe { (read_bytes(seats, seat_count), read_bytes(payload, len)) };
    let to = seats.iter().copied().map(Seat).collect();
    let sent = client
        .call(|session, now| session.signal(now, to, payload))
        .unwrap_or(Err(SignalError::Over));
    match sent.inspect_err(|error| set_error(error)) {
        Ok(()) => IronfieldSend::Queued,
        Err(SignalError::NotConnected) => IronfieldSend::NotJoined,
        Err(SignalError::Spectator) => IronfieldSend::Spectator,
        Err(SignalError::TooLarge) => IronfieldSend::TooLarge,
        Err(SignalError::TooOften) => IronfieldSend::Backlog,
        Err(SignalError::Over) => IronfieldSend::Over,
    }
}

/// Fills `signal` with the oldest unread signal and returns true, if there is one.
#[unsafe(no_mangle)]
pub extern "C" fn ironfield_next_signal(
    client: &mut IronfieldClient,
    signal: &mut MaybeUninit<IronfieldSignal>,
) -> bool {
    let Some(next) = client.call(|session, _| session.next_signal()).flatten() else {
        return false;
    };
    client.signal = next.payload;
    let (payload, len) = (client.signal.as_ptr(), client.signal.len());
    signal.write(IronfieldSignal { from: next.from.0, payload, len });
    true
}
