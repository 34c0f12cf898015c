//! The leader's part in suspending and forking matches.

use crate::api::call::{Refusal, SaveCall};
use crate::group::command::{Command, Slot};
use crate::interface::SnapshotTask;
use crate::leader::state::Leading;
use crate::leader::waiters::Operation;
use ironfield_core_room::{ArchiveNeeds, OrderError};
use ironfield_protocol::MatchId;
use ironfield_protocol::upstream::StoredSnapshot;
use std::task::Poll;

impl super::Leader {
    /// What the uploader must keep for the room in this slot.
    pub fn archive_needs(&mut self, slot: Slot) -> Option<ArchiveNeeds> {
        Some(self.led(slot)?.sequencer.as_ref()?.archive_needs())
    }
}

impl Leading<'_> {
    /// Acts on a call, and returns its command, if it has one, and what it is to be answered with.
    pub(super) fn on_save_call(
        &mut self,
        id: MatchId,
        call: &SaveCall,
    ) -> Result<(Option<Command<'static>>, Operation), Refusal> {
        let hosted = self.state.find(id).ok().map(|(_, hosted)| hosted);
        let operation = match *call {
            SaveCall::FinishFork(ref snapshot) => {
                let command = Command::FinishFork(id, snapshot.clone());
                return Ok((Some(command), Operation::Status(id)));
            }
            SaveCall::Recording => Operation::Recording { id, must_be_over: false },
            _ if hosted.is_some_and(|it| it.held.is_some()) => return Err(Refusal::Held),
            _ if hosted.is_none_or(|it| it.is_over()) => Operation::Status(id),
            SaveCall::Suspend => {
                let mut outcome = Err(OrderError::NotStarted);
                self.tell_sequencer(id, |it, now| outcome = it.suspend(now));
                outcome.map_or_else(|why| Operation::Refuse(why.into()), |()| Operation::Done)
            }
            SaveCall::ArchiveSnapshot { before } => {
                let mut progress = Poll::Ready(None);
                if let Some(hosted) = hosted {
                    self.tell_sequencer(id, |it, now| {
                        progress = it.archive_snapshot(now, &hosted.room, before);
                    });
                }
                if progress.is_ready() { Operation::Status(id) } else { Operation::Done }
            }
        };
        Ok((None, operation))
    }

    /// Hands a snapshot to the uploader, which keeps its bytes until they are written.
    pub(super) fn write_to_archive(&mut self, room: MatchId, stored: StoredSnapshot) {
        let (task, cx) =
            (SnapshotTask { room, term: self.leader.term, header: stored.header }, &mut *self.cx);
        let dropped = match cx.snapshots.get((room, stored.name)).cloned() {
            Some(packed) => cx.uploader.saves.pin(cx.now, task, packed),
            None => Some(task),
        };
        cx.uploader.begin_writes(cx.now, &mut cx.out);
        if let Some(task) = dropped {
            self.on_snapshot_archived(task, false);
        }
    }

    pub fn on_snapshot_archived(&mut self, task: SnapshotTask, is_safe: bool) {
        if task.term == self.leader.term {
            self.tell_sequencer(task.room, |it, now| {
                it.snapshot_written(now, task.header, is_safe)
            });
        }
    }
}
