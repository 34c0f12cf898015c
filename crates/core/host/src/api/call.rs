//! The calls that the HTTP API makes on a host, and their answers. Every call is safe to repeat.
//!
//! Creating a match takes several calls; [`Creation`](crate::Creation) decides which.

use crate::api::keys::{KeyRequest, OtherKeys};
use crate::ids::SegmentNumber;
use crate::timeline::data::Timeline;
use crate::timeline::minutes::MinuteCounts;
use bytes::Bytes;
use ironfield_core_room::Order;
use ironfield_core_search::{Filter, Findings};
use ironfield_protocol::api::{ArchivedSnapshot, MatchStatus, Phase};
use ironfield_protocol::beat::ProcessorUse;
use ironfield_protocol::format::{Needs, OptionalSince};
use ironfield_protocol::registration::Registration;
use ironfield_protocol::{CellId, Digest, GroupId, MatchId, MatchSpec, NodeId, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The driver's number for one call, which comes back with the reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub u64);

/// The most bytes of framed turns in one `Preload`, unless it holds a single turn.
pub const PRELOAD_BYTES_MAX: usize = 128 * 1024;
pub use ironfield_protocol::api::LABEL_BYTES_MAX;

/// How far back [`GroupView::recent_elections`] looks.
pub const RECENT_ELECTIONS: Duration = Duration::from_secs(30);

/// A request from the HTTP API to a host.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Asks which host of this cell should lead the next match. The answer is `Reply::Host`.
    Place,
    /// Asks for an unused match id in a group that this host leads. The answer is `Reply::Id`.
    Allocate,
    /// Ties an idempotency key to the match id `candidate`, unless the key was tied to another in
    /// the last hour. The answer is `Reply::Id` with the id that the key now has, which may be in
    /// any cell. `request` tells a retry from a different request under the same key.
    Claim { key: Digest, request: Digest, candidate: MatchId },
    /// Like `Claim`, in the key's home or a cell further down its order. The answer may instead be
    /// `Reply::UnlistedCells`. `asked` are the cells that the caller's search has settled.
    ClaimAtHome { asking: KeyRequest, candidate: MatchId, asked: BTreeMap<CellId, OtherKeys> },
    /// Asks whether this cell has an idempotency key. The answer is `Reply::Id`, `Reply::NoKey` or
    /// `Reply::UnlistedCells`.
    FindKey(KeyRequest),
    /// Creates a match, and answers `Reply::Status`. If `recorded` is set, the match is `Loading`
    /// until its last `Preload`.
    Create {
        id: MatchId,
        spec: MatchSpec,
        label: String,
        recorded: bool,
        registration: Registration,
    },
    /// Appends the next framed turns of a recorded log to a loading match, skipping any that it has
    /// already. The answer is `Reply::Status`.
    Preload { id: MatchId, turns: Bytes, last: bool },
    /// Asks for a match's status. The answer is `Reply::Status`.
    Inspect(MatchId),
    /// Ends a match. The answer is `Reply::Status`, once the last turn is saved.
    End(MatchId),
    /// Asks where the turns of an ended match are, while its replicas still hold it. The answer is
    /// `Reply::Recording`.
    Recording(MatchId),
    /// Lists the matches led by this host whose id, label or player contains `search`, in order of id. The
    /// answer is `Reply::Matches`.
    List { after: Option<MatchId>, search: String, phase: Option<Phase>, limit: usize },
    /// Asks how this host sees its cell. The answer is `Reply::Overview`.
    Overview,
    /// Starts (`true`) or stops draining: a draining host hands over every group that it leads, and
    /// takes no new ones. `Reply::Done` comes at once; the drain is finished when
    /// `Stats::groups_led` is 0.
    Drain(bool),
    /// Starts or stops replacing that host's replicas, without waiting for its timeout. The caller
    /// sends this to every host. The answer is `Reply::Done`.
    GiveUp { host: NodeId, given_up: bool },
    /// Lets groups recover without hearing from that host, whose disk is gone for good. It seals none. The
    /// caller sends this to every host. The answer is `Reply::Done`.
    AcceptLoss(NodeId),
    /// Founds a new cell without its absent hosts, or a new key group in place of one that damage may
    /// have erased. It must be sent to one host only. The answer is `Reply::Done`.
    Init,
    /// Seals this group if it has stopped, and otherwise gives up its old turns that are on no disk. The
    /// caller sends this to every host. The answer is `Reply::Done`.
    AcceptDamage(GroupId),
    /// A `GiveUp`, `AcceptLoss` or `AcceptDamage` that may be held up on its way. It is refused if
    /// something has been decided since the caller read this one of [`Overview::versions`], or this term of
    /// the group. An `Init` is refused if the key group is later than this [`Overview::key_generation`].
    AsOf(u64, Box<Call>),
    /// Gives an official's order about a match. The answer is `Reply::Status`, once the order's
    /// effect is saved, or `Reply::Announced`.
    Officiate(MatchId, Order),
    /// Gives up every group of which no disk has a trace. The caller sends this to every host, as of
    /// [`Overview::untraced`]. The answer is `Reply::Done`.
    AcceptUntraced,
    /// Says that the cell had another founding before this one, which has this number. So it may have
    /// had groups of which no disk has a trace. The answer is `Reply::Done`.
    NoteRefounding(u64),
    /// Nothing asks this any more. The answer is `Reply::Done`.
    MaySave,
    /// Takes a step in suspending or forking a match.
    Save(MatchId, SaveCall),
    /// Tells this cell of those that have answered [`OtherKeys::HasNone`] about it. The answer is as to `FindKey`.
    Clear(KeyRequest, BTreeSet<CellId>),
    /// Asks for this host's own copy of a match's timeline. The answer is `Reply::Timeline`.
    Timeline(MatchId),
    /// Finds the newest of the matches led by this host that fit, up to that many. The answer is `Reply::Found`.
    Search(Box<Filter>, usize),
    /// Gives that host up, and records that it is to be removed. The caller sends this to every host, as it
    /// does `GiveUp`. The answer is `Reply::Done`.
    Decommission(NodeId),
    /// Removes that host, in the way that [`RemovalCase::call`](crate::RemovalCase::call) says. The caller
    /// sends this to every host. The answer is `Reply::Done`.
    Remove { host: NodeId, was_lost: bool },
    /// Says whether this host's data directory has evidence of a divergence that the archive may lack. The
    /// answer is `Reply::Done`.
    NoteEvidence(bool),
    /// Says that it has some, and gives all the names that it will have in the archive.
    NameEvidence(Needs<4>, Vec<String>),
    /// An `Inspect` that is in no hurry. It waits for the group's next turn instead of adding an entry to the log.
    Peek(Needs<4>, MatchId),
    /// Accepts that host's loss, and records that its machine is destroyed. The caller sends this to every host, as it
    /// does `AcceptLoss`. The answer is `Reply::Done`.
    Destroyed(Needs<4>, NodeId),
    /// Says how each member's processors are used, as far as gossip has told. The answer is `Reply::Done`.
    /// Only a host's own process makes this call, so it is in no format, and must stay last.
    #[serde(skip)]
    Processors(Vec<(NodeId, ProcessorUse)>),
}

