//! Which snapshots have been given to clients that may never send `Loaded`.
//!
//! Such a client does not say where its world came from when it resumes at another edge. So the room
//! remembers that by its pass, and the edge can stop just those whose snapshot has been withdrawn.

use crate::withdrawals::Withdrawals;
use ironfield_protocol::TurnNumber;
use ironfield_protocol::ticket::Grant;
use ironfield_protocol::upstream::Withdrawal;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The most gifts of a snapshot that a room remembers, at about 12 bytes each. Further clients of this
/// kind play from the seed.
const GIVEN_MAX: usize = 1 << 16;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Origins {
    /// A pass may have several, since the client may have used any of those that it was sent.
    given: BTreeSet<(Grant, TurnNumber)>,
}

impl Origins {
    pub fn is_full(&self) -> bool {
        self.given.len() >= GIVEN_MAX
    }

    pub fn has(&self, grant: Grant, turn: TurnNumber) -> bool {
        self.given.contains(&(grant, turn))
    }

    /// The withdrawals of the snapshots that a pass has been given.
    pub fn withdrawn(
        &self,
        grant: Grant,
        withdrawals: &Withdrawals,
    ) -> impl Iterator<Item = Withdrawal> {
        withdrawals.after(0).filter(move |it| self.has(grant, it.turn))
    }

    /// Notes that a pass's client begins a new world. It has then given up any that was withdrawn.
    pub fn began(&mut self, grant: Grant, snapshot: Option<TurnNumber>, withdrawals: &Withdrawals) {
        for withdrawal in withdrawals.after(0) {
            self.given.remove(&(grant, withdrawal.turn));
        }
        self.given.extend(snapshot.map(|turn| (grant, turn)));
    }
}
