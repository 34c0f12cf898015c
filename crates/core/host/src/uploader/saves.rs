//! The snapshots that are on their way to the archive, within a budget of bytes.
//!
//! A room *reserves* space before it asks a seat for a snapshot. The bytes are then *pinned* here until they are
//! written, so no seat uploads them twice. A match has at most one snapshot that waits, and one write under way.
//!
//! A reservation rests on a seat's word, and the seat may then upload as slowly as it can. So a request is not kept
//! waiting by one that has been held for longer than the request's own upload should take, nor by larger requests.
//! Those that overtake a request leave room for it, so it waits only for the ones that came before it.

use super::backoff::Writer;
use crate::interface::{Job, SnapshotTask};
use crate::outbox::Outbox;
use bytes::Bytes;
use ironfield_core_room::{ArchiveNeeds, upload_awaited_for};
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
    /// The same, the smallest first.
    by_len: [BTreeSet<(usize, Time, MatchId)>; 2],
    /// For each budget, the lengths of the granted reservations, the oldest first.
    granted: [BTreeMap<(Time, MatchId), usize>; 2],
    pinned: BTreeMap<MatchId, Pinned>,
    /// The pinned snapshots, in the order in which they are due.
    due: BTreeSet<(Time, MatchId)>,
    writes: BTreeMap<MatchId, Pinned>,
    /// For each budget, the bytes that are reserved, pinned or being written.
    used: [usize; 2],
    /// How many of those are only reserved.
    reserved: [usize; 2],
}

