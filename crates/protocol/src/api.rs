//! The JSON bodies of the HTTP API. `docs/backend/api.md` has the routes.

mod cells;
mod decommission;
mod postmortems;
pub mod schema;
mod seating;

mod saves;

use crate::format::{Format, OptionalSince, Since};
use crate::ledger::Ledger;
use crate::registration::Policy;
use crate::turn::{Divergence, EndReason};
use crate::{CellId, GroupId, MatchId, NodeId, PassGeneration, Seat, StateHash, TurnNumber};
use crate::{CutOff, MatchResult, Remarks};
use crate::{MatchSpec, NodeInfo};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

pub use crate::Pass;
pub use cells::{CellLoad, CellSummary, Cells};
pub use decommission::{Decommission, DecommissionState};
pub use postmortems::{
    DivergenceReport, FlagSenders, Postmortem, Sender, Side, SideParts, SideReport, SideState,
};
pub use saves::{ArchivedSnapshot, Forks, Relative};
pub use seating::{AssignRequest, Assigned, InputRequest, InputSaved};

/// The longest label of a match, in bytes of UTF-8.
pub const LABEL_BYTES_MAX: usize = 128;
/// The most spectators' passes that one request may ask for.
pub const SPECTATORS_PER_REQUEST_MAX: u32 = 1000;
/// The `ticket_ttl_s` of a request that gives none.
pub const TICKET_TTL_DEFAULT_S: u32 = 12 * 3600;
/// The longest `ticket_ttl_s`.
pub const TICKET_TTL_MAX_S: u32 = 7 * 24 * 3600;

/// A match as the API shows it: the answer to `GET /v1/matches/{id}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MatchStatus {
    /// The match's id.
    pub id: MatchId,
    /// The matchmaker's own name for the match, or empty.
    pub label: String,
    /// The match's settings.
    pub spec: MatchSpec,
    /// The host that leads the match, or `None` once the match is only in the archive.
    pub leader: Option<NodeId>,
    /// The hosts that hold a copy of the match.
    pub replicas: Vec<NodeId>,
    /// Whether some of the match's earlier turns are damaged or missing on every running host. If
    /// so, it has no replay.
    #[serde(default)]
    pub turns_lost: bool,
    /// How far the match has got, and who is in it.
    pub room: RoomStatus,
    /// How the match treats players who are not there.
    pub policy: Policy,
    /// The players, times and outcomes so far. It is `None` if an older server wrote this status.
    pub result: Option<MatchResult>,
    /// Whether the match closes no turn until its players have confirmed its log, as after a power cut. Orders get a 503 meanwhile.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "bool")]
    pub held: bool,
    /// Where and why the match was cut off, if it was. Its phase is then `cut_off`.
    #[serde(default, with = "Since::<2>")]
    #[schemars(with = "Option<CutOff>")]
    pub cut_off: Option<CutOff>,
    /// The seats that came back after a hold had ended, and claimed turns which the match does not have.
    #[serde(default, with = "OptionalSince::<3>")]
    #[schemars(with = "Vec<Seat>")]
    pub other_history: Vec<Seat>,
    /// Whether the backend has suspended the match, so that its result decides nothing.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "bool")]
    pub suspended: bool,
    /// The match that this one was forked from.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Option<Relative>")]
    pub parent: Option<Relative>,
    /// The snapshots that a fork can start from though no player has them any more, oldest first.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Vec<ArchivedSnapshot>")]
    pub archived_snapshots: Vec<ArchivedSnapshot>,
}

impl MatchStatus {
    /// Makes this status that of a match which was cut off, and takes out what only the later turns said.
    pub fn cut(&mut self, cut_off: CutOff) {
        let (room, turns) = (&mut self.room, cut_off.turns);
        (room.turns, room.paused_by, room.end_reason) = (turns, None, None);
        room.phase = Phase::CutOff;
        room.final_hashes.clear();
        room.snapshots.retain(|&turn| turn < turns);
        room.divergences.retain(|divergence| divergence.turn < turns);
        if let Some(result) = &mut self.result {
            (result.agreement, result.ended_unix_s) = (None, None);
            for seat in result.seats.iter_mut().filter(|it| it.turns_at_outcome > Some(turns)) {
                (seat.finished, seat.outcome, seat.turns_at_outcome) = (false, None, None);
            }
        }
        self.archived_snapshots.retain(|it| it.claim.turn < turns);
        (self.held, self.suspended, self.cut_off) = (false, false, Some(cut_off));
    }

