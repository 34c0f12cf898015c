//! One replica's copy of its group's log, in memory: a checkpoint, and the entries after it.

use crate::group::tablets::Tablet;
use crate::ids::SegmentNumber;
use crate::raft::lineage::{Lineage, Losses};
use crate::raft::members::{Change, Members};
use crate::raft::position::{NUMBER_MAX, Position};
use bytes::Bytes;
use ironfield_protocol::format::{Format, Since};
use ironfield_protocol::{Digest, NodeId};
use raft::eraftpb::{self, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// How many bytes of tablets go with one copy of a log, give or take a tablet.
const COPIED_TABLET_BYTES_MAX: usize = 1 << 20;

/// The part of a replica's Raft state that must be on disk before it answers: its term, its vote in
/// that term, and its commit index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HardState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
}

/// One entry of a Raft log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub at: Position,
    pub body: Body,
}

/// What an entry holds.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// An encoded `Command` with its format tag. It is empty in the entry with which a leader opens
    /// its term.
    Command(Bytes),
    Members(Change),
    /// Only builds of format 1 log this. It changes nothing.
    LossAccepted((Losses, u64)),
}

/// The group's state just after a `Compact`, when every turn so far is in a segment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub at: Position,
    pub members: Members,
    pub lineage: Lineage,
    /// Whether this is the group that holds the cell's idempotency keys.
    pub key_group: bool,
    /// The segments that its rooms have turns in, each with the last entry that went into it.
    pub segments: BTreeMap<SegmentNumber, Position>,
    /// The encoded `State`, tagged with the format of that `Compact`.
    pub state: Bytes,
    /// The rest of that state.
    #[serde(default, with = "Since::<2>")]
    pub tablets: Vec<Tablet>,
}

impl Checkpoint {
    /// Keeps only the names of the tablets that `is_left_out` picks.
    pub fn leave_out_tablets(&mut self, mut is_left_out: impl FnMut(&Tablet) -> bool) {
        self.tablets
            .iter_mut()
            .filter(|tablet| is_left_out(tablet))
            .for_each(|it| it.bytes = Bytes::new());
    }

    /// Looks up the tablets that were left out, and returns whether it found them all.
    pub fn fill_in_tablets(&mut self, find: impl Fn(Digest) -> Option<Bytes>) -> bool {
        let mut left_out = self.tablets.iter_mut().filter(|tablet| tablet.bytes.is_empty());
        left_out.all(|tablet| find(tablet.name).map(|bytes| tablet.bytes = bytes).is_some())
    }
}

/// A whole log as one value, to be written to disk or copied to a peer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Image {
    pub hard_state: HardState,
    pub checkpoint: Checkpoint,
    pub entries: Vec<Entry>,
}

/// A replica's Raft log. The `raft` crate reads it through [`raft::Storage`].
#[derive(Clone, Debug)]
pub struct Log {
    pub hard_state: HardState,
    pub checkpoint: Checkpoint,
    /// The position just before `entries`. It trails the checkpoint, so that a follower that is a
    /// little behind can still be sent entries.
    base: Position,
    entries: VecDeque<Entry>,
}

impl Log {
    /// Makes a log from an image, or returns `None` if the image contradicts itself.
    pub fn from_image(image: Image) -> Option<Log> {
        let Image { hard_state, checkpoint, entries } = image;
        let voters = &checkpoint.members.voters;
        let ids: std::collections::BTreeSet<_> = checkpoint.members.all().collect();
        let distinct = ids.len() == checkpoint.members.all().count();
        let sound = distinct && !voters.is_empty() && ids.iter().all(|id| id.0 != 0);
        let sound = sound
            && (1..NUMBER_MAX).contains(&checkpoint.at.index)
            && hard_state.term <= NUMBER_MAX;
        let mut log = Log { hard_state, base: checkpoint.at, checkpoint, entries: VecDeque::new() };
        (sound && log.append(hard_state, entries)).then_some(log)
    }

    pub fn image(&self) -> Image {
        let entries = self.after(self.checkpoint.at.index).cloned().collect();
        Image { hard_state: self.hard_state, checkpoint: self.checkpoint.clone(), entries }
    }

    /// An image for a peer that has these tablets. If it lacks many others, the image has a few of them and
    /// no entries, and the peer asks again.
    pub fn image_for(&self, known_tablets: &[Digest]) -> Image {
        let (mut image, mut bytes, mut is_whole) = (self.image(), 0, true);
        image.checkpoint.leave_out_tablets(|tablet| {
            if known_tablets.contains(&tablet.name) {
                return true;
            }
            is_whole = bytes < COPIED_TABLET_BYTES_MAX;
            bytes += tablet.bytes.len();
            !is_whole
        });
        if !is_whole {
            image.entries.clear();
        }
        image
    }

    /// Extends this log back to the checkpoint of `older`, if that log's entries lead to our
    /// checkpoint. Applying those entries writes the segments in between again. That matters when
    /// the only other copy of one is damaged.
    pub fn grafted_onto(mut self, older: &Log) -> Log {
        let joint = self.checkpoint.at;
        if joint.index > older.checkpoint.at.index
            && older.get(joint.index).is_some_and(|entry| entry.at == joint)
        {
            cov_mark::hit!(copied_log_grafted);
            let ours = self.after(joint.index);
            let theirs = older
                .after(older.checkpoint.at.index)
                .take_while(|entry| entry.at.index <= joint.index);
            self.entries = theirs.chain(ours).cloned().collect();
            (self.checkpoint, self.base) = (older.checkpoint.clone(), older.checkpoint.at);
        }
        self
    }

    pub fn base(&self) -> Position {
        self.base
    }

    pub fn last(&self) -> Position {
        self.entries.back().map_or(self.base, |entry| entry.at)
    }

