//! Everything that goes into a [`Host`](crate::Host) and comes out of it.
//!
//! The *driver* is the code that connects a host to sockets, a disk and a clock. In a loop, it
//! calls `handle` for every input that is ready, reads the clock again, calls `tick`, calls `poll`
//! until no effect is left, and sleeps until `next_deadline` or the next input. It stops once the
//! host has [`halted`](crate::Host::halted).

use crate::api::call::{Call, CallId, Recording, Refusal, Reply};
pub use crate::group::block::{Block, IndexedBlock};
pub use crate::group::tail::NewBlocks;
use crate::ids::{BatchNumber, EdgeId, SegmentId, SegmentNumber};
use crate::storage::late_reports_job::{LateReportsError, LateReportsJob};
use crate::storage::notes::Marker;
use bytes::Bytes;
use ironfield_core_archive::{Piece, PieceName};
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::format::Format;
use ironfield_protocol::upstream::Urgency;
use ironfield_protocol::{CellId, ClusterId, FoundingId, GroupId, MatchId, NodeId};
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// The size limit of a frame between two hosts. The largest frames hold a whole log or segment.
pub const PEER_FRAME_MAX: usize = 256 << 20;

/// The least [`Config::failure_timeout`]. Below it, ordinary delays in scheduling cause elections.
pub const FAILURE_TIMEOUT_MIN: Duration = Duration::from_millis(40);

/// The greatest [`Config::failure_timeout`]. With it a host sends no more than its ten statuses a
/// second, and each group notices a dead leader first, by its own election timeout.
pub const FAILURE_TIMEOUT_MAX: Duration = Duration::from_millis(400);

/// The settings of one host.
#[derive(Clone, Debug)]
pub struct Config {
    pub id: NodeId,
    pub cluster: ClusterId,
    pub cell: CellId,
    /// The founding that the host's data directory names, if it names one.
    pub founding: Option<FoundingId>,
    /// The seed of the host's random numbers, which must differ from one start to the next. It also
    /// names this run in a [`Marker`].
    pub seed: u64,
    /// The number of live rooms at which a group takes no more.
    pub rooms_per_group: usize,
    /// Groups close their turns at the same instant, and so share syncs and messages, as long as
    /// they have at most this many seats together.
    pub cohort_seats_max: u32,
    /// No new match is placed on a host that holds this many replicas of rooms.
    pub rooms_max: usize,
    /// A host that has been silent this long, and a round trip, loses the groups that it leads.
    pub failure_timeout: Duration,
    /// A host that has been silent this long is given up, and its replicas are made elsewhere.
    pub replace_after: Duration,
    /// Load is evened out once the cell has this many matches, or this many players are to be moved. With `None` it never is.
    pub balance_from: Option<u32>,
    /// Groups move only once the load has been uneven for this long, in a calm cell.
    pub balance_after: Duration,
    /// How long turns stay in the shared log before they are compacted into a segment.
    pub compact_every: Duration,
    /// A compaction moves a table's rows out of the checkpoint, and into a tablet, once it has this many.
    pub tablet_rows_min: u32,
    /// How long an ended match stays on its replicas, even once it is archived, so that every
    /// client can get its last turns. It counts from when the last client that was catching up has gone.
    pub linger: Duration,
    /// A group that has had no match for this long is disbanded. If it is less than the hour for
    /// which idempotency keys last, a late retry of a create may be refused as unavailable.
    pub disband_after: Duration,
    /// A match is ended once its turns add up to this many bytes. That keeps its replay under
    /// `replay::BODY_BYTES_MAX`, the most that readers accept.
    pub match_bytes_max: u64,
    /// The memory for snapshots that are kept for late joiners.
    pub snapshot_cache_bytes: usize,
    /// Whether to have every snapshot uploaded that wins its vote, and not only those that a joiner
    /// needs.
    pub periodic_uploads: bool,
    /// Whether this host leads new matches only if no other host can.
    pub avoid_leading: bool,
    /// After a power cut, the host's record in the store vouches for its disk only if it has what the disk had this long
    /// before its last write. A longer outage of the store before a power cut therefore needs `accept-archive`.
    pub record_due_within: Duration,
    /// The newest format that this host will speak.
    pub format_max: Format,
}

