//! What is measured of players' lines, until `lines` reports it.

use crate::ConnId;
use ironfield_protocol::line::Endpoint;
use std::time::Duration;

/// What a transport knows of one connection.
#[derive(Clone, Copy, Debug)]
pub struct Reading {
    pub endpoint: Endpoint,
    pub round_trip: Duration,
    /// Its packets so far, and those of them that were lost. Both wrap around.
    pub packets: u32,
    pub lost: u16,
}

/// What an edge keeps of one player's line.
#[derive(Default)]
pub struct Line {
    /// Whether it has asked for pings. Such a client reports its own stalls.
    pub wants_pings: bool,
    pub lag_turns: u16,
    pub(super) stalls: u8,
    pub(super) packets: u32,
    pub(super) lost: u16,
}

/// What an edge keeps of all its lines.
#[derive(Default)]
pub struct Lines {
    /// The players that have been welcomed since the driver last asked.
    pub newcomers: Vec<ConnId>,
    pub(super) is_short_of_packets: bool,
}
