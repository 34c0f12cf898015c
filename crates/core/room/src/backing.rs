//! Which snapshots a match may serve or hand on to a fork, and who stands behind each.

use crate::Room;
use crate::snapshot_vote::Winner;
use crate::state::MatchState;
use crate::withdrawals::Backing;
use ironfield_protocol::api::{ArchivedSnapshot, Relative};
use ironfield_protocol::{MatchSpec, SeatSet, TurnNumber};

impl MatchState {
    /// Whether a command would come too late for the match, and for its fork.
    pub fn is_closed_to_officials(&self) -> bool {
        self.ending.is_some() || self.saves.suspended_at.is_some()
    }

    /// The archived snapshots that still have their backing, oldest first.
    fn archived_snapshots(&self) -> impl DoubleEndedIterator<Item = ArchivedSnapshot> {
        self.saves.archived.iter().filter_map(|&(claim, link)| {
            let Backing { backers, against, .. } = self.snapshot_votes.backing_of(claim)?;
            // A seat that has reloaded vouches for the majority's world, whether or not that is true.
            let dissenters = self.snapshot_votes.dissenters(claim)
                | self.saves.inherited_dissenters(claim)
                | self.outvoted();
            Some(ArchivedSnapshot { claim, link, backers, against, dissenters })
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
        self.state.archived_snapshots().collect()
    }

    /// Takes over a snapshot of the match's parent, once the turns that they share are loaded. Its bytes must
    /// be in the archive under this match's id.
    pub fn inherit(&mut self, snapshot: ArchivedSnapshot) {
        let (state, backing) = (&self.state, backing(&snapshot, self.spec()));
        if backing.wins() && snapshot.claim.turn < state.turns {
            self.state.snapshot_votes.inherit(snapshot.claim, backing);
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
