//! The players' votes on snapshots.
//!
//! The server cannot tell a true game state from a forged one, so each seat sends a *claim* about
//! its state, and the claims are counted. A snapshot is served only if its claim wins here, and
//! only as bytes that match the claim.
//!
//! Closing a vote makes its result usable, but claims are still counted afterwards. A late dispute
//! can take a win away again. That costs late joiners some time, and never gives them a wrong
//! state.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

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
    pub closed: bool,
    /// Each seat's first claim, grouped by value.
    claims: Vec<(SnapshotClaim, SeatSet)>,
    /// Each seat's first hash, grouped by value. It may have come in a claim or in a plain report.
    hashes: Vec<(StateHash, SeatSet)>,
    /// The seats that said two different things. They count against every claim.
    equivocating: SeatSet,
    /// The seats that can back no claim, because no player of its own stands behind their word.
    /// Their dissent still counts, so barring a seat never makes a claim win.
    barred: SeatSet,
}

impl SnapshotVote {
    /// The seats that have made a claim.
    pub fn voters(&self) -> SeatSet {
        everyone(&self.claims)
    }

    /// Whether counting this claim would change anything.
    pub fn is_new(&self, seat: Seat, claim: SnapshotClaim) -> bool {
        !self.voters().contains(seat)
            || !(self.equivocating | holders(&self.claims, claim)).contains(seat)
    }

    /// The winning claim and the seats that back it. A claim wins once the vote is closed, if two
    /// or more seats back it and fewer dispute it.
    ///
    /// Every seat that has spoken of this turn without making the claim disputes it. An equal hash
    /// is no support: it says nothing of the bytes, and it is all that an honest seat sends when its
    /// state is too large.
    pub fn winner(&self) -> Option<(SnapshotClaim, SeatSet)> {
        self.claims.iter().filter(|_| self.closed).find_map(|&(claim, seats)| {
            let backers = seats - self.equivocating - self.barred;
            let against = (everyone(&self.hashes) - seats) | self.equivocating;
            (backers.len() >= 2 && backers.len() > against.len()).then_some((claim, backers))
        })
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

/// Counts a seat's first value. A second, different value marks the seat as equivocating.
fn count<T: PartialEq>(
    tally: &mut Vec<(T, SeatSet)>,
    equivocating: &mut SeatSet,
    seat: Seat,
    value: T,
) {
    let has_spoken = everyone(tally).contains(seat);
    match tally.iter_mut().find(|(held, _)| *held == value) {
        Some((_, seats)) if seats.contains(seat) => {}
        _ if has_spoken => equivocating.insert(seat),
        Some((_, seats)) => seats.insert(seat),
        None => {
            // There is nearly always one value only, and a `Vec` would otherwise grow to hold four.
            tally.reserve_exact(1);
            tally.push((value, SeatSet::from_iter([seat])));
        }
    }
}

/// The recent votes of one match.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SnapshotVotes {
    /// The votes, oldest first.
    all: Vec<SnapshotVote>,
    /// The turn of the newest vote. Most hash reports are about later turns, and this lets them
    /// skip the search of `all`.
    newest: TurnNumber,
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

    fn get_mut(&mut self, turn: TurnNumber) -> Option<&mut SnapshotVote> {
        self.position(turn).map(|at| &mut self.all[at])
    }

    fn position(&self, turn: TurnNumber) -> Option<usize> {
        if turn > self.newest {
            return None;
        }
        self.all.binary_search_by_key(&turn, |vote| vote.turn).ok()
    }

    /// Opens the vote on the state after `turn`, and forgets the votes that are too old.
    pub fn open(&mut self, turn: TurnNumber, link: Link, barred: SeatSet, spec: &MatchSpec) {
        self.newest = turn;
        let (claims, hashes, equivocating) = Default::default();
        let vote = SnapshotVote { turn, link, closed: false, claims, hashes, equivocating, barred };
        self.all.push(vote);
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
        if let Some(vote) = self.get_mut(turn) {
            count(&mut vote.hashes, &mut vote.equivocating, seat, hash);
        }
    }

    pub fn vouch(&mut self, seat: Seat, claim: SnapshotClaim) {
        if let Some(vote) = self.get_mut(claim.turn) {
            count(&mut vote.hashes, &mut vote.equivocating, seat, claim.hash);
            count(&mut vote.claims, &mut vote.equivocating, seat, claim);
        }
    }

    /// Takes the backing of `seat` out of every vote so far, because its passes are revoked. Its
    /// next player has no part in those votes, and may have had one in another seat.
    pub fn bar(&mut self, seat: Seat) {
        self.all.iter_mut().for_each(|vote| vote.barred.insert(seat));
    }

    pub fn close(&mut self, turn: TurnNumber) {
        if let Some(vote) = self.get_mut(turn) {
            vote.closed = true;
        }
    }
}
