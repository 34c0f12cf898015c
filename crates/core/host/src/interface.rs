//! Everything that goes into a [`Host`](crate::Host) and comes out of it.
//!
//! A driver's loop is: `handle` every input that is ready, read the clock again, `tick`, then `poll`
//! until it is empty, and sleep until `next_deadline` or the next input. It ends
//! when the host has [`halted`](crate::Host::halted).

use crate::api::call::{Call, CallId, Recording, Refusal, Reply};
use bytes::Bytes;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{CellId, GroupId, MatchId, NodeId, TurnNumber};
use std::time::Duration;

/// The largest frame between two hosts: a lent log, or a segment.
pub const PEER_FRAME_MAX: usize = 256 << 20;

#[derive(Clone, Debug)]
pub struct Config {
    pub id: NodeId,
    pub cell: CellId,
    /// Must differ from one start to the next. It names this run in a [`Marker`](crate::Marker), and
    /// group ids and recovery's questions are drawn from it.
    pub seed: u64,
    pub rooms_per_group: usize,
    /// No new match is placed on a host that holds this many replicas of rooms.
    pub rooms_max: usize,
    /// A host that has been silent this long is given up, and its replicas are made elsewhere.
    pub replace_after: Duration,
    /// How long turns stay in the shared log before they are compacted into a segment.
    pub compact_every: Duration,
    /// How long an ended match stays, even once archived, so that every client gets its last turns.
    pub linger: Duration,
    /// A group that has had no match for this long is disbanded. If it is less than the hour for
    /// which idempotency keys last, a late retry of a create may be refused as unavailable.
    pub disband_after: Duration,
    /// A match is ended once its turns come to this, so that its replay stays under
    /// `replay::BODY_BYTES_MAX`, which is all that readers accept.
    pub match_bytes_max: u64,
    pub snapshot_cache_bytes: usize,
    /// Ask for every snapshot that wins its vote, not only for those that a joiner needs.
    pub periodic_uploads: bool,
    /// Lead new matches only if no other host can.
    pub avoid_leading: bool,
    /// The newest format that this host will speak.
    pub format_max: Format,
}

impl Config {
    pub fn new(id: NodeId, cell: CellId, seed: u64) -> Config {
        Config {
            id,
            cell,
            seed,
            rooms_per_group: 100,
            rooms_max: 30_000,
            replace_after: Duration::from_secs(60),
            compact_every: Duration::from_secs(30),
            linger: Duration::from_secs(60),
            disband_after: Duration::from_secs(2 * 3600),
            match_bytes_max: ironfield_protocol::replay::MATCH_BYTES_MAX as u64,
            snapshot_cache_bytes: 128 << 20,
            periodic_uploads: false,
            avoid_leading: false,
            format_max: Format::NEWEST,
        }
    }
}

/// A host of this cell.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub machine: String,
    pub zone: String,
}

/// The driver's name for one upstream connection from an edge. It is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct EdgeId(pub u64);

/// Two connections join each pair of hosts, so that repair never queues in front of a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerChannel {
    Live,
    Bulk,
}

/// A batch's position in the write-ahead log. It starts from 1 again at every start.
pub type BatchNumber = u64;

/// A segment's position among those of its group. Every replica cuts the same segments.
pub type SegmentNumber = u32;

#[derive(Debug)]
pub enum Input<'a> {
    /// One frame's body from another host, on either lane. Frames may be lost.
    Peer {
        from: NodeId,
        frame: &'a [u8],
    },
    /// The live connection from that host was closed or reset: it has probably died.
    PeerClosed(NodeId),
    /// The upstream connection speaks `format`. `foreign`: the edge belongs to another cell.
    EdgeOpened {
        edge: EdgeId,
        format: Format,
        foreign: bool,
    },
    /// One frame's body from an edge. Frames are in order and none is lost until `EdgeClosed`.
    Edge {
        from: EdgeId,
        frame: &'a [u8],
    },
    EdgeClosed(EdgeId),
    /// This batch and all before it are on stable storage, and its [`Marker`](crate::Marker) is
    /// stored if the driver keeps one.
    Logged(BatchNumber),
    /// The disk has begun (`true`) or stopped refusing writes, or is nearly full.
    DiskFailing(bool),
    /// A scrub or a read found this segment damaged or missing. It is fetched again from a peer.
    SegmentDamaged(SegmentId),
    Done(Done),
    /// Answered by exactly one `Effect::Reply`, within a few seconds.
    Call(CallId, Call),
    /// Every host of the cell that is known, alive or not, this one included.
    Roster(Vec<Member>),
}

