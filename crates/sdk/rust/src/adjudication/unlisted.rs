//! Checks the snapshots that a replay's remarks have no room to list.

use crate::{AdjudicationError, Game};
use ironfield_protocol::{Digest, StateHash, TurnNumber, UnlistedSnapshots};
use std::collections::BTreeMap;

pub(super) struct Check<'a> {
    said: &'a UnlistedSnapshots,
    /// The true hash and digest after each of their turns, once that has been played.
    truths: BTreeMap<TurnNumber, (StateHash, Digest)>,
    turns: Vec<TurnNumber>,
}

impl<'a> Check<'a> {
    /// Begins the check of a match that has `turn_count` turns, and so no more snapshots than that.
    pub fn new(said: &'a UnlistedSnapshots, turn_count: TurnNumber) -> Check<'a> {
        let turns = Vec::from_iter(said.turns().take(turn_count as usize));
        Check { said, truths: turns.iter().map(|&it| (it, Default::default())).collect(), turns }
    }

    /// Takes the true world after `turn`.
    pub fn note(&mut self, turn: TurnNumber, world: &impl Game) {
        if let Some(truth) = self.truths.get_mut(&turn) {
            *truth = (world.hash(), Digest::of(&world.save()));
        }
    }

    pub fn finish(self) -> Result<(), AdjudicationError> {
        let (mut truth, vouchers) = (UnlistedSnapshots::default(), self.said.vouchers);
        for turn in self.turns {
            let (hash, digest) = self.truths[&turn];
            truth.add(turn, hash, digest, vouchers);
        }
        match self.truths.first_key_value() {
            Some((&from, _))
                if (truth.hashes, truth.digests) != (self.said.hashes, self.said.digests) =>
            {
                Err(AdjudicationError::UnlistedForgery { from, vouchers })
            }
            _ => Ok(()),
        }
    }
}