/// A step in suspending or forking a match.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SaveCall {
    /// Suspends the match. Repeat it while the answer is `Reply::Done`. That is `Reply::Status` once the match is over.
    Suspend,
    /// Archives the newest snapshot of a turn below `before` that a seat can deliver. Repeat it while the answer is
    /// `Reply::Done`, until that is `Reply::Status`.
    ArchiveSnapshot { before: TurnNumber },
    /// As [`Call::Recording`], for the turns that are saved so far.
    Recording,
    /// Ends the loading of a fork that has all its parent's turns, in place of a last `Preload`. The snapshot's
    /// bytes must be in the archive under the fork's id. The answer is `Reply::Status`.
    FinishFork(Option<Box<ArchivedSnapshot>>),
}

/// The answer to a [`Call`] that succeeded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Host(NodeId),
    Id(MatchId),
    /// The caller must first ask these cells for the key. They may have it from before this cell
    /// became its home. Only builds of format 1 leave any unasked.
    AskFirst(Vec<CellId>),
    /// The key is not here. This cell has cleared those that are listed.
    NoKey(OtherKeys, #[serde(default, with = "OptionalSince::<2>")] BTreeSet<CellId>),
    /// These cells are missing from the caller's list. Unless they have retired, that list is out
    /// of date.
    UnlistedCells(Vec<CellId>),
    Status(Box<MatchStatus>),
    Recording(Box<Recording>),
    Matches(Listing),
    Overview(Overview),
    Done,
    /// The turn that holds an announcement, or will, and the match's status.
    Announced(TurnNumber, Box<MatchStatus>),
    Timeline(Box<TimelineCopy>),
    /// What a search has found, and a listing of no matches that says which groups it has covered.
    Found(Findings, Listing),
}

