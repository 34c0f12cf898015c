//! All that the seats have reported about one turn.

use crate::SEATS;
use crate::record::Filing;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

pub(super) type Turns = RangeInclusive<TurnNumber>;
pub(super) type Rows = BTreeMap<TurnNumber, Row>;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Row {
    pub reporters: SeatSet,
    first: [StateHash; SEATS],
    /// Seats with two hashes. Such a seat differs from any other, so a third hash adds nothing.
    fickle: SeatSet,
    /// One of their second hashes, so that a flag always shows a difference.
    second: Option<(Seat, StateHash)>,
    pub differs: bool,
    /// The suspects of the flags raised for this turn so far.
    flagged: SeatSet,
}

impl Row {
    /// Returns whether the filing said anything new.
    pub fn add(&mut self, filing: Filing) -> bool {
        let (seat, hash) = match filing {
            Filing::Report { seat, hash, .. } if seat.index() < SEATS => (seat, hash),
            Filing::Report { .. } => return false,
            Filing::Flagged { suspects, .. } => {
                self.flagged = self.flagged | suspects;
                return true;
            }
        };
        if !self.reporters.contains(seat) {
            self.first[seat.index()] = hash;
            self.reporters.insert(seat);
        } else if self.first[seat.index()] != hash && !self.fickle.contains(seat) {
            self.fickle.insert(seat);
            self.second = Some((seat, hash));
        } else {
            return false;
        }
        self.differs = self.differs || self.holders(hash) != self.reporters;
        true
    }

    /// Adds what was filed about the same turn after this row was read.
    pub fn merge(&mut self, turn: TurnNumber, newer: &Row) {
        for seat in newer.reporters.iter() {
            self.add(Filing::Report { turn, seat, hash: newer.first[seat.index()] });
        }
        self.fickle = self.fickle | newer.fickle;
        self.second = self.second.or(newer.second);
        self.differs |= newer.differs;
        self.flagged = self.flagged | newer.flagged;
    }

    fn holders(&self, hash: StateHash) -> SeatSet {
        let steady = (self.reporters - self.fickle).iter();
        steady.filter(|seat| self.first[seat.index()] == hash).collect()
    }

    /// Whether two seats differ here, or `None` unless both have reported.
    pub fn conflict(&self, a: Seat, b: Seat) -> Option<bool> {
        (self.reporters.contains(a) && self.reporters.contains(b)).then(|| {
            self.first[a.index()] != self.first[b.index()]
                || self.fickle.contains(a)
                || self.fickle.contains(b)
        })
    }

    fn minority(&self) -> Option<SeatSet> {
        let mut camps = self.reporters.iter().map(|seat| self.holders(self.first[seat.index()]));
        camps.find(|camp| 2 * camp.len() > self.reporters.len()).map(|camp| self.reporters - camp)
    }

    /// The minority or, where there is no majority, everyone.
    pub fn suspects(&self) -> SeatSet {
        self.minority().unwrap_or(self.reporters)
    }

    /// Whether a flag now would point at a seat that no earlier one for this turn did.
    pub fn has_new_suspect(&self) -> bool {
        self.differs && !self.flagged.covers(self.suspects())
    }

    pub fn divergence(&self, turn: TurnNumber) -> Divergence {
        let firsts = self.reporters.iter().map(|seat| (seat, self.first[seat.index()]));
        let hashes = firsts.chain(self.second).collect();
        Divergence { turn, minority: self.minority().unwrap_or_default(), hashes }
    }
}

/// Which of `turns` are owed a flag, and which of the next few: an agreement can cut a run of
/// disagreement in two. `rows` must be complete for one hash interval on either side.
pub(super) fn owed_flags(
    rows: &Rows,
    turns: Turns,
    hash_every: TurnNumber,
) -> impl Iterator<Item = TurnNumber> {
    rows.range(*turns.start()..=turns.end() + hash_every)
        .filter(move |&(&turn, row)| row.has_new_suspect() && begins_a_run(rows, turn, hash_every))
        .map(|(&turn, _)| turn)
}

/// Whether two seats differ at `turn` that did not when last compared. If a comparison is missing
/// they may have agreed in it, so that begins a run too.
fn begins_a_run(rows: &Rows, turn: TurnNumber, hash_every: TurnNumber) -> bool {
    let (row, earlier) = (&rows[&turn], rows.range(turn.saturating_sub(hash_every)..turn).rev());
    let seats = || row.reporters.iter();
    seats().flat_map(|a| seats().filter(move |b| a < *b).map(move |b| (a, b))).any(|(a, b)| {
        row.conflict(a, b) == Some(true)
            && earlier.clone().find_map(|(_, row)| row.conflict(a, b)) != Some(true)
    })
}
