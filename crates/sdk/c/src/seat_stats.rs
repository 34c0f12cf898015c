//! How each seat is doing, as C sees it.

use crate::handle::IronfieldClient;
use ironfield_client::protocol::Seat;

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
    let stats = client.driver.session().seat_stats(Seat(seat));
    IronfieldSeatStats {
        ping_ms: stats.ping.unwrap_or_default().as_millis() as u32,
        lag_ms: stats.lag.as_millis() as u32,
    }
}