/// The reason why a [`Call`] failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// Another host leads the group. The caller should ask `hint`, or ask again shortly if there is
    /// none. The call may have taken effect.
    #[error("this host does not lead that group")]
    NotLeader { hint: Option<NodeId> },
    /// The cell cannot do this at present. The caller should ask again shortly.
    #[error("the cell has too few working hosts")]
    Unavailable,
    #[error("there is no room for another match")]
    Full,
    /// The match does not exist. Either the group's leader says so, or every host has just said
    /// that it knows no such group.
    #[error("there is no such match")]
    NoSuchMatch,
    /// The replicas have released the match to the archive. After two hours this becomes
    /// `NoSuchMatch`.
    #[error("the match has gone to the archive")]
    Archived,
    /// The end of the group's log is on no disk. This lasts until a host returns with the missing
    /// piece, or until `AcceptDamage`.
    #[error(
        "group {0} and its matches have stopped: the latest part of its log may be damaged or gone on every disk that saved it, or the store cannot show that those disks are current; see `ironfield admin health`"
    )]
    LogLost(GroupId),
    /// No host knows the group, but the cell issued its id, or two disks have forgotten together.
    #[error(
        "no disk has a trace of group {0}, but disks that were lost, wiped or restored may have held it; bring one back, or give its matches up with `ironfield admin accept-damage {0}`"
    )]
    NoTrace(GroupId),
    #[error(
        "the match has no replay: some of its turns are damaged or missing on every disk that could be read"
    )]
    TurnsLost,
    /// The match was given up while it was loading. Its creation must begin again.
    #[error("the replay's turns were given up before the last had come; send the request again")]
    LoadingInterrupted,
    /// The id that a creation was given is of a group that is gone. The archive may have the match.
    #[error(
        "match {0} was never made, or is no longer in the archive, and its group or its cell takes no more matches; send the request again with a new Idempotency-Key"
    )]
    Disbanded(MatchId),
    #[error("the match has not ended")]
    NotEnded,
    #[error("that idempotency key was used for a different request")]
    KeyReused,
    #[error("{0}")]
    Invalid(String),
    /// An order changed nothing on this host, for the reason given.
    #[error("{0}")]
    NoEffect(String),
    #[error(
        "the match is held: its hosts have restarted, as after a power cut, and it waits for its players to confirm its turns; ask again"
    )]
    Held,
    /// No replica of the match's sealed group knows it. This stands only if the archive lacks it too.
    #[error(
        "the match's group was sealed, and no disk or archive has the match: unless it has expired, it was cut off, and none of its turns was kept"
    )]
    Sealed,
    /// The match's group does not know it, but has had a hold. This stands only if the archive lacks it too.
    #[error(
        "no disk or archive has the match, but its hosts have all restarted: it may not have finished loading by then, or their disks may be from before it was created"
    )]
    MayBeLost,
}

/// Where the turns of an ended match are: first its block in each of `segments` on this host, then
/// `tail`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Recording {
    pub status: MatchStatus,
    pub segments: Vec<SegmentNumber>,
    /// The framed turns that follow the last of `segments`.
    pub tail: Bytes,
}

/// One replica's copy of a match's timeline.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimelineCopy {
    pub timeline: Timeline,
    /// Since when the replica has waited for the match's next turn, in Unix milliseconds, if it stands still.
    pub standing_since_ms: Option<u64>,
    /// Whether the replica knows that it does not.
    pub is_well: bool,
}

/// One host's part of a listing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub matches: Vec<MatchStatus>,
    /// The groups with a replica on this host.
    pub groups: Vec<GroupId>,
    /// Those of them that it leads. It lists no match of the others.
    pub groups_led: Vec<GroupId>,
}

/// The cell as one host sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overview {
    /// Whether this host has caught up and the cell can take matches.
    pub ready: bool,
    /// Whether the cell has no key group, and cannot found one by itself as things stand.
    pub awaits_init: bool,
    /// How many key groups the cell has had.
    pub key_generation: u32,
    pub hosts: Vec<HostView>,
    /// A number that rises with each order about a host, even one that has been removed.
    pub versions: Vec<(NodeId, u64)>,
    /// The groups with a replica on this host.
    pub groups: Vec<GroupView>,
    /// The matches of sealed groups that this host has yet to archive. Those groups are not in `groups`.
    #[serde(default, with = "OptionalSince::<2>")]
    pub sealed_matches: Vec<MatchId>,
    /// The sealed groups whose files this host keeps, since they may have turns that the archive lacks.
    #[serde(default, with = "OptionalSince::<3>")]
    pub kept_for_lost_turns: Vec<GroupId>,
    /// Segments that this host should have, and of which it has no sound copy.
    pub segments_missing: u32,
    /// Names the times when groups may have been lost without a trace, less those that are accepted.
    pub untraced: u64,
    /// Whether this host's disk may have forgotten a group that has yet to show itself.
    pub is_in_doubt: bool,
    /// If this host is new and has yet to be admitted, the earlier hosts that have not recorded it.
    pub awaited_witnesses: Vec<NodeId>,
    /// The player-minutes that this host has counted in the last five, as a leader.
    #[serde(default, with = "OptionalSince::<2>")]
    pub recent_minutes: MinuteCounts,
    /// Those of each group that it holds, whichever leader counted them.
    #[serde(default, with = "OptionalSince::<3>")]
    pub group_minutes: Vec<(GroupId, MinuteCounts)>,
    #[serde(default, with = "OptionalSince::<2>")]
    pub departures: Box<DeparturesView>,
    /// Why its replicas cannot use the host's record in the store, if some need that to recover.
    #[serde(default, with = "OptionalSince::<4>")]
    pub record_wait: Option<RecordWait>,
}

