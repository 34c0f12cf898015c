//! The hook through which ended matches leave the host. The archive itself is another crate.

use crate::mailbox::{Mailbox, Message};
use bytes::Bytes;
use ironfield_core_host::{
    CopyStep, Done, Evidence, EvidenceTask, InArchive, PieceName, SnapshotTask, StoredRecord,
};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{FoundingId, GroupId, MatchId};
use ironfield_server_storage::Source;
use std::sync::Arc;

pub(crate) type Archiver = Arc<dyn Fn(ArchiveJob) + Send + Sync>;

/// Work for the archive.
pub enum ArchiveJob {
    /// Store a match that has ended or been cut off. The same match may come more than once.
    Store {
        status: Box<MatchStatus>,
        /// The replay file, checked to be whole. There is none if some of the match's
        /// turns are lost and an operator has accepted that.
        replay: Option<Source>,
        receipt: Receipt,
    },
    Ask(Question),
    Snapshot(SnapshotJob),
    Evidence(EvidenceJob),
    Witness(WitnessJob),
    AnnounceSeals(SealsJob),
    Copy(CopyJob),
}

/// Work on a group's live copy. Dropping it answers the core, with a failure unless `is_done` has been set.
pub struct CopyJob {
    pub group: GroupId,
    /// The file to store first.
    pub write: Option<(PieceName, Bytes)>,
    /// The pieces to delete after that, in order.
    pub delete: Vec<PieceName>,
    /// It is set if the pieces are to be listed, and takes their names.
    pub found: Option<Vec<PieceName>>,
    pub is_done: bool,
    mailbox: Mailbox,
}

impl CopyJob {
    /// Packs the step's piece, whose blocks have been read.
    pub(crate) fn new(group: GroupId, step: CopyStep, mailbox: Mailbox) -> CopyJob {
        let (write, delete, found) = match step {
            CopyStep::Look => (None, Vec::new(), Some(Vec::new())),
            CopyStep::Update { write, delete } => (write, delete, None),
        };
        let write = write.map(|piece| (piece.name, piece.encode().into()));
        CopyJob { group, write, delete, found, is_done: false, mailbox }
    }
}

impl Drop for CopyJob {
    fn drop(&mut self) {
        let done = Done::Copied { group: self.group, ok: self.is_done, found: self.found.take() };
        self.mailbox.post(Message::Done(done));
    }
}

/// The groups that need a `sealed` event in the feed. Dropping it answers the core, with a failure unless `is_stored`
/// has been set.
pub struct SealsJob {
    pub groups: Vec<GroupId>,
    pub is_stored: bool,
    pub(crate) mailbox: Mailbox,
}

impl Drop for SealsJob {
    fn drop(&mut self) {
        let groups = std::mem::take(&mut self.groups);
        self.mailbox.post(Message::Done(Done::SealsAnnounced { groups, ok: self.is_stored }));
    }
}

/// This host's record in the bucket, to store or to read. Dropping it sends `held` to the core.
pub struct WitnessJob {
    pub founding: FoundingId,
    /// The bytes to store, or `None` if they are to be read.
    pub to_store: Option<Bytes>,
    /// The record, once it is stored or read.
    pub held: Option<StoredRecord>,
    pub(crate) mailbox: Mailbox,
}

impl Drop for WitnessJob {
    fn drop(&mut self) {
        self.mailbox.post(Message::Done(Done::Witnessed(self.held.take())));
    }
}

/// Evidence of a divergence to store. Dropping it answers the core, with a failure unless `is_stored` has been set.
pub struct EvidenceJob {
    pub task: EvidenceTask,
    pub evidence: Box<Evidence>,
    /// A state's bytes, as an LZ4 block.
    pub packed: Bytes,
    pub is_stored: bool,
    pub(crate) mailbox: Mailbox,
}

impl Drop for EvidenceJob {
    fn drop(&mut self) {
        let done = Done::EvidenceArchived { task: self.task, ok: self.is_stored };
        self.mailbox.post(Message::Done(done));
    }
}

/// A snapshot to store or to read. Dropping it answers the core, with a failure unless `outcome` has been set.
pub struct SnapshotJob {
    pub task: SnapshotTask,
    /// The bytes to store, or `None` if they are to be read.
    pub to_store: Option<Bytes>,
    /// The bytes, once they are stored or read.
    pub outcome: Option<Bytes>,
    pub(crate) mailbox: Mailbox,
}

impl Drop for SnapshotJob {
    fn drop(&mut self) {
        let (task, packed) = (self.task, self.outcome.take());
        self.mailbox.post(Message::Done(match self.to_store {
            Some(_) => Done::SnapshotArchived { task, ok: packed.is_some() },
            None => Done::SnapshotRead { task, packed },
        }));
    }
}

/// Asks whether the archive has a match, as [`Job::AskArchive`](ironfield_core_host::Job) describes.
/// Dropping it sends `answer` to the core.
pub struct Question {
    pub room: MatchId,
    /// It is `Unknown` until it is set.
    pub answer: InArchive,
    pub(crate) term: u64,
    pub(crate) mailbox: Mailbox,
}

impl Drop for Question {
    fn drop(&mut self) {
        let Question { room, term, answer, .. } = *self;
        self.mailbox.post(Message::Done(Done::ArchiveAnswered { room, term, answer }));
    }
}

/// The way to report that a match is archived. Dropping it without calling
/// [`stored`](Receipt::stored) reports a failure, and the match is offered again later.
pub struct Receipt {
    room: MatchId,
    ok: bool,
    mailbox: Mailbox,
}

impl Receipt {
    pub(crate) fn new(room: MatchId, mailbox: Mailbox) -> Receipt {
        Receipt { room, ok: false, mailbox }
    }

    /// Reports that the archive holds the match durably, so that the replicas may release it.
    pub fn stored(mut self) {
        self.ok = true;
    }
}

impl Drop for Receipt {
    fn drop(&mut self) {
        self.mailbox.post(Message::Done(Done::Archived { room: self.room, ok: self.ok }));
    }
}
