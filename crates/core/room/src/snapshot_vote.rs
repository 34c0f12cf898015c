//! The players' votes on snapshots.
//!
//! The server cannot tell a true game state from a forged one, so each seat sends a *claim* about
//! its state, and the claims are counted. A snapshot is served only if its claim wins here, and
//! only as bytes that match the claim.
//!
//! Closing a vote makes its result usable, but claims are still counted afterwards. A seat in play
//! counts against a claim until it backs it, so no claim wins by being early. A win can still be
//! lost, to a backer that changes its word or is revoked, or to a seat that was not in play. The
//! snapshot is then *withdrawn* for good, and whoever has loaded it is told.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::limits::WITHDRAWALS_KEPT;
use ironfield_protocol::turn::Divergence;
use ironfield_protocol::{Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// How many votes are kept beyond the spectator delay, for a joiner that must fall back to an older
/// snapshot.
const OLD_VOTES_KEPT: usize = 4;

/// The most votes that a room keeps. The longest spectator delay, 108,000 turns, needs 180 of them
/// at the default interval.
const VOTES_MAX: u32 = 256;

/// How many turns the seats have to vote: 30, or three seconds' worth if that is more.
pub(crate) fn voting_turns(spec: &MatchSpec) -> TurnNumber {
    (3 * TurnNumber::from(spec.turn_hz)).max(30)
}

/// The age, in turns, up to which every vote is kept. A younger vote may still be open, or be ahead
/// of a delayed spectator, who will need it later.
fn young_turns(spec: &MatchSpec) -> TurnNumber {
    spec.spectator_delay_turns.max(voting_turns(spec))
}

/// The number of turns between votes, or 0 if the match has no snapshots. It is what the match asks
/// for, unless the votes within the spectator delay would then be too many to keep.
pub(crate) fn interval(spec: &MatchSpec) -> TurnNumber {
    let least = young_turns(spec).div_ceil(VOTES_MAX - 2 * OLD_VOTES_KEPT as u32);
    if spec.snapshot_every_turns == 0 { 0 } else { spec.snapshot_every_turns.max(least) }
}

/// The vote on the game's state after one turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotVote {
    pub turn: TurnNumber,
    pub link: Link,
    stage: Stage,
    /// Each seat's first claim, grouped by value.
    claims: Vec<(SnapshotClaim, SeatSet)>,
    /// Each seat's first hash, grouped by value. It may have come in a claim or in a plain report.
    hashes: Vec<(StateHash, SeatSet)>,
    /// The second hash of one seat that gave two, so that a flag can show the difference.
    second_hash: Option<(Seat, StateHash)>,
    /// The seats that said two different things. They count against every claim.
    equivocating: SeatSet,
    /// The seats that can back no claim, because no player of its own stands behind their word.
    /// Their dissent still counts, so barring a seat never makes a claim win.
    barred: SeatSet,
    /// The seats that were in play at this turn. One that has not spoken yet may still dispute.
    playing: SeatSet,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Open,
    /// No claim has won yet.
    Closed,
    Won,
    /// The winner has lost its backing. The flags since then have shown this many hashes.
    Withdrawn {
        hashes_flagged: usize,
    },
}

impl SnapshotVote {
    pub fn is_closed(&self) -> bool {
        self.stage != Stage::Open
    }

    /// The seats that have made a claim.
    pub fn voters(&self) -> SeatSet {
        everyone(&self.claims)
    }

    /// Whether this claim should be counted. Once a claim has won, a seat can take back its vote only
    /// with another hash, which is flagged. Otherwise one cheat could make others start again unseen.
    pub fn is_new(&self, seat: Seat, claim: SnapshotClaim) -> bool {
        let has_said_it = match self.stage {
            Stage::Won => holders(&self.hashes, claim.hash),
            _ => holders(&self.claims, claim),
        };
        !self.voters().contains(seat) || !(self.equivocating | has_said_it).contains(seat)
    }