impl Config {
    /// The default settings for host `id` of `cell`.
    pub fn new(id: NodeId, cell: CellId, seed: u64) -> Config {
        Config {
            id,
            cluster: ClusterId::default(),
            cell,
            founding: None,
            seed,
            rooms_per_group: 100,
            cohort_seats_max: 1400,
            rooms_max: 30_000,
            failure_timeout: Duration::from_millis(100),
            replace_after: Duration::from_secs(60),
            balance_from: Some(50),
            balance_after: Duration::from_secs(10),
            compact_every: Duration::from_secs(30),
            tablet_rows_min: 2048,
            linger: Duration::from_secs(60),
            disband_after: Duration::from_secs(2 * 3600),
            match_bytes_max: ironfield_protocol::replay::MATCH_BYTES_MAX as u64,
            snapshot_cache_bytes: 128 << 20,
            periodic_uploads: false,
            avoid_leading: false,
            record_due_within: Duration::from_secs(120),
            format_max: Format::NEWEST,
        }
    }
}

/// A host of this cell, and where it stands. Replicas of a group go on different machines.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub id: NodeId,
    pub machine: String,
    pub zone: String,
}

impl Member {
    /// A host that has never been heard from, and so has not said which machine it is on.
    pub fn unknown(id: NodeId) -> Member {
        Member { id, machine: format!("unknown-{id}"), zone: String::new() }
    }
}

/// One of the two connections between a pair of hosts. Large transfers have their own, so that they
/// never queue in front of a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerChannel {
    /// Carries Raft messages and everything else that is small.
    Live,
    /// Carries whole logs, segments and lists of tombstones.
    Bulk,
}

