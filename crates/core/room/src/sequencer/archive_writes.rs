//! Gets a snapshot from a seat into the archive.

use super::effects::RoomEffect;
use crate::Room;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::upstream::StoredSnapshot;
use ironfield_protocol::{Time, TurnNumber};
use std::time::Duration;

const RETRY_AFTER: Duration = Duration::from_secs(1);

/// An archive that has refused a snapshot for this long is given up on.
const RETRIED_FOR: Duration = Duration::from_secs(600);

/// How long the end of a write is remembered, for those who are asking about it.
const SETTLED_FOR: Duration = Duration::from_secs(3);

/// The snapshots that are on their way to the archive.
#[derive(Debug, Default)]
pub(super) struct ArchiveWrites(Vec<Write>);

/// The archiving of the newest snapshot of a turn below `before` that can be had.
#[derive(Debug)]
pub(super) struct Write {
    pub(super) before: TurnNumber,
    since: Time,
    pub(super) stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    Due(Time),
    Finding,
    Writing(SnapshotClaim),
    Settled(Option<SnapshotClaim>, Time),
}

impl ArchiveWrites {
    pub fn stage(&self, before: TurnNumber) -> Option<Stage> {
        self.0.iter().find(|it| it.before == before).map(|it| it.stage)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn begin(&mut self, now: Time, before: TurnNumber) {
        if self.0.iter().all(|it| it.before != before) {
            self.0.push(Write { before, since: now, stage: Stage::Due(now) });
        }
    }

    /// The `before` of a write that needs its snapshot found. Answer with [`ArchiveWrites::found`].
    pub fn next_to_find(&mut self, now: Time) -> Option<TurnNumber> {
        self.0.retain(|it| !matches!(it.stage, Stage::Settled(_, at) if now - at >= SETTLED_FOR));
        let write = self.0.iter_mut().find(|it| matches!(it.stage, Stage::Due(at) if at <= now))?;
        write.stage = Stage::Finding;
        Some(write.before)
    }

    pub fn found(
        &mut self,
        now: Time,
        room: &Room,
        before: TurnNumber,
        snapshot: Option<StoredSnapshot>,
    ) -> Option<RoomEffect> {
        let write = self.0.iter_mut().find(|it| it.before == before)?;
        let unarchived = snapshot.filter(|it| !room.state.saves.is_archived(it.header.claim));
        write.stage = match unarchived {
            Some(stored) => Stage::Writing(stored.header.claim),
            None => Stage::Settled(snapshot.map(|it| it.header.claim), now),
        };
        unarchived.map(RoomEffect::WriteToArchive)
    }

    pub(super) fn written(&mut self, now: Time, claim: SnapshotClaim, is_safe: bool) {
        for write in self.0.iter_mut().filter(|it| it.stage == Stage::Writing(claim)) {
            write.stage = match is_safe || now - write.since >= RETRIED_FOR {
                true => Stage::Settled(is_safe.then_some(claim), now),
                false => Stage::Due(now + RETRY_AFTER),
            };
        }
    }
}