    /// Whether a seal has cut the match off, so that its last removals and substitutions may be lost.
    pub fn is_sealed(&self) -> bool {
        self.cut_off.as_ref().is_some_and(|it| it.reason == crate::CutOffReason::Sealed)
    }
}

/// The part of a match's status that follows from its saved turns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct RoomStatus {
    /// The stage that the match has reached.
    pub phase: Phase,
    /// How many turns are saved.
    pub turns: TurnNumber,
    /// One entry for each seat, in order.
    pub seats: Vec<SeatStatus>,
    /// The turns of the newest snapshots that won their vote.
    pub snapshots: Vec<TurnNumber>,
    /// The first few divergences. The replay has all of them.
    pub divergences: Vec<Divergence>,
    /// Why the match ended, once it has begun to end.
    pub end_reason: Option<EndReason>,
    /// Each seat's hash after the turn that holds `Ending`. It is empty until the match has ended.
    pub final_hashes: Vec<(Seat, StateHash)>,
    /// Why the match is paused, while it is.
    pub paused_by: Option<PauseCause>,
    /// How many orders to pause or resume the match has had.
    #[serde(default)]
    pub pause_orders: u32,
    /// What a referee needs besides the result.
    #[serde(default)]
    pub remarks: Remarks,
    /// Whether clients of protocol version 1 are refused, since they could not read the match's turns.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "bool")]
    pub needs_version_2: bool,
    /// The divergences of which the room collects parts and states.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Vec<Postmortem>")]
    pub postmortems: Vec<Postmortem>,
    /// The generation of each seat's first pass, in a match that began with recorded turns in format 4 or later.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "Vec<PassGeneration>")]
    pub first_passes: Vec<PassGeneration>,
    /// The history of the seats, in hexadecimal, which a fork takes over. It is `None` while the result and the turns say as much.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "Option<String>")]
    pub ledger: Option<Ledger>,
    /// Who sent the hashes of those divergences, and of the first few. A divergence's own route gives that as each side's `senders`.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "Vec<FlagSenders>")]
    pub flag_senders: Vec<FlagSenders>,
}

/// Why a match is paused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum PauseCause {
    /// Its players all asked for a pause.
    Players,
    /// An official paused it.
    Official,
    /// It is waiting for a player, as its `disconnect_pause_s` allows.
    Disconnection,
}

/// The stages of a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// The match was created from a recorded log, which is still being saved.
    Loading,
    /// The match is waiting for its players, and has no new turns yet.
    Waiting,
    /// Turns are closing at the match's rate.
    Playing,
    /// No turns close until the pause is over.
    Paused,
    /// The match takes no more inputs, and is waiting for the players' final hashes.
    Ending,
    /// The last turn is saved.
    Ended,
    /// The match may have lost a saved turn, so it has stopped for good, with no result. It can go on as a
    /// new match, from its replay.
    CutOff,
}

impl Phase {
    /// Whether the match will never have another turn, and so has a replay.
    pub fn is_over(self) -> bool {
        matches!(self, Phase::Ended | Phase::CutOff)
    }
}

/// One seat of a match's status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct SeatStatus {
    /// Whether the seat's player is in the match.
    pub presence: Presence,
    /// Whether the seat is in play, but away or far behind.
    pub lagging: bool,
    /// The newest turn that the seat has reported a hash for.
    pub reported_turn: Option<TurnNumber>,
    /// Whether the seat is open, or its player has left, been removed or been dropped. Only such a seat can be assigned.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "bool")]
    pub vacant: bool,
}

/// Whether a seat's player is in the match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum Presence {
    /// The player has never connected.
    Expected,
    /// The player has a connection, or lost it only a moment ago.
    Connected,
    /// The player has lost its connection, but has not been dropped yet.
    Away,
    /// The player has been away for `drop_after_s`. It may still come back.
    Dropped,
    /// The player has gone for good.
    Left,
    /// The seat has no player until the backend assigns one.
    Open,
}