/// Something that has happened, which the driver passes to [`Host::handle`](crate::Host::handle).
#[derive(Debug)]
pub enum Input<'a> {
    /// The body of one frame from another host, on either channel. Frames may be lost.
    Peer { from: NodeId, frame: &'a [u8] },
    /// The live connection from that host was closed or reset: it has probably died.
    PeerClosed(NodeId),
    /// An edge has connected, and speaks `format`. `foreign` is set if it belongs to another cell.
    EdgeOpened { edge: EdgeId, node: NodeId, format: Format, foreign: bool },
    /// The body of one frame from an edge. Frames arrive in order, and none is lost until
    /// `EdgeClosed`.
    Edge { from: EdgeId, frame: &'a [u8] },
    /// The connection to this edge has ended.
    EdgeClosed(EdgeId),
    /// This batch and all before it are on stable storage, and its [`Marker`] is
    /// stored if the driver keeps one.
    Logged(BatchNumber),
    /// The disk has begun (`true`) or stopped refusing writes, or is nearly full.
    DiskFailing(bool),
    /// Whether the other hosts cannot reach this one's API, through which a leader takes its calls.
    ApiUnreachable(bool),
    /// The host has found the cell's store under this mark, as in [`StoredRecord`], or else doubts that the store is whole.
    StoreMark(Option<u64>),
    /// Segments have begun or stopped failing to be written, or their reads or writes hang. If that lasts,
    /// the host is replaced.
    SegmentsFailing(bool),
    /// Whether the scan of old reports that is under way has waited unusually long for a single read.
    ScansStalled(bool),
    /// The disk has begun or stopped having only the room that is needed in order to free more.
    OutOfRoom(bool),
    /// A scrub or a read found this segment damaged or missing. It is fetched again from a peer.
    SegmentDamaged(SegmentId),
    /// A [`Job`] has finished.
    Done(Done),
    /// A call from the HTTP API. Exactly one `Effect::Reply` answers it, within a few seconds.
    Call(CallId, Call),
    /// The hosts that an operator has removed from the cell. Any other host that the register
    /// names counts as a member, even if the roster lacks it.
    Removed(BTreeSet<NodeId>),
    /// The list of all known hosts of the cell, alive or not, including this one.
    Roster(Vec<Member>),
}

/// Something that the driver must do, which it gets from [`Host::poll`](crate::Host::poll).
#[derive(Debug)]
pub enum Effect {
    /// Send these whole frames to another host. They may be dropped if there is no connection.
    ToPeer { to: NodeId, channel: PeerChannel, frames: Vec<u8> },
    /// Send these whole frames to an edge. If they cannot be queued, its connection must be closed.
    ToEdge { to: EdgeId, frames: Vec<u8> },
    /// This edge broke the protocol. Close its upstream connection; the core has already forgotten
    /// it.
    CloseEdge(EdgeId),
    /// Append this batch to the write-ahead log and sync it, in order, retrying for as long as it
    /// takes. `Input::Logged` reports that it is done. A crash keeps all of a batch or none of it,
    /// but later damage may take any of its records and leave the others.
    Log {
        batch: BatchNumber,
        bytes: Vec<u8>,
        /// How far this batch took each group. The driver stores the summary apart from `bytes`,
        /// and passes it to `Restored::summary` if any of `bytes` are lost.
        summary: Vec<u8>,
        /// What to store once the batch is synced.
        marker: Marker,
    },
    /// Mark the data directory as needing this format, durably, before any later `Log` is written.
    Adopt(Format),
    /// Batches below this one, and all from earlier starts, are no longer needed.
    Trim { before: BatchNumber },
    /// Run this job on another thread.
    Job(Job),
    /// Answer this call from the HTTP API.
    Reply(CallId, Result<Reply, Refusal>),
}

/// The bytes of a segment's file on one disk, and whether they failed their checksums.
#[derive(Debug)]
pub struct SegmentFile {
    pub bytes: Vec<u8>,
    pub is_damaged: bool,
}

/// Slow work that the driver runs on other threads. The core limits how many jobs of each kind are
/// unfinished at once. Jobs that write, install or delete the same segment must be done in the
/// order given.
#[derive(Debug)]
pub enum Job {
    /// Write this segment durably, replacing any file of that name and retrying for as long as it
    /// takes.
    WriteSegment { id: SegmentId, blocks: NewBlocks },
    /// Read this room's block from each of these segments of its group.
    Read { token: u64, room: MatchId, segments: Vec<SegmentNumber>, urgency: Urgency },
    /// Run [`LateReportsJob::run`](LateReportsJob::run). A room has at most one such job
    /// unfinished in each term.
    ScanReports { token: u64, job: LateReportsJob },
    /// Read the whole file, even if it is damaged, for a peer that lacks some or all of it. If `to` is
    /// this host, it only wants to know whether the file is whole.
    ExportSegment { id: SegmentId, to: NodeId },
    /// Verify a file that a peer exported and store it durably, replacing any file of that name. If
    /// the peer's copy is damaged, use only its sound pieces, to mend the local file.
    InstallSegment { id: SegmentId, file: Vec<u8> },
    /// Delete this segment's file. No [`Done`] follows.
    DeleteSegment(SegmentId),
    /// Take the blocks of all other rooms out of this segment's file, atomically, if that is sound. No
    /// [`Done`] follows.
    TrimSegment { id: SegmentId, rooms: Arc<[MatchId]> },
    /// Check an uploaded snapshot with `ironfield_core_room::check_snapshot`.
    CheckSnapshot { token: u64, header: SnapshotHeader, packed: Bytes },
    /// Put an ended match's replay in the archive. The same match may be asked for more than once.
    Archive(Box<Recording>),
    /// Find out whether the archive has any of this match, and if so finish archiving it from what
    /// is there.
    AskArchive { room: MatchId, term: u64 },
    /// Put a `sealed` event for each of these groups in the results feed.
    AnnounceSeals(Vec<GroupId>),
    /// Replace what the store holds for this host in this founding, or read it if there is nothing to store.
    Witness { founding: FoundingId, to_store: Option<Bytes> },
    /// Put a snapshot in the archive, which may have it already.
    ArchiveSnapshot { task: SnapshotTask, packed: Bytes },
    /// Read a snapshot's packed bytes from the archive. Their length is not known.
    ReadSnapshot(SnapshotTask),
    /// Put evidence of a divergence in the archive, which may have it already. `packed` has a state's bytes.
    ArchiveEvidence {
        task: EvidenceTask,
        evidence: Box<ironfield_core_room::Evidence>,
        packed: Bytes,
    },
    /// Work on the store's live copy of this group. A group has one such job at a time.
    Copy(GroupId, Box<CopyStep>),
}

/// What to do with a group's live copy.
#[derive(Debug)]
pub enum CopyStep {
    /// Find out which pieces the store has.
    Look,
    /// Store a piece, after [`CopyStep::read_blocks`]. Once that has succeeded, delete these others in order.
    Update { write: Option<Piece>, delete: Vec<PieceName> },
}

impl CopyStep {
    /// Fills the blocks of its piece with the turns that `read` finds on the disk, or names a segment that is unreadable.
    pub fn read_blocks(
        &mut self,
        mut read: impl FnMut(MatchId, SegmentNumber) -> Option<Bytes>,
    ) -> Result<(), SegmentId> {
        if let CopyStep::Update { write: Some(piece), .. } = self
            && let Some((term, count)) = piece.name.segment
        {
            let id = SegmentId { group: piece.group, number: SegmentNumber { term, count } };
            for (room, turns) in &mut piece.blocks {
                *turns = read(*room, id.number).ok_or(id)?;
            }
        }
        Ok(())
    }
}

/// Names a piece of evidence that the leader of this `term` wants archived.
#[derive(Clone, Copy, Debug)]
pub struct EvidenceTask {
    pub room: MatchId,
    pub term: u64,
    pub id: ironfield_core_room::EvidenceId,
}

/// Names a snapshot that the leader of this `term` wants archived, or read from the archive.
#[derive(Clone, Copy, Debug)]
pub struct SnapshotTask {
    pub room: MatchId,
    pub term: u64,
    pub header: SnapshotHeader,
}

/// What the cell's store holds for this host.
#[derive(Clone, Debug)]
pub struct StoredRecord {
    /// The number of the store's mark, which each `accept-archive` changes.
    pub mark: u64,
    /// Every copy of the record, in any order. Some may be out of date.
    pub copies: Vec<Bytes>,
}

/// Whether the archive has a match.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InArchive {
    /// It does, as safely as after [`Job::Archive`].
    Yes,
    /// The store has the cell's mark, and nothing of the match.
    No,
    Unknown,
}

