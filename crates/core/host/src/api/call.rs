//! What the HTTP API asks of a host. Every call is safe to repeat.
//!
//! Creating a match takes several calls; [`Creation`](crate::Creation) decides which.

use crate::SegmentNumber;
use crate::group::idempotency::{KeyRequest, OtherKeys};
use bytes::Bytes;
use ironfield_protocol::api::{MatchStatus, Phase};
use ironfield_protocol::{CellId, Digest, GroupId, MatchId, MatchSpec, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The most framed turns in one `Preload`, unless it holds a single turn.
pub const PRELOAD_BYTES_MAX: usize = 128 * 1024;
pub const LABEL_BYTES_MAX: usize = 128;

/// How far back [`GroupView::recent_elections`] looks.
pub const RECENT_ELECTIONS: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Which host of this cell should lead the next match? `Reply::Host`.
    Place,
    /// An unused id in a group that this host leads. `Reply::Id`.
    Allocate,
    /// Ties an idempotency key to `candidate`, unless it was tied in the last hour. `Reply::Id` is
    /// the winner, of any cell. `request` tells a retry from another request under the same key.
    Claim { key: Digest, request: Digest, candidate: MatchId },
    /// The same in the key's home cell, which may instead answer `Reply::AskFirst` or
    /// `Reply::UnlistedCells`. `asked` has the answers of the cells that it said to ask.
    ClaimAtHome { asking: KeyRequest, candidate: MatchId, asked: BTreeMap<CellId, OtherKeys> },
    /// Does this cell have that key? `Reply::Id`, `Reply::NoKey` or `Reply::UnlistedCells`.
    FindKey(KeyRequest),
    /// `Reply::Status`. With `recorded`, the match is `Loading` until its last `Preload`.
    Create { id: MatchId, spec: MatchSpec, label: String, recorded: bool },
    /// The next framed turns of a recorded log; any that it has already are skipped. `Reply::Status`.
    Preload { id: MatchId, turns: Bytes, last: bool },
    /// `Reply::Status`.
    Inspect(MatchId),
    /// `Reply::Status`, once the last turn is saved.
    End(MatchId),
    /// `Reply::Recording`, for an ended match that the replicas still hold.
    Recording(MatchId),
    /// Matches led from here whose id or label contains `search`, in order of id. `Reply::Matches`.
    List { after: Option<MatchId>, search: String, phase: Option<Phase>, limit: usize },
    /// `Reply::Overview`.
    Overview,
    /// Hand over every leadership and take no new ones, or stop doing so. `Reply::Done` comes at
    /// once; it is finished when `Stats::groups_led` is 0.
    Drain(bool),
    /// Replace that host's replicas now, or stop doing so. Tell every host. `Reply::Done`.
    GiveUp { host: NodeId, given_up: bool },
    /// Recover without hearing from that host, whose disk is gone for good. Turns that only it and
    /// a damaged disk held are lost. Tell every host. `Reply::Done`.
    AcceptLoss(NodeId),
    /// The host is about to stop. If some group cannot do without it, it leaves a peer the proof
    /// that its disk is current, and then takes part in nothing more. `Reply::Done`.
    Goodbye,
    /// Go on without the part of this group's data that is damaged on every disk. Tell every host.
    /// `Reply::Done`.
    AcceptDamage(GroupId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Host(NodeId),
    Id(MatchId),
    /// These cells may have the key from before this one became its home.
    AskFirst(Vec<CellId>),
    NoKey(OtherKeys),
    /// These cells are not in the caller's list. Unless they have retired, it is out of date.
    UnlistedCells(Vec<CellId>),
    Status(Box<MatchStatus>),
    Recording(Box<Recording>),
    Matches(Vec<MatchStatus>),
    Overview(Overview),
    Done,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Ask that host; or, with no hint, ask again shortly. The call may have taken effect.
    #[error("this host does not lead that group")]
    NotLeader { hint: Option<NodeId> },
    /// Ask again shortly.
    #[error("the cell has too few working hosts")]
    Unavailable,
    #[error("there is no room for another match")]
    Full,
    /// The group's leader says so, or every host has just said that it knows no such group.
    #[error("there is no such match")]
    NoSuchMatch,
    /// Said for two hours after the replicas let go of a match, and `NoSuchMatch` from then on.
    #[error("the match has gone to the archive")]
    Archived,
    /// It lasts until a host returns with the missing piece, or until `AcceptDamage`.
    #[error(
        "group {0} and its matches have stopped: the latest part of its log is damaged on every disk that saved it; see `ironfield admin health`"
    )]
    LogLost(GroupId),
    #[error(
        "the match has no replay: some of its turns are damaged or missing on every disk that could be read"
    )]
    TurnsLost,
    #[error("the match has not ended")]
    NotEnded,
    #[error("that idempotency key was used for a different request")]
    KeyReused,
    #[error("{0}")]
    Invalid(String),
    /// An operator's order changed nothing on this host, for the reason given.
    #[error("{0}")]
    NoEffect(String),
}

/// Where an ended match's turns are: its block in each of `segments` on this host, then `tail`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    pub status: MatchStatus,
    pub segments: Vec<SegmentNumber>,
    /// Framed turns.
    pub tail: Bytes,
}

/// The cell as one host sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// Whether this host has caught up and the cell can take matches.
    pub ready: bool,
    pub hosts: Vec<HostView>,
    /// The groups with a replica on this host.
    pub groups: Vec<GroupView>,
    /// Segments that this host should have, and of which it has no sound copy.
    pub segments_missing: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostView {
    pub id: NodeId,
    pub health: Health,
    /// Its messages arrive, but it does not get those of the host that reports this.
    pub deaf: bool,
    /// Whether its status messages are arriving. A host that was given up may still be heard.
    pub heard: bool,
    pub rooms_led: u32,
    pub rooms_held: u32,
    pub groups_recovering: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Up,
    Draining,
    /// Its disk is slow or full.
    /// The API has always called this `ailing`, and operators' scripts may depend on that.
    #[serde(rename = "ailing")]
    Degraded,
    Silent,
    GivenUp,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupView {
    pub id: GroupId,
    pub role: Role,
    pub leader: Option<NodeId>,
    pub term: u64,
    pub replicas: Vec<NodeId>,
    /// Those of `replicas` that are being added, and have no vote yet.
    pub learners: Vec<NodeId>,
    pub rooms: u32,
    /// Whether this replica leads, a majority has just answered it, and no turn is stuck unsaved.
    pub commits: bool,
    /// Elections that this replica won within [`RECENT_ELECTIONS`]. Handovers are not counted.
    pub recent_elections: u32,
    /// Whether it waits for a part of its log that is damaged on every disk.
    pub log_lost: bool,
    /// Leading: the matches with turns in a lost segment, unless an operator has accepted that.
    pub turns_lost: Vec<MatchId>,
    /// Recovering: the hosts that it must still hear from. Leading: replicas that are not keeping up.
    pub waiting_for: Vec<NodeId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Recovering,
}