/// The body of `POST /v1/matches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct CreateMatch {
    /// The match's settings.
    pub spec: MatchSpec,
    /// The matchmaker's own name for the match. Its limit counts bytes of UTF-8.
    #[schemars(length(max = LABEL_BYTES_MAX))]
    pub label: String,
    /// The backend's id for each seat's player, in order, to be repeated in the result. A seat with none is open.
    /// Give no list, or an entry for each seat.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    #[schemars(transform = schema::players)]
    pub players: Vec<Option<String>>,
    /// How the match treats players who are not there.
    #[serde(skip_serializing_if = "Policy::is_default")]
    pub policy: Policy,
    /// The cell to create the match in. By default, any open cell of its region that has room.
    pub cell: Option<CellId>,
    /// The region to create the match in. By default, that of the node which is asked. It cannot be given with `cell`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// For how many seconds the passes can be used to connect.
    #[schemars(transform = schema::ticket_ttl)]
    pub ticket_ttl_s: Option<u32>,
}

/// The query of `POST /v1/matches/from-replay`, whose body is a replay file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ResumeMatch {
    /// The new match's label. By default, the replay's own.
    pub label: Option<String>,
    /// How many of the replay's turns to keep. By default, all that come before the match began to
    /// end.
    pub turns: Option<TurnNumber>,
    /// As in a [`MatchSpec`]. By default, the replay's own.
    pub start_timeout_s: Option<u32>,
    /// As in a [`Policy`].
    pub end_on_no_show: Option<bool>,
    /// As in a [`Policy`].
    pub disconnect_pause_s: Option<u32>,
    /// As in a [`Policy`].
    pub finish_timeout_s: Option<u32>,
    /// The cell to create the match in. By default, any of its region that has room.
    pub cell: Option<CellId>,
    /// The region to create the match in. By default, that of the node which is asked.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub region: Option<String>,
    /// For how many seconds the passes can be used to connect.
    pub ticket_ttl_s: Option<u32>,
}

impl ResumeMatch {
    /// The new match's policy.
    pub fn policy(&self) -> Policy {
        let usual = Policy::default();
        Policy {
            end_on_no_show: self.end_on_no_show.unwrap_or(usual.end_on_no_show),
            disconnect_pause_s: self.disconnect_pause_s.unwrap_or(usual.disconnect_pause_s),
            finish_timeout_s: self.finish_timeout_s.unwrap_or(usual.finish_timeout_s),
        }
    }
}

/// The answer to a request that creates a match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(from = "seating::CreatedInJson", into = "seating::CreatedInJson")]
pub struct Created {
    /// The new match.
    pub status: MatchStatus,
    /// One pass for each seat that is not open, in order.
    pub passes: Vec<Pass>,
}

/// The body of `POST /v1/matches/{id}/passes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PassRequest {
    /// The seat to issue a pass for, if any.
    pub seat: Option<Seat>,
    /// How many spectators' passes to issue.
    #[schemars(range(max = SPECTATORS_PER_REQUEST_MAX))]
    pub spectators: u32,
    /// How many spectators are expected in all, if that is more than `spectators`. A large audience
    /// is spread over the gateways of other cells.
    pub audience: u32,
    /// For how many seconds the passes can be used to connect.
    #[schemars(transform = schema::ticket_ttl)]
    pub ticket_ttl_s: Option<u32>,
}

/// The answer to a [`PassRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Passes {
    /// The seat's pass, if one was asked for, and then the spectators' passes.
    pub passes: Vec<Pass>,
}

/// The body of `POST /v1/matches/{id}/pause`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PauseRequest {
    /// After this many seconds the match resumes by itself, so a forgotten one still ends.
    #[schemars(range(min = 1, max = crate::registration::TIMEOUT_S_MAX))]
    pub limit_s: u32,
    /// If this is given, the order is carried out only while the status shows the same number.
    pub pause_orders: Option<u32>,
}

impl Default for PauseRequest {
    fn default() -> PauseRequest {
        PauseRequest { limit_s: 3600, pause_orders: None }
    }
}

/// The body of `POST /v1/matches/{id}/resume`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct EndPauseRequest {
    /// If this is given, the order is carried out only while the status shows the same number.
    pub pause_orders: Option<u32>,
}

