//! Handling the results of the jobs that ran on other threads.

use crate::group::block::IndexedBlock;
use crate::host::replicas::Replica;
use crate::host::state::Host;
use crate::ids::{SegmentId, SegmentNumber};
use crate::interface::{Done, SnapshotTask};
use crate::leader::pages::block_read;
use crate::pending::Purpose;
use ironfield_core_room::{CheckedSnapshot, Sequencer};
use ironfield_protocol::upstream::{SEALED_TERM, StoredSnapshot};
use ironfield_protocol::{MatchId, Time};

impl Host {
    pub(super) fn on_done(&mut self, done: Done) {
        let cx = &mut self.cx;
        match done {
            Done::SegmentWritten(id) => {
                if !cx.segments.finish_store(id) {
                    return cov_mark::hit!(written_segment_was_already_deleted);
                }
                cx.segments.on_stored(id);
                if let Some(Replica::Active(group)) = self.replicas.wake(id.group) {
                    group.compaction.on_written(id.number);
                }
            }
            Done::SegmentExported { id, to, file } => {
                let peer = Some(to).filter(|&to| to != cx.me());
                cx.segments.on_exported(id, peer, file.as_ref(), &mut cx.out);
                if file.is_none_or(|file| file.is_damaged) {
                    self.on_segment_damaged(id);
                }
            }
            Done::SegmentInstalled { id, ok } => {
                cx.segments.on_installed(id, ok, &mut cx.out);
                cx.stats.segments_repaired += u64::from(ok);
                self.replicas.wake(id.group);
            }
            Done::SealsAnnounced { groups, ok } => self.on_seals_announced(groups, ok),
            Done::Copied { group, ok, found } => {
                cx.uploader.copies.finish(cx.now, group, ok, found)
            }
            Done::Witnessed(stored) => {
                if stored.is_some() {
                    cx.uploader.standing.on_record(cx.now);
                }
                self.on_witnessed(stored);
            }
            Done::Read { token, blocks } => self.on_read(token, blocks),
            Done::ReportsScanned { token, answer } => self.on_reports_scanned(token, answer),
            Done::SnapshotChecked { token, checked } => self.on_snapshot_checked(token, checked),
            Done::SnapshotArchived { task, ok } => {
                if cx.uploader.finish_save(cx.now, task, ok)
                    && let Some(mut leading) = self.replicas.leading(task.room.group(), cx)
                {
                    leading.on_snapshot_archived(task, ok);
                }
                self.run_uploader();
            }
            Done::EvidenceArchived { task, ok } => {
                cx.uploader.finish_evidence(cx.now, task, ok);
                if ok && let Some(mut leading) = self.replicas.leading(task.room.group(), cx) {
                    leading.on_evidence_archived(task, ok);
                }
            }
            Done::SnapshotRead { task, packed: Some(packed) } => {
                cx.pending.check(task, None, packed, &mut cx.out)
            }
            Done::SnapshotRead { task: SnapshotTask { room, term, header }, packed: None } => {
                self.tell_sequencer(room, Some(term), |it, now| {
                    it.snapshot_read(now, header.claim.turn, None)
                });
            }
            Done::Archived { room, ok } => {
                cx.uploader.finish_result(cx.now, room, ok);
                if let Some(mut leading) = self.replicas.leading(room.group(), cx).filter(|_| ok) {
                    leading.on_archived(room);
                } else if ok && let Some(Replica::Sealed(sealed)) = self.replicas.wake(room.group())
                {
                    sealed.on_archived(room, cx);
                }
                if ok {
                    self.archive_next_result();
                }
            }
            Done::ArchiveAnswered { room, term, answer } => {
                cx.questions.remove(&room);
                if term == SEALED_TERM {
                    self.unknown_matches.on_archive_answer(room, answer, cx.now);
                } else if let Some(Replica::Active(group)) = self.replicas.wake(room.group())
                    && group.consensus.term() == term
                    && let Some(mut leading) = group.leading(cx)
                {
                    leading.on_archive_answer(room, answer);
                }
            }
        }
    }

    /// Marks a segment as damaged, and starts to fetch it from the group's other replicas if it is
    /// still needed. If it is not, it is deleted, since an idle group may never compact again. That
    /// waits for the next report of the damage while a compaction may be writing or naming the file.
    pub(super) fn on_segment_damaged(&mut self, id: SegmentId) {
        self.cx.segments.on_damaged(id);
        if let Some(log) = self.replicas.get(id.group).and_then(Replica::log)
            && log.checkpoint.segments.contains_key(&id.number)
        {
            let holders = self.cx.cell.segment_holders(id.group, log);
            self.cx.segments.require(id.group, &[id.number], &holders);
        } else if let Some(group) = self.replicas.get(id.group).and_then(Replica::active)
            && group.compaction.has_written_all()
            && group.state.is_done_with(id.number)
        {
            self.cx.segments.delete(id.group, &mut self.cx.out, |number| number == id.number);
        }
    }

    fn on_read(&mut self, token: u64, blocks: Result<Vec<IndexedBlock>, SegmentNumber>) {
        let Some(purpose) = self.cx.pending.finish(token) else { return };
        if let Err(number) = blocks {
            self.on_segment_damaged(SegmentId { group: purpose.room().group(), number });
            self.cx.segments.on_read(purpose.room(), number, false);
        }
        match (purpose, blocks) {
            (Purpose::Page { room, number }, blocks) => {
                self.close_feeds_left_to_archive(room);
                let block = blocks.ok().and_then(|mut read| read.pop());
                let state = self.replicas.get(room.group()).and_then(Replica::state);
                let turns = state.and_then(|it| Some(it.turns(it.find(room).ok()?.1)));
                block_read(room, number, block, turns, &mut self.cx);
            }
            (Purpose::Probe { room, number }, Ok(_)) => {
                self.cx.segments.on_read(room, number, true)
            }
            _ => {}
        }
    }

    fn on_snapshot_checked(&mut self, token: u64, checked: Option<CheckedSnapshot>) {
        let Some(Purpose::Check { task, seat, packed }) = self.cx.pending.finish(token) else {
            return;
        };
        let (SnapshotTask { room, term, mut header }, mut kept) = (task, None);
        if let Some(CheckedSnapshot { name, repacked }) = checked {
            let packed = repacked.map_or(packed, Into::into);
            header.packed_len = packed.len() as u32;
            kept = Some(StoredSnapshot::new(header, name));
            self.cx.stats.snapshots_accepted += 1;
            let bytes = packed.len() + size_of_val(&(room, name));
            for (room, name) in self.cx.snapshots.insert((room, name), packed, bytes) {
                self.tell_sequencer(room, None, |sequencer, _| sequencer.snapshot_evicted(name));
            }
        } else {
            self.cx.stats.snapshots_rejected += 1;
        }
        self.tell_sequencer(room, Some(term), |sequencer, now| match seat {
            Some(seat) => {
                let kept = kept.map(|it| (it.name, it.header.packed_len));
                sequencer.snapshot_checked(header.claim.turn, seat, kept);
            }
            None => sequencer.snapshot_read(now, header.claim.turn, kept),
        });
    }

    /// Runs `tell` on the room's sequencer, if this host leads the room. If `term` is given, it
    /// must still be the leader's term.
    pub(super) fn tell_sequencer(
        &mut self,
        room: MatchId,
        term: Option<u64>,
        tell: impl FnOnce(&mut Sequencer, Time),
    ) {
        if let Some(mut leading) = self.replicas.leading(room.group(), &mut self.cx)
            && term.is_none_or(|term| term == leading.leader.term)
        {
            leading.tell_sequencer(room, tell);
        }
    }
}
