//! What an edge measures of a *line*: the path between it and one player.

use crate::{CellId, NodeId};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// An edge samples a line when its player is welcomed, and then this often.
pub const SAMPLE_EVERY: Duration = Duration::from_secs(5);

/// What carries a client's connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    Udp,
    Tls,
    WebSocket,
    Tcp,
}

/// The server's end of a line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    pub cell: CellId,
    pub edge: NodeId,
    pub transport: Transport,
}

/// How a line, and the game at its end, have done since the last sample.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub endpoint: Endpoint,
    /// It is at least 1.
    pub round_trip_ms: u16,
    pub lost_per_mille: u16,
    /// How many turns the game is behind its match.
    pub lag_turns: u16,
}