/// The body of `POST /v1/matches/{id}/seats/{seat}/remove`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RemoveRequest {
    /// If this is given, the order is carried out only while the result shows the same for the seat.
    pub pass_generation: Option<PassGeneration>,
}

/// The body of `POST /v1/matches/{id}/seats/{seat}/reissue`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ReissueRequest {
    /// The id of the substitute. By default the seat keeps its player's id.
    #[schemars(transform = schema::player_id)]
    pub player: Option<String>,
    /// For how many seconds the new pass can be used to connect.
    #[schemars(transform = schema::ticket_ttl)]
    pub ticket_ttl_s: Option<u32>,
    /// If this is given, the order is carried out only while the result shows the same for the seat.
    pub pass_generation: Option<PassGeneration>,
}

/// The answer to a [`ReissueRequest`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Reissued {
    /// The match, with the seat's earlier passes revoked.
    pub status: MatchStatus,
    /// The seat's new pass.
    pub pass: Pass,
}

/// The query of `GET /v1/matches`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct MatchQuery {
    /// Only matches whose id, label or player's id contains this text.
    pub search: Option<String>,
    /// Only matches in this phase.
    pub phase: Option<Phase>,
    /// Only matches in this cell.
    pub cell: Option<CellId>,
    /// Where to begin: the `next` of the page before.
    pub after: Option<MatchId>,
    /// The most matches that the page may hold.
    pub limit: Option<usize>,
}

/// One page of the matches that are not yet in the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct MatchPage {
    /// The matches, in the order of their ids.
    pub matches: Vec<MatchStatus>,
    /// The `after` for the next page, or `None` if this is the last. A short page may not be the
    /// last.
    pub next: Option<MatchId>,
    /// The hosts that did not answer. Matches that they led until just now may be missing.
    pub unreachable: Vec<NodeId>,
    /// How many groups have no leader just now. Their matches are missing, though they still exist.
    #[serde(default)]
    pub leaderless_groups: usize,
    /// The cells that did not answer. All their matches are missing.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Vec<CellId>")]
    pub unreachable_cells: Vec<CellId>,
    /// Whether there may be cells that were not asked, because etcd could not confirm the list of cells.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "bool")]
    pub cells_unconfirmed: bool,
}

/// One cell, as its nodes see it: the answer to `GET /v1/cluster`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Cluster {
    /// The cell that is described.
    pub cell: CellId,
    /// Every cell of the cluster.
    pub cells: Vec<CellId>,
    /// The cell's hosts and gateways.
    pub nodes: Vec<NodeStatus>,
    /// The cell's Raft groups.
    pub groups: Vec<GroupStatus>,
    /// What an operator should know, in sentences. It is empty only if it is safe to take one more
    /// host away.
    pub problems: Vec<String>,
    /// The stable name of each of those, in order, under which the runbook has its remedy. It is empty if an
    /// older host has answered.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Vec<String>")]
    pub problem_names: Vec<String>,
    /// For each kind of key, a digest of those that the answering host accepts and uses.
    #[serde(default)]
    pub key_digests: std::collections::BTreeMap<String, String>,
    /// How the cell's players are doing, or `None` if an older host has answered.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Option<Play>")]
    pub play: Option<Play>,
    /// Whether a group may be gone without a trace. Searches then name the cell as incomplete, until
    /// `POST /v1/cluster/accept-damage`.
    #[serde(default, with = "OptionalSince::<3>")]
    #[schemars(with = "bool")]
    pub untraced_loss: bool,
    /// What is wrong but makes no host harder to spare, such as a short outage of the archive, in sentences.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "Vec<String>")]
    pub notices: Vec<String>,
}

/// How the players of a [`Cluster`] are doing. The minutes are those of the last five, in the cell's own matches.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, JsonSchema)]
pub struct Play {
    /// How many players are connected to the cell's edges.
    pub players: u64,
    /// The share of `player_minutes` that had no stall, if there were any.
    #[schemars(range(min = 0))]
    pub smooth_share: Option<f64>,
    pub player_minutes: u64,
    pub rough_minutes: u64,
    /// Those of `rough_minutes` with a stall that the room or an edge caused.
    pub rough_by_servers: u64,
    /// How many matches are not over.
    pub matches: u64,
    /// How many matches should be getting turns, and have had none for 2 s.
    pub matches_standing: u64,
    /// The share of its scarcest resource that the cell would use with one machine or zone gone, once that is known.
    /// It is the metric `ironfield_cell_busy_ratio`. New matches stop at 0.8.
    #[schemars(range(min = 0))]
    pub busy_ratio: Option<f64>,
}

