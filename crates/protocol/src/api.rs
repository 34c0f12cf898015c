//! The JSON bodies of the HTTP API. `docs/api.md` has the routes.

use crate::format::Format;
use crate::turn::{Divergence, EndReason};
use crate::{CellId, GroupId, MatchId, NodeId, Seat, StateHash, TurnNumber};
use crate::{EdgeAddress, MatchSpec, NodeInfo};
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
    /// Some of its earlier turns are damaged or missing on every running host, so it has no replay.
    #[serde(default)]
    pub turns_lost: bool,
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

/// The body of `POST /v1/matches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CreateMatch {
    pub spec: MatchSpec,
    pub label: String,
    /// Left out: any cell with room.
    pub cell: Option<CellId>,
    pub ticket_ttl_s: Option<u32>,
}

/// The query of `POST /v1/matches/from-replay`, whose body is a replay file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResumeMatch {
    /// Left out: the replay's own.
    pub label: Option<String>,
    /// How many of its turns to keep. Left out: all that come before the match began to end.
    pub turns: Option<TurnNumber>,
    pub cell: Option<CellId>,
    pub ticket_ttl_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Created {
    pub status: MatchStatus,
    /// One for each seat, in order.
    pub passes: Vec<Pass>,
}

/// The body of `POST /v1/matches/{id}/passes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PassRequest {
    pub seat: Option<Seat>,
    pub spectators: u32,
    /// How many are expected to watch in all, if more than are asked for here. A large audience is
    /// spread over the gateways of other cells.
    pub audience: u32,
    pub ticket_ttl_s: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Passes {
    /// The seat's, if one was asked for, and then the spectators'.
    pub passes: Vec<Pass>,
}

/// The query of `GET /v1/matches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MatchQuery {
    /// Part of an id or of a label.
    pub search: Option<String>,
    pub phase: Option<Phase>,
    pub cell: Option<CellId>,
    /// The `next` of the page before.
    pub after: Option<MatchId>,
    pub limit: Option<usize>,
}

/// Matches that are not yet in the archive, in the order of their ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchPage {
    pub matches: Vec<MatchStatus>,
    /// Where to go on, even if this page is short. `None` at the end.
    pub next: Option<MatchId>,
    /// Hosts that did not answer. Matches that they led until just now may be missing.
    pub unreachable: Vec<NodeId>,
    /// Groups that have no leader just now. Their matches are missing, though they still exist.
    #[serde(default)]
    pub leaderless_groups: usize,
}

/// One cell, as its nodes see it: the answer to `GET /v1/cluster`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cluster {
    pub cell: CellId,
    /// Every cell there is.
    pub cells: Vec<CellId>,
    pub nodes: Vec<NodeStatus>,
    pub groups: Vec<GroupStatus>,
    /// What an operator should know, in sentences. Empty only if it is safe to take one more host
    /// away.
    pub problems: Vec<String>,
}

/// Also the answer to `GET /v1/node`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    pub state: NodeState,
    /// `None` if it does not answer.
    pub version: Option<NodeVersion>,
    pub uptime_s: u64,
    /// Its archived matches are not known to have enough copies. The cell's `problems` say why.
    pub repairing_archive: bool,
    pub clients: u64,
    #[serde(default)]
    pub edge_threads: usize,
    pub rooms_led: u64,
    pub rooms_held: u64,
    pub groups_led: u64,
    pub groups_held: u64,
    /// These four count up from its start. `commit_us / commits` is the mean time to save a turn.
    pub turns_saved: u64,
    pub commits: u64,
    pub commit_us: u64,
    pub elections: u64,
    /// User and system time since it started.
    pub cpu_ms: u64,
    pub rss_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeVersion {
    /// The program's version and commit, such as `0.1.0+a3b3c74`.
    pub build: String,
    /// The newest format that it speaks. It speaks all earlier ones too.
    pub newest_format: Format,
    /// The format that it knows its cell to use.
    pub format_in_use: Format,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Ready,
    /// Up, but cut off from its cell, or unable to save.
    Unready,
    Draining,
    #[default]
    Unreachable,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupStatus {
    pub id: GroupId,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub replicas: Vec<NodeId>,
    pub rooms: u64,
    /// Whether its matches stand still: it has no leader, or one that cannot save turns.
    #[serde(default)]
    pub stalled: bool,
    /// Replicas that are unreachable or still catching up.
    pub behind: Vec<NodeId>,
    /// Replicas that a restarted one must hear from before the group can go on.
    pub waiting_for: Vec<NodeId>,
}

/// The body of `POST /v1/nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddNode {
    /// The base URL of its API.
    pub api: String,
}

/// The answer to `GET /v1/feed`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedPage {
    pub events: Vec<FeedEvent>,
    /// Save it once the events are dealt with, and send it with the next request.
    pub cursor: String,
}

/// Each comes at least once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FeedEvent {
    /// The match is over, and its replay is in the archive.
    Result {
        status: MatchStatus,
    },
    Divergence {
        match_id: MatchId,
        label: String,
        divergence: Divergence,
    },
}

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Problem {
    pub code: ProblemCode,
    pub message: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    /// 400.
    BadRequest,
    /// 401.
    Unauthorized,
    /// 404.
    NotFound,
    /// 409: the match is not in a state for that, or an idempotency key was used for another request.
    Conflict,
    /// 413.
    TooLarge,
    /// 503: there is no room for more just now.
    Overloaded,
    /// 503: whoever could answer is not to be reached. It is safe to ask again.
    Unavailable,
}
