//! What lets a match outlive a sitting: its suspension, its parent, and its snapshots in the archive.
//!
//! The log holds only the claim of such a snapshot. Whether it may be served is still for the votes to say,
//! so a fork takes over its backing too, and withdraws it by the same rules as its parent would have.

use crate::Room;
use crate::state::MatchState;
use crate::withdrawals::Backing;
use ironfield_protocol::api::{ArchivedSnapshot, Relative};
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::format::{Format, Since};
use ironfield_protocol::{
    Link, MatchSpec, PassGeneration, SeatSet, StateHash, TurnNumber, WonSnapshot,
};
use serde::{Deserialize, Serialize};

/// The most archived snapshots that a match remembers.
const ARCHIVED_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saves {
    /// The last turn of play, once the backend has asked to suspend the match.
    pub suspended_at: Option<TurnNumber>,
    pub parent: Option<Relative>,
    /// The snapshots whose bytes are in the archive, oldest first. Some may have been withdrawn since.
    pub archived: Vec<(SnapshotClaim, Link)>,
    /// The seats that disputed the parent's snapshot of this turn, if any did.
    pub dissent: Option<Box<(TurnNumber, SeatSet)>>,
    /// The generation of each seat's first pass, in a match that was given a ledger with its recorded turns.
    pub first_passes: Vec<PassGeneration>,
    /// How many recorded turns it was given.
    #[serde(default, with = "Since::<5>")]
    pub recorded_turns: TurnNumber,
    /// The snapshots that the players of those turns may have loaded.
    #[serde(default, with = "Since::<5>")]
    pub recorded_snapshots: Vec<WonSnapshot>,
}

impl Saves {
    pub fn note_archived(&mut self, claim: SnapshotClaim, link: Link) {
        let archived = &mut self.archived;
        if let Err(at) = archived.binary_search_by_key(&claim.turn, |(it, _)| it.turn) {
            archived.insert(at, (claim, link));
        }
        if archived.len() > ARCHIVED_MAX {
            // The one goes that leaves the shortest gap, so that the rest cover the whole match.
            let gap = |&at: &usize| archived[at + 1].0.turn - archived[at - 1].0.turn;
            let others = (1..archived.len() - 1).filter(|&at| archived[at].0 != claim);
            if let Some(at) = others.min_by_key(gap) {
                archived.remove(at);
            }
        }
    }

    pub fn inherited_dissenters(&self, claim: SnapshotClaim) -> SeatSet {
        self.dissent.as_deref().filter(|it| it.0 == claim.turn).map_or(SeatSet::EMPTY, |it| it.1)
    }

    pub fn is_archived(&self, claim: SnapshotClaim) -> bool {
        self.archived.iter().any(|&(it, _)| it == claim)
    }
}

/// A snapshot that may be served, or the state that most of one side of a divergence vouch for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Winner {
    pub claim: SnapshotClaim,
    pub link: Link,
    pub backers: SeatSet,
}

impl MatchState {
    /// Whether a command would come too late for the match, and for its fork.
    pub fn is_closed_to_officials(&self) -> bool {
        self.ending.is_some() || self.saves.suspended_at.is_some()
    }

    /// The hash of a recorded turn's snapshot, and the seats that still back it at first hand.
    pub fn inherited_word(&self, turn: TurnNumber) -> Option<(StateHash, SeatSet)> {
        self.snapshot_votes.first_hand_word(turn).filter(|_| turn < self.recorded_turns())
    }

    /// The archived snapshots that still have their backing, oldest first.
    fn archived_snapshots(&self) -> impl DoubleEndedIterator<Item = ArchivedSnapshot> {
        self.saves.archived.iter().filter_map(|&(claim, link)| {
            let Backing { backers, against, .. } = self.snapshot_votes.backing_of(claim)?;
            // A seat that has reloaded vouches for the majority's world, whether or not that is true.
            let dissenters = self.snapshot_votes.dissenters(claim)
                | self.saves.inherited_dissenters(claim)
                | (self.outvoted() - self.seating.unflagged_newcomers(claim.turn));
            Some(ArchivedSnapshot {
                claim,
                link,
                backers,
                against,
                dissenters,
                second_hand: SeatSet::EMPTY,
            })
        })
    }
}

