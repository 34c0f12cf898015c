//! The evidence of divergences that is on its way to the archive.
//!
//! It has no other copy, and its players may be gone. So the host that was given it keeps trying, whoever leads
//! its match by then. The server also sets it aside on disk, in case this host stops.

use super::backoff::Writer;
use crate::interface::{EvidenceTask, Job};
use crate::outbox::Outbox;
use bytes::Bytes;
use ironfield_core_room::Evidence;
use ironfield_protocol::Time;
use std::time::Duration;

const BYTES_MAX: usize = 256 << 20;
/// What a piece counts for beyond a state's bytes. It covers a list of parts, and bounds the number of pieces.
const PIECE_BYTES: usize = 64 << 10;

const RETRY_AFTER: Duration = Duration::from_secs(2);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct EvidenceWrites(Vec<Write>);

struct Write {
    task: EvidenceTask,
    evidence: Box<Evidence>,
    packed: Bytes,
    since: Time,
    tried_at: Time,
    /// When to try next. It is `NEVER` while the archive has the job.
    due: Time,
}

impl Write {
    fn begin(&mut self, now: Time, out: &mut Outbox) {
        (self.tried_at, self.due) = (now, Time::NEVER);
        let (evidence, packed) = (self.evidence.clone(), self.packed.clone());
        out.job(Job::ArchiveEvidence { task: self.task, evidence, packed });
    }
}

impl EvidenceWrites {
    /// Begins to archive a piece, or returns `false` if too much waits already. This first try ignores the back-off,
    /// since it is also what sets the piece aside.
    pub fn begin(
        &mut self,
        now: Time,
        task: EvidenceTask,
        evidence: Box<Evidence>,
        packed: Bytes,
        out: &mut Outbox,
    ) -> bool {
        let has_room =
            self.0.iter().map(|it| it.packed.len() + PIECE_BYTES).sum::<usize>() < BYTES_MAX;
        if has_room {
            let mut write = Write { task, evidence, packed, since: now, tried_at: now, due: now };
            write.begin(now, out);
            self.0.push(write);
        }
        has_room
    }

    /// Those that would begin if they were let, each with the time of its last try.
    pub(super) fn waiting(&self, now: Time) -> impl Iterator<Item = (Option<Time>, Writer)> {
        let due = self.0.iter().filter(move |it| it.due <= now);
        due.map(|it| (Some(it.tried_at), Writer::Evidence(it.task.room)))
    }

    pub(super) fn begin_writes(
        &mut self,
        now: Time,
        admit: &mut impl FnMut(Writer) -> bool,
        out: &mut Outbox,
    ) {
        let mut due = Vec::from_iter(self.0.iter_mut().filter(|it| it.due <= now));
        due.sort_by_key(|it| it.tried_at);
        for write in due.into_iter().filter(|it| admit(Writer::Evidence(it.task.room))) {
            write.begin(now, out);
        }
    }

    pub(super) fn oldest(&self) -> Option<Time> {
        self.0.first().map(|it| it.since)
    }

    pub(super) fn finish(&mut self, now: Time, task: EvidenceTask, is_safe: bool) {
        let name = |it: EvidenceTask| (it.room, it.term, it.id);
        let Some(at) = self.0.iter().position(|it| name(it.task) == name(task)) else { return };
        if is_safe || now - self.0[at].since >= GIVEN_UP_AFTER {
            self.0.remove(at);
        } else {
            self.0[at].due = now + RETRY_AFTER;
        }
    }
}
