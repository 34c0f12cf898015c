//! Keeps the store's live copy of each group that this host leads, from which another cell can rescue its matches.
//!
//! A group stores one piece for each segment, with its list of matches, and deletes those that no match needs any more.
//! What waits is on the disk anyway, so nothing piles up here. `journal/lost-cell.md` has the reasoning.

use crate::group::state::State;
use crate::ids::SegmentNumber;
use crate::interface::CopyStep;
use crate::raft::log::Checkpoint;
use crate::raft::position::Position;
use ironfield_core_archive::{Piece, PieceName, Place};
use ironfield_protocol::api::MatchStatus;
use ironfield_protocol::{GroupId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, RangeBounds};
use std::time::Duration;

const JOBS_MAX: usize = 4;

/// What a job counts for in the uploader's budget: a full segment, and its packed form.
pub(super) const JOB_BYTES: usize = 8 << 20;

const DELETES_MAX: usize = 16;

/// A new leader waits this long, so that a failover has the host to itself.
const SETTLES_FOR: Duration = Duration::from_secs(1);

/// A list is stored by itself after this long, unless the next segment has taken it along by then.
const LIST_DUE_AFTER: Duration = Duration::from_secs(32);

const RETRY_AFTER: Duration = Duration::from_secs(2);

/// The pieces are looked up again after this many updates, since a deposed leader's write may land late.
const UPDATES_BETWEEN_LOOKS: u32 = 64;

/// A group, as its leader has applied it. `checkpoint` is that of its last compaction.
#[derive(Clone, Copy)]
pub struct Original<'a> {
    pub state: &'a State,
    pub checkpoint: &'a Checkpoint,
    pub applied: Position,
}

#[derive(Default)]
pub struct Copies {
    groups: BTreeMap<GroupId, Copy>,
    /// A job may outlast the term in which it began.
    jobs: BTreeSet<GroupId>,
    /// No job begins before this.
    retry_at: Time,
    /// The store's mark, under which the pieces were found.
    mark: Option<u64>,
}

struct Copy {
    term: u64,
    /// The pieces that the store has once the current job has succeeded, if they are known.
    stored: Option<BTreeSet<PieceName>>,
    updates: u32,
    list_due: Time,
    /// The matches in the last list, if that came with no segment. A group whose matches all wait does not repeat it.
    last_list: Option<Vec<MatchStatus>>,
    /// It is reviewed at this time, or sooner if the group has another checkpoint.
    review_at: Time,
    checkpoint: Option<Position>,
    /// Since when it has had something to do.
    behind_since: Option<Time>,
}

impl Copies {
    /// Keeps the copies of just these groups, each with the term in which this host leads it.
    pub fn follow(&mut self, now: Time, groups: &BTreeMap<GroupId, u64>, mark: Option<u64>) {
        if std::mem::replace(&mut self.mark, mark) != mark {
            self.groups.clear();
        }
        self.groups.retain(|group, copy| groups.get(group) == Some(&copy.term));
        for (&group, &term) in groups {
            self.groups.entry(group).or_insert(Copy {
                term,
                stored: None,
                updates: 0,
                list_due: now,
                last_list: None,
                review_at: now + SETTLES_FOR,
                checkpoint: None,
                behind_since: None,
            });
        }
    }

    /// The groups to [review](Self::begin), the longest overdue first. `checkpoint` gives where each has its own.
    pub fn due(
        &mut self,
        now: Time,
        checkpoint: impl Fn(GroupId) -> Option<Position>,
    ) -> Vec<GroupId> {
        let mut due = Vec::new();
        for (&group, copy) in &mut self.groups {
            if copy.checkpoint.is_some_and(|it| Some(it) != checkpoint(group)) {
                copy.review_at = copy.review_at.min(now);
            }
            if copy.review_at <= now && !self.jobs.contains(&group) {
                due.push((copy.review_at, group));
            }
        }
        due.sort_unstable();
        due.into_iter().map(|(_, group)| group).collect()
    }

    pub(super) fn may_begin(&self, now: Time) -> bool {
        self.jobs.len() < JOBS_MAX && now >= self.retry_at
    }

    pub(super) fn bytes(&self) -> usize {
        self.jobs.len() * JOB_BYTES
    }

    /// Reviews a group's copy, and returns the job that begins now. `draft` makes the piece of a name, and is
    /// called only if a job `may_begin`.
    pub fn begin(
        &mut self,
        now: Time,
        group: GroupId,
        original: Original,
        is_on_disk: impl Fn(SegmentNumber) -> bool,
        draft: impl FnOnce(PieceName) -> Piece,
        may_begin: bool,
    ) -> Option<CopyStep> {
        let copy = self.groups.get_mut(&group)?;
        copy.behind_since.get_or_insert(now);
        if !may_begin {
            return None;
        }
        copy.checkpoint = Some(original.checkpoint.at);
        let write = copy.next_piece(now, original, is_on_disk).map(draft);
        let step = copy.next_step(now, original, write);
        match step {
            Some(_) => (copy.review_at, _) = (now, self.jobs.insert(group)),
            None => {
                (copy.review_at, copy.behind_since) = (copy.list_due.max(now + SETTLES_FOR), None)
            }
        }
        step
    }