impl Room {
    /// The match that this one was forked from.
    pub fn parent(&self) -> Option<Relative> {
        self.state.saves.parent
    }

    /// Whether the match has been suspended, or is being.
    pub fn is_suspended(&self) -> bool {
        self.state.saves.suspended_at.is_some()
    }

    /// The snapshots that a fork can start from, oldest first.
    pub fn archived_snapshots(&self) -> Vec<ArchivedSnapshot> {
        // Not every node can be told more, and an ended match has one status.
        if self.is_ended() && !self.state.results.shows_digests {
            return self.state.archived_snapshots().collect();
        }
        let restarted: SeatSet = self.state.new_games().into_keys().collect();
        let with_second_hand = |it: ArchivedSnapshot| {
            // The win of a snapshot that was taken over lists only the parent's first-hand backers.
            let wins = self.state.snapshot_votes.wins(true).filter(|won| won.turn <= it.claim.turn);
            let first_hand = wins.fold(it.backers, |seats, won| {
                seats & if won.turn < it.claim.turn { won.seats - restarted } else { won.seats }
            });
            ArchivedSnapshot { second_hand: it.backers - first_hand, ..it }
        };
        self.state.archived_snapshots().map(with_second_hand).collect()
    }

    /// Takes over a snapshot of the match's parent, once the turns that they share are loaded. Its bytes must
    /// be in the archive under this match's id.
    pub fn inherit(&mut self, snapshot: ArchivedSnapshot, format: Format) {
        let (state, backing) = (&self.state, backing(&snapshot, self.spec()));
        if backing.wins() && snapshot.claim.turn < state.turns {
            self.state.snapshot_votes.inherit(snapshot.claim, backing, snapshot.second_hand);
            self.state.snapshot_votes.withdrawals.keep_to(format);
            self.state.saves.note_archived(snapshot.claim, snapshot.link);
            let dissenters = Some(snapshot.dissenters).filter(|it| !it.is_empty());
            self.state.saves.dissent = dissenters.map(|it| Box::new((snapshot.claim.turn, it)));
        }
    }

    /// The snapshots of turns below `before` that may be served, newest first.
    pub(crate) fn winners(&self, before: TurnNumber) -> impl Iterator<Item = Winner> {
        let votes = &self.state.snapshot_votes;
        let recent = votes.iter().rev().filter_map(|vote| {
            vote.winner().map(|(claim, backers)| Winner { claim, link: vote.link, backers })
        });
        let old =
            self.state.archived_snapshots().rev().filter(|it| votes.get(it.claim.turn).is_none());
        let old = old.map(|it| Winner { claim: it.claim, link: it.link, backers: it.backers });
        let len_max = self.spec().snapshot_bytes_max;
        recent.chain(old).filter(move |it| it.claim.turn < before && it.claim.len <= len_max)
    }
}

/// A parent's snapshot as a fork with these settings may take it over, if it may. The `reseated` seats have other
/// players there, so their word no longer counts, as after a reissue.
pub fn heritable(
    snapshot: ArchivedSnapshot,
    spec: &MatchSpec,
    reseated: SeatSet,
) -> Option<ArchivedSnapshot> {
    let snapshot = ArchivedSnapshot { backers: snapshot.backers - reseated, ..snapshot };
    let fits = snapshot.claim.len <= spec.snapshot_bytes_max;
    (fits && backing(&snapshot, spec).wins()).then_some(snapshot)
}

fn backing(snapshot: &ArchivedSnapshot, spec: &MatchSpec) -> Backing {
    Backing { backers: snapshot.backers, against: snapshot.against, is_solo: spec.seats == 1 }
}
