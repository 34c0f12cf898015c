//! Compares late hash reports with the reports that have left the leader's memory.
//!
//! A scan reads the compacted blocks that the `report_index` has for the turns in question. That takes
//! the disk, and any seat can cause it. So a scan is a pure function of a request
//! and the compacted reports, which the host runs away from the thread that closes turns. The size
//! of its result does not depend on the match's age. Every replica has the same compacted reports,
//! so a request and its result may also be sent between hosts.

use super::owed_flags::FLAGS_AHEAD_MAX;
use super::turn_reports::{self, EachSeat, ReportsByTurn, Turns};
use crate::record;
use crate::seating::NewGames;
use ironfield_protocol::format::OptionalSince;
use ironfield_protocol::frame::Malformed;
use ironfield_protocol::{Seat, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The length of a span. It is more than the longest hash interval, so a turn's neighbours are at
/// most one span away.
const SPAN_TURNS: TurnNumber = 64;

/// A set of turns, rounded out to spans so that it stays small whatever a seat sends.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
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

    fn has_any(&self, turns: Turns) -> bool {
        self.0.range(turns.start() / SPAN_TURNS..=turns.end() / SPAN_TURNS).next().is_some()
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

/// A request to compare some old turns' reports. See
/// [`RoomEffect::ScanReports`](crate::RoomEffect::ScanReports).
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportScan {
    /// A number that tells this scan's result from the late result of an earlier scan.
    pub(super) serial: u64,
    pub(super) hash_every: TurnNumber,
    pub(super) uncompared: Spans,
    /// The turns that each late seat will probably report next, whose reports are to be kept in
    /// memory.
    pub(super) read_ahead: Vec<(Seat, Turns)>,
    /// A copy of the reports that were not yet compacted, since a compaction may move them before
    /// the scan runs. Those that the leader has not yet saved come last.
    #[serde(with = "serde_bytes")]
    pub(super) uncompacted: Vec<u8>,
    #[serde(default, with = "OptionalSince::<3>")]
    pub(super) new_games: NewGames,
}

/// What a [`ReportScan`] found.
#[derive(Debug, Serialize, Deserialize)]
pub struct ScanResult {
    pub(super) serial: u64,
    /// The turns that need a flag.
    pub(super) owed: BTreeSet<TurnNumber>,
    /// The reports of those turns, and of the turns that were read ahead.
    pub(super) reports: BTreeMap<TurnNumber, EachSeat>,
    /// The turns that were left for the next scan, because this one had found enough flags.
    pub(super) uncompared: Spans,
    /// Whether the scan had to do without reports that are on no disk.
    #[serde(default, with = "OptionalSince::<4>")]
    pub is_partial: bool,
}

impl ReportScan {
    /// A scan of the span that has `turn`.
    #[cfg(test)]
    pub(crate) fn about(turn: TurnNumber, hash_every: TurnNumber) -> ReportScan {
        let (read_ahead, uncompacted, new_games) = Default::default();
        let uncompared = Spans([turn / SPAN_TURNS].into());
        ReportScan { serial: 0, hash_every, uncompared, read_ahead, uncompacted, new_games }
    }

    /// The oldest turn that the scan needs. A segment that ends before this turn need not be read.
    pub fn first_turn(&self) -> TurnNumber {
        let compared = self.uncompared.first().map(|turn| turn.saturating_sub(self.hash_every));
        self.read_ahead.iter().map(|(_, turns)| *turns.start()).chain(compared).min().unwrap_or(0)
    }

    /// Whether the scan needs the reports about any of these turns.
    pub(crate) fn reads_any(&self, turns: Turns) -> bool {
        // A flag can be owed for the hash interval after a report, and depends on the interval before it.
        let (first, last) = turns.into_inner();
        let near = first.saturating_sub(self.hash_every)..=last.saturating_add(self.hash_every);
        self.uncompared.has_any(near)
            || self.read_ahead.iter().any(|(_, it)| *it.start() <= last && first <= *it.end())
    }

    /// Runs the scan. `compacted` is what [`Room::take_reports`](crate::Room::take_reports) has
    /// returned, in order. It must have each compaction that the [`ReportIndex`](crate::ReportIndex) says
    /// is needed, from the one that took [`Self::first_turn`] to the time of this request.
    pub fn run(
        &self,
        compacted: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<ScanResult, Malformed> {
        let mut reports = self.read_reports(compacted)?;
        let (mut owed, mut uncompared) = (BTreeSet::new(), Spans::default());
        // Newest first, so that a seat that lies about the whole past holds up no fresher flag.
        for span in self.uncompared.iter().rev() {
            if owed.len() < FLAGS_AHEAD_MAX {
                owed.extend(turn_reports::owed_flags(
                    &reports,
                    &self.new_games,
                    span,
                    self.hash_every,
                ));
            } else {
                uncompared.insert(span);
            }
        }
        reports.retain(|turn, _| owed.contains(turn) || self.is_read_ahead(*turn));
        let reports = reports.into_iter().map(|(turn, it)| (turn, it.into())).collect();
        Ok(ScanResult { serial: self.serial, owed, reports, uncompared, is_partial: false })
    }

    fn read_reports(
        &self,
        compacted: impl IntoIterator<Item = impl AsRef<[u8]>>,
    ) -> Result<ReportsByTurn, Malformed> {
        let mut wanted = self.uncompared.clone();
        self.read_ahead.iter().for_each(|(_, turns)| wanted.insert(turns.clone()));
        let (near, mut reports) = (wanted.with_neighbours(), ReportsByTurn::new());
        let is_wanted = |turn| near.get((turn / SPAN_TURNS) as usize) == Some(&true);
        let mut read = |entries: &[u8]| {
            for entry in record::report_entries_about(entries, is_wanted) {
                let entry = entry?;
                reports.entry(entry.turn()).or_default().add(entry);
            }
            Ok(())
        };
        compacted.into_iter().try_for_each(|entries| read(entries.as_ref()))?;
        read(&self.uncompacted)?;
        Ok(reports)
    }

    fn is_read_ahead(&self, turn: TurnNumber) -> bool {
        self.read_ahead.iter().any(|(_, turns)| turns.contains(&turn))
    }
}