/// The result of a [`Job`].
#[derive(Debug)]
pub enum Done {
    SegmentWritten(SegmentId),
    /// The blocks that were read, or the number of a segment that is damaged or missing.
    Read {
        token: u64,
        blocks: Result<Vec<IndexedBlock>, SegmentNumber>,
    },
    ReportsScanned {
        token: u64,
        answer: Result<ironfield_core_room::ScanResult, LateReportsError>,
    },
    /// The file to send to the peer `to`, or `None` if it is missing.
    SegmentExported {
        id: SegmentId,
        to: NodeId,
        file: Option<SegmentFile>,
    },
    /// A peer's copy was installed. `ok` is set if the local file is now whole.
    SegmentInstalled {
        id: SegmentId,
        ok: bool,
    },
    /// `checked` is `None` if the bytes are not those that won the vote.
    SnapshotChecked {
        token: u64,
        checked: Option<ironfield_core_room::CheckedSnapshot>,
    },
    /// An attempt to archive a match has ended. `ok` is set only if the archive holds it durably;
    /// otherwise the core asks again later.
    Archived {
        room: MatchId,
        ok: bool,
    },
    ArchiveAnswered {
        room: MatchId,
        term: u64,
        answer: InArchive,
    },
    /// `ok` is set only if the feed has their events.
    SealsAnnounced {
        groups: Vec<GroupId>,
        ok: bool,
    },
    /// A [`Job::Copy`] has ended. `found` has the pieces that a look has found.
    Copied {
        group: GroupId,
        ok: bool,
        found: Option<Vec<PieceName>>,
    },
    /// It is `None` if the request failed, or if the store lacks the cell's mark.
    Witnessed(Option<StoredRecord>),
    /// `ok` is set only if the archive holds the snapshot durably.
    SnapshotArchived {
        task: SnapshotTask,
        ok: bool,
    },
    /// The same for evidence.
    EvidenceArchived {
        task: EvidenceTask,
        ok: bool,
    },
    /// `packed` is `None` if the snapshot could not be read.
    SnapshotRead {
        task: SnapshotTask,
        packed: Option<Bytes>,
    },
}

