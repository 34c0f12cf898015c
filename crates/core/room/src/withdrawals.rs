//! The snapshots that have lost their backing, and the old ones that still may.
//!
//! A client plays on from its snapshot long after the room has forgotten that vote. So a few bytes are
//! kept of each old win, which are enough to tell when it has lost its backing, and to flag it then.

use crate::vote_hashes::VoteHashes;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::{Format, Since};
use ironfield_protocol::limits::WITHDRAWALS_KEPT;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{
    Digest, PerSeat, Seat, SeatSet, StateHash, TurnNumber, UnlistedSnapshots, WonSnapshot,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// The most old wins that are kept, which is over four hours' worth by default. One revocation may
/// withdraw them all, and as many newer snapshots.
const OLD_WINS_MAX: usize = WITHDRAWALS_KEPT / 2;

/// The most wins that are kept beyond those, for a referee alone.
const RETIRED_WINS_MAX: usize = 256;

/// Once the turns of the wins beyond those take this many runs, the match has no more snapshots. A referee must be able
/// to check every one, and a result's size is limited. Snapshots at regular turns share a run.
const UNLISTED_RUNS_MAX: usize = 16_384;

/// Who is for and against a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Backing {
    pub backers: SeatSet,
    pub against: SeatSet,
    #[serde(default, with = "Since::<2>")]
    pub is_solo: bool,
}

impl Backing {
    /// Whether two or more seats back the claim, or the only one does, and fewer are against it.
    pub fn wins(self) -> bool {
        (self.backers.len() >= 2 || self.is_solo) && self.backers.len() > self.against.len()
    }
}

/// What is kept of a claim that once won its vote.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Win {
    pub turn: TurnNumber,
    pub hash: StateHash,
    pub standing: Standing,
    pub hashes: VoteHashes,
    /// The seats that can no longer back it.
    pub barred: SeatSet,
    #[serde(default, with = "Since::<3>")]
    pub bytes: Option<WonBytes>,
}

/// What the seats have said of a winner's bytes. Two states can have the same hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct WonBytes {
    pub digest: Digest,
    pub vouchers: SeatSet,
    /// The seats that vouched for other bytes.
    pub disputers: SeatSet,
}

