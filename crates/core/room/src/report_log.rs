//! A replica's log of hash reports. A replica only stores them: the leader compares them.
//!
//! At each compaction the reports move to a segment on disk, so memory does not grow with a match's
//! age. The newest are also kept here, so that a new leader can compare prompt reports without
//! reading the disk.

use crate::record::{self, ReportEntry};
use ironfield_prefetch::{self as prefetch, Depth};
use ironfield_protocol::{MatchSpec, TurnNumber};
use serde::{Deserialize, Serialize};

/// The size at which a batch is full, for each seat of the match or of a full small one. A seat that
/// reports every turn for five seconds at 60 Hz produces 3.9 KB.
const BATCH_BYTES_PER_SEAT: usize = 4 * 1024;

/// The number of recent turns whose reports are kept in memory. A report about an older turn may
/// have to be compared with reports on disk.
pub(crate) fn window_turns(spec: &MatchSpec) -> TurnNumber {
    (5 * TurnNumber::from(spec.turn_hz)).max(60)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ReportLog {
    /// The encoded entries that have not yet moved to a segment.
    #[serde(with = "serde_bytes")]
    pub uncompacted: Vec<u8>,
    /// How many entries were ever appended. The sequencer compares this with its own count, to
    /// learn whether the entries that it wrote are saved.
    pub appended: u64,
    /// The oldest turn that may still need a divergence flag. A new leader compares from there.
    pub uncompared: Option<TurnNumber>,
    /// The recent entries, in two batches. When `newer` is full it replaces `older`.
    older: Batch,
    newer: Batch,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Batch {
    /// The match's length when this batch was begun. No earlier batch mentions this turn or a later
    /// one.
    begun: TurnNumber,
    #[serde(with = "serde_bytes")]
    entries: Vec<u8>,
}

impl ReportLog {
    #[inline]
    pub fn prefetch(&self, depth: Depth) {
        if depth == Depth::Entry {
            prefetch::value(self);
        }
    }

    /// Adds an entry to a match that now has `turns` turns.
    pub fn append(&mut self, entry: ReportEntry, turns: TurnNumber, spec: &MatchSpec) {
        if turns - self.newer.begun >= window_turns(spec)
            || self.newer.entries.len() >= BATCH_BYTES_PER_SEAT * spec.seats_provided_for()
        {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.begun = turns;
            self.newer.entries.clear();
        }
        let start = self.newer.entries.len();
        entry.put(&mut self.newer.entries);
        self.uncompacted.extend_from_slice(&self.newer.entries[start..]);
        self.appended += 1;
    }

    /// The first turn for which [`Self::recent`] is sure to yield every entry.
    pub fn complete_from(&self) -> TurnNumber {
        self.older.begun
    }

    /// Whether every entry can be decoded. Ask this of a log that was loaded, before using it.
    pub fn is_readable(&self) -> bool {
        let parts = [&self.uncompacted, &self.older.entries, &self.newer.entries];
        parts.into_iter().all(|part| record::report_entries(part).all(|entry| entry.is_ok()))
    }

    pub fn recent(&self) -> impl Iterator<Item = ReportEntry> {
        let batches = [&self.older, &self.newer].into_iter();
        let entries = batches.flat_map(|batch| record::report_entries(&batch.entries));
        entries.map(|entry| entry.expect("a batch is written here, or checked when it is loaded"))
    }
}

#[test]
fn entries_that_cannot_be_read_are_noticed_wherever_they_are() {
    let parts: [fn(&mut ReportLog) -> &mut Vec<u8>; 3] =
        [|log| &mut log.uncompacted, |log| &mut log.older.entries, |log| &mut log.newer.entries];
    for part in parts {
        let mut log = ReportLog::default();
        assert!(log.is_readable());
        part(&mut log).push(99);
        assert!(!log.is_readable());
    }
}
