//! The answer to `GET /v1/matches/{id}/timeline`: what went wrong in a match, and the measurements behind that.

use crate::line::Transport;
use crate::{CellId, NodeId, Seat, TurnNumber};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

/// A match's timeline. Its times are milliseconds since 1970, by the clock of the host that led at that moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[schemars(rename = "Timeline")]
pub struct TimelineReport {
    /// Null unless the match is standing still now.
    pub standing_since_unix_ms: Option<u64>,
    /// What went wrong, with the most costly first. It is empty if play was smooth.
    pub findings: Vec<Finding>,
    /// The 32 longest waits of the whole match.
    pub stalls: Vec<RoomStall>,
    /// The last 32.
    pub leaders: Vec<Leadership>,
    /// One entry for each seat, in order.
    pub seats: Vec<SeatTimeline>,
}

/// One kind of trouble, of the whole match or of one player. If it happened more than once, this describes the worst time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Finding {
    pub kind: FindingKind,
    /// Whether the servers recorded a fault of their own that explains it. If not, the cause is usually the player's line or
    /// device, but the servers cannot prove that.
    pub server_fault: bool,
    /// Null if it is about the whole match.
    pub seat: Option<Seat>,
    /// The id of the player who had the seat at the time, if it is known.
    pub player: Option<String>,
    /// Null if the time is not known, or the finding has none.
    pub from_unix_ms: Option<u64>,
    /// Null if it has not ended.
    pub until_unix_ms: Option<u64>,
    /// How often it happened, at least.
    #[schemars(range(min = 1))]
    pub times: u32,
    /// About how long it kept players waiting, in all.
    pub cost_ms: u64,
    /// The host that took over, or the player's edge.
    pub node: Option<NodeId>,
    /// Whether the player came back on a new connection.
    pub reconnected: bool,
    /// When the match dropped the player for being away.
    pub dropped_unix_ms: Option<u64>,
    /// Whether the match paused to wait for the player.
    pub paused: bool,
    /// The share of the packets that were lost between the edge and the player, if that was 1% or more.
    #[schemars(range(min = 0))]
    pub loss_percent: Option<f64>,
    /// The player's round trip, if it was unusually long.
    pub round_trip_ms: Option<u32>,
    /// How far the player's game fell behind, if that was a second or more.
    pub lag_ms: Option<u64>,
}

/// What a [`Finding`] is about. Later releases may add kinds.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum FindingKind {
    /// The match is waiting for a turn now, because its hosts cannot save any.
    #[default]
    StandingStill,
    /// The match's leader was lost, and another host took over within 3 s.
    Failover,
    /// The match's leader handed it over to another host.
    Handover,
    /// The match froze for under 3 s, and kept its leader.
    SlowHosts,
    /// The match froze for longer, as when two of its three hosts are down.
    Outage,
    /// All the match's hosts stopped, so nothing is known of the time before `until_unix_ms`.
    RecordLost,
    /// The player waited for turns, because its edge was slow or failed.
    EdgeStall,
    /// The player had no connection.
    ConnectionLost,
    /// The player waited for turns, while packets between it and its edge were lost or delayed.
    LineStall,
    /// The player waited for under a second, and nothing that was measured then shows why.
    ShortStall,
    /// The player waited for longer, and nothing that was measured then shows why.
    LongStall,
    /// The player's game said that it had more turns than it had played.
    GameBehind,
    /// The player's connection was open, but its hashes stopped coming.
    Silent,
    /// The player's usual round trip was 250 ms or more.
    LongPath,
    /// The player was expected, and was never in play. If it did connect, `from_unix_ms` says when.
    NeverCame,
}

/// A wait of the whole match for this turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoomStall {
    pub turn: TurnNumber,
    pub from_unix_ms: u64,
    pub until_unix_ms: u64,
}

/// A host began to lead the match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Leadership {
    pub node: NodeId,
    pub from_unix_ms: u64,
    /// Whether the leader before was lost, and did not hand over.
    pub failover: bool,
}

/// How one seat has done, under all of its players.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SeatTimeline {
    /// The ids of those who have had the seat, in order.
    pub players: Vec<String>,
    /// Whether the seat has never had a player.
    pub open: bool,
    pub minutes: u64,
    pub rough_minutes: u64,
    /// Rough minutes with a stall that the room or an edge caused.
    pub rough_by_servers: u64,
    /// The median over the spans, or null if the seat has never connected.
    pub round_trip_ms: Option<u32>,
    pub reconnections: u32,
    /// How many stalls it has had, including those that `stalls` no longer lists.
    pub stall_count: u32,
    /// The last 16.
    pub connections: Vec<SeatConnection>,
    /// The 16 longest.
    pub stalls: Vec<SeatStall>,
    /// At most 64. They last 10 s, which doubles as the match grows.
    pub spans: Vec<SeatSpan>,
}

/// One of a seat's connections.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatConnection {
    /// Who had the seat at the time, if that is known.
    pub player: Option<String>,
    pub cell: CellId,
    pub edge: NodeId,
    pub transport: Transport,
    pub from_unix_ms: u64,
    /// When it was last sampled, which happens every 5 s, or when it was lost.
    pub until_unix_ms: u64,
}

/// One player's wait for this turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatStall {
    /// Who had the seat at the time, if that is known.
    pub player: Option<String>,
    pub turn: TurnNumber,
    pub from_unix_ms: u64,
    /// For a player who has not come back, this is the present, the match's end or the arrival of the seat's next player.
    pub until_unix_ms: u64,
    pub cause: Cause,
    /// Whether the servers saw the player's connection end.
    pub disconnected: bool,
}

/// Where a seat's stall arose.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// The whole match waited, or its leader did.
    Room,
    /// The player's edge was late or failed.
    Edge,
    /// The servers recorded no fault of their own that explains it.
    Unknown,
}

/// A seat's measurements over some time. Those of its line are null if it was not connected.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct SeatSpan {
    pub from_unix_ms: u64,
    pub until_unix_ms: u64,
    pub round_trip_ms: Option<u32>,
    pub round_trip_max_ms: Option<u16>,
    #[schemars(range(min = 0))]
    pub loss_percent: Option<f64>,
    pub lag_max_turns: u16,
    pub stalls: u16,
}
