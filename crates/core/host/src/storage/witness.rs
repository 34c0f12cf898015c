//! The cell's store as a witness of how far this host's disk has come.
//!
//! The other hosts are witnesses too ([`ages`](crate::cell::ages)), but they lose what they have heard if they
//! all go back to backups together. The store is like one more peer, which hears a frame every few seconds and is in
//! no backup. `journal/witness.md` has the argument.

use crate::api::call::RecordWait;
use crate::cell::ages::{Age, Past};
use crate::cell::incarnation::Incarnation;
use crate::cell::register::Register;
use crate::interface::{Job, StoredRecord};
use crate::storage::due_age::{DueAge, RecentAges};
use crate::storage::notes::Notes;
use crate::storage::wal::Wal;
use bytes::Bytes;
use ironfield_protocol::format::Format;
use ironfield_protocol::{Digest, FoundingId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The least time between two of a host's requests. A backup that lacks less than this may pass.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// How many earlier disks a record remembers. One that it has dropped is judged by the latest.
const EARLIER_MAX: usize = 16;

/// The record's layout has not changed since this format. It is written in no later one, because machines may go back
/// to images with an older build, which would take a record that it cannot read for a missing one.
const WRITTEN_IN: Format = Format(3);

/// What a host keeps in the store: an age that it has synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgeRecord {
    founding: FoundingId,
    host: NodeId,
    /// If a replica awaits repair: the last progress from before that, and then the last of each disk since.
    earlier: Vec<DiskProgress>,
    pub latest: DiskProgress,
}

/// How far one of a host's disks has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskProgress {
    /// The incarnation in which it was last found to be old. That tells an exposed backup from its original.
    owned_up: Incarnation,
    /// It names the incarnations that led up to `saved`. Its ages may be unsynced, and accuse nobody.
    history: Past,
    pub saved: (Incarnation, Age),
}

impl AgeRecord {
    /// The digest keeps a flipped bit from accusing a sound disk.
    fn encode(self) -> Bytes {
        let body = WRITTEN_IN.tagged(&self);
        [&body[..], &Digest::of(&body).0].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<AgeRecord> {
        let (body, &digest) = bytes.split_last_chunk()?;
        let (_, record) = Format::REHEARSAL.read_tagged(body).ok()?;
        (Digest::of(body) == Digest(digest)).then_some(record)
    }

    /// The latest of a host's records, and whether any of the `copies` cannot be read as one of them.
    fn latest_of(copies: &[Bytes], owner: (FoundingId, NodeId)) -> (Option<AgeRecord>, bool) {
        let records = copies.iter().filter_map(|it| AgeRecord::decode(it));
        let own = Vec::from_iter(records.filter(|it| (it.founding, it.host) == owner));
        let is_any_unreadable = own.len() < copies.len();
        // A trial of backups may have a higher incarnation than the original disk that ran after it.
        let order =
            |it: &AgeRecord| (it.earlier.first().unwrap_or(&it.latest).saved, it.latest.saved);
        (own.into_iter().max_by_key(order), is_any_unreadable)
    }

    /// Whether the store has heard of this age, or of a later one in the same history.
    fn has_reached(&self, (incarnation, age): (Incarnation, Age)) -> bool {
        let mut histories = self.earlier.iter().chain([&self.latest]).map(|it| &it.history);
        histories.any(|it| it.age_of(incarnation) >= age || incarnation < it.horizon())
    }

    /// How far the disk that a run has started on must have come. What was saved in a trial of backups is no
    /// loss to the disk that they stood in for.
    fn expected_of(&self, notes: &Notes, awaits_repair: bool) -> &DiskProgress {
        match self.earlier.split_first() {
            // A disk that awaits no repair is no copy of one that did.
            Some((before_repair, _)) if !awaits_repair => before_repair,
            Some((_, since)) => {
                since.iter().find(|it| it.owned_up == notes.owned_up()).unwrap_or(&self.latest)
            }
            None => &self.latest,
        }
    }
}

impl DiskProgress {
    /// Whether every replica has taken part in an incarnation that the recorded history never had. If that history
    /// was lost, the groups have gone on without it, and to stop them now would save no turn.
    fn is_overtaken(&self, notes: &Notes) -> bool {
        notes.took_part.values().min().is_some_and(|&oldest| {
            self.history.age_of(oldest) == 0
                && (oldest >= self.history.horizon() || oldest == notes.incarnation())
        })
    }

