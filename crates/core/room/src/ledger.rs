//! Where a replica keeps hash reports. It only copies bytes: comparing them is the leader's work.
//!
//! Reports leave for a segment at each compaction, so memory does not grow with a match's age. The
//! newest are also kept here, so that a new leader can judge prompt reports without the disk.

use crate::record::{self, Filing};
use ironfield_protocol::{MatchSpec, TurnNumber, frame};
use serde::{Deserialize, Serialize};

/// Eight seats that report every turn for five seconds at 60 Hz file 31 KB.
const PAGE_BYTES_MAX: usize = 32 * 1024;

/// How many turns late a report may be, at least, and still be judged from memory.
pub(crate) fn window_turns(spec: &MatchSpec) -> TurnNumber {
    (5 * TurnNumber::from(spec.turn_hz)).max(60)
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ledger {
    #[serde(with = "serde_bytes")]
    pub uncompacted: Vec<u8>,
    /// Filings ever made. The sequencer compares it with its own count to see what is saved.
    pub filed: u64,
    pub unjudged: Option<TurnNumber>,
    older: Page,
    newer: Page,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Page {
    /// The match's length when this page was begun. No earlier page mentions a turn from here on.
    begun: TurnNumber,
    #[serde(with = "serde_bytes")]
    filings: Vec<u8>,
}

impl Ledger {
    pub fn file(&mut self, filing: Filing, turns: TurnNumber, spec: &MatchSpec) {
        if turns - self.newer.begun >= window_turns(spec)
            || self.newer.filings.len() >= PAGE_BYTES_MAX
        {
            std::mem::swap(&mut self.older, &mut self.newer);
            self.newer.begun = turns;
            self.newer.filings.clear();
        }
        let start = self.newer.filings.len();
        frame::put_value(&mut self.newer.filings, &filing);
        self.uncompacted.extend_from_slice(&self.newer.filings[start..]);
        self.filed += 1;
    }

    /// `recent` yields every filing about this turn or a later one.
    pub fn complete_from(&self) -> TurnNumber {
        self.older.begun
    }

    pub fn recent(&self) -> impl Iterator<Item = Filing> {
        record::values(&self.older.filings).chain(record::values(&self.newer.filings))
    }
}