impl Win {
    pub fn for_a_referee(&self) -> WonSnapshot {
        WonSnapshot {
            turn: self.turn,
            hash: self.hash,
            seats: self.bytes.map_or(self.hashes.holders(self.hash), |it| it.vouchers),
            digest: self.bytes.map(|it| it.digest),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Standing {
    Backed(Backing),
    /// The last flag since the withdrawal showed so many hashes.
    Withdrawn {
        hashes_flagged: usize,
    },
}

impl Standing {
    pub const UNFLAGGED: Standing = Standing::Withdrawn { hashes_flagged: 0 };
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Withdrawals {
    /// The wins that are withdrawn or whose vote is forgotten, in the order of turns.
    old_wins: Vec<Win>,
    /// The last withdrawals, which a client that was away must be told of, and how many were ever added.
    recent: VecDeque<Withdrawal>,
    pub count: usize,
    /// The wins that are too old to be watched, and may have misled a seat.
    #[serde(default, with = "Since::<3>")]
    pub retired: Vec<WonSnapshot>,
    /// What is kept of those that were too many.
    #[serde(default, with = "Since::<4>")]
    pub unlisted: Option<Box<UnlistedSnapshots>>,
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

    /// Goes on watching a win that has been withdrawn, or whose vote is being forgotten.
    pub fn watch(&mut self, win: Win) {
        self.old_wins.insert(self.old_wins.partition_point(|it| it.turn < win.turn), win);
        if self.old_wins.len() > OLD_WINS_MAX {
            let oldest = self.old_wins.remove(0);
            self.retired.push(oldest.for_a_referee());
        }
    }

    /// Drops what a command of this `format` did not keep, and its checkpoints have no place for.
    pub fn keep_to(&mut self, format: Format) {
        if format < Format(3) {
            self.old_wins.iter_mut().for_each(|win| win.bytes = None);
            self.retired.clear();
        }
    }

    /// Forgets the retired wins that can have misled nobody, given the seats that may have loaded each. If too
    /// many remain, those whose loaders all have many others are reduced to a checksum.
    pub fn trim_retired(&mut self, loaders: Vec<SeatSet>, format: Format) {
        let mut kept = Vec::from_iter(self.retired.drain(..).zip(loaders));
        kept.retain(|(_, loaders)| !loaders.is_empty());
        while kept.len() > RETIRED_WINS_MAX {
            let mut counts = PerSeat::<u32>::default();
            kept.iter().flat_map(|(_, loaders)| loaders.iter()).for_each(|seat| counts[seat] += 1);
            let fewest = |&at: &usize| kept[at].1.iter().map(|seat| counts[seat]).min();
            let (won, _) = kept.remove((0..kept.len()).rev().max_by_key(fewest).unwrap_or(0));
            if let Some(digest) = won.digest.filter(|_| format >= Format(4)) {
                self.unlisted.get_or_insert_default().add(won.turn, won.hash, digest, won.seats);
            }
        }
        self.retired.extend(kept.into_iter().map(|(won, _)| won));
    }

    /// Whether a referee could still be told of further snapshots.
    pub fn has_room_for_more_wins(&self) -> bool {
        self.unlisted.as_ref().is_none_or(|it| it.runs.len() < UNLISTED_RUNS_MAX)
    }

    pub fn old_wins(&self) -> impl Iterator<Item = &Win> {
        self.old_wins.iter()
    }

    pub fn win_at(&self, turn: TurnNumber) -> Option<&Win> {
        let at = self.old_wins.binary_search_by_key(&turn, |win| win.turn).ok()?;
        Some(&self.old_wins[at])
    }

    pub fn win_of(&self, claim: SnapshotClaim) -> Option<&Win> {
        self.win_at(claim.turn).filter(|win| win.hash == claim.hash)
    }

    /// The backing of an old win that still stands.
    pub fn backing_of(&self, claim: SnapshotClaim) -> Option<Backing> {
        match self.win_of(claim)?.standing {
            Standing::Backed(backing) => Some(backing),
            Standing::Withdrawn { .. } => None,
        }
    }

    fn old_win(&mut self, turn: TurnNumber) -> Option<&mut Win> {
        let at = self.old_wins.binary_search_by_key(&turn, |win| win.turn).ok()?;
        Some(&mut self.old_wins[at])
    }

    /// Counts a report about an old win's turn, and against that win if it has another hash.
    pub fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        let Some(win) = self.old_win(turn) else { return };
        win.hashes.count(seat, hash);
        if let Standing::Backed(backing) = &mut win.standing
            && win.hash != hash
        {
            backing.backers.remove(seat);
            backing.against.insert(seat);
            self.recount();
        }
    }

    /// Takes the backing of `seat` out of the old wins, and out of the withdrawals. Those that it had
    /// still backed count as new, so that its player is told of them too.
    pub fn bar(&mut self, seat: Seat) {
        let is_backed = |it: &Withdrawal| it.backers.contains(seat);
        let (backed, others) = self.recent.drain(..).partition::<VecDeque<_>, _>(is_backed);
        self.recent = others;
        for mut withdrawal in backed {
            withdrawal.backers.remove(seat);
            self.add(withdrawal);
        }
        for win in &mut self.old_wins {
            win.barred.insert(seat);
            if let Standing::Backed(backing) = &mut win.standing {
                backing.backers.remove(seat);
            }
        }
        self.recount();
    }

    fn recount(&mut self) {
        for at in 0..self.old_wins.len() {
            let Win { turn, standing, .. } = &mut self.old_wins[at];
            if let Standing::Backed(backing) = *standing
                && !backing.wins()
            {
                *standing = Standing::UNFLAGGED;
                let withdrawal = Withdrawal { turn: *turn, backers: backing.backers };
                self.add(withdrawal);
            }
        }
    }

    pub fn flagged(&mut self, flag: &Divergence) {
        if let Some(Win { standing: Standing::Withdrawn { hashes_flagged }, .. }) =
            self.old_win(flag.turn)
        {
            *hashes_flagged = flag.hashes.len();
        }
    }
}
