//! What the archive holds of a match, as the oracle has seen it written.

use bytes::Bytes;
use ironfield_core_archive::{Name, Storage};
use ironfield_protocol::{MatchId, MatchResult, TurnNumber};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Part {
    Replay,
    Status,
    /// The match's result or cut-off, in any batch of the results feed.
    Event,
}

/// A match as it has ended, or with the number of turns at which it was cut off.
pub(super) type Version = (MatchId, Option<TurnNumber>);

/// The machines that have written each part of each match, and the batches that are taken.
#[derive(Default)]
pub struct Archived {
    pub(super) holders: BTreeMap<(Version, Part), BTreeSet<usize>>,
    pub(super) batches: BTreeMap<Name, Bytes>,
    /// The matches that are in a batch of which a host besides its writer has heard.
    pub(super) heard_of: BTreeSet<MatchId>,
    pub(super) results: BTreeMap<MatchId, Option<MatchResult>>,
    pub(super) without_replay: BTreeSet<MatchId>,
    pub snapshots: BTreeMap<Name, Snapshot>,
}

/// A snapshot's packed bytes, the machines that have written them, and where.
#[derive(Clone)]
pub struct Snapshot(pub Bytes, pub BTreeSet<usize>, pub Storage);

fn are_enough(machines: usize, storage: Storage) -> bool {
    machines >= if storage == Storage::Bucket { 1 } else { 2 }
}

impl Archived {
    pub(super) fn is_safe(&self, version: Version, part: Part, storage: Storage) -> bool {
        are_enough(self.holders.get(&(version, part)).map_or(0, BTreeSet::len), storage)
    }

    pub fn agreement(&self, id: MatchId) -> Option<ironfield_protocol::Agreement> {
        self.results.get(&id)?.as_ref()?.agreement
    }

    pub fn is_snapshot_safe(&self, name: Name) -> bool {
        self.snapshots.get(&name).is_some_and(|it| are_enough(it.1.len(), it.2))
    }
}
