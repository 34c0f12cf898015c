//! The limits that both ends of a connection rely on.

use std::time::Duration;

/// The fewest seats that a match may have.
pub const SEATS_MIN: u8 = 1;
/// The most seats that a match may have. A seat's number is one byte, and those above are kept for
/// senders that are not players.
pub const SEATS_MAX: u8 = 250;
/// The most seats of a *small* match, in which a set of seats is one byte. Any other match is *large*.
pub const SMALL_MATCH_SEATS: u8 = 8;
/// The most turns a second.
pub const TURN_HZ_MAX: u8 = 60;

/// The longest payload of one input. It fits in a datagram. The longest in a trace of Warcraft III
/// matches is 214 bytes.
pub const INPUT_BYTES_MAX: usize = 1024;

/// The most inputs that a seat may have sent and not yet seen in a turn. The busiest traced player
/// sends 41 inputs and 1,685 bytes in the 2 s that a failover may take.
pub const WINDOW_INPUTS: usize = 256;
/// The most payload bytes that those inputs may hold together.
pub const WINDOW_BYTES: usize = 32 * 1024;

/// The most hash reports that a seat may have sent and not had a receipt for. The SDK holds any more
/// back, and the edge leaves them unread. A player that catches up sends reports in a burst, and two
/// hours of a match at the default settings make 7,200.
pub const WINDOW_REPORTS: usize = 8192;

/// How many of them the room saves with each turn of this period. The seat's inputs wait for the
/// rest, so a saved input shows that every report before it is saved. A whole window takes a second
/// at most, whatever the rate, because an input must be saved within two.
pub fn reports_per_turn(period: Duration) -> usize {
    (WINDOW_REPORTS as u64 * period.as_micros() as u64).div_ceil(1_000_000).max(512) as usize
}

/// The most turns that a player may play before it sends the hash report for an earlier one.
pub const REPORT_DELAY_TURNS_MAX: u32 = 8;

/// How many turns the seats have to vote on a snapshot: 30, or three seconds' worth if that is more.
pub fn voting_turns(turn_hz: u8) -> u32 {
    (3 * u32::from(turn_hz)).max(30)
}

/// How many of a match's withdrawn snapshots the room and the edge remember.
pub const WITHDRAWALS_KEPT: usize = 512;

/// The longest encoded turn. It has space for events, and for a full window from each seat of a small
/// match. The seats of a large one share that space equally.
pub const TURN_BYTES_MAX: usize = 320 * 1024;

/// The longest piece of a snapshot. It is small, so that an input never waits long behind one.
pub const CHUNK_BYTES_MAX: usize = 16 * 1024;

/// The longest TLS record or WebSocket message that an edge sends. A client sees nothing of one until
/// its end, so on a slow link a long one would look like silence.
pub const PIECE_BYTES_MAX: usize = 4096;

/// The longest outcome that a seat may finish with.
pub const OUTCOME_BYTES_MAX: usize = 1024;

/// The longest `setup`, which is the game's own description of a match.
pub const SETUP_BYTES_MAX: usize = 4096;

/// The longest frame from a client: a piece of a snapshot, and its header.
pub const CLIENT_FRAME_MAX: usize = CHUNK_BYTES_MAX + 64;

/// The longest frame to a client: a turn, and its header.
pub const SERVER_FRAME_MAX: usize = TURN_BYTES_MAX + 64;

/// The longest frame between an edge and a host.
pub const UPSTREAM_FRAME_MAX: usize = 1024 * 1024;

/// How many inputs fill a datagram, if each takes 24 bytes with its header.
#[cfg(feature = "internal")]
const INPUTS_PER_PACKET: u32 = 47;

/// A player's inputs, acknowledgements and pings do not slow down with its match, and cost about this many turns a second.
#[cfg(feature = "internal")]
const PACKETS_PER_S_MIN: u32 = 6;

/// How many packets a second each player of a match is taken to need. A turn holds an input from
/// every seat, so a match's bytes grow with the square of its seats.
#[cfg(feature = "internal")]
pub fn packets_per_s(seats: u8, turn_hz: u8) -> u32 {
    (u32::from(turn_hz) * u32::from(seats).div_ceil(INPUTS_PER_PACKET)).max(PACKETS_PER_S_MIN)
}

/// The same for a spectator in a crowd, whose turns are sent in batches, at most ten times a second.
#[cfg(feature = "internal")]
pub fn spectator_packets_per_s(seats: u8, turn_hz: u8) -> u32 {
    let turn_hz = u32::from(turn_hz);
    turn_hz.div_ceil(2).min(10).max(turn_hz * u32::from(seats) / INPUTS_PER_PACKET)
}