    /// The winning claim and the seats that back it.
    pub fn winner(&self) -> Option<(SnapshotClaim, SeatSet)> {
        if self.stage == Stage::Won { self.leading_claim() } else { None }
    }

    /// The claim that two or more seats back and fewer dispute, and its backers.
    ///
    /// Every seat that was in play or has spoken of this turn disputes a claim, unless it has made
    /// it. An equal hash is no support: it says nothing of the bytes, and it is all that an honest
    /// seat sends when its state is too large.
    fn leading_claim(&self) -> Option<(SnapshotClaim, SeatSet)> {
        self.claims.iter().find_map(|&(claim, seats)| {
            let backers = seats - self.equivocating - self.barred;
            let against = ((self.playing | everyone(&self.hashes)) - seats) | self.equivocating;
            (backers.len() >= 2 && backers.len() > against.len()).then_some((claim, backers))
        })
    }

    fn count_hash(&mut self, seat: Seat, hash: StateHash) {
        if count(&mut self.hashes, seat, hash) {
            self.equivocating.insert(seat);
            self.second_hash.get_or_insert((seat, hash));
        }
    }

    /// The flag that tells the clients of a withdrawn snapshot what the seats have said of its turn,
    /// unless they have been told, or no hashes differ.
    fn owed_flag(&self) -> Option<Divergence> {
        let Stage::Withdrawn { hashes_flagged } = self.stage else { return None };
        let (reporters, second) = (everyone(&self.hashes), self.second_hash);
        let differs = self.hashes.len() > 1 || second.is_some();
        if !differs || hashes_flagged >= reporters.len() + second.iter().len() {
            return None;
        }
        let camps = || self.hashes.iter().copied();
        let firsts = camps().flat_map(|(hash, seats)| seats.iter().map(move |seat| (seat, hash)));
        let mut hashes: Vec<_> = firsts.collect();
        hashes.sort_by_key(|&(seat, _)| seat);
        hashes.extend(second);
        let unsteady: SeatSet = second.iter().map(|&(seat, _)| seat).collect();
        let majority =
            camps().map(|(_, seats)| seats - unsteady).find(|it| 2 * it.len() > reporters.len());
        let minority = majority.map_or(SeatSet::EMPTY, |seats| reporters - seats);
        Some(Divergence { turn: self.turn, minority, hashes })
    }
}

/// The seats that have voted for any value.
fn everyone<T>(tally: &[(T, SeatSet)]) -> SeatSet {
    tally.iter().fold(SeatSet::EMPTY, |all, (_, seats)| all | *seats)
}

/// The seats that have voted for `value`.
fn holders<T: PartialEq>(tally: &[(T, SeatSet)], value: T) -> SeatSet {
    tally.iter().find(|(held, _)| *held == value).map_or(SeatSet::EMPTY, |(_, seats)| *seats)
}

/// Counts a seat's first value. Returns whether this is a second, different one.
fn count<T: PartialEq>(tally: &mut Vec<(T, SeatSet)>, seat: Seat, value: T) -> bool {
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

/// The recent votes of one match.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotVotes {
    /// The votes, oldest first.
    all: Vec<SnapshotVote>,
    /// The turn of the newest vote. Most hash reports are about later turns, and this lets them
    /// skip the search of `all`.
    newest: TurnNumber,
    /// The turns of the last snapshots that were withdrawn, and how many ever were. They outlast
    /// their votes, for a client that was away at the time.
    withdrawn: VecDeque<TurnNumber>,
    pub withdrawals: usize,
}

impl SnapshotVotes {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SnapshotVote> {
        self.all.iter()
    }

    pub fn get(&self, turn: TurnNumber) -> Option<&SnapshotVote> {
        self.position(turn).map(|at| &self.all[at])
    }

    pub fn is_winner(&self, claim: SnapshotClaim) -> bool {
        self.get(claim.turn).and_then(SnapshotVote::winner).is_some_and(|(won, _)| won == claim)
    }