#[derive(Debug)]
pub enum Effect {
    /// Whole frames. They may be dropped if there is no connection.
    ToPeer {
        to: NodeId,
        channel: PeerChannel,
        frames: Vec<u8>,
    },
    /// Whole frames. If they cannot be queued, the upstream connection must be closed.
    ToEdge {
        to: EdgeId,
        frames: Vec<u8>,
    },
    /// This edge broke the protocol. Close its upstream connection; the core has already forgotten it.
    CloseEdge(EdgeId),
    /// Append and sync, in order, retrying for as long as it takes. Answered by `Input::Logged`.
    Log {
        batch: BatchNumber,
        bytes: Vec<u8>,
        /// Says which groups the batch took how far. It is to be stored apart from `bytes`, and
        /// given to `Restored::summary` in their place if they are lost.
        summary: Vec<u8>,
    },
    /// Mark the data directory as needing this format, durably, before any later `Log` is written.
    Adopt(Format),
    /// Batches below this one, and all from earlier starts, are no longer needed.
    Trim {
        before: BatchNumber,
    },
    Job(Job),
    Reply(CallId, Result<Reply, Refusal>),
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub struct SegmentId {
    pub group: GroupId,
    pub number: SegmentNumber,
}

/// One room's part of a segment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Block {
    pub room: MatchId,
    pub first: TurnNumber,
    pub count: u32,
    /// `count` framed turns.
    pub turns: Bytes,
    pub reports: Bytes,
}

/// A segment's file as it is on one disk.
#[derive(Debug)]
pub struct SegmentFile {
    pub bytes: Vec<u8>,
    pub is_damaged: bool,
}

/// Slow work, for other threads. The core bounds how many of each kind are out at once. Jobs that
/// write, install or delete one segment must be done in the order given.
#[derive(Debug)]
pub enum Job {
    /// Durably, replacing any such file, and retrying for as long as it takes.
    WriteSegment { id: SegmentId, blocks: Vec<Block> },
    /// This room's block from each of these segments of its group.
    Read { token: u64, room: MatchId, segments: Vec<SegmentNumber>, urgency: Urgency },
    /// [`LateReportsJob::run`](crate::RecallJob::run). Each room has at most one out in a term.
    JudgeLateReports { token: u64, job: crate::LateReportsJob },
    /// The whole file, even if it is damaged, for a peer that lacks some or all of it.
    ExportSegment { id: SegmentId, to: NodeId },
    /// Verify what a peer exported and store it durably, replacing any such file. If it is damaged,
    /// only mend the file that is here with its sound pieces.
    InstallSegment { id: SegmentId, file: Vec<u8> },
    /// Has no answer.
    DeleteSegment(SegmentId),
    /// `ironfield_core_room::check_snapshot`.
    CheckSnapshot { token: u64, header: SnapshotHeader, packed: Bytes },
    /// Put an ended match's replay in the archive. It may be asked for more than once.
    Archive(Box<Recording>),
}

#[derive(Debug)]
pub enum Done {
    SegmentWritten(SegmentId),
    /// `Err` names a segment that is damaged or missing.
    Read {
        token: u64,
        blocks: Result<Vec<Block>, SegmentNumber>,
    },
    LateReportsJudged {
        token: u64,
        answer: Result<ironfield_core_room::ScanResult, SegmentNumber>,
    },
    /// `None` if it is missing.
    SegmentExported {
        id: SegmentId,
        to: NodeId,
        file: Option<SegmentFile>,
    },
    /// `ok` if the file here is now whole.
    SegmentInstalled {
        id: SegmentId,
        ok: bool,
    },
    SnapshotChecked {
        token: u64,
        ok: bool,
    },
    /// `ok` only if the archive holds it durably. If not, the core asks again later.
    Archived {
        room: MatchId,
        ok: bool,
    },
}

/// For metrics. The first block are levels; the rest count up from the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub groups_led: u64,
    pub groups_followed: u64,
    pub groups_recovering: u64,
    /// Led from here, with fewer than three replicas keeping up.
    pub groups_degraded: u64,
    pub rooms_led: u64,
    pub rooms_followed: u64,
    pub rooms_unarchived: u64,
    pub segments_missing: u64,
    pub snapshot_cache_bytes: u64,

    /// Turns saved in rooms led from here, recorded logs aside.
    pub turns_saved: u64,
    /// Leaderships won because a leader was lost.
    pub elections: u64,
    /// Leaderships handed to this host.
    pub handovers: u64,
    /// Time by which groups' grids have moved after stalls.
    pub time_lost_us: u64,
    /// From closing a group's turns until a majority had saved them: the sum, and the count.
    pub commit_us: u64,
    pub commits: u64,
    pub divergences: u64,
    pub snapshots_accepted: u64,
    pub snapshots_rejected: u64,
    pub segments_repaired: u64,
    pub replicas_replaced: u64,
    pub matches_archived: u64,
    pub frames_malformed: u64,
}