/// One host or gateway of a [`Cluster`]. It is also the answer to `GET /v1/node`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeStatus {
    /// The node's identity and addresses.
    pub info: NodeInfo,
    /// Whether the node can serve.
    pub state: NodeState,
    /// What the node runs, or `None` if it does not answer.
    pub version: Option<NodeVersion>,
    /// The seconds since the node started.
    pub uptime_s: u64,
    /// Whether the node's archived matches may have too few copies. The cell's `problems` say why.
    pub repairing_archive: bool,
    /// How many players and spectators are connected to the node's edge.
    pub clients: u64,
    /// How many threads serve those clients.
    #[serde(default)]
    pub edge_threads: usize,
    /// How many matches the node leads.
    pub rooms_led: u64,
    /// How many matches the node holds a replica of.
    pub rooms_held: u64,
    /// How many groups the node leads.
    pub groups_led: u64,
    /// How many groups the node holds a replica of.
    pub groups_held: u64,
    /// How many turns the node has saved as a leader since it started.
    pub turns_saved: u64,
    /// How many commits the node has timed since it started.
    pub commits: u64,
    /// The total time of those commits. `commit_us / commits` is the mean time to save a turn.
    pub commit_us: u64,
    /// How many elections the node has counted since it started.
    pub elections: u64,
    /// The user and system time that the node has used since it started.
    pub cpu_ms: u64,
    /// The node's resident memory.
    pub rss_bytes: u64,
    /// Whether the cell does without the node, because its machine is slow.
    #[serde(default, with = "OptionalSince::<4>")]
    #[schemars(with = "bool")]
    pub shunned: bool,
}

/// The program that a node runs, and the formats that it speaks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeVersion {
    /// The program's version and commit, such as `0.1.0+a3b3c74`.
    pub build: String,
    /// The newest format that the node speaks. It speaks all earlier ones too.
    pub newest_format: Format,
    /// The format that the node knows its cell to use.
    pub format_in_use: Format,
}

/// The body of `POST /v1/nodes/join`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct JoinRequest {
    /// Whether the node is a host, and not a gateway.
    pub is_host: bool,
}

/// What a new node needs in order to start in a cell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Joined {
    /// The node's id, which no other node has.
    pub id: NodeId,
    pub cell: CellId,
    /// The cell's region, if it has one.
    pub region: Option<String>,
    /// The URL of the cell's archive.
    pub archive: String,
    /// How long the cell keeps replays, in milliseconds, unless that is for ever.
    pub retention_ms: Option<u64>,
    /// The endpoints of the cluster's etcd, if it has one.
    pub etcd: Vec<String>,
}

/// Whether a node can serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    /// The node is serving.
    Ready,
    /// The node is running, but is cut off from its cell or unable to save.
    Unready,
    /// The node is handing its work to others before it stops.
    Draining,
    /// The node does not answer.
    #[default]
    Unreachable,
}

/// One Raft group of a [`Cluster`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct GroupStatus {
    /// The group's id.
    pub id: GroupId,
    /// The host that leads the group, if any does.
    pub leader: Option<NodeId>,
    /// The group's Raft term.
    pub term: u64,
    /// The hosts that hold a copy of the group.
    pub replicas: Vec<NodeId>,
    /// How many matches the group holds.
    pub rooms: u64,
    /// Whether the group's matches stand still, because it has no leader or one that cannot save
    /// turns.
    #[serde(default)]
    pub stalled: bool,
    /// The replicas that are unreachable or still catching up.
    pub behind: Vec<NodeId>,
    /// The replicas that a restarted replica must hear from before the group can go on.
    pub waiting_for: Vec<NodeId>,
    /// If the group may have lost a saved turn, the matches that `accept-damage` would cut off.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Option<Vec<MatchId>>")]
    pub stopped: Option<Vec<MatchId>>,
}

/// The body of `POST /v1/nodes`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct AddNode {
    /// The base URL of the new node's API.
    pub api: String,
}