    /// The turns of the snapshots that have been withdrawn, but for the first `skipped`.
    pub fn withdrawn(&self, skipped: usize) -> impl ExactSizeIterator<Item = TurnNumber> {
        let forgotten = self.withdrawals - self.withdrawn.len();
        self.withdrawn.iter().copied().skip(skipped.saturating_sub(forgotten))
    }

    /// The flags that are owed for withdrawn snapshots. A run of disagreement has only one flag
    /// otherwise, which may be older than the snapshot, and so never reach those who loaded it.
    pub fn owed_flags(&self) -> impl Iterator<Item = Divergence> {
        let votes = if self.withdrawals == 0 { &[][..] } else { &self.all };
        votes.iter().rev().filter_map(SnapshotVote::owed_flag)
    }

    pub fn flagged(&mut self, flag: &Divergence) {
        self.change(flag.turn, |vote| {
            if let Stage::Withdrawn { hashes_flagged } = &mut vote.stage {
                *hashes_flagged = flag.hashes.len().max(*hashes_flagged);
            }
        });
    }

    /// Changes the vote on `turn`, if it is still kept, and counts it again.
    fn change(&mut self, turn: TurnNumber, change: impl FnOnce(&mut SnapshotVote)) {
        let Some(vote) = self.position(turn).map(|at| &mut self.all[at]) else { return };
        change(vote);
        match (vote.stage, vote.leading_claim()) {
            (Stage::Closed, Some(_)) => vote.stage = Stage::Won,
            (Stage::Won, None) => {
                vote.stage = Stage::Withdrawn { hashes_flagged: 0 };
                if self.withdrawn.len() == WITHDRAWALS_KEPT {
                    self.withdrawn.pop_front();
                }
                self.withdrawn.push_back(turn);
                self.withdrawals += 1;
            }
            _ => {}
        }
    }

    fn position(&self, turn: TurnNumber) -> Option<usize> {
        if turn > self.newest {
            return None;
        }
        self.all.binary_search_by_key(&turn, |vote| vote.turn).ok()
    }

    /// Opens the vote on the state after `turn`, and forgets the votes that are too old.
    pub fn open(
        &mut self,
        turn: TurnNumber,
        link: Link,
        playing: SeatSet,
        barred: SeatSet,
        spec: &MatchSpec,
    ) {
        self.newest = turn;
        self.all.push(SnapshotVote {
            turn,
            link,
            stage: Stage::Open,
            claims: Vec::new(),
            hashes: Vec::new(),
            second_hash: None,
            equivocating: SeatSet::EMPTY,
            barred,
            playing,
        });
        let mut old =
            self.all.partition_point(|vote| turn.saturating_sub(vote.turn) > young_turns(spec));
        while old > OLD_VOTES_KEPT || self.all.len() > VOTES_MAX as usize {
            // The last vote that had a winner is kept, because cheats may spoil every new one.
            let last_win = self.all[..old].iter().rposition(|vote| vote.winner().is_some());
            self.all.remove(usize::from(last_win == Some(0)));
            old = old.saturating_sub(1);
        }
    }

    pub fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        self.change(turn, |vote| vote.count_hash(seat, hash));
    }

    pub fn vouch(&mut self, seat: Seat, claim: SnapshotClaim) {
        self.change(claim.turn, |vote| {
            vote.count_hash(seat, claim.hash);
            if count(&mut vote.claims, seat, claim) {
                vote.equivocating.insert(seat);
            }
        });
    }

    /// Takes the backing of `seat` out of every vote so far, because its passes are revoked. Its
    /// next player has no part in those votes, and may have had one in another seat.
    pub fn bar(&mut self, seat: Seat) {
        for at in 0..self.all.len() {
            self.change(self.all[at].turn, |vote| vote.barred.insert(seat));
        }
    }

    pub fn close(&mut self, turn: TurnNumber) {
        self.change(turn, |vote| {
            if vote.stage == Stage::Open {
                vote.stage = Stage::Closed;
            }
        });
    }
}
