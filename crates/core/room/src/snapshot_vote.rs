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

use crate::saves::Winner;
use crate::vote_hashes::{VoteHashes, count, everyone, holders};
use crate::withdrawals::{Backing, Standing, Win, Withdrawals, WonBytes};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::Since;
use ironfield_protocol::limits::voting_turns;
use ironfield_protocol::upstream::Withdrawal;
use ironfield_protocol::{Link, MatchSpec, Seat, SeatSet, StateHash, TurnNumber, WonSnapshot};
use serde::{Deserialize, Serialize};

/// How many votes are kept beyond the spectator delay, for a joiner that must fall back to an older
/// snapshot.
const OLD_VOTES_KEPT: usize = 4;

/// The most votes that a room keeps. The longest spectator delay, 108,000 turns, needs 180 of them
/// at the default interval.
const VOTES_MAX: u32 = 256;

/// No early vote is held while this many are kept, so that they cannot crowd out a delayed spectator's.
const EARLY_VOTES_MAX: usize = 32;

/// A side's state of up to this length is taken whatever the length of the others.
const SMALL_STATE_BYTES: u32 = 256 << 10;

/// The age, in turns, up to which every vote is kept. A younger vote may still be open, or be ahead
/// of a delayed spectator, who will need it later.
fn young_turns(spec: &MatchSpec) -> TurnNumber {
    spec.spectator_delay_turns.max(voting_turns(spec.turn_hz))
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
    hashes: VoteHashes,
    /// The seats that said two different things. They count against every claim.
    equivocating: SeatSet,
    /// The seats that can back no claim, because no player of its own stands behind their word.
    /// Their dissent still counts, so barring a seat never makes a claim win.
    barred: SeatSet,
    /// The seats that were in play at this turn. One that has not spoken yet may still dispute.
    playing: SeatSet,
    /// Whether the match has only one seat, whose word is then enough.
    #[serde(default, with = "Since::<2>")]
    is_solo: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Stage {
    Open,
    /// No claim has won yet.
    Closed,
    Won,
    /// The winner has lost its backing.
    Withdrawn,
}

impl SnapshotVote {
    pub fn is_closed(&self) -> bool {
        self.stage != Stage::Open
    }

    /// The seats that have made a claim.
    pub fn voters(&self) -> SeatSet {
        everyone(&self.claims)
    }

    /// The seats that have made a claim, or given a hash in its place.
    pub fn speakers(&self) -> SeatSet {
        self.hashes.reporters()
    }

    /// Whether this claim should be counted. Once a claim has won, a seat can take back its vote only
    /// with another hash, which is flagged. Otherwise one cheat could make others start again unseen.
    pub fn is_new(&self, seat: Seat, claim: SnapshotClaim) -> bool {
        let has_said_it = match self.stage {
            Stage::Won => self.hashes.holders(claim.hash),
            _ => holders(&self.claims, claim),
        };
        !self.voters().contains(seat) || !(self.equivocating | has_said_it).contains(seat)
    }

    /// The winning claim and the seats that back it.
    pub fn winner(&self) -> Option<(SnapshotClaim, SeatSet)> {
        let (claim, backing) = self.leading_claim().filter(|_| self.stage == Stage::Won)?;
        Some((claim, backing.backers))
    }

    /// The state that most of one `side` of a divergence vouch for, once that is clear. It may be no more than twice
    /// the median length, so that a liar cannot fill the archive.
    pub fn state_of(&self, side: SeatSet, spec: &MatchSpec) -> Option<Winner> {
        let claims =
            self.claims.iter().map(|&(it, seats)| (it, (seats & side) - self.equivocating));
        let (claim, backers) = claims.max_by_key(|(_, backers)| backers.len())?;
        let are_much_shorter = self.claims.iter().filter(|(it, _)| it.len < claim.len / 2);
        let much_shorter: usize = are_much_shorter.map(|(_, seats)| seats.len()).sum();
        let is_taken = match (self.is_closed(), claim.len <= SMALL_STATE_BYTES) {
            (false, is_small) => is_small && 2 * backers.len() > side.len(),
            (true, is_small) => {
                !backers.is_empty() && (is_small || 2 * much_shorter < self.voters().len())
            }
        };
        (is_taken && claim.len <= spec.snapshot_bytes_max).then_some(Winner {
            claim,
            link: self.link,
            backers,
        })
    }

    /// The claim that has the backing to win, if one has.
    fn leading_claim(&self) -> Option<(SnapshotClaim, Backing)> {
        let electorate = self.electorate();
        let backed = |&(claim, seats)| (claim, self.backing(seats, electorate));
        self.claims.iter().map(backed).find(|(_, backing)| backing.wins())
    }

    /// The seats that were in play, or have spoken of this turn.
    fn electorate(&self) -> SeatSet {
        self.playing | self.hashes.reporters()
    }

    /// The backing of the claim that `seats` have made.
    ///
    /// The rest of the `electorate` is against it. An equal hash is no
    /// support: it says nothing of the bytes, and it is all that an honest seat sends when its state is
    /// too large.
    fn backing(&self, seats: SeatSet, electorate: SeatSet) -> Backing {
        Backing {
            backers: seats - self.equivocating - self.barred,
            against: (electorate - seats) | self.equivocating,
            is_solo: self.is_solo,
        }
    }

    fn count_hash(&mut self, seat: Seat, hash: StateHash) {
        if self.hashes.count(seat, hash) {
            self.equivocating.insert(seat);
        }
    }

    /// What must be kept of this vote, once `claim` has won it.
    fn as_win(&self, claim: SnapshotClaim, standing: Standing) -> Win {
        let (hashes, bytes) = (self.hashes.clone(), Some(self.bytes_of(claim)));
        Win { turn: self.turn, hash: claim.hash, standing, hashes, barred: self.barred, bytes }
    }

    fn bytes_of(&self, claim: SnapshotClaim) -> WonBytes {
        let vouchers = holders(&self.claims, claim);
        WonBytes { digest: claim.digest, vouchers, disputers: self.voters() - vouchers }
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
    pub withdrawals: Withdrawals,
}

impl SnapshotVotes {
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &SnapshotVote> {
        self.all.iter()
    }

    pub fn get(&self, turn: TurnNumber) -> Option<&SnapshotVote> {
        self.position(turn).map(|at| &self.all[at])
    }

    /// Whether a vote may come ahead of the next one that is due `every` so many turns. Only one may.
    pub fn has_room_for_an_early_one(&self, every: TurnNumber) -> bool {
        self.newest.is_multiple_of(every) && self.all.len() < EARLY_VOTES_MAX
    }

    /// Who is for and against a claim that has won, unless it has been withdrawn or is long forgotten.
    pub fn backing_of(&self, claim: SnapshotClaim) -> Option<Backing> {
        let Some(vote) = self.get(claim.turn) else { return self.withdrawals.backing_of(claim) };
        let (won, backing) = vote.leading_claim().filter(|_| vote.stage == Stage::Won)?;
        (won == claim).then_some(backing)
    }

    /// The hash of the old win of `turn`, and the seats that have vouched for it and still back it.
    pub fn first_hand_word(&self, turn: TurnNumber) -> Option<(StateHash, SeatSet)> {
        if turn > self.newest {
            return None;
        }
        let win = self.withdrawals.win_at(turn)?;
        let Standing::Backed(Backing { backers, .. }) = win.standing else { return None };
        Some((win.hash, backers & win.bytes?.vouchers))
    }

    /// The seats whose first hash or claim for a claim's turn is another.
    pub fn dissenters(&self, claim: SnapshotClaim) -> SeatSet {
        let recent = self.get(claim.turn).map(|vote| (&vote.hashes, Some(vote.bytes_of(claim))));
        let old = self.withdrawals.win_of(claim).map(|win| (&win.hashes, win.bytes));
        let Some((hashes, bytes)) = recent.or(old) else { return SeatSet::EMPTY };
        let disputers = bytes.map_or(SeatSet::EMPTY, |it| it.disputers);
        (hashes.reporters() - hashes.holders(claim.hash)) | disputers
    }

    /// The snapshots that have won, as far as they are remembered, even if they were withdrawn since.
    pub fn wins(&self, with_digests: bool) -> impl Iterator<Item = WonSnapshot> {
        let old = self.withdrawals.old_wins().map(Win::for_a_referee);
        let recent = self.iter().filter_map(move |vote| {
            let (claim, _) = vote.winner()?;
            let (seats, digest) = match with_digests {
                true => (holders(&vote.claims, claim), Some(claim.digest)),
                false => (vote.hashes.holders(claim.hash), None),
            };
            Some(WonSnapshot { turn: vote.turn, hash: claim.hash, seats, digest })
        });
        self.withdrawals.retired.iter().copied().chain(old).chain(recent)
    }

    /// Takes over a win of the match that this one was forked from. It supersedes the recorded log's votes so far.
    pub fn inherit(
        &mut self,
        SnapshotClaim { turn, hash, digest, .. }: SnapshotClaim,
        backing: Backing,
        second_hand: SeatSet,
    ) {
        self.all.retain(|vote| vote.turn > turn);
        self.newest = self.newest.max(turn);
        let mut hashes = VoteHashes::default();
        backing.backers.iter().for_each(|seat| _ = hashes.count(seat, hash));
        let (standing, barred) = (Standing::Backed(backing), SeatSet::EMPTY);
        let bytes =
            WonBytes { digest, vouchers: backing.backers - second_hand, disputers: SeatSet::EMPTY };

        self.withdrawals.watch(Win { turn, hash, standing, hashes, barred, bytes: Some(bytes) });
    }

    /// Changes the vote on `turn`, if it is still kept, and counts it again.
    fn change(&mut self, turn: TurnNumber, change: impl FnOnce(&mut SnapshotVote)) {
        let Some(vote) = self.position(turn).map(|at| &mut self.all[at]) else { return };
        let won = vote.winner();
        change(vote);
        match (won, vote.leading_claim()) {
            (None, Some(_)) if vote.stage == Stage::Closed => vote.stage = Stage::Won,
            (Some((claim, seats)), None) => {
                vote.stage = Stage::Withdrawn;
                self.withdrawals.watch(vote.as_win(claim, Standing::UNFLAGGED));
                self.withdrawals.add(Withdrawal {
                    turn,
                    backers: vote.backing(seats, vote.electorate()).backers,
                });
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
            hashes: VoteHashes::default(),
            equivocating: SeatSet::EMPTY,
            barred,
            playing,
            is_solo: spec.seats == 1,
        });
        let mut old =
            self.all.partition_point(|vote| turn.saturating_sub(vote.turn) > young_turns(spec));
        while old > OLD_VOTES_KEPT || self.all.len() > VOTES_MAX as usize {
            // The last vote that had a winner is kept, because cheats may spoil every new one.
            let last_win = self.all[..old].iter().rposition(|vote| vote.winner().is_some());
            let vote = self.all.remove(usize::from(last_win == Some(0)));
            if let (Stage::Won, Some((claim, backing))) = (vote.stage, vote.leading_claim()) {
                self.withdrawals.watch(vote.as_win(claim, Standing::Backed(backing)));
            }
            old = old.saturating_sub(1);
        }
    }

    pub fn report(&mut self, turn: TurnNumber, seat: Seat, hash: StateHash) {
        if turn > self.newest {
            return;
        }
        self.withdrawals.report(turn, seat, hash);
        self.change(turn, |vote| {
            // A seat that returns and catches up reports old turns without vouching. If it agrees
            // with a winner, that is no reason to make anybody start again.
            if vote.winner().is_none_or(|(claim, _)| claim.hash != hash)
                || vote.electorate().contains(seat)
            {
                vote.count_hash(seat, hash);
            }
        });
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
        self.withdrawals.bar(seat);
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
