//! Everything that the seats have reported about one turn, and what follows from it.

use crate::SEATS;
use crate::record::ReportEntry;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub(super) type Turns = RangeInclusive<TurnNumber>;
pub(super) type ReportsByTurn = BTreeMap<TurnNumber, TurnReports>;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct TurnReports {
    pub reporters: SeatSet,
    /// Each reporter's first hash.
    first: [StateHash; SEATS],
    /// The seats that reported two different hashes. Such a seat differs from every other, so a
    /// third hash adds nothing.
    equivocating: SeatSet,
    /// The second hash of one such seat, so that a flag always shows a difference.
    second: Option<(Seat, StateHash)>,
    /// Whether any two of the reports differ.
    pub differs: bool,
    /// The suspects of the flags raised for this turn so far.
    flagged: SeatSet,
}

impl TurnReports {
    /// Adds an entry, and returns whether it said anything new.
    pub fn add(&mut self, entry: ReportEntry) -> bool {
        let (seat, hash) = match entry {
            ReportEntry::Report { seat, hash, .. } if seat.index() < SEATS => (seat, hash),
            ReportEntry::Report { .. } => return false,
            ReportEntry::Flagged { suspects, .. } => {
                self.flagged = self.flagged | suspects;
                return true;
            }
        };
        if !self.reporters.contains(seat) {
            self.first[seat.index()] = hash;
            self.reporters.insert(seat);
        } else if self.first[seat.index()] != hash && !self.equivocating.contains(seat) {
            self.equivocating.insert(seat);
            self.second = Some((seat, hash));
        } else {
            return false;
        }
        self.differs = self.differs || self.holders(hash) != self.reporters;
        true
    }

    /// Adds what was reported about the same turn after these reports were read from disk.
    pub fn merge(&mut self, turn: TurnNumber, newer: &TurnReports) {
        for seat in newer.reporters.iter() {
            self.add(ReportEntry::Report { turn, seat, hash: newer.first[seat.index()] });
        }
        self.equivocating = self.equivocating | newer.equivocating;
        self.second = self.second.or(newer.second);
        self.differs |= newer.differs;
        self.flagged = self.flagged | newer.flagged;
    }

    fn holders(&self, hash: StateHash) -> SeatSet {
        let steady = (self.reporters - self.equivocating).iter();
        steady.filter(|seat| self.first[seat.index()] == hash).collect()
    }

    /// Whether two seats differ here, or `None` unless both have reported.
    pub fn conflict(&self, a: Seat, b: Seat) -> Option<bool> {
        (self.reporters.contains(a) && self.reporters.contains(b)).then(|| {
            self.first[a.index()] != self.first[b.index()]
                || self.equivocating.contains(a)
                || self.equivocating.contains(b)
        })
    }

    fn minority(&self) -> Option<SeatSet> {
        let mut camps = self.reporters.iter().map(|seat| self.holders(self.first[seat.index()]));
        camps.find(|camp| 2 * camp.len() > self.reporters.len()).map(|camp| self.reporters - camp)
    }

    /// The seats that a flag would point at: the minority, or every reporter if there is no
    /// majority.
    pub fn suspects(&self) -> SeatSet {
        self.minority().unwrap_or(self.reporters)
    }

    /// Whether a flag now would point at a seat that no earlier one for this turn did.
    pub fn has_new_suspect(&self) -> bool {
        self.differs && !self.flagged.covers(self.suspects())
    }

    pub fn divergence(&self, turn: TurnNumber) -> Divergence {
        let firsts = self.reporters.iter().map(|seat| (seat, self.first[seat.index()]));
        let minority = self.minority().unwrap_or_default();
        // Clients count the hashes, so a seat that is outvoted already must not be against the others twice.
        let majority = (self.reporters - minority).iter().next().filter(|_| !minority.is_empty());
        let is_outvoted = |seat: Seat| {
            majority.is_some_and(|it| self.first[it.index()] != self.first[seat.index()])
        };
        let hashes = firsts.chain(self.second.filter(|&(seat, _)| !is_outvoted(seat))).collect();
        Divergence { turn, minority, hashes }
    }
}

/// The turns that need a flag, among `turns` and the hash interval after them. The later turns are
/// included because a new report that agrees can cut one run of disagreement in two. `reports` must
/// be complete for one hash interval on either side.
pub(super) fn owed_flags(
    reports: &ReportsByTurn,
    turns: Turns,
    hash_every: TurnNumber,
) -> impl Iterator<Item = TurnNumber> {
    reports
        .range(*turns.start()..=turns.end() + hash_every)
        .filter(move |&(&turn, reported)| {
            reported.has_new_suspect() && begins_a_run(reports, turn, hash_every)
        })
        .map(|(&turn, _)| turn)
}

/// Whether two seats differ at `turn` that agreed when they were last compared. If that comparison
/// is missing they may have agreed in it, so the turn begins a run of disagreement then too.
fn begins_a_run(reports: &ReportsByTurn, turn: TurnNumber, hash_every: TurnNumber) -> bool {
    let (reported, earlier) =
        (&reports[&turn], reports.range(turn.saturating_sub(hash_every)..turn).rev());
    let seats = || reported.reporters.iter();
    seats().flat_map(|a| seats().filter(move |b| a < *b).map(move |b| (a, b))).any(|(a, b)| {
        reported.conflict(a, b) == Some(true)
            && earlier.clone().find_map(|(_, reported)| reported.conflict(a, b)) != Some(true)
    })
}