#[derive(Clone, Copy)]
struct Reservation {
    len: usize,
    since: Time,
    granted_at: Option<Time>,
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
        let waiting = self.unreserve(room).filter(|it| it.granted_at.is_none());
        let (since, budget) = (waiting.map_or(now, |it| it.since), budget_of(len));
        self.reservations.insert(room, Reservation { len, since, granted_at: None });
        self.queues[budget].insert((since, room));
        self.by_len[budget].insert((len, since, room));
        self.queues[budget].first() == Some(&(since, room)) && self.try_grant(now, room)
    }

    /// Grants the oldest request if that fits, or else the smallest, and returns its room.
    pub fn grant(&mut self, now: Time) -> Option<MatchId> {
        (0..BUDGETS.len()).find_map(|budget| {
            let (&(_, oldest), &(len, _, smallest)) =
                self.queues[budget].first().zip(self.by_len[budget].first())?;
            if self.try_grant(now, oldest) {
                return Some(oldest);
            }
            (self.may_overtake(oldest, len) && self.try_grant(now, smallest)).then_some(smallest)
        })
    }

    /// Whether that request would fit beside all that have come after it and got space, and one more of this length.
    fn may_overtake(&self, waiting: MatchId, len: usize) -> bool {
        let Reservation { len: wanted, since, .. } = self.reservations[&waiting];
        let granted = self.reservations.values().filter(|it| it.granted_at.is_some());
        let kept = self.pinned.values().chain(self.writes.values());
        let held =
            granted.map(|it| (it.since, it.len)).chain(kept.map(|it| (it.since, it.packed.len())));
        let later = held.filter(|&(at, len)| at > since && budget_of(len) == budget_of(wanted));
        len < wanted
            && later.map(|it| it.1).sum::<usize>() + len + wanted <= BUDGETS[budget_of(wanted)]
    }

    fn try_grant(&mut self, now: Time, room: MatchId) -> bool {
        let Some(reservation) = self.reservations.get_mut(&room) else { return false };
        let Reservation { len, since, .. } = *reservation;
        let (budget, patience) = (budget_of(len), upload_awaited_for(len as u32));
        let overdue = self.granted[budget].iter().take_while(|((at, _), _)| now - *at > patience);
        let used = self.used[budget] - overdue.map(|(_, len)| len).sum::<usize>();
        if used > 0 && used + len > BUDGETS[budget] {
            return false;
        }
        reservation.granted_at = Some(now);
        self.queues[budget].remove(&(since, room));
        self.by_len[budget].remove(&(len, since, room));
        self.granted[budget].insert((now, room), len);
        self.used[budget] += len;
        self.reserved[budget] += len;
        true
    }

    /// Ends a room's reservation, and returns it.
    fn unreserve(&mut self, room: MatchId) -> Option<Reservation> {
        let ended @ Reservation { len, since, granted_at } = self.reservations.remove(&room)?;
        let budget = budget_of(len);
        self.queues[budget].remove(&(since, room));
        self.by_len[budget].remove(&(len, since, room));
        if let Some(at) = granted_at {
            self.granted[budget].remove(&(at, room));
            self.used[budget] -= len;
            self.reserved[budget] -= len;
        }
        Some(ended)
    }

    /// Keeps a snapshot in its room's reserved space. Returns the one that is dropped, if any: an older one that was
    /// waiting, or this one if it came so late that others have taken the space.
    pub fn pin(&mut self, now: Time, task: SnapshotTask, packed: Bytes) -> Option<SnapshotTask> {
        let since = self.unreserve(task.room).map_or(now, |it| it.since);
        let kept = self.used.iter().sum::<usize>() - self.reserved.iter().sum::<usize>();
        if kept + packed.len() > BUDGETS.iter().sum() {
            return Some(task);
        }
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

    /// How many bytes are kept or promised. Space that has been promised twice counts once.
    pub fn bytes(&self) -> usize {
        let of = |at: usize| self.used[at].min(BUDGETS[at]).max(self.used[at] - self.reserved[at]);
        (0..BUDGETS.len()).map(of).sum()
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

#[cfg(test)]
mod tests {
    use super::*;
    use ironfield_protocol::Digest;
    use ironfield_protocol::client::{SnapshotClaim, SnapshotHeader};

    #[test]
    fn slow_uploads_that_all_come_in_the_end_are_kept_only_within_the_budget() {
        const LEN: usize = 60 << 20;
        let (mut saves, packed) = (Saves::default(), Bytes::from(vec![0; LEN]));
        let rooms = Vec::from_iter((0..6).map(|it| MatchId([it; 16])));
        let granted = rooms.iter().filter(|&&room| saves.reserve(Time::ZERO, room, LEN)).count();
        let after = |seconds| Time::ZERO + Duration::from_secs(seconds);
        assert_eq!((granted, saves.grant(after(260))), (3, None));
        assert_eq!(std::iter::from_fn(|| saves.grant(after(270))).count(), 3);

        let claim = SnapshotClaim { turn: 0, hash: 7.into(), digest: Digest::default(), len: 0 };
        let header = SnapshotHeader { claim, link: Default::default(), packed_len: 0 };
        let pin = |&room: &MatchId| {
            saves.pin(after(300), SnapshotTask { room, term: 1, header }, packed.clone())
        };
        assert_eq!(rooms.iter().filter_map(pin).count(), 2);
        assert_eq!(saves.bytes(), 4 * LEN);
    }

    #[test]
    fn an_endless_supply_of_smaller_saves_does_not_starve_a_larger_one() {
        let (mut saves, large) = (Saves::default(), MatchId([0; 16]));
        let after = |ms| Time::ZERO + Duration::from_millis(ms);
        let mut uploading = Vec::from_iter((1..=16).map(|it| MatchId([it; 16])));
        assert!(uploading.iter().all(|&room| saves.reserve(Time::ZERO, room, 12 << 20)));
        assert!(!saves.reserve(after(1), large, 15 << 20));
        let is_granted = (1..=32).any(|step| {
            // The oldest upload ends, and its match asks again.
            let now = after(400 * step);
            saves.reserve(now, uploading.remove(0), 12 << 20);
            uploading.extend(std::iter::from_fn(|| saves.grant(now)));
            uploading.contains(&large)
        });
        assert!(is_granted);
    }
}