    /// Ends a job. `found` is what a [`Step::Look`] has found.
    pub fn finish(&mut self, now: Time, group: GroupId, ok: bool, found: Option<Vec<PieceName>>) {
        self.jobs.remove(&group);
        if !ok {
            self.retry_at = now + RETRY_AFTER;
        }
        // The job may be of an earlier term, in which case this one has yet to review the copy.
        let Some(copy) = self.groups.get_mut(&group).filter(|it| it.behind_since.is_some()) else {
            return;
        };
        match found {
            // A write that has failed may yet have landed.
            _ if !ok => (copy.stored, copy.last_list, copy.list_due) = (None, None, now),
            Some(found) => (copy.stored, copy.updates) = (Some(found.into_iter().collect()), 0),
            None => {}
        }
    }

    /// The longest time for which some copy has lacked what is due.
    pub fn longest_wait(&self, now: Time) -> Duration {
        now - self.groups.values().filter_map(|it| it.behind_since).min().unwrap_or(now)
    }
}

impl Copy {
    /// Segments go in order, since a match's turns are of no use after a gap.
    fn next_piece(
        &self,
        now: Time,
        original: Original,
        is_on_disk: impl Fn(SegmentNumber) -> bool,
    ) -> Option<PieceName> {
        let stored = self.stored.as_ref().filter(|_| original.has_matches())?;
        let has = BTreeSet::from_iter(stored.iter().filter_map(|it| it.segment));
        let needed = original.checkpoint.segments.keys().copied();
        let mut missing = needed.filter(|&it| !has.contains(&it.into()) && is_on_disk(it));
        let (segment, is_last) = (missing.next().map(Place::from), missing.next().is_none());
        let has_list = now >= self.list_due || segment.is_some() && is_last;
        let list = has_list.then_some(original.applied.into());
        (has_list || segment.is_some()).then_some(PieceName { list, segment })
    }

    /// Makes a job of this write and of the deletions that it allows, and assumes that it will succeed.
    fn next_step(
        &mut self,
        now: Time,
        original: Original,
        mut write: Option<Piece>,
    ) -> Option<CopyStep> {
        let Some(stored) = &mut self.stored else { return Some(CopyStep::Look) };
        if let Some(piece) = write.as_ref().filter(|it| it.name.list.is_some()) {
            let statuses = || piece.list.iter().map(|it| it.status.clone()).collect();
            let list = piece.name.segment.is_none().then(statuses);
            write.take_if(|_| list.is_some() && list == self.last_list);
            (self.last_list, self.list_due) = (list, now + LIST_DUE_AFTER);
        }
        stored.extend(write.as_ref().map(|it| it.name));
        let outdated = original.outdated_lists(stored);
        let is_unneeded = |name: &PieceName| original.can_spare(*name, &outdated);
        // In this order the newest list goes last, so that an older one never takes its place.
        let delete = Vec::from_iter(stored.extract_if(.., is_unneeded).take(DELETES_MAX));
        if write.is_none() && delete.is_empty() {
            return None;
        }
        self.updates += 1;
        if stored.is_empty() || self.updates >= UPDATES_BETWEEN_LOOKS {
            self.stored = None;
        }
        Some(CopyStep::Update { write, delete })
    }
}

impl Original<'_> {
    fn has_matches(self) -> bool {
        self.state.rooms().next().is_some()
    }

    /// The places of the lists that are no longer the newest, and whose last turns are in no segment that the store lacks.
    fn outdated_lists(
        self,
        stored: &BTreeSet<PieceName>,
    ) -> impl RangeBounds<Option<Place>> + use<> {
        let applied = Place::from(self.applied);
        let newest = stored.iter().filter_map(|it| it.list).rfind(|&it| it <= applied);
        let has = BTreeSet::from_iter(stored.iter().filter_map(|it| it.segment));
        let last_missing = self.state.segments().into_iter().rfind(|&it| !has.contains(&it.into()));
        // The checkpoint lacks a segment that is still being written.
        let end_of = |it| self.checkpoint.segments.get(&it).map_or(applied, |&end| end.into());
        (Bound::Excluded(last_missing.map(end_of)), Bound::Excluded(newest))
    }

    /// Whether no rescue can need this piece. That is so even if this leader has been deposed, since it goes by what was
    /// committed, and spares nothing that is later than its own state.
    fn can_spare(self, name: PieceName, outdated: &impl RangeBounds<Option<Place>>) -> bool {
        let is_empty = !self.has_matches();
        let is_done_with = |(term, count)| {
            let number = SegmentNumber { term, count };
            self.state.has_closed(number)
                && (is_empty || !self.checkpoint.segments.contains_key(&number))
        };
        let is_outdated =
            |at| at <= self.applied.into() && (is_empty || outdated.contains(&Some(at)));
        name.segment.is_none_or(is_done_with) && name.list.is_none_or(is_outdated)
    }
}

impl From<SegmentNumber> for Place {
    fn from(number: SegmentNumber) -> Place {
        (number.term, number.count)
    }
}

impl From<Position> for Place {
    fn from(at: Position) -> Place {
        (at.term, at.index)
    }
}
