//! What lets a match outlive a sitting: its suspension, its parent, and its snapshots in the archive.
//!
//! The log holds only the claim of such a snapshot. Whether it may be served is still for the votes to say,
//! so a fork takes over its backing too, and withdraws it by the same rules as its parent would have.

use ironfield_protocol::api::Relative;
use ironfield_protocol::client::SnapshotClaim;
use ironfield_protocol::{Link, SeatSet, TurnNumber};
use serde::{Deserialize, Serialize};

/// The most archived snapshots that a match remembers.
const ARCHIVED_MAX: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Saves {
    /// The last turn of play, once the backend has asked to suspend the match.
    pub suspended_at: Option<TurnNumber>,
    pub parent: Option<Relative>,
    /// The snapshots whose bytes are in the archive, oldest first. Some may have been withdrawn since.
    pub(crate) archived: Vec<(SnapshotClaim, Link)>,
    /// The seats that disputed the parent's snapshot of this turn, if any did.
    pub(crate) dissent: Option<Box<(TurnNumber, SeatSet)>>,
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
