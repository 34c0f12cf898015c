//! Decides which of a host's writes go to the archive, and when. `journal/uploader.md` has the reasoning.
//!
//! There are four kinds. Each has limits of its own, so none can crowd another out:
//!
//! - `results` are ended matches and cut-offs. They wait on the replicas' disks, and take no memory until they begin.
//! - `evidence` of a divergence has no other copy, and is kept whoever leads its match.
//! - `saves` are snapshots. They get a budget of bytes before any seat is asked for them.
//! - `copies` are the turns of live matches, in case the whole cell is lost. They give way to all the others, and their
//!   failures hold none of those up.
//!
//! While writes fail, the host tries one at a time (`backoff`). If other hosts' writes succeed meanwhile, it
//! lets those hosts lead (`standing`).

mod backoff;
pub mod copies;
mod evidence;
mod results;
mod saves;
mod standing;

use crate::cell::status::ArchiveUse;
use crate::interface::{EvidenceTask, SnapshotTask};
use crate::outbox::Outbox;
use backoff::{Backoff, Writer};
use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

#[derive(Default)]
pub struct Uploader {
    results: results::Results,
    pub evidence: evidence::EvidenceWrites,
    pub saves: saves::Saves,
    pub copies: copies::Copies,
    backoff: Backoff,
    pub standing: standing::Standing,
    /// As of the last [`review`](Self::review).
    pub waits: Waits,
}

/// How long the oldest unfinished writes have waited.
#[derive(Clone, Copy, Debug, Default)]
pub struct Waits {
    pub of_results: Duration,
    pub of_all: Duration,
}

impl Uploader {
    /// Notes that a match waits for the archive, and returns whether its write begins now. The caller asks again
    /// twice a second until it does. `age` gives how long ago the match ended.
    pub fn begin_result(
        &mut self,
        now: Time,
        room: MatchId,
        age: impl FnOnce() -> Duration,
    ) -> bool {
        self.results.ask(now, room, age)
            && self.backoff.admit(Writer::Result(room))
            && self.results.begin(now, room)
    }

    pub fn finish_result(&mut self, now: Time, room: MatchId, is_safe: bool) {
        self.on_outcome(now, is_safe);
        self.results.finish(now, room, is_safe);
    }

    /// A match that waits for its first write.
    pub fn next_result(&self, now: Time) -> Option<MatchId> {
        self.results.waiting(now).find_map(|it| match it {
            (None, Writer::Result(room)) => Some(room),
            _ => None,
        })
    }

    pub fn finish_evidence(&mut self, now: Time, task: EvidenceTask, is_safe: bool) {
        self.on_outcome(now, is_safe);
        self.evidence.finish(now, task, is_safe);
    }

    /// Returns whether the snapshot's room is to be told. It is not if the write will be tried again.
    pub fn finish_save(&mut self, now: Time, task: SnapshotTask, is_safe: bool) -> bool {
        self.on_outcome(now, is_safe);
        self.saves.finish(now, task, is_safe)
    }

    fn on_outcome(&mut self, now: Time, is_safe: bool) {
        if is_safe {
            self.backoff = Backoff::default();
            self.standing.on_written(now);
        } else {
            self.backoff.on_failure(now);
        }
    }

    /// Begins the writes of evidence and snapshots that may begin. A result begins when its group next asks,
    /// or when another has been written.
    pub fn begin_writes(&mut self, now: Time, out: &mut Outbox) {
        if self.backoff.wants_a_trial(now) {
            let waiting = self.results.waiting(now).chain(self.evidence.waiting(now));
            // The write that was tried longest ago goes next, so that one which always fails holds up no other.
            if let Some((_, writer)) = waiting.chain(self.saves.waiting(now)).min() {
                self.backoff.choose(now, writer);
            }
        }
        let mut admit = |writer| self.backoff.admit(writer);
        self.evidence.begin_writes(now, &mut admit, out);
        if !self.results.is_full() {
            self.saves.begin_writes(now, &mut admit, out);
        }
    }

    /// Whether a job of a live copy may begin. It takes only slots and bytes that the other writes have left.
    pub fn may_copy(&self, now: Time) -> bool {
        self.copies.may_begin(now)
            && !self.backoff.is_backing_off()
            && !self.results.is_full()
            && self.saves.can_spare(self.copies.bytes() + copies::JOB_BYTES)
    }

    /// Forgets the results that no group asks about any more, and measures the waits. Call it once a second, with
    /// what the hosts that this one hears say of the archive.
    pub fn review(&mut self, now: Time, others: &[ArchiveUse]) {
        self.results.forget_unasked(now);
        let since = [self.results.oldest(), self.evidence.oldest(), self.saves.oldest()];
        let oldest = since.into_iter().flatten().min();
        if oldest.is_none() {
            self.backoff = Backoff::default();
        }
        let of_results = self.results.longest_wait(now);
        self.waits = Waits { of_results, of_all: of_results.max(now - oldest.unwrap_or(now)) };
        self.standing.review(now, self.backoff.failing_since(), others);
    }
}
