//! The JSON bodies of the HTTP API.

use crate::turn::{Divergence, EndReason};
use crate::{EdgeAddress, MatchId, MatchSpec, NodeId, Seat, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

/// All that a game client needs in order to join. The matchmaker hands it over as it is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub match_id: MatchId,
    /// `None` for a spectator.
    pub seat: Option<Seat>,
    pub ticket: String,
    /// Best first. Any of them can serve the match.
    pub edges: Vec<EdgeAddress>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchStatus {
    pub id: MatchId,
    /// The matchmaker's own name for the match, or empty.
    pub label: String,
    pub spec: MatchSpec,
    /// `None` once the match is only in the archive.
    pub leader: Option<NodeId>,
    pub replicas: Vec<NodeId>,
    pub room: RoomStatus,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoomStatus {
    pub phase: Phase,
    /// How many turns are saved.
    pub turns: TurnNumber,
    pub seats: Vec<SeatStatus>,
    /// The turns of the newest snapshots that won their vote.
    pub snapshots: Vec<TurnNumber>,
    /// The first few. The replay has them all.
    pub divergences: Vec<Divergence>,
    pub end_reason: Option<EndReason>,
    pub final_hashes: Vec<(Seat, StateHash)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Its recorded log is still being saved.
    Loading,
    Waiting,
    Playing,
    Paused,
    Ending,
    Ended,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SeatStatus {
    pub presence: Presence,
    pub lagging: bool,
    /// The newest turn that it has reported a hash for.
    pub reported_turn: Option<TurnNumber>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    Expected,
    Connected,
    Away,
    Dropped,
    Left,
}
