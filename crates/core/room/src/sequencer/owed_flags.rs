//! The flags that are owed, and the order in which they go into turns.
//!
//! P17 (divergence flagged) gives a flag 40 turns. It may wait 20 for a scan, so the rest must do for
//! all the flags that are ahead of it.

use ironfield_protocol::{SeatSet, TurnNumber};
use std::collections::BTreeMap;

/// The most flags in one turn.
const FLAGS_PER_TURN_MAX: usize = 500;

/// The most bytes of them, which fit in what `TURN_BYTES_MAX` leaves for events. No flag of a small
/// match takes over 90.
const FLAG_BYTES_PER_TURN_MAX: usize = 90 * FLAGS_PER_TURN_MAX;

/// When this many flags may be owed in a small match, reports are taken more slowly than flags go out.
/// That many flags take 17 turns.
pub(super) const FLAGS_AHEAD_MAX: usize = 8192;

/// The most bytes of a flag that has the hashes of the `listed` seats, and whose minority is among the `reporters`.
pub(super) fn flag_len(listed: SeatSet, reporters: SeatSet) -> usize {
    let wide_set = if reporters.bits().is_some() { 0 } else { SeatSet::BYTES + 2 };
    9 + wide_set + 9 * (listed.len() + 1)
}

#[derive(Debug)]
pub(super) struct OwedFlags {
    /// How many flags one turn is sure to hold.
    pub per_turn: usize,
    /// Each turn that needs a flag, and its place in the order in which they were found.
    turns: BTreeMap<TurnNumber, u64>,
    found: u64,
}

impl OwedFlags {
    pub fn new(seats: u8) -> OwedFlags {
        let longest = flag_len(SeatSet::all(seats), SeatSet::all(seats));
        let per_turn = FLAGS_PER_TURN_MAX.min(FLAG_BYTES_PER_TURN_MAX / longest);
        OwedFlags { per_turn, turns: BTreeMap::new(), found: 0 }
    }

    /// How many flags go out in the time that a small match takes for [`FLAGS_AHEAD_MAX`].
    pub fn ahead_max(&self) -> usize {
        FLAGS_AHEAD_MAX * self.per_turn / FLAGS_PER_TURN_MAX
    }

    pub fn extend(&mut self, turns: impl Iterator<Item = TurnNumber>) {
        for turn in turns {
            self.found += 1;
            self.turns.entry(turn).or_insert(self.found);
        }
    }

    pub fn retain(&mut self, mut is_owed: impl FnMut(&TurnNumber) -> bool) {
        self.turns.retain(|turn, _| is_owed(turn));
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

    pub fn iter(&self) -> impl Iterator<Item = TurnNumber> {
        self.turns.keys().copied()
    }

    pub fn first(&self) -> Option<TurnNumber> {
        self.turns.keys().next().copied()
    }

    /// Takes the flags for one turn. The fresh ones go first, so that a seat which lies about the whole
    /// past holds up none of them, and then those that have waited longest.
    pub fn take(
        &mut self,
        is_fresh: impl Fn(&TurnNumber) -> bool,
        is_ready: impl Fn(&TurnNumber) -> bool,
        len: impl Fn(&TurnNumber) -> usize,
    ) -> Vec<TurnNumber> {
        let mut ready: Vec<_> = self.turns.keys().copied().filter(is_ready).collect();
        if ready.len() > self.per_turn {
            ready.sort_by_cached_key(|turn| (!is_fresh(turn), self.turns[turn]));
            ready.truncate(FLAGS_PER_TURN_MAX);
            let mut bytes = 0;
            ready.retain(|turn| {
                bytes += len(turn);
                bytes <= FLAG_BYTES_PER_TURN_MAX
            });
        }
        ready.iter().for_each(|turn| _ = self.turns.remove(turn));
        ready
    }
}
