//! The snapshots that are on their way to the archive, within a budget of bytes.
//!
//! A room *reserves* space before it asks a seat for a snapshot. The bytes are then *pinned* here until they are
//! written, so no seat uploads them twice. A match has at most one snapshot that waits, and one write under way.

use super::backoff::Writer;
use crate::interface::{Job, SnapshotTask};
use crate::outbox::Outbox;
use bytes::Bytes;
use ironfield_core_room::ArchiveNeeds;
use ironfield_protocol::{MatchId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Small snapshots have a budget and a queue of their own, so that slow uploads of large ones cannot hold them up.
const SMALL_BYTES_MAX: usize = 512 << 10;
const BUDGETS: [usize; 2] = [64 << 20, 192 << 20];

const WRITES_MAX: usize = 16;
const RETRY_AFTER: Duration = Duration::from_secs(1);

fn budget_of(len: usize) -> usize {
    usize::from(len > SMALL_BYTES_MAX)
}

#[derive(Default)]
pub struct Saves {
    reservations: BTreeMap<MatchId, Reservation>,
    /// For each budget, the reservations that wait for space in it, the oldest first.
    queues: [BTreeSet<(Time, MatchId)>; 2],
    pinned: BTreeMap<MatchId, Pinned>,
    /// The pinned snapshots, in the order in which they are due.
    due: BTreeSet<(Time, MatchId)>,
    writes: BTreeMap<MatchId, Pinned>,
    /// For each budget, the bytes that are reserved, pinned or being written.
    used: [usize; 2],
}

#[derive(Clone, Copy)]
struct Reservation {
    len: usize,
    since: Time,
    is_granted: bool,
}

struct Pinned {
    task: SnapshotTask,
    packed: Bytes,
    since: Time,
    due: Time,
    tried_at: Option<Time>,
}

impl Saves {
    /// Takes a room's request for space, and returns whether that is granted at once. Otherwise it waits for
    /// [`grant`](Self::grant). It replaces the room's last request, and keeps that one's place only if it was still
    /// waiting. Otherwise a room whose uploads keep failing would hold its space for ever.
    pub fn reserve(&mut self, now: Time, room: MatchId, len: usize) -> bool {
        let waiting = self.unreserve(room).filter(|it| !it.is_granted);
        let (since, budget) = (waiting.map_or(now, |it| it.since), budget_of(len));
        self.reservations.insert(room, Reservation { len, since, is_granted: false });
        self.queues[budget].insert((since, room));
        self.queues[budget].first() == Some(&(since, room)) && self.grant_in(budget).is_some()
    }

    /// Grants the next request that fits, and returns its room.
    pub fn grant(&mut self) -> Option<MatchId> {
        (0..BUDGETS.len()).find_map(|budget| self.grant_in(budget))
    }

    fn grant_in(&mut self, budget: usize) -> Option<MatchId> {
        let &(_, room) = self.queues[budget].first()?;
        let (reservation, used) = (self.reservations.get_mut(&room)?, &mut self.used[budget]);
        if *used > 0 && *used + reservation.len > BUDGETS[budget] {
            return None;
        }
        (*used, reservation.is_granted) = (*used + reservation.len, true);
        self.queues[budget].pop_first();
        Some(room)
    }

    /// Ends a room's reservation, and returns it.
    fn unreserve(&mut self, room: MatchId) -> Option<Reservation> {
        let ended @ Reservation { len, since, is_granted } = self.reservations.remove(&room)?;
        self.queues[budget_of(len)].remove(&(since, room));
        self.used[budget_of(len)] -= if is_granted { len } else { 0 };
        Some(ended)
    }

    /// Keeps a snapshot in its room's reserved space. Returns the older one that was waiting, which is dropped.
    pub fn pin(&mut self, now: Time, task: SnapshotTask, packed: Bytes) -> Option<SnapshotTask> {
        let since = self.unreserve(task.room).map_or(now, |it| it.since);
        let older = self.unpin(task.room);
        let since = older.as_ref().map_or(since, |it| it.since);
        self.keep(Pinned { task, packed, since, due: now, tried_at: None });
        older.map(|it| it.task)
    }

    fn keep(&mut self, pinned: Pinned) {
        self.used[budget_of(pinned.packed.len())] += pinned.packed.len();
        self.due.insert((pinned.due, pinned.task.room));
        self.pinned.insert(pinned.task.room, pinned);
    }

    fn unpin(&mut self, room: MatchId) -> Option<Pinned> {
        let pinned = self.pinned.remove(&room)?;
        self.used[budget_of(pinned.packed.len())] -= pinned.packed.len();
        self.due.remove(&(pinned.due, room));
        Some(pinned)
    }

    fn due_rooms(&self, now: Time) -> impl Iterator<Item = MatchId> {
        let due = self.due.iter().take_while(move |(due, _)| *due <= now);
        due.map(|&(_, room)| room).filter(|room| !self.writes.contains_key(room))
    }

    /// Those that would begin if they were let, each with the time of its last try.
    pub(super) fn waiting(&self, now: Time) -> impl Iterator<Item = (Option<Time>, Writer)> {
        self.due_rooms(now).map(|room| (self.pinned[&room].tried_at, Writer::Save(room)))
    }

    pub(super) fn begin_writes(
        &mut self,
        now: Time,
        admit: &mut impl FnMut(Writer) -> bool,
        out: &mut Outbox,
    ) {
        let admitted = self.due_rooms(now).filter(|&room| admit(Writer::Save(room)));
        for room in Vec::from_iter(admitted.take(WRITES_MAX - self.writes.len())) {
            let Some(pinned) = self.unpin(room) else { continue };
            out.job(Job::ArchiveSnapshot { task: pinned.task, packed: pinned.packed.clone() });
            self.used[budget_of(pinned.packed.len())] += pinned.packed.len();
            self.writes.insert(room, Pinned { tried_at: Some(now), ..pinned });
        }
    }

    /// Ends a write, and returns whether that is the end of its snapshot here. One that has failed waits for another
    /// try, unless a newer one has come meanwhile.
    pub(super) fn finish(&mut self, now: Time, task: SnapshotTask, is_safe: bool) -> bool {
        let Some(write) = self.writes.remove(&task.room) else { return true };
        self.used[budget_of(write.packed.len())] -= write.packed.len();
        let is_over = is_safe || self.pinned.contains_key(&task.room);
        if !is_over {
            self.keep(Pinned { due: now + RETRY_AFTER, ..write });
        }
        is_over
    }

    /// Frees whatever its room no longer needs. `needs` gives that, with the term in which this host leads the room.
    pub fn free_unneeded(&mut self, mut needs: impl FnMut(MatchId) -> Option<(u64, ArchiveNeeds)>) {
        for room in Vec::from_iter(self.reservations.keys().copied()) {
            if !needs(room).is_some_and(|(_, it)| it.reservation) {
                self.unreserve(room);
            }
        }
        for task in Vec::from_iter(self.pinned.values().map(|it| it.task)) {
            let wanted = needs(task.room).map(|(term, it)| (term, it.write));
            if wanted != Some((task.term, Some(task.header.claim))) {
                self.unpin(task.room);
            }
        }
    }

    pub fn bytes(&self) -> usize {
        self.used.iter().sum()
    }

    /// Whether a slot and this many bytes of the budget are unused.
    pub(super) fn can_spare(&self, bytes: usize) -> bool {
        self.writes.len() < WRITES_MAX && self.bytes() + bytes <= BUDGETS.iter().sum()
    }

    /// Since when the oldest snapshot has been wanted, of those whose bytes are here.
    pub(super) fn oldest(&self) -> Option<Time> {
        self.pinned.values().chain(self.writes.values()).map(|it| it.since).min()
    }
}