    /// The register of a peer that has heard only this.
    fn as_register(&self, founding: FoundingId, host: NodeId) -> Register {
        let (incarnation, age) = self.saved;
        let mut register = Register { founding: Some(founding), ..Register::default() };
        register.incarnations.merge([(host, incarnation)]);
        register.ages.note(host, incarnation, age);
        register
    }
}

/// What a host's replicas need of its record.
#[derive(Clone, Copy)]
pub struct Reliance {
    /// Whether a replica is known to have lost an unknown amount, and has yet to be repaired.
    pub awaits_repair: bool,
    /// Whether a replica has yet to recover, and only the record can show that its log is not a backup's.
    pub is_unproven: bool,
}

/// One run's dealings with the store. It reads its record, and from then on only writes it.
#[derive(Default)]
pub struct Witness {
    /// Why the record has yet to vouch for the disk, if it has.
    wait: Option<RecordWait>,
    recent_ages: RecentAges,
    /// The age that the store is known to hold.
    recorded: (Incarnation, Age),
    /// The store's mark at its last answer, and at present. A store with a new mark may have lost the record.
    answered_under: Option<u64>,
    pub mark: Option<u64>,
    /// Whether the store is not known to be the cell's, with all that was put in it.
    pub is_store_doubted: bool,
    /// Whether a replica awaited repair at the recorded age, so that it does not count against every disk.
    is_provisional: bool,
    /// Whether to store the record even if it has not changed, to show that this host can use the bucket.
    pub is_renewal_wanted: bool,
    /// What it last recorded while no replica awaited repair, and then of each disk since.
    before_repair: DiskProgress,
    during_repair: Vec<DiskProgress>,
    /// When the next request may be made. It is `None` while one is unfinished.
    next_request: Option<Time>,
}

impl Witness {
    pub fn new(now: Time) -> Witness {
        Witness { wait: Some(RecordWait::Unread), next_request: Some(now), ..Witness::default() }
    }

    pub fn wait(&self) -> Option<RecordWait> {
        self.wait
    }

    /// Notes on the disk the age that it had `lag` ago.
    pub fn raise_due_age(&mut self, now: Time, lag: Duration, wal: &mut Wal) {
        if wal.is_logged(1)
            && let Some(age) = self.recent_ages.advance(now, wal.saved_age, lag)
        {
            wal.set_due_age(wal.notes.due_age().raised_to(age));
        }
    }

    /// The request that is due, if any is. Nothing is written before the read, or an old disk would replace the
    /// evidence against it. An overdue record is not replaced either, but read again, since that shows a new mark.
    /// While a replica awaits repair, the record also keeps what it said before that, by which to judge the newer disk
    /// that an operator may bring back.
    pub fn request(
        &mut self,
        now: Time,
        host: NodeId,
        wal: &Wal,
        awaits_repair: bool,
    ) -> Option<Job> {
        let founding = wal.notes.register().founding?;
        let has_new_mark = self.mark.is_some_and(|it| Some(it) != self.answered_under);
        let is_renewal_wanted = self.is_renewal_wanted || has_new_mark;
        // Until this run's first sync, the age is that of files which a killed run may have left unsynced.
        let has_news = wal.is_logged(1)
            && wal.saved_age.1 > 0
            && (wal.saved_age > self.recorded
                || wal.saved_age == self.recorded
                    && (self.is_provisional && !awaits_repair || is_renewal_wanted));
        self.next_request.take_if(|at| now >= *at && (self.wait.is_some() || has_news))?;
        let history = wal.notes.register().ages.of(host).clone();
        let latest = DiskProgress { owned_up: wal.notes.owned_up(), history, saved: wal.saved_age };
        let earlier = if awaits_repair { self.earlier_than(&latest) } else { Vec::new() };
        let record = AgeRecord { founding, host, earlier, latest };
        let to_store = self.wait.is_none().then(|| record.encode());
        Some(Job::Witness { founding, to_store })
    }

    /// What to keep of other disks beside `latest`. One that has come back supersedes those that stood in for it.
    fn earlier_than(&self, latest: &DiskProgress) -> Vec<DiskProgress> {
        let mut parts = self.during_repair.split(|it| it.owned_up == latest.owned_up);
        let others = parts.next().unwrap_or_default();
        let kept = &others[others.len().saturating_sub(EARLIER_MAX)..];
        [&self.before_repair].into_iter().chain(kept).cloned().collect()
    }

    /// Takes the outcome of a request. If that has read a record of `host`, this returns it as a peer's register.
    pub fn on_answer(
        &mut self,
        now: Time,
        host: NodeId,
        wal: &mut Wal,
        Reliance { awaits_repair, is_unproven }: Reliance,
        stored: Option<StoredRecord>,
    ) -> Option<Register> {
        self.next_request = Some(now + ASK_EVERY);
        let (StoredRecord { mark, copies }, founding) = (stored?, wal.notes.register().founding?);
        let is_excused = wal.notes.due_age().is_excused_under(mark);
        let due = if is_excused { DueAge::default() } else { wal.notes.due_age() };
        let (record, is_any_unreadable) = AgeRecord::latest_of(&copies, (founding, host));
        let was_read = self.wait.is_some();
        // A copy that cannot be read may be the one that would expose this disk, whatever is due.
        let is_overdue = is_any_unreadable && !is_excused
            || due.at_start.1 > 0
                && !record.as_ref().is_some_and(|it| it.has_reached(due.at_start));
        self.wait = (was_read && is_overdue && is_unproven).then_some(RecordWait::Overdue);
        wal.set_due_age(due.with_overdue_under(self.wait.map(|_| mark)));
        self.answered_under = Some(mark);
        let record = record?;
        let mut all = record.earlier.iter().chain([&record.latest]).cloned();
        (self.before_repair, self.during_repair) = (all.next()?, all.collect());
        let progress =
            if was_read { record.expected_of(&wal.notes, awaits_repair) } else { &record.latest };
        if was_read && progress.is_overtaken(&wal.notes) {
            tracing::info!("every group here has gone on since the store's record of this disk");
            return None;
        }
        self.recorded = progress.saved;
        self.is_provisional = *progress != self.before_repair;
        was_read.then(|| progress.as_register(founding, host))
    }
}