/// The host's metrics. The fields before the blank line are gauges, and the rest are counters that
/// start from zero with the process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub groups_led: u64,
    pub groups_followed: u64,
    pub groups_recovering: u64,
    /// Groups that this host leads and in which fewer than three replicas are keeping up.
    pub groups_degraded: u64,
    pub rooms_led: u64,
    pub rooms_followed: u64,
    pub rooms_unarchived: u64,
    pub rooms_on_hold: u64,
    /// Hosts and gateways that the cell does without, because they are slow.
    pub nodes_shunned: u64,
    /// Pairs of a host that is given up and another host that has shown that no group is on both.
    pub hosts_parted: u64,
    pub segments_missing: u64,
    pub snapshot_cache_bytes: u64,
    /// The memory that is reserved for snapshots on their way to the archive, or taken by them.
    pub unarchived_snapshot_bytes: u64,
    /// How long the oldest ended match has waited for the archive.
    pub oldest_result_wait_seconds: u64,
    /// The same, among ended matches, snapshots and evidence.
    pub oldest_upload_wait_seconds: u64,
    /// How long the store's live copy of some group that this host leads has been overdue.
    pub oldest_live_copy_wait_seconds: u64,

    /// Turns saved in rooms that this host leads, not counting those loaded from a recorded log.
    pub turns_saved: u64,
    /// Elections that this host won after a group had lost its leader.
    pub elections: u64,
    /// Times that this host began to suspect another of having died, rightly or not.
    pub suspicions: u64,
    /// Times that this host found that a node had become shunned.
    pub shunnings: u64,
    /// Leaderships handed to this host.
    pub handovers: u64,
    /// The total time by which groups' schedules of turns have slipped because of stalls.
    pub time_lost_us: u64,
    /// The total time from closing a group's turns until a majority had saved them. Dividing it by
    /// `commits` gives the mean.
    pub commit_us: u64,
    pub commits: u64,
    pub divergences: u64,
    pub snapshots_accepted: u64,
    pub snapshots_rejected: u64,
    pub segments_repaired: u64,
    pub replicas_replaced: u64,
    /// The moves that this host has made, as a group's leader, to even out the load.
    pub replicas_moved: u64,
    pub leaders_moved: u64,
    pub matches_archived: u64,
    /// Matches that were cut off at the end of a hold.
    pub matches_cut_off: u64,
    /// The minutes of the seats in rooms that this host leads, as `ironfield_protocol::smoothness` counts them.
    /// It is one word because Prometheus takes `minutes` in a metric's name for a wrong unit.
    pub playerminutes: u64,
    pub playerminutes_rough: u64,
    pub playerminutes_rough_by_servers: u64,
    pub frames_malformed: u64,
}

/// How much one group holds.
#[derive(Clone, Copy, Debug)]
pub struct GroupSize {
    pub id: GroupId,
    /// All of its rooms, including those that have ended and wait for the archive.
    pub rooms: u32,
    /// The seats of its matches that have not ended.
    pub seats: u32,
    /// The turns that all those seats would be sent in a second, and those that are being sent.
    pub seat_turns: u32,
    pub seat_turns_sent: u32,
}
