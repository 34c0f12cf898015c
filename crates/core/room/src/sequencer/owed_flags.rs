//! The flags that are owed, and the order in which they go into turns.
//!
//! P17 (divergence flagged) gives a flag 40 turns. It may wait 20 for a scan, so the rest must do for
//! all the flags that are ahead of it.

use ironfield_protocol::TurnNumber;
use std::collections::BTreeMap;

/// The most flags in one turn. At 90 bytes each, they fit in what `TURN_BYTES_MAX` leaves for events.
pub(super) const FLAGS_PER_TURN_MAX: usize = 500;

/// When this many flags may be owed, reports are taken more slowly than flags go out. That many
/// flags take 17 turns.
pub(super) const FLAGS_AHEAD_MAX: usize = 8192;

#[derive(Debug, Default)]
pub(super) struct OwedFlags {
    /// Each turn that needs a flag, and its place in the order in which they were found.
    turns: BTreeMap<TurnNumber, u64>,
    found: u64,
}

impl OwedFlags {
    pub fn extend(&mut self, turns: impl Iterator<Item = TurnNumber>) {
        for turn in turns {
            self.found += 1;
            self.turns.entry(turn).or_insert(self.found);
        }
    }

    pub fn len(&self) -> usize {
        self.turns.len()
    }

    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn contains(&self, turn: TurnNumber) -> bool {
        self.turns.contains_key(&turn)
    }

    pub fn first(&self) -> Option<TurnNumber> {
        self.turns.keys().next().copied()
    }

    /// Takes the flags for one turn. Those of turns from `recent` on go first, so that a seat which
    /// lies about the whole past holds up no fresh flag, and then those that have waited longest.
    pub fn take(
        &mut self,
        recent: TurnNumber,
        is_ready: impl Fn(&TurnNumber) -> bool,
    ) -> Vec<TurnNumber> {
        let mut ready: Vec<_> = self.turns.keys().copied().filter(is_ready).collect();
        if ready.len() > FLAGS_PER_TURN_MAX {
            ready.sort_by_cached_key(|turn| (*turn < recent, self.turns[turn]));
            ready.truncate(FLAGS_PER_TURN_MAX);
        }
        ready.iter().for_each(|turn| _ = self.turns.remove(turn));
        ready
    }
}
