//! What a sequencer asks of its host.

use crate::EvidenceId;
use crate::sequencer::report_scan::ReportScan;
use ironfield_protocol::api::SideParts;
use ironfield_protocol::client::{SnapshotClaim, SnapshotHeader};
use ironfield_protocol::upstream::{StoredSnapshot, Withdrawal};
use ironfield_protocol::{Link, Seat, SeatSet, TurnNumber};
use std::sync::Arc;

/// What a side has given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    Parts(SideParts),
    /// A state whose bytes the host holds, and the seats that vouch for it.
    State(StoredSnapshot, SeatSet),
}

/// Work that the sequencer asks its host to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum RoomEffect {
    /// Ask this seat to upload a snapshot.
    AskUpload { seat: Seat, turn: TurnNumber },
    /// Run [`check_snapshot`](crate::check_snapshot), keep the bytes if they pass, and answer with
    /// [`Sequencer::snapshot_checked`].
    Check { seat: Seat, header: SnapshotHeader, packed: Vec<u8> },
    /// The answer to [`Sequencer::find_snapshot`].
    Found { requester: u64, before: TurnNumber, snapshot: Option<StoredSnapshot> },
    /// That answer is still to come.
    StillFinding { requester: u64, before: TurnNumber },
    /// Put this snapshot in the archive, and answer with [`Sequencer::snapshot_written`].
    WriteToArchive(StoredSnapshot),
    /// Read this snapshot from the archive, check and keep it as for a `Check`, and answer with
    /// [`Sequencer::snapshot_read`].
    ReadFromArchive { claim: SnapshotClaim, link: Link },
    /// Ask this seat for the parts of its state, and answer with [`Sequencer::report_parts`].
    AskParts { seat: Seat, turn: TurnNumber },
    /// Put this in the archive, and answer with [`Sequencer::evidence_archived`].
    ArchiveEvidence(EvidenceId, Box<Evidence>),
    /// Tell every edge that a snapshot has lost its backing, for good.
    Withdraw(Withdrawal),
    /// Run [`ReportScan::run`] on another thread, and answer with [`Sequencer::scan_finished`]. A
    /// scan that is not answered is asked for again.
    ScanReports(Arc<ReportScan>),
}
