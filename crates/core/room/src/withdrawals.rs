//! The snapshots that have lost their backing, and the old ones that still may.
//!
//! A client plays on from its snapshot long after the room has forgotten that vote. So a few bytes are
//! kept of each old win, which are enough to tell when it has lost its backing.

use ironfield_protocol::limits::WITHDRAWALS_KEPT;
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The most old wins that are kept, which is over four hours' worth by default. One revocation may
/// withdraw them all, and as many newer snapshots.
const OLD_WINS_MAX: usize = WITHDRAWALS_KEPT / 2;

/// Who is for and against a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backing {
    pub backers: SeatSet,
    pub against: SeatSet,
}

impl Backing {
    /// Whether two or more seats back the claim, and fewer are against it.
    pub fn wins(self) -> bool {
        self.backers.len() >= 2 && self.backers.len() > self.against.len()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Withdrawals {
    /// The turn, the hash and the backing of each win whose vote is forgotten, in the order of turns.
    old_wins: Vec<(TurnNumber, StateHash, Backing)>,
    /// The last withdrawals, which a client that was away must be told of, and how many there ever were.
    recent: VecDeque<Withdrawal>,
    pub count: usize,
}

impl Withdrawals {
    /// The withdrawals, but for the first `skipped` that ever were.
    pub fn after(&self, skipped: usize) -> impl ExactSizeIterator<Item = Withdrawal> {
        let forgotten = self.count - self.recent.len();
        self.recent.iter().copied().skip(skipped.saturating_sub(forgotten))
    }

    pub fn add(&mut self, withdrawal: Withdrawal) {
        if self.recent.len() == WITHDRAWALS_KEPT {
            self.recent.pop_front();
        }
        self.recent.push_back(withdrawal);
        self.count += 1;
    }

    /// Goes on watching a win whose vote is being forgotten.
    pub fn watch(&mut self, turn: TurnNumber, hash: StateHash, backing: Backing) {
        if self.old_wins.len() == OLD_WINS_MAX {
            self.old_wins.remove(0);
        }
        self.old_wins.push((turn, hash, backing));
    }

    /// Counts a report against an old win of its turn, if it has another hash.
    pub fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        if let Ok(at) = self.old_wins.binary_search_by_key(&turn, |&(turn, ..)| turn)
            && let (_, won, backing) = &mut self.old_wins[at]
            && *won != hash
        {
            backing.backers.remove(seat);
            backing.against.insert(seat);
            self.recount();
        }
    }

    /// Takes the backing of `seat` out of the old wins.
    pub fn bar(&mut self, seat: Seat) {
        self.old_wins.iter_mut().for_each(|(.., backing)| backing.backers.remove(seat));
        self.recount();
    }

    fn recount(&mut self) {
        let lost: Vec<_> = self.old_wins.extract_if(.., |(.., backing)| !backing.wins()).collect();
        for (turn, _, Backing { backers, .. }) in lost {
            self.add(Withdrawal { turn, backers });
        }
    }
}
