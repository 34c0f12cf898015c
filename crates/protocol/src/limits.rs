//! The bounds that both ends of a connection rely on.

pub const SEATS_MIN: u8 = 2;
pub const SEATS_MAX: u8 = 8;
pub const TURN_HZ_MAX: u8 = 60;

/// One input. It fits a datagram; the largest in the Warcraft III trace is 214 bytes.
pub const INPUT_BYTES_MAX: usize = 1024;

/// How many inputs, and how many bytes of them, a seat may have sent and not yet seen in a turn.
/// The busiest traced player sends 41 inputs and 1,685 bytes in the 2 s that a failover may take.
pub const WINDOW_INPUTS: usize = 256;
pub const WINDOW_BYTES: usize = 32 * 1024;

/// One encoded turn: eight seats with a full window each, their headers, and events.
pub const TURN_BYTES_MAX: usize = 320 * 1024;

/// One piece of a snapshot. Small, so that an input never waits long behind one.
pub const CHUNK_BYTES_MAX: usize = 16 * 1024;

/// The game's own description of a match: its map, its rules.
pub const SETUP_BYTES_MAX: usize = 4096;

/// A frame from a client: a chunk and its header.
pub const CLIENT_FRAME_MAX: usize = CHUNK_BYTES_MAX + 64;

/// A frame to a client: a turn and its header.
pub const SERVER_FRAME_MAX: usize = TURN_BYTES_MAX + 64;

/// A frame between an edge and a host.
pub const UPSTREAM_FRAME_MAX: usize = 1024 * 1024;
