//! Whether the seats bear a referee out. One that plays by other rules than they did must blame nobody.

use ironfield_protocol::{Seat, TurnNumber};
use std::collections::BTreeMap;

/// A seat, and which of its former occupants if not the last.
type Player = (Seat, Option<usize>);

/// What a player has spoken of.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Claim {
    Hash,
    Digest,
    Outcome,
}

#[derive(Default)]
pub(super) struct Support {
    /// For each kind of claim, the last turn for which a player said the same as the referee.
    last_true: BTreeMap<Claim, TurnNumber>,
    /// The turn of each player's first false claim of each kind.
    lies: BTreeMap<Player, BTreeMap<Claim, TurnNumber>>,
}

impl Support {
    /// Notes a claim about `turn`. Hashes and digests must come in the order of turns.
    pub fn note(&mut self, player: Player, claim: Claim, turn: TurnNumber, is_true: bool) {
        if is_true {
            self.last_true.insert(claim, turn);
        } else {
            self.lies.entry(player).or_default().entry(claim).or_insert(turn);
        }
    }

    /// The first turn for which a player is blamed on the referee's word alone. A patch can also change just how a world
    /// is saved, so that needs support too, unless the match `names_build`.
    /// Neither the build nor another seat's word counts against a player whose world may be the true one.
    pub fn first_unsupported(&self, names_build: bool) -> Option<TurnNumber> {
        let is_supported = |lies: &BTreeMap<Claim, TurnNumber>| {
            lies.iter().any(|(claim, turn)| {
                let has_same_world = self.last_true.get(&Claim::Hash) >= Some(turn);
                let is_confirmed = names_build || self.last_true.contains_key(claim);
                match claim {
                    Claim::Digest => has_same_world && is_confirmed,
                    _ => has_same_world || is_confirmed && !lies.contains_key(&Claim::Hash),
                }
            })
        };
        let unsupported = self.lies.values().filter(|lies| !is_supported(lies));
        unsupported.flat_map(|lies| lies.values().copied()).min()
    }
}
