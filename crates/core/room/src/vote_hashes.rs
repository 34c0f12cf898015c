//! The hashes that the seats have given for the turn of a snapshot.

use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct VoteHashes {
    /// Each seat's first hash, grouped by value. It may have come in a claim or in a plain report.
    firsts: Vec<(StateHash, SeatSet)>,
    /// The second hash of one seat that gave two, so that a flag can show the difference.
    second: Option<(Seat, StateHash)>,
}

impl VoteHashes {
    /// Counts a seat's hash. Returns whether the seat has given another before.
    pub fn count(&mut self, seat: Seat, hash: StateHash) -> bool {
        let is_second = count(&mut self.firsts, seat, hash);
        if is_second {
            self.second.get_or_insert((seat, hash));
        }
        is_second
    }

    pub fn reporters(&self) -> SeatSet {
        everyone(&self.firsts)
    }

    pub fn holders(&self, hash: StateHash) -> SeatSet {
        holders(&self.firsts, hash)
    }

    /// Whether [`VoteHashes::flag`] would leave out a revoked backer, and show no seat's second hash.
    pub fn omits_a_backer(&self, hash: StateHash, barred: SeatSet) -> bool {
        self.second.is_none() && !(self.holders(hash) & barred).is_empty()
    }

    /// The flag that shows the clients of a withdrawn snapshot, which had `hash`, what the seats have
    /// said of its turn. There is none if no hashes differ, or if the last one `showed` as many.
    pub fn flag(
        &self,
        turn: TurnNumber,
        hash: StateHash,
        barred: SeatSet,
        showed: usize,
    ) -> Option<Divergence> {
        if self.firsts.len() == 1 && self.second.is_none() {
            return None;
        }
        // Revoked backers must not make a majority for the snapshot, so the flag leaves them out. If
        // no other seat has that hash, one of them stays to show the difference.
        let for_it = self.holders(hash);
        let unsteady: SeatSet = self.second.iter().map(|&(seat, _)| seat).collect();
        let revoked = (for_it & barred) - unsteady;
        let omitted = revoked.iter().skip(usize::from(revoked == for_it)).collect();
        let reporters = self.reporters() - omitted;
        if showed == reporters.len() + unsteady.len() {
            return None;
        }
        let camps = || self.firsts.iter().map(|&(hash, seats)| (hash, seats - omitted));
        let firsts = camps().flat_map(|(hash, seats)| seats.iter().map(move |seat| (seat, hash)));
        let mut hashes: Vec<_> = firsts.collect();
        hashes.sort_by_key(|&(seat, _)| seat);
        hashes.extend(self.second);
        let majority =
            camps().map(|(_, seats)| seats - unsteady).find(|it| 2 * it.len() > reporters.len());
        let minority = majority.map_or(SeatSet::EMPTY, |seats| reporters - seats);
        Some(Divergence { turn, minority, hashes })
    }
}

/// The seats that have voted for any value.
pub(crate) fn everyone<T>(tally: &[(T, SeatSet)]) -> SeatSet {
    tally.iter().fold(SeatSet::EMPTY, |all, (_, seats)| all | *seats)
}

/// The seats that have voted for `value`.
pub(crate) fn holders<T: PartialEq>(tally: &[(T, SeatSet)], value: T) -> SeatSet {
    tally.iter().find(|(held, _)| *held == value).map_or(SeatSet::EMPTY, |(_, seats)| *seats)
}

/// Counts a seat's first value. Returns whether this is a second, different one.
pub(crate) fn count<T: PartialEq>(tally: &mut Vec<(T, SeatSet)>, seat: Seat, value: T) -> bool {
    let has_spoken = everyone(tally).contains(seat);
    match tally.iter_mut().find(|(held, _)| *held == value) {
        Some((_, seats)) if seats.contains(seat) => {}
        _ if has_spoken => return true,
        Some((_, seats)) => seats.insert(seat),
        None => {
            // There is nearly always one value only, and a `Vec` would otherwise grow to hold four.
            tally.reserve_exact(1);
            tally.push((value, SeatSet::from_iter([seat])));
        }
    }
    false
}
