//! Chooses the snapshots that go into the archive, and notes in the log that they are there.

use crate::Room;
use crate::record::Note;
use crate::sequencer::Sequencer;
use crate::sequencer::archive_writes::Stage;
use ironfield_protocol::api::Phase;
use ironfield_protocol::client::SnapshotHeader;
use ironfield_protocol::format::Needs;
use ironfield_protocol::{Time, TurnNumber};
use std::task::Poll;

impl Sequencer {
    /// Has the newest snapshot of a turn below `before` put in the archive, of those that a seat can deliver. Ask
    /// until that is saved. The answer is the snapshot's turn, if there is one. The cell must use format 2.
    pub fn archive_snapshot(
        &mut self,
        now: Time,
        room: &Room,
        before: TurnNumber,
    ) -> Poll<Option<TurnNumber>> {
        let (votes, saves) = (&room.state.snapshot_votes, &room.state.saves);
        let is_voting = votes.iter().any(|vote| vote.turn < before && !vote.is_closed());
        if is_voting && room.phase() == Phase::Playing {
            return Poll::Pending;
        }
        let newest = room.winners(before).next().map(|it| it.claim);
        let Some(wanted) = newest.filter(|&claim| !saves.is_archived(claim)) else {
            return Poll::Ready(newest.map(|claim| claim.turn));
        };
        let (writes, before) = (&mut self.uploads.archive_writes, wanted.turn + 1);
        match writes.stage(before) {
            Some(Stage::Settled(claim, _)) if claim.is_none_or(|it| saves.is_archived(it)) => {
                return Poll::Ready(claim.map(|claim| claim.turn));
            }
            _ => writes.begin(now, before),
        }
        self.uploads_idle = false;
        Poll::Pending
    }

    /// Has the newest snapshot archived, since every player may quit during an official's pause.
    pub(super) fn archive_for_pause(&mut self, now: Time) {
        if Needs::<2>::met_by_scope().is_some() {
            self.uploads.archive_writes.begin(now, self.record.state.turns);
            self.uploads_idle = false;
        }
    }

    /// Takes the answer to a [`WriteToArchive`](crate::RoomEffect::WriteToArchive).
    pub fn snapshot_written(
        &mut self,
        now: Time,
        needs: Needs<2>,
        header: SnapshotHeader,
        is_safe: bool,
    ) {
        self.uploads.archive_writes.written(now, header.claim, is_safe);
        if is_safe && self.record.state.phase != Phase::Ended {
            self.record.note(Note::SnapshotArchived(needs, Box::new(header.claim), header.link));
        }
    }
}
