//! Votes on snapshots. Only a claim that wins here may be served, and only as bytes that match it.
//!
//! Closing a ballot makes its result usable, but counting never stops: a late dispute takes a win
//! away again, which costs joiners some time and can never give them a wrong world.

use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber};
use serde::{Deserialize, Serialize};

/// Kept beyond the spectator delay, for a joiner that has to fall back.
const OLD_BALLOTS: usize = 4;

/// The longest spectator delay, 108,000 turns, needs 180 at the default interval.
const BALLOTS_MAX: u32 = 256;

/// How long seats get to vote: 30 turns, and no less than three seconds.
pub(crate) fn voting_turns(spec: &MatchSpec) -> TurnNumber {
    (3 * TurnNumber::from(spec.turn_hz)).max(30)
}

/// Ballots younger than this are of no use yet to some spectator, so all of them are kept.
fn young_turns(spec: &MatchSpec) -> TurnNumber {
    spec.spectator_delay_turns.max(voting_turns(spec))
}

/// The turns between ballots: as the match asks, unless that many would not fit. 0 is never.
pub(crate) fn interval(spec: &MatchSpec) -> TurnNumber {
    let least = young_turns(spec).div_ceil(BALLOTS_MAX - 2 * OLD_BALLOTS as u32);
    if spec.snapshot_every_turns == 0 { 0 } else { spec.snapshot_every_turns.max(least) }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballot {
    pub turn: TurnNumber,
    pub link: Link,
    pub closed: bool,
    /// Each seat's first claim, and its first hash, which may have come in a plain report.
    claims: Vec<(SnapshotClaim, SeatSet)>,
    hashes: Vec<(StateHash, SeatSet)>,
    /// Seats that said two different things. They back nothing and dispute everything.
    fickle: SeatSet,
}

impl Ballot {
    /// The seats that have vouched for something.
    pub fn voters(&self) -> SeatSet {
        everyone(&self.claims)
    }

    /// Whether counting this claim would change anything.
    pub fn is_news(&self, seat: Seat, claim: SnapshotClaim) -> bool {
        !self.voters().contains(seat)
            || !(self.fickle | holders(&self.claims, claim)).contains(seat)
    }

    /// The claim that two or more seats back and fewer dispute, with its backers.
    pub fn winner(&self) -> Option<(SnapshotClaim, SeatSet)> {
        self.claims.iter().filter(|_| self.closed).find_map(|&(claim, seats)| {
            let backers = seats - self.fickle;
            let other_hash = everyone(&self.hashes) - holders(&self.hashes, claim.hash);
            let against = (self.voters() - backers) | other_hash | self.fickle;
            (backers.len() >= 2 && backers.len() > against.len()).then_some((claim, backers))
        })
    }
}

fn everyone<T>(tally: &[(T, SeatSet)]) -> SeatSet {
    tally.iter().fold(SeatSet::EMPTY, |all, (_, seats)| all | *seats)
}

fn holders<T: PartialEq>(tally: &[(T, SeatSet)], value: T) -> SeatSet {
    tally.iter().find(|(held, _)| *held == value).map_or(SeatSet::EMPTY, |(_, seats)| *seats)
}

fn count<T: PartialEq>(tally: &mut Vec<(T, SeatSet)>, fickle: &mut SeatSet, seat: Seat, value: T) {
    let has_spoken = everyone(tally).contains(seat);
    match tally.iter_mut().find(|(held, _)| *held == value) {
        Some((_, seats)) if seats.contains(seat) => {}
        _ if has_spoken => fickle.insert(seat),
        Some((_, seats)) => seats.insert(seat),
        None => {
            // Nearly always the only value, and a Vec's first growth would be for four.
            tally.reserve_exact(1);
            tally.push((value, SeatSet::from_iter([seat])));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ballots {
    /// Oldest first.
    all: Vec<Ballot>,
    /// The last one's turn. Most reports are about later turns, and need not touch `all`.
    newest: TurnNumber,
}

impl Ballots {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Ballot> {
        self.all.iter()
    }

    pub fn get(&self, turn: TurnNumber) -> Option<&Ballot> {
        self.position(turn).map(|at| &self.all[at])
    }

    fn get_mut(&mut self, turn: TurnNumber) -> Option<&mut Ballot> {
        self.position(turn).map(|at| &mut self.all[at])
    }

    fn position(&self, turn: TurnNumber) -> Option<usize> {
        if turn > self.newest {
            return None;
        }
        self.all.binary_search_by_key(&turn, |ballot| ballot.turn).ok()
    }

    pub fn open(&mut self, turn: TurnNumber, link: Link, spec: &MatchSpec) {
        self.newest = turn;
        let (claims, hashes, fickle) = Default::default();
        self.all.push(Ballot { turn, link, closed: false, claims, hashes, fickle });
        let mut old =
            self.all.partition_point(|ballot| turn.saturating_sub(ballot.turn) > young_turns(spec));
        while old > OLD_BALLOTS || self.all.len() > BALLOTS_MAX as usize {
            // While cheats spoil every new vote, the last good snapshot is still worth having.
            let last_win = self.all[..old].iter().rposition(|ballot| ballot.winner().is_some());
            self.all.remove(usize::from(last_win == Some(0)));
            old = old.saturating_sub(1);
        }
    }

    pub fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        if let Some(ballot) = self.get_mut(turn) {
            count(&mut ballot.hashes, &mut ballot.fickle, seat, hash);
        }
    }

    pub fn vouch(&mut self, seat: Seat, claim: SnapshotClaim) {
        if let Some(ballot) = self.get_mut(claim.turn) {
            count(&mut ballot.hashes, &mut ballot.fickle, seat, claim.hash);
            count(&mut ballot.claims, &mut ballot.fickle, seat, claim);
        }
    }

    pub fn close(&mut self, turn: TurnNumber) {
        if let Some(ballot) = self.get_mut(turn) {
            ballot.closed = true;
        }
    }
}
