//! Judges reports about turns that have left the leader's memory.
//!
//! That means going through every report that was compacted since those turns, so the work grows with
//! the match's age, and any seat can cause it. It is therefore a pure function of a request and the
//! compacted reports, which the host runs away from the thread that closes turns. The size of its
//! answer does not depend on the match's age.

use super::row::{self, Rows, Turns};
use crate::record::{self, Filing};
use ironfield_protocol::{Seat, TurnNumber};
use std::collections::BTreeSet;

/// More than the longest hash interval, so that a turn's neighbours are at most one span away.
const SPAN_TURNS: TurnNumber = 64;

/// As many flags as fit in the turns before the next recall. Older ones are left for that one.
const OWED_MAX: usize = 1280;

/// A set of turns, rounded out to spans so that it stays small whatever a seat sends.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Spans(BTreeSet<TurnNumber>);

impl Spans {
    pub fn span_of(turn: TurnNumber) -> Turns {
        let first = turn - turn % SPAN_TURNS;
        first..=first + (SPAN_TURNS - 1)
    }

    pub fn insert(&mut self, turns: Turns) {
        self.0.extend(turns.start() / SPAN_TURNS..=turns.end() / SPAN_TURNS);
    }

    pub fn first(&self) -> Option<TurnNumber> {
        self.0.first().map(|span| span * SPAN_TURNS)
    }

    pub fn iter(&self) -> impl DoubleEndedIterator<Item = Turns> {
        self.0.iter().map(|span| Spans::span_of(span * SPAN_TURNS))
    }

    /// For each span up to the last, whether it is one of these or next to one.
    fn with_neighbours(&self) -> Vec<bool> {
        let mut near = vec![false; self.0.last().map_or(0, |&last| last as usize + 2)];
        for &span in &self.0 {
            near[span.saturating_sub(1) as usize..=span as usize + 1].fill(true);
        }
        near
    }
}

/// What a sequencer wants to know from a room's compacted reports.
#[derive(Debug, PartialEq, Eq)]
pub struct RecallRequest {
    /// Tells this request's answer from a late one to an earlier request.
    pub(super) serial: u64,
    pub(super) hash_every: TurnNumber,
    pub(super) unjudged: Spans,
    /// The turns that each late seat will probably report next, to be held in memory.
    pub(super) read_ahead: Vec<(Seat, Turns)>,
    /// A copy of the reports that were not compacted yet: a compaction may move them before the answer.
    pub(super) uncompacted: Vec<u8>,
}

/// The answer to a [`RecallRequest`].
#[derive(Debug)]
pub struct Recalled {
    pub(super) serial: u64,
    /// The turns that are owed a flag.
    pub(super) owed: BTreeSet<TurnNumber>,
    /// The rows of those turns, and of the turns to read ahead.
    pub(super) rows: Rows,
    /// What was left unjudged because enough flags are owed already.
    pub(super) unjudged: Spans,
}

impl RecallRequest {
    /// The oldest turn that matters. Reports that were compacted before that turn was need not be read.
    pub fn first_turn(&self) -> TurnNumber {
        let judged = self.unjudged.first().map(|turn| turn.saturating_sub(self.hash_every));
        self.read_ahead.iter().map(|(_, turns)| *turns.start()).chain(judged).min().unwrap_or(0)
    }

    /// `compacted` is what [`Room::take_reports`](crate::Room::take_reports) has returned, in order,
    /// from the compaction that took `first_turn` until this request was made or later.
    pub fn judge(&self, compacted: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Recalled {
        let mut rows = self.read_rows(compacted);
        let (mut owed, mut unjudged) = (BTreeSet::new(), Spans::default());
        // Newest first, so that a seat that lies about the whole past holds up no fresher flag.
        for span in self.unjudged.iter().rev() {
            if owed.len() < OWED_MAX {
                owed.extend(row::owed_flags(&rows, span, self.hash_every));
            } else {
                unjudged.insert(span);
            }
        }
        rows.retain(|turn, _| owed.contains(turn) || self.is_read_ahead(*turn));
        Recalled { serial: self.serial, owed, rows, unjudged }
    }

    fn read_rows(&self, compacted: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Rows {
        let (near, mut rows) = (self.unjudged.with_neighbours(), Rows::new());
        let mut read = |filings: &[u8]| {
            for filing in record::values::<Filing>(filings) {
                let turn = filing.turn();
                if near.get((turn / SPAN_TURNS) as usize) == Some(&true) || self.is_read_ahead(turn)
                {
                    rows.entry(turn).or_default().add(filing);
                }
            }
        };
        compacted.into_iter().for_each(|filings| read(filings.as_ref()));
        read(&self.uncompacted);
        rows
    }

    fn is_read_ahead(&self, turn: TurnNumber) -> bool {
        self.read_ahead.iter().any(|(_, turns)| turns.contains(&turn))
    }
}
