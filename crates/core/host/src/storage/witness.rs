//! The cell's bucket as a witness of how far this host's disk has come.
//!
//! The other hosts are witnesses too ([`ages`](crate::cell::ages)), but they forget what they have heard if they
//! all go back to backups together. The bucket is like one more peer, which hears a frame every few seconds and is in
//! no backup. `journal/witness.md` has the argument.

use crate::cell::ages::{Age, Past};
use crate::cell::incarnation::Incarnation;
use crate::cell::register::Register;
use crate::interface::Job;
use crate::storage::notes::Notes;
use crate::storage::wal::Wal;
use bytes::Bytes;
use ironfield_protocol::format::{Format, Needs};
use ironfield_protocol::{Digest, FoundingId, NodeId, Time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The least time between two of a host's requests. A backup that lacks less than this may pass.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// How long surveys wait for a bucket that does not answer. Matches must not depend on it.
const AWAITED_FOR: Duration = Duration::from_secs(5);

/// How many earlier disks a record remembers. One that it has dropped is judged by the latest.
const EARLIER_MAX: usize = 16;

/// What a host keeps in the bucket: an age that it has synced.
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
    fn encode(self, format: Format) -> Bytes {
        let body = format.tagged(&self);
        [&body[..], &Digest::of(&body).0].concat().into()
    }

    pub fn decode(bytes: &[u8]) -> Option<AgeRecord> {
        let (body, &digest) = bytes.split_last_chunk()?;
        let (_, record) = Format::REHEARSAL.read_tagged(body).ok()?;
        (Digest::of(body) == Digest(digest)).then_some(record)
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

/// One run's dealings with the bucket. It reads its record once, and from then on only writes it.
#[derive(Default)]
pub struct Witness {
    /// Set if there is a bucket, until it has said what it holds.
    is_unread: bool,
    /// Since when a survey has waited for that.
    awaited_since: Option<Time>,
    /// The age that the bucket is known to hold.
    recorded: (Incarnation, Age),
    /// Whether a replica awaited repair then, so that this age does not count against every disk.
    is_provisional: bool,
    /// What it last recorded while no replica awaited repair, and then of each disk since.
    before_repair: DiskProgress,
    during_repair: Vec<DiskProgress>,
    /// When the next request may be made. It is `None` while one is unfinished, and if there is no bucket.
    next_request: Option<Time>,
}

impl Witness {
    pub fn new(exists: bool, now: Time) -> Witness {
        Witness { is_unread: exists, next_request: exists.then_some(now), ..Witness::default() }
    }

    /// The request that is due, if any is. Nothing is written before the read, or an old disk would replace the
    /// evidence against it. While a replica `awaits_repair`, the record also keeps what it said before that, by which
    /// to judge the newer disk that an operator may bring back.
    pub fn request(
        &mut self,
        now: Time,
        host: NodeId,
        wal: &Wal,
        awaits_repair: bool,
    ) -> Option<Job> {
        let founding = wal.notes.register().founding?;
        // Until this run's first sync, the age is that of files which a killed run may have left unsynced.
        let has_news = wal.is_logged(1)
            && wal.saved_age.1 > 0
            && (wal.saved_age > self.recorded
                || wal.saved_age == self.recorded && self.is_provisional && !awaits_repair)
            && Needs::<3>::met_by(wal.format).is_some();
        self.next_request.take_if(|at| now >= *at && (self.is_unread || has_news))?;
        let history = wal.notes.register().ages.of(host).clone();
        let latest = DiskProgress { owned_up: wal.notes.owned_up(), history, saved: wal.saved_age };
        let earlier = if awaits_repair { self.earlier_than(&latest) } else { Vec::new() };
        let record = AgeRecord { founding, host, earlier, latest };
        let to_store = (!self.is_unread).then(|| record.encode(wal.format));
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
        wal: &Wal,
        awaits_repair: bool,
        held: Option<Bytes>,
    ) -> Option<Register> {
        self.next_request = Some(now + ASK_EVERY);
        let (held, founding) = (held?, wal.notes.register().founding?);
        let was_unread = std::mem::take(&mut self.is_unread);
        let record =
            AgeRecord::decode(&held).filter(|it| (it.founding, it.host) == (founding, host))?;
        let mut all = record.earlier.iter().chain([&record.latest]).cloned();
        (self.before_repair, self.during_repair) = (all.next()?, all.collect());
        let progress =
            if was_unread { record.expected_of(&wal.notes, awaits_repair) } else { &record.latest };
        if was_unread && progress.is_overtaken(&wal.notes) {
            tracing::info!("every group here has gone on since the bucket's record of this disk");
            return None;
        }
        self.recorded = progress.saved;
        self.is_provisional = *progress != self.before_repair;
        was_unread.then(|| progress.as_register(founding, host))
    }

    /// Whether a survey that would rely on an unproven disk should wait a little longer for the bucket.
    pub fn is_awaited(&mut self, now: Time) -> bool {
        self.is_unread && now - *self.awaited_since.get_or_insert(now) < AWAITED_FOR
    }
}
