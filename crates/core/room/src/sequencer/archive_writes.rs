//! Gets a snapshot from a seat into the archive, and notes in the log that it is there.
//!
//! The room first reserves space in its host's budget, so that no seat uploads bytes that cannot be kept. It seeks one
//! snapshot at a time, the newest first. The host then keeps the bytes, and retries the write by itself.

use super::{RoomEffect, Sequencer};
use crate::Room;
use crate::record::Note;
use crate::snapshot::packed_len_max;
use crate::snapshot_vote::interval;
use ironfield_protocol::api::{ArchivedSnapshot, Phase};
use ironfield_protocol::client::{SnapshotClaim, SnapshotHeader};
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{SeatSet, Time, TurnNumber};
use std::task::Poll;
use std::time::Duration;

/// The wait before a snapshot is sought again, after the host has dropped it.
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// A snapshot that has not reached the archive in this time is given up.
const RETRIED_FOR: Duration = Duration::from_secs(600);

/// How much play a request waits for an open vote, if an older snapshot can be had. A vote of a slow match with a
/// seat away can outlast the request.
const VOTE_WAIT: Duration = Duration::from_secs(8);

/// How long the end of a write is remembered, for those who are asking about it.
const SETTLED_FOR: Duration = Duration::from_secs(3);

/// A write that is older than this is not reopened, so no seat can keep one going by coming back again and again.
const REOPENED_WITHIN: Duration = Duration::from_secs(20);

/// The snapshots that are on their way to the archive.
#[derive(Debug, Default)]
pub(super) struct ArchiveWrites {
    all: Vec<Write>,
    reservation: Option<Reservation>,
    /// The seats that were attached at the last tick of a pause.
    attached_in_pause: SeatSet,
    /// The last snapshot that the archive was asked to take.
    last_sent: Option<SnapshotClaim>,
}

/// Space in the host's budget, for the write with this `before`.
#[derive(Clone, Copy, Debug)]
struct Reservation {
    before: TurnNumber,
    is_granted: bool,
}

/// What the host must keep for a room's writes. It may free anything else.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveNeeds {
    /// The space that the room last asked for.
    pub reservation: bool,
    /// The bytes of this snapshot.
    pub write: Option<SnapshotClaim>,
}

/// What a write needs next.
pub(super) enum Step {
    /// Space for this many bytes. Answer with [`Sequencer::archive_reserved`].
    Reserve(u32),
    /// The newest snapshot below this turn. Answer with [`ArchiveWrites::found`].
    Find(TurnNumber),
}

/// The archiving of the newest snapshot of a turn below `before` that can be had.
#[derive(Debug)]
struct Write {
    before: TurnNumber,
    since: Time,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Due(Time),
    Finding,
    Writing(SnapshotClaim),
    Settled(Option<SnapshotClaim>, Time),
}

impl ArchiveWrites {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn begin(&mut self, now: Time, before: TurnNumber) {
        if self.all.iter().all(|it| it.before != before) {
            self.all.push(Write { before, since: now, stage: Stage::Due(now) });
        }
    }

    /// Whether the write with this `before` has had all its time.
    pub fn is_overdue(&self, now: Time, before: TurnNumber) -> bool {
        self.all.iter().any(|it| it.before == before && now - it.since >= RETRIED_FOR)
    }

    /// Searches again for the writes that made do with an older snapshot or none, since a seat has come.
    pub fn reopen(&mut self, now: Time) {
        for write in self.all.iter_mut().filter(|it| now - it.since < REOPENED_WITHIN) {
            if let Stage::Settled(claim, _) = write.stage
                && claim.is_none_or(|it| it.turn + 1 < write.before)
            {
                write.stage = Stage::Due(now);
            }
        }
    }

    /// The newest snapshot that the host has been given, and has yet to write.
    fn being_written(&self) -> Option<SnapshotClaim> {
        let claim =
            |it: &Write| if let Stage::Writing(claim) = it.stage { Some(claim) } else { None };
        self.all.iter().filter_map(claim).max_by_key(|it| it.turn)
    }

    /// Ends the writes that have taken too long, or that could no longer be noted in the log.
    fn expire(&mut self, now: Time, room: &Room) {
        self.all.retain(|it| !matches!(it.stage, Stage::Settled(_, at) if now - at >= SETTLED_FOR));
        for write in
            self.all.iter_mut().filter(|it| room.is_ended() || now - it.since >= RETRIED_FOR)
        {
            if let Stage::Due(_) | Stage::Writing(_) = write.stage {
                write.stage = Stage::Settled(None, now);
            }
        }
    }

    pub fn next_step(&mut self, now: Time, room: &Room) -> Option<Step> {
        self.expire(now, room);
        while self.all.iter().all(|it| it.stage != Stage::Finding) {
            // The host keeps one snapshot for each match, so a write of an older one must wait.
            let held = self.being_written();
            let is_due = |it: &&mut Write| {
                matches!(it.stage, Stage::Due(at) if at <= now)
                    && held.is_none_or(|held| held.turn < it.before)
            };
            let Some(write) = self.all.iter_mut().filter(is_due).max_by_key(|it| it.before) else {
                self.reservation = None;
                break;
            };
            let (before, saves) = (write.before, &room.state.saves);
            let claims = || room.winners(before).map(|it| it.claim);
            let newest = claims().next();
            if let Some(claim) = newest.filter(|&it| held == Some(it) || saves.is_archived(it)) {
                write.stage = if held == newest {
                    Stage::Writing(claim)
                } else {
                    Stage::Settled(newest, now)
                };
                continue;
            }
            return match self.reservation.filter(|it| it.before == before) {
                Some(Reservation { is_granted: false, .. }) => None,
                Some(_) => {
                    write.stage = Stage::Finding;
                    Some(Step::Find(before))
                }
                None => {
                    self.reservation = Some(Reservation { before, is_granted: false });
                    let lens = claims().take_while(|&it| !saves.is_archived(it)).map(|it| it.len);
                    Some(Step::Reserve(lens.max().map_or(0, packed_len_max)))
                }
            };
        }
        None
    }

