//! What a result keeps of the snapshots that it has no room to list.

use crate::{Digest, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

/// Checksums of some snapshots. They show a referee whether any was forged, though not which.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "internal", derive(schemars::JsonSchema))]
pub struct UnlistedSnapshots {
    /// Their turns, in the order of the checksums. Each run is its first turn, the step between two, and how many it has.
    pub runs: Vec<(TurnNumber, u32, u32)>,
    /// A hash chain of their hashes.
    pub hashes: Digest,
    /// A hash chain of their digests.
    pub digests: Digest,
    /// The seats that vouched for every one of them.
    pub vouchers: SeatSet,
}

impl UnlistedSnapshots {
    /// Adds the snapshot of `turn`, for which these `seats` vouched.
    pub fn add(&mut self, turn: TurnNumber, hash: StateHash, digest: Digest, seats: SeatSet) {
        self.vouchers = if self.runs.is_empty() { seats } else { self.vouchers & seats };
        self.hashes = Digest::of(&[&self.hashes.0[..], &hash.0].concat());
        self.digests = Digest::of(&[self.digests.0, digest.0].concat());
        match self.runs.last_mut() {
            Some((first, step, count @ 1)) if turn > *first => (*step, *count) = (turn - *first, 2),
            Some((first, step, count @ 2..))
                if turn.checked_sub(*first) == Some(*step * *count) =>
            {
                *count += 1
            }
            _ => self.runs.push((turn, 0, 1)),
        }
    }

    /// Their turns, in the order in which they were added.
    pub fn turns(&self) -> impl Iterator<Item = TurnNumber> {
        let run = |&(first, step, count): &(TurnNumber, u32, u32)| {
            (0..count).map(move |at| first.wrapping_add(step.wrapping_mul(at)))
        };
        self.runs.iter().flat_map(run)
    }
}

#[test]
fn turns_come_back_in_their_order_and_regular_ones_take_one_run() {
    let turns = Vec::from_iter((1..1000).map(|it| it * 600).chain([7, 7, 3, 9, 15, 16]));
    let mut unlisted = UnlistedSnapshots::default();
    for &turn in &turns {
        unlisted.add(turn, StateHash::default(), Digest::default(), SeatSet::EMPTY);
    }
    assert_eq!((Vec::from_iter(unlisted.turns()), unlisted.runs.len()), (turns, 5));
}
