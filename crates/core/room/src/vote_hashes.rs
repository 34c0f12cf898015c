//! The hashes that the seats have given for the turn of a snapshot.

use ironfield_protocol::{Seat, SeatSet, StateHash};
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
