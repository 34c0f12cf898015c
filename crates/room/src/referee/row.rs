//! All that the seats have reported about one turn.

use crate::SEATS;
use crate::record::Filing;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};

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