/// The answer to `GET /v1/feed`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct FeedPage {
    /// The events that follow the request's cursor.
    pub events: Vec<FeedEvent>,
    /// Where this page ends. Save it once the events are dealt with, and send it with the next
    /// request.
    pub cursor: String,
}

/// One event of the results feed. Each is delivered at least once, so a reader must deduplicate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum FeedEvent {
    /// The match is over, and its replay is in the archive.
    Result {
        /// The match's last status.
        status: MatchStatus,
    },
    /// The seats of a running match have reported different hashes.
    Divergence {
        /// The match's id.
        match_id: MatchId,
        /// The matchmaker's own name for the match.
        label: String,
        /// The turn and the hashes that differ.
        divergence: Divergence,
    },
    /// The match was cut off, and a replay of the turns that were kept is in the archive. Only a reader that
    /// asks gets these. A result of the same match outranks it, and so does a cut-off with more turns.
    CutOff {
        /// The match's last status, whose `cut_off` is set.
        status: MatchStatus,
    },
    /// An operator has sealed a group of matches, or given it up. Any match of it that no remaining disk knows
    /// is lost, and gets no event of its own. Only a reader that asks gets these.
    Sealed {
        /// The group, as `health` names it. It is all zeros if a whole cell was lost.
        group: GroupId,
        /// What the id of each of its matches begins with.
        id_prefix: String,
    },
}

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct Problem {
    /// The kind of problem, for programs.
    pub code: ProblemCode,
    /// What went wrong, for people.
    pub message: String,
    /// The cell that a create needed in vain. It is set only if that request has made no match.
    #[serde(default, with = "OptionalSince::<2>")]
    #[schemars(with = "Option<CellId>")]
    pub unreachable_cell: Option<CellId>,
}

/// The kinds of [`Problem`]. Each has one HTTP status.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ProblemCode {
    /// 400: the request is not valid.
    BadRequest,
    /// 401: the request has no valid API key. 403: the scope of its key is too narrow.
    Unauthorized,
    /// 404: there is no such route, match or node.
    NotFound,
    /// 409: the match is not in a state for that, or an idempotency key was used for another
    /// request.
    Conflict,
    /// 413: the request's body is too large.
    TooLarge,
    /// 503: the cluster has no capacity for more just now.
    Overloaded,
    /// 503: the node that could answer cannot be reached. It is safe to ask again.
    Unavailable,
}

/// The most seats in one page of a listing or a search, apart from those of its last match.
const PAGE_SEATS_MAX: usize = 8000;

/// The most [packed bytes](MatchStatus::packed_bytes) in one page of a listing, a search or the feed, apart from those of its
/// last match or batch. Its JSON is up to ten times as long, and each key may have 32 pages built at once.
pub const PAGE_BYTES_MAX: usize = 1 << 20;

impl MatchStatus {
    /// Its size between servers. It grows with every assignment, outcome and divergence, and not only with the seats.
    pub fn packed_bytes(&self) -> usize {
        let measure = || postcard::experimental::serialized_size(self);
        crate::format::Format::NEWEST.scope(measure).unwrap_or(PAGE_BYTES_MAX)
    }
}

/// How much the matches of one page hold so far.
#[derive(Default)]
pub struct PageSize {
    seats: usize,
    bytes: usize,
}

impl PageSize {
    /// Counts one more match.
    pub fn add(&mut self, status: &MatchStatus) {
        self.seats += usize::from(status.spec.seats);
        self.bytes += status.packed_bytes();
    }

    /// Whether the page has too many seats or bytes to take another.
    pub fn is_full(&self, bytes_max: usize) -> bool {
        self.seats >= PAGE_SEATS_MAX || self.bytes >= bytes_max
    }
}

impl MatchPage {
    /// Takes the first of `matches`, up to `limit` or until they have too many seats or bytes, and says whether
    /// that filled a page.
    pub fn fill(
        matches: impl IntoIterator<Item = MatchStatus>,
        limit: usize,
        bytes_max: usize,
    ) -> (Vec<MatchStatus>, bool) {
        let (mut page, mut size) = (Vec::new(), PageSize::default());
        for status in matches.into_iter().take(limit) {
            size.add(&status);
            page.push(status);
            if page.len() == limit || size.is_full(bytes_max) {
                return (page, true);
            }
        }
        (page, false)
    }
}
