//! What is left of a replica's log after its disk has lost part of it, and how the remains from
//! several disks are put together again.
//!
//! In Raft, a term and an index name one entry and the whole history before it. So an entry that is
//! stored with the position of its predecessor is useful by itself, whichever disk it comes from:
//! following those positions back to any checkpoint gives a log that some leader once had.

use crate::raft::log::{Body, Entry, HardState, Image, Log};
use crate::raft::position::{NUMBER_MAX, Position};
use bytes::Bytes;
use ironfield_protocol::Digest;
use ironfield_protocol::format::Since;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How far a replica's log had come. It is stored apart from the entries, so that it survives their
/// loss.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub term: u64,
    pub last: Position,
    pub commit: u64,
    /// Set if later batches were lost without a trace, so that the log may have come further.
    pub open_ended: bool,
}

impl Extent {
    /// The extent of a replica that cannot tell whether it ever held the group.
    pub const UNKNOWN: Extent =
        Extent { term: 0, last: Position { term: 0, index: 0 }, commit: 0, open_ended: true };

    pub fn of(log: &Log) -> Extent {
        let HardState { term, commit, .. } = log.hard_state;
        Extent { term, last: log.last(), commit, open_ended: false }
    }

    /// Whether the replica may have saved something that a log which ends at `last` lacks.
    pub fn may_exceed(&self, last: Position) -> bool {
        self.open_ended || self.last > last
    }
}

/// Entries that need not be consecutive, each with the position of its predecessor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pieces(BTreeMap<Position, (Position, Entry)>);

impl Pieces {
    /// Adds consecutive entries, of which the first follows `previous`.
    pub fn add(&mut self, mut previous: Position, entries: impl IntoIterator<Item = Entry>) {
        for entry in entries {
            let at = entry.at;
            self.insert(std::mem::replace(&mut previous, at), entry);
        }
    }

    pub fn add_log(&mut self, log: &Log) {
        self.add(log.checkpoint.at, log.after(log.checkpoint.at.index).cloned());
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> + '_ {
        self.0.keys().copied()
    }

    pub fn drop_up_to(&mut self, index: u64) {
        self.0.retain(|at, _| at.index > index);
    }

    pub fn merge(&mut self, other: Pieces) {
        other.0.into_values().for_each(|(previous, entry)| self.insert(previous, entry));
    }

    fn insert(&mut self, previous: Position, entry: Entry) {
        if entry.at.index <= NUMBER_MAX && entry.at.index.checked_sub(1) == Some(previous.index) {
            self.0.insert(entry.at, (previous, entry));
        }
    }

    /// Builds the most up-to-date log that these pieces make with the checkpoint of one of `logs`,
    /// whose entries must be among the pieces. It starts from the oldest checkpoint that will do,
    /// because applying the entries after it writes their segments again.
    pub fn assemble(&self, logs: &[Log]) -> Option<Log> {
        // For each position that can be reached from a checkpoint, the log with that checkpoint.
        let mut origins: BTreeMap<_, _> = logs.iter().map(|log| (log.checkpoint.at, log)).collect();
        // An entry sorts after its predecessor, so one pass in order finds them all.
        for (&at, (previous, _)) in &self.0 {
            if let Some(&origin) = origins.get(previous) {
                origins.insert(at, origin);
            }
        }
        let (mut at, origin) = origins.pop_last()?;
        let mut entries = Vec::new();
        while at != origin.checkpoint.at {
            let (previous, entry) = self.0.get(&at)?;
            entries.push(entry.clone());
            at = *previous;
        }
        entries.reverse();
        // A change of members is proposed only once the one before it is committed. A log that had
        // forgotten this could stand for election among members that are several changes old.
        let mut changes = entries.iter().filter(|entry| matches!(entry.body, Body::Members(_)));
        let commit = changes.nth_back(1).map_or(origin.checkpoint.at, |entry| entry.at).index;
        let hard_state = HardState { commit, ..origin.hard_state };
        Log::from_image(Image { hard_state, checkpoint: origin.checkpoint.clone(), entries })
    }
}

/// What a replica knows that it has lost, and what it still has beyond the intact part of its log.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Damage {
    pub extent: Extent,
    pub pieces: Pieces,
    #[serde(default, with = "Since::<2>")]
    pub checkpoints: CheckpointPieces,
}

/// The checkpoints that lack some of their tablets, and the tablets that no intact log has. A tablet's name
/// is its digest, so it completes a checkpoint whichever disk it comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointPieces {
    /// These only name their tablets.
    pub incomplete: BTreeMap<Position, Image>,
    pub tablets: BTreeMap<Digest, Bytes>,
}

impl CheckpointPieces {
    pub fn add_log(&mut self, log: &Log) {
        self.tablets.extend(log.checkpoint.tablets.iter().map(|it| (it.name, it.bytes.clone())));
    }

    pub fn merge(&mut self, other: CheckpointPieces) {
        self.incomplete.extend(other.incomplete);
        self.tablets.extend(other.tablets);
    }

    /// The start of a log, for each checkpoint whose tablets are all here.
    pub fn assemble(&self) -> impl Iterator<Item = Log> {
        self.incomplete.values().cloned().filter_map(|mut image| {
            let is_whole =
                image.checkpoint.fill_in_tablets(|name| self.tablets.get(&name).cloned());
            Log::from_image(image).filter(|_| is_whole)
        })
    }
}

/// All that one replica has of a group's log.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Remains {
    pub intact: Option<Image>,
    pub damage: Option<Damage>,
}
