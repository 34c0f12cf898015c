//! The evidence of divergences that is on its way to the archive.
//!
//! It has no other copy, and its players may be gone. So the host that was given it keeps trying, whoever leads
//! its match by then. The server also sets it aside on disk, in case this host stops.

use crate::interface::{EvidenceTask, Job};
use crate::outbox::Outbox;
use bytes::Bytes;
use ironfield_core_room::Evidence;
use ironfield_protocol::{MatchId, Time};
use std::time::Duration;

const BYTES_MAX: usize = 256 << 20;
/// What a piece counts for beyond a state's bytes. It covers a list of parts, and bounds the number of pieces.
const PIECE_BYTES: usize = 64 << 10;

const RETRIES_APART_MIN: Duration = Duration::from_secs(2);
const RETRIES_APART_MAX: Duration = Duration::from_secs(10);
const GIVEN_UP_AFTER: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct EvidenceWrites(Vec<Write>);

struct Write {
    task: EvidenceTask,
    evidence: Box<Evidence>,
    packed: Bytes,
    since: Time,
    /// When to try next. It is `NEVER` while the archive has the job.
    due: Time,
}

impl EvidenceWrites {
    /// Begins to archive a piece, or returns `false` if too much waits already.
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
            self.0.push(Write { task, evidence, packed, since: now, due: now });
            self.try_those_due(now, out);
        }
        has_room
    }

    pub fn try_those_due(&mut self, now: Time, out: &mut Outbox) {
        for Write { task, evidence, packed, due, .. } in
            self.0.iter_mut().filter(|it| it.due <= now)
        {
            *due = Time::NEVER;
            out.job(Job::ArchiveEvidence {
                task: *task,
                evidence: evidence.clone(),
                packed: packed.clone(),
            });
        }
    }

    /// Notes that the archive has taken a match, and so will take its evidence too.
    pub fn hasten(&mut self, now: Time, room: MatchId) {
        let waiting = self.0.iter_mut().filter(|it| it.task.room == room && it.due != Time::NEVER);
        waiting.for_each(|it| it.due = now);
    }

    pub fn finish(&mut self, now: Time, task: EvidenceTask, is_safe: bool) {
        let name = |it: EvidenceTask| (it.room, it.term, it.id);
        let Some(at) = self.0.iter().position(|it| name(it.task) == name(task)) else { return };
        let failing = now - self.0[at].since;
        if is_safe || failing >= GIVEN_UP_AFTER {
            self.0.remove(at);
        } else {
            self.0[at].due = now + (failing / 4).clamp(RETRIES_APART_MIN, RETRIES_APART_MAX);
        }
    }
}