    pub fn found(
        &mut self,
        now: Time,
        room: &Room,
        before: TurnNumber,
        snapshot: Option<StoredSnapshot>,
    ) -> Option<RoomEffect> {
        let (claim, held) = (snapshot.map(|it| it.header.claim), self.being_written());
        let write = self.all.iter_mut().find(|it| it.before == before)?;
        self.reservation = None;
        if let Some(held) = held.filter(|held| claim.is_none_or(|it| it.turn <= held.turn)) {
            write.stage = Stage::Writing(held);
            return None;
        }
        let unarchived = snapshot.filter(|it| !room.state.saves.is_archived(it.header.claim));
        self.last_sent = unarchived.as_ref().map(|it| it.header.claim).or(self.last_sent);
        write.stage = match unarchived {
            Some(stored) => Stage::Writing(stored.header.claim),
            None => Stage::Settled(claim, now),
        };
        unarchived.map(RoomEffect::WriteToArchive)
    }

    fn written(&mut self, now: Time, claim: SnapshotClaim, is_safe: bool) {
        for write in self.all.iter_mut().filter(|it| it.stage == Stage::Writing(claim)) {
            write.stage = match is_safe {
                true => Stage::Settled(Some(claim), now),
                false => Stage::Due(now + RETRY_AFTER),
            };
        }
    }
}

impl Sequencer {
    /// Has the newest snapshot of a turn below `before` put in the archive, of those that a seat can deliver. Ask
    /// until that is saved. The answer is the snapshot's turn, if there is one.
    pub fn archive_snapshot(
        &mut self,
        now: Time,
        room: &Room,
        before: TurnNumber,
    ) -> Poll<Option<TurnNumber>> {
        let (votes, saves) = (&room.state.snapshot_votes, &room.state.saves);
        let is_voting = votes.iter().any(|vote| vote.turn < before && !vote.is_closed());
        // A request can outlast its vote while the archive is down. A later snapshot then takes that one's place.
        let is_near =
            |it: &ArchivedSnapshot| before.saturating_sub(it.claim.turn) <= interval(&self.spec);
        let is_overtaken = votes.iter().next().is_some_and(|oldest| oldest.turn >= before)
            && self.uploads.archive_writes.last_sent.is_some_and(|it| !saves.is_archived(it))
            && !room.archived_snapshots().iter().any(is_near);
        let newest = room
            .winners(if is_overtaken { room.turns() } else { before })
            .next()
            .map(|it| it.claim);
        let waited = self.spec.period() * room.turns().saturating_sub(before);
        if is_voting && room.phase() == Phase::Playing && (waited < VOTE_WAIT || newest.is_none()) {
            return Poll::Pending;
        }
        let Some(wanted) = newest.filter(|&claim| !saves.is_archived(claim)) else {
            return Poll::Ready(newest.map(|claim| claim.turn));
        };
        let (writes, before) = (&mut self.uploads.archive_writes, wanted.turn + 1);
        match writes.all.iter().find(|it| it.before == before).map(|it| it.stage) {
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
        self.uploads.archive_writes.begin(now, self.record.state.turns);
        self.uploads_idle = false;
    }

    /// Seeks the snapshot of an official's pause again whenever one of its backers connects. The first search may have
    /// ended with another leader, or found nobody.
    pub(super) fn review_pause(&mut self, now: Time) {
        let (state, writes) = (&self.record.state, &mut self.uploads.archive_writes);
        let attached = self.lifecycle.attached();
        let came = attached - std::mem::replace(&mut writes.attached_in_pause, attached);
        if came.is_empty() || !state.officials.has_paused() || self.suspension.is_some() {
            return;
        }
        let newest = state.snapshot_votes.iter().rev().find_map(|vote| vote.winner());
        if newest.is_some_and(|(claim, backers)| {
            !state.saves.is_archived(claim) && !(backers & came).is_empty()
        }) {
            writes.all.retain(|it| !matches!(it.stage, Stage::Settled(..)));
            self.archive_for_pause(now);
        }
    }

    /// Takes the answer to a [`RoomEffect::ReserveForArchive`].
    pub fn archive_reserved(&mut self) {
        self.uploads.archive_writes.reservation.iter_mut().for_each(|it| it.is_granted = true);
    }

    pub fn archive_needs(&self) -> ArchiveNeeds {
        let writes = &self.uploads.archive_writes;
        ArchiveNeeds { reservation: writes.reservation.is_some(), write: writes.being_written() }
    }

    /// Takes the answer to a [`RoomEffect::WriteToArchive`]. It is not `is_safe` if the host has dropped the bytes.
    pub fn snapshot_written(&mut self, now: Time, header: SnapshotHeader, is_safe: bool) {
        self.uploads.archive_writes.written(now, header.claim, is_safe);
        if is_safe && self.record.state.phase != Phase::Ended {
            self.record.note(Note::SnapshotArchived(Box::new(header.claim), header.link));
        }
    }
}