/// Why a host's record in the store does not show whether its disk is a backup.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecordWait {
    /// The store has not answered, or lacks the cell's mark.
    Unread,
    /// The record is missing, or is from long before the disk's last write.
    Overdue,
}

/// What one host's register says of the hosts that leave.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeparturesView {
    /// The hosts that are being decommissioned.
    pub requested: Vec<NodeId>,
    /// The hosts that have been removed, and whose ids no host has taken since.
    pub removed: Vec<NodeId>,
    /// For each silent host, those with which it may still share a group.
    pub possible_partners: BTreeMap<NodeId, Vec<NodeId>>,
    /// Each host that may have turns of a sealed group which the archive lacks, with one such group.
    #[serde(default, with = "OptionalSince::<3>")]
    pub needed_for_seals: BTreeMap<NodeId, GroupId>,
    /// The hosts that last said that they had evidence of a divergence to archive.
    #[serde(default, with = "OptionalSince::<3>")]
    pub needed_for_evidence: Vec<NodeId>,
    /// For each of those, the names that its evidence will have in the archive, or none if they are not known.
    #[serde(default, with = "OptionalSince::<4>")]
    pub evidence_names: BTreeMap<NodeId, Vec<String>>,
    /// The hosts whose machines are destroyed. Each is also in `requested` or in `removed`.
    #[serde(default, with = "OptionalSince::<4>")]
    pub destroyed: Vec<NodeId>,
    /// The hosts that have rebooted or been declared lost since the cell was last whole.
    #[serde(default, with = "OptionalSince::<4>")]
    pub changed_disks: Vec<NodeId>,
}

/// One host, as another sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostView {
    pub id: NodeId,
    pub health: Health,
    /// Whether the host's messages arrive although it does not get those of the reporting host.
    pub deaf: bool,
    /// Whether its disk is so full that a group which depends on it closes no turns.
    pub out_of_room: bool,
    /// Whether its status messages are arriving. A host that was given up may still be heard.
    pub heard: bool,
    /// Whether an operator has accepted the loss of its disk.
    pub lost: bool,
    /// Whether the register names it, as it does every host that has run in the cell.
    pub has_run: bool,
    /// Whether an operator has given it up, and it held no replica when it was last heard.
    pub vacated: bool,
    /// The most hosts that it shared one group with and had given up on, when it was last heard.
    pub partners_given_up: u32,
    pub rooms_led: u32,
    pub rooms_held: u32,
    pub groups_recovering: u32,
    /// How long ago the reporting process last heard it, or else first learnt of it.
    #[serde(default, with = "OptionalSince::<4>")]
    pub silent_for: std::time::Duration,
    /// Whether the reporting process has never heard it.
    #[serde(default, with = "OptionalSince::<4>")]
    pub is_stranger: bool,
}

/// Whether a host can be given work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Health {
    Up,
    Draining,
    /// Its disk is slow or full, or its network is slow.
    Degraded,
    Silent,
    GivenUp,
}

/// One group, as one of its replicas sees it.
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
    /// Whether a complete survey has found that the group has stopped: a part of its log may be on no disk, or most
    /// of its voters are lost. If this replica has a log, `replicas` are then those of the best one.
    pub log_lost: bool,
    /// If it has no leader, the matches that this replica knows.
    #[serde(default, with = "OptionalSince::<2>")]
    pub stopped_matches: Vec<MatchId>,
    /// Only builds of format 1 set this.
    pub rival: Option<NodeId>,
    /// Whether it is held, and cannot learn which of its matches are archived.
    pub waits_for_archive: bool,
    /// On a leader, the matches with turns in a lost segment whose loss no operator has accepted.
    pub turns_lost: Vec<MatchId>,
    /// On a recovering replica, the hosts that it must still hear from. On a leader, the replicas
    /// that are not keeping up.
    pub waiting_for: Vec<NodeId>,
    /// How many of its matches should be getting turns, and get none that this replica sees. It is `None` if it cannot tell.
    #[serde(default, with = "OptionalSince::<2>")]
    pub matches_standing: Option<u32>,
    /// How many of its matches are not over. A follower that is getting turns leaves that count to its leader.
    #[serde(default, with = "OptionalSince::<2>")]
    pub matches_live: u32,
    /// If it is the key group, for how much longer it may have the only copy of an idempotency key.
    #[serde(default, with = "OptionalSince::<4>")]
    pub keys_needed_for_s: u32,
}

/// The part that a replica plays in its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Leader,
    Follower,
    Recovering,
}
