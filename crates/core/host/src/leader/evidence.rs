//! Takes the evidence of a divergence from a room to the archive.

use crate::interface::EvidenceTask;
use crate::leader::state::Leading;
use bytes::Bytes;
use ironfield_core_room::{Evidence, EvidenceId};
use ironfield_protocol::MatchId;

impl Leading<'_> {
    pub(super) fn archive_evidence(
        &mut self,
        room: MatchId,
        id: EvidenceId,
        evidence: Box<Evidence>,
    ) {
        let task = EvidenceTask { room, term: self.leader.term, id };
        let packed = match *evidence {
            Evidence::Parts(_) => Some(Bytes::new()),
            Evidence::State(stored, _) => self.cx.snapshots.get((room, stored.name)).cloned(),
        };
        let cx = &mut *self.cx;
        let begin =
            |packed| cx.uploader.evidence.begin(cx.now, task, evidence, packed, &mut cx.out);
        if !packed.is_some_and(begin) {
            self.on_evidence_archived(task, false);
        }
    }

    pub fn on_evidence_archived(&mut self, task: EvidenceTask, is_safe: bool) {
        if task.term == self.leader.term {
            self.tell_sequencer(task.room, |it, now| it.evidence_archived(now, task.id, is_safe));
        }
    }
}
