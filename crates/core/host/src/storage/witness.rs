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

/// What a host keeps in the bucket: an age that it has synced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AgeRecord {
    founding: FoundingId,
    host: NodeId,
    /// It names the incarnations that led up to that. Its ages may be unsynced, and accuse nobody.
    history: Past,
    /// If a replica awaits repair, the `history` and `saved` of the last record from before that.
    before_repair: Option<(Past, (Incarnation, Age))>,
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

    /// Whether every replica has taken part in an incarnation that the recorded history never had. If that history
    /// was lost, the groups have gone on without it, and to stop them now would save no turn.
    fn is_overtaken(&self, notes: &Notes) -> bool {
        notes.took_part.values().min().is_some_and(|&oldest| {
            self.history.age_of(oldest) == 0
                && (oldest >= self.history.horizon() || oldest == notes.incarnation())
        })
    }

    /// The register of a peer that has heard only this.
    fn as_register(&self) -> Register {
        let AgeRecord { founding, host, saved: (incarnation, age), .. } = *self;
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
    /// What it last recorded while no replica awaited repair.
    before_repair: (Past, (Incarnation, Age)),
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
        let before_repair = awaits_repair.then(|| self.before_repair.clone());
        let record = AgeRecord { founding, host, history, before_repair, saved: wal.saved_age };
        let to_store = (!self.is_unread).then(|| record.encode(wal.format));
        Some(Job::Witness { founding, to_store })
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
        let mut record =
            AgeRecord::decode(&held).filter(|it| (it.founding, it.host) == (founding, host))?;
        self.before_repair =
            record.before_repair.clone().unwrap_or_else(|| (record.history.clone(), record.saved));
        // A disk that awaits no repair is no copy of one that did.
        if let Some(earlier) = record.before_repair.take_if(|_| was_unread && !awaits_repair) {
            (record.history, record.saved) = earlier;
        }
        if was_unread && record.is_overtaken(&wal.notes) {
            tracing::info!("every group here has gone on since the bucket's record of this disk");
            return None;
        }
        self.recorded = record.saved;
        self.is_provisional = record.before_repair.is_some();
        was_unread.then(|| record.as_register())
    }

    /// Whether a survey that would rely on an unproven disk should wait a little longer for the bucket.
    pub fn is_awaited(&mut self, now: Time) -> bool {
        self.is_unread && now - *self.awaited_since.get_or_insert(now) < AWAITED_FOR
    }
}