    /// Whether this log has the entry at this position, or begins just after it.
    pub fn contains(&self, at: Position) -> bool {
        at == self.base || self.get(at.index).is_some_and(|entry| entry.at == at)
    }

    /// The position that an entry with this index follows, if it is appended to this log.
    pub fn before(&self, index: u64) -> Position {
        self.get(index - 1).map_or(self.base, |entry| entry.at)
    }

    pub fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(index.checked_sub(self.base.index + 1)? as usize)
    }

    /// The entries after this index.
    pub fn after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        self.entries.range(((index - self.base.index) as usize).min(self.entries.len())..)
    }

    /// Replaces the log from the first of `entries` on. Returns false, and changes nothing, if they
    /// do not fit.
    #[must_use]
    pub fn append(&mut self, hard_state: HardState, entries: Vec<Entry>) -> bool {
        if let Some(first) = entries.first().map(|entry| entry.at.index) {
            let fits = first > self.checkpoint.at.index && first <= self.last().index + 1;
            if !fits || !entries.iter().zip(first..).all(|(entry, index)| entry.at.index == index) {
                return false;
            }
            self.entries.truncate((first - self.base.index - 1) as usize);
            self.entries.extend(entries);
        }
        let commit = hard_state.commit.clamp(self.checkpoint.at.index, self.last().index);
        self.hard_state = HardState { commit, ..hard_state };
        true
    }

    /// Checks Raft's own rules on what it is about to save, in tests and in the simulator.
    pub fn check_step(&self, new: HardState, entries: &[Entry]) {
        if cfg!(any(not(debug_assertions), fuzzing)) {
            return;
        }
        let old = self.hard_state;
        assert!(new.term >= old.term, "the term goes back");
        let may_vote = new.term > old.term || old.vote == 0;
        assert!(may_vote || new.vote == old.vote, "a second vote in one term");
        assert!(new.commit >= old.commit, "the commit goes back");
        assert!(entries.iter().all(|it| it.at.index > old.commit), "a committed entry is replaced");
        assert!(entries.is_sorted_by_key(|it| it.at.term), "the entries' terms go back");
        assert!(entries.iter().all(|it| it.at.term <= new.term), "an entry is of a later term");
    }

    /// Drops the entries up to `index`, but none after the checkpoint.
    pub fn compact(&mut self, index: u64) {
        let index = index.min(self.checkpoint.at.index);
        while let Some(entry) = self.entries.pop_front_if(|entry| entry.at.index <= index) {
            self.base = entry.at;
        }
    }

    /// Every host that may be a member. Additions count as soon as they are in the log, and
    /// removals only once they are known to be committed.
    pub fn possible_members(&self) -> Members {
        self.members_up_to(self.last().index)
    }

    /// The voters among which Raft holds this replica's elections.
    pub fn committed_voters(&self) -> Vec<NodeId> {
        self.members_up_to(self.hard_state.commit).voters
    }

    fn members_up_to(&self, index: u64) -> Members {
        let mut members = self.checkpoint.members.clone();
        for entry in self.after(self.checkpoint.at.index).take_while(|it| it.at.index <= index) {
            match &entry.body {
                Body::Members(Change::Remove(_)) if entry.at.index > self.hard_state.commit => {}
                Body::Members(change) => members.apply(entry.at, change),
                Body::Command(_) | Body::LossAccepted(_) => {}
            }
        }
        members
    }
}

impl Entry {
    /// Converts an entry of the `raft` crate. Whatever is no command is carried in that entry's
    /// context, in our own encoding.
    pub fn from_raft(entry: &eraftpb::Entry) -> Entry {
        let body = match entry.entry_type {
            EntryType::EntryConfChange => {
                let change = Format::FIRST.read_tagged(&entry.context).map(|(_, change)| change);
                Body::Members(change.expect("this process encoded it"))
            }
            _ if !entry.context.is_empty() => {
                let noted = Format::FIRST.read_tagged(&entry.context).map(|(_, noted)| noted);
                Body::LossAccepted(noted.expect("this process encoded it"))
            }
            _ => Body::Command(entry.data.clone()),
        };
        Entry { at: Position { term: entry.term, index: entry.index }, body }
    }

    pub fn to_raft(&self) -> eraftpb::Entry {
        let Position { term, index } = self.at;
        let mut entry = eraftpb::Entry { term, index, ..Default::default() };
        match &self.body {
            Body::Command(command) => entry.data = command.clone(),
            Body::LossAccepted(noted) => entry.context = Format::FIRST.tagged(noted).into(),
            Body::Members(change) => {
                entry.entry_type = EntryType::EntryConfChange;
                entry.context = Format::FIRST.tagged(change).into();
            }
        }
        entry
    }
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit } = self.hard_state;
        let hard_state = eraftpb::HardState { term, vote, commit, ..Default::default() };
        Ok(RaftState::new(hard_state, self.checkpoint.members.to_raft()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        let mut room = max_size.into().unwrap_or(u64::MAX);
        let mut entries = Vec::new();
        for entry in self.after(low - 1).take((high - low) as usize).map(Entry::to_raft) {
            let size = entry.data.len() as u64;
            if size > room && !entries.is_empty() {
                break;
            }
            room = room.saturating_sub(size);
            entries.push(entry);
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match self.get(index) {
            Some(entry) => Ok(entry.at.term),
            None if index == self.base.index => Ok(self.base.term),
            None if index < self.base.index => Err(StorageError::Compacted.into()),
            None => Err(StorageError::Unavailable.into()),
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Never gives a snapshot. A follower that is too far behind needs segments too, so it goes
    /// through `recovery` instead.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}

#[cfg(test)]
mod tests;
